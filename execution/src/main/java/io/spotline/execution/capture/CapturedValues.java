package io.spotline.execution.capture;

import static io.spotline.execution.capture.ValueDigester.UNKNOWN_DIGEST;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueDigester.Digest;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CapturedState;
import io.spotline.protocol.message.OperatorCapture;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Digests what a job's functions capture at submission, and compares it on a worker. */
public final class CapturedValues {
    // Objects are listed field by field within these limits, so that an error can name the field.
    private static final int MAX_EXPANSION_DEPTH = 4;
    private static final int MAX_EXPANDED_VALUE_COUNT = 64;

    /** A captured value, with the fields that lead to it from the operator's function. */
    private record Value(List<Field> path, long digest) {}

    private record Capture(
            long functionDigest, List<Value> values, SortedMap<String, Long> staticDigests) {
        long computeDigest() {
            List<Long> digests = new ArrayList<>(staticDigests.values());
            values.forEach(value -> digests.add(value.digest()));
            HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(functionDigest);
            digests.forEach(hash::putLong);
            return digests.contains(UNKNOWN_DIGEST) ? UNKNOWN_DIGEST : hash.getAsLong();
        }
    }

    private final JobClasses classes;
    private final ValueShapes shapes;
    private final ValueDigester digester;
    private final StaticFields staticFields;
    private final Predicate<String> canInitializeField;
    private final Map<String, Optional<Digest>> digestsByStaticField = new HashMap<>();
    private final Map<Set<Class<?>>, SortedMap<String, Long>> staticDigestsByTypes =
            new HashMap<>();
    private final List<Capture> captures = new ArrayList<>();

    private CapturedValues(
            JobClasses classes,
            List<OperatorFunctions> operators,
            Predicate<String> canInitializeField,
            boolean readsLibraryFields) {
        this.classes = classes;
        this.shapes = new ValueShapes(classes, readsLibraryFields);
        this.digester = new ValueDigester(shapes);
        this.canInitializeField = canInitializeField;
        List<Set<Class<?>>> ownTypes =
                operators.stream().map(operator -> findOwnTypes(digester, operator)).toList();
        this.staticFields =
                new StaticFields(
                        classes,
                        ownTypes.stream().flatMap(Set::stream).collect(Collectors.toSet()));
        for (int index = 0; index < operators.size(); index++) {
            captures.add(digestOperator(operators.get(index), ownTypes.get(index)));
        }
    }

    /** Initializes the classes whose static fields the functions read, and returns the digests. */
    public static CapturedState digestState(Class<?> jobClass, List<OperatorFunctions> operators) {
        JobClasses classes = new JobClasses(jobClass);
        CapturedValues captured = new CapturedValues(classes, operators, _ -> true, false);
        List<Capture> fullCaptures =
                captured.shapes.hasOmittedFields()
                        ? new CapturedValues(classes, operators, _ -> true, true).captures
                        : captured.captures;
        CapturedState.Builder state =
                CapturedState.newBuilder().setReleaseName(Releases.CURRENT.getName());
        for (int index = 0; index < operators.size(); index++) {
            Capture capture = captured.captures.get(index);
            OperatorCapture.Builder message =
                    state.addOperatorsBuilder().setFunctionDigest(capture.functionDigest());
            capture.values().forEach(value -> message.addValueDigests(value.digest()));
            if (!capture.staticDigests().isEmpty()) {
                message.setStaticFieldsDigest(
                        captured.digester.digestValue(capture.staticDigests()).value());
                state.putAllStaticFieldDigests(capture.staticDigests());
            }
            long fullDigest = fullCaptures.get(index).computeDigest();
            if (fullDigest == UNKNOWN_DIGEST || fullDigest != capture.computeDigest()) {
                message.setLibraryDigest(fullDigest);
            }
        }
        return state.build();
    }

    /**
     * Compares the operators with those of a submission that has the same fingerprint, unless an
     * earlier release submitted it.
     *
     * @return the names of the operators for which the comparison is inconclusive: a digest is
     *     unknown, or only the fields of library objects differ and the definition draws no random
     *     number
     * @throws IllegalArgumentException with the first operator and value that differ
     */
    public static Set<String> checkState(
            Class<?> jobClass, List<OperatorFunctions> operators, CapturedState expectedState) {
        if (!expectedState.getReleaseName().equals(Releases.CURRENT.getName())) {
            return Set.of();
        }
        JobClasses classes = new JobClasses(jobClass);
        Predicate<String> canInitializeField =
                name -> expectedState.getStaticFieldDigestsOrDefault(name, 0) != UNKNOWN_DIGEST;
        CapturedValues captured = new CapturedValues(classes, operators, canInitializeField, false);
        List<Capture> fullCaptures = null;
        Set<String> unverifiedNames = new HashSet<>();
        for (int index = 0; index < operators.size(); index++) {
            String operatorName = operators.get(index).operatorName();
            Capture capture = captured.captures.get(index);
            OperatorCapture expected = expectedState.getOperators(index);
            String difference = captured.findDifference(capture, expected, expectedState);
            if (difference != null) {
                throw createDifference(operatorName, difference);
            }
            if (capture.computeDigest() == UNKNOWN_DIGEST
                    || expected.getLibraryDigest() == UNKNOWN_DIGEST) {
                unverifiedNames.add(operatorName);
            } else if (expected.getLibraryDigest() != 0) {
                if (fullCaptures == null) {
                    fullCaptures =
                            new CapturedValues(classes, operators, canInitializeField, true)
                                    .captures;
                }
                long fullDigest = fullCaptures.get(index).computeDigest();
                if (differsFrom(fullDigest, expected.getLibraryDigest())) {
                    Optional<String> source =
                            captured.staticFields.findRandomSource(
                                    capture.staticDigests().keySet());
                    if (source.isPresent()) {
                        throw createDifference(
                                operatorName,
                                "is defined with random numbers from %s, and holds a library object that"
                                        .formatted(source.get()));
                    }
                }
                if (fullDigest != expected.getLibraryDigest()) {
                    unverifiedNames.add(operatorName);
                }
            }
        }
        return unverifiedNames;
    }

    private static IllegalArgumentException createDifference(
            String operatorName, String difference) {
        return new IllegalArgumentException(
                ("The operator \"%s\" %s differs between the submission and a worker."
                                + " Job.define and static initializers run in every process, and must"
                                + " compute the same values: pass seeds, times and environment variables"
                                + " as arguments, read files with the load methods of Pipeline, and sort"
                                + " what comes from Set.of or Map.of. If the value never affects a"
                                + " result, keep it in a transient field.")
                        .formatted(operatorName, difference));
    }

    private static boolean differsFrom(long digest, long expectedDigest) {
        return digest != expectedDigest
                && digest != UNKNOWN_DIGEST
                && expectedDigest != UNKNOWN_DIGEST;
    }

    private @Nullable String findDifference(
            Capture actual, OperatorCapture expected, CapturedState expectedState) {
        for (Map.Entry<String, Long> field : actual.staticDigests().entrySet()) {
            if (differsFrom(
                    field.getValue(),
                    expectedState.getStaticFieldDigestsOrDefault(field.getKey(), UNKNOWN_DIGEST))) {
                return "reads the static field " + field.getKey() + ", which";
            }
        }
        if (actual.functionDigest() != expected.getFunctionDigest()) {
            return "has a function or format that";
        }
        for (int index = 0; index < actual.values().size(); index++) {
            Value value = actual.values().get(index);
            if (index == expected.getValueDigestsCount()
                    || differsFrom(value.digest(), expected.getValueDigests(index))) {
                return value.path().isEmpty()
                        ? "has a function or parameter that"
                        : "captures " + describePath(value.path()) + ", which";
            }
        }
        return null;
    }

    static Set<Class<?>> findOwnTypes(ValueDigester digester, OperatorFunctions operator) {
        Set<Class<?>> ownTypes =
                new HashSet<>(digester.shapes.getShape(operator.recordType()).ownTypes());
        for (Object function : operator.functions()) {
            ownTypes.addAll(digester.digestValue(function).ownTypes());
        }
        return ownTypes;
    }

    private Capture digestOperator(OperatorFunctions operator, Set<Class<?>> ownTypes) {
        HashStream64 functionHash = Hashing.xxh3_64().hashStream();
        List<Value> values = new ArrayList<>();
        for (Object function : operator.functions()) {
            if (function == null) {
                continue;
            }
            Shape shape = shapes.getShape(function.getClass());
            functionHash.putLong(shape.typeDigest());
            if (shape.kind() == Kind.FIELDS && !(function instanceof Enum)) {
                addFields(function, List.of(), values);
            } else {
                values.add(new Value(List.of(), digester.digestValue(function).value()));
            }
        }
        return new Capture(
                operator.functions().isEmpty() ? 0 : functionHash.getAsLong(),
                values,
                staticDigestsByTypes.computeIfAbsent(ownTypes, this::digestStaticFields));
    }

    /** Lists each field after its own fields, so that the first difference is the innermost. */
    private void addFields(Object owner, List<Field> ownerPath, List<Value> values) {
        for (Field field : shapes.getShape(owner.getClass()).fields()) {
            List<Field> path = new ArrayList<>(ownerPath);
            path.add(field);
            Object value = ValueShapes.readField(field, owner);
            if (value != null
                    && path.size() < MAX_EXPANSION_DEPTH
                    && values.size() < MAX_EXPANDED_VALUE_COUNT
                    && (classes.isOwnClass(value.getClass())
                            || Lambdas.isLambda(value.getClass()))) {
                addFields(value, path, values);
            }
            values.add(new Value(path, digester.digestValue(value).value()));
        }
    }

    /** Follows code to static fields, and their values to more code, in the order of names. */
    private SortedMap<String, Long> digestStaticFields(Set<Class<?>> ownTypes) {
        SortedMap<String, Long> digests = new TreeMap<>();
        SortedMap<String, MemberName> pendingFields = new TreeMap<>();
        Set<Class<?>> visitedTypes = new HashSet<>();
        Set<Class<?>> types = ownTypes;
        while (true) {
            for (Class<?> type : types) {
                if (visitedTypes.add(type)) {
                    staticFields
                            .findFields(type)
                            .forEach(field -> pendingFields.put(field.getQualifiedName(), field));
                }
            }
            if (pendingFields.isEmpty()) {
                return digests;
            }
            Map.Entry<String, MemberName> field = pendingFields.pollFirstEntry();
            Optional<Digest> digest =
                    digestsByStaticField.computeIfAbsent(
                            field.getKey(), _ -> digestStaticField(field.getValue()));
            digest.ifPresent(present -> digests.put(field.getKey(), present.value()));
            types = digest.map(Digest::ownTypes).orElse(Set.of());
        }
    }

    private Optional<Digest> digestStaticField(MemberName name) {
        return staticFields
                .resolveField(name)
                .filter(field -> !Modifier.isTransient(field.getModifiers()))
                .filter(
                        field ->
                                classes.isOwnClass(field.getType())
                                        || !ValueShapes.isLogger(field.getType()))
                .map(
                        field ->
                                canInitializeField.test(name.getQualifiedName())
                                        ? staticFields.digestField(field, digester)
                                        : Digest.UNKNOWN);
    }

    /** Returns a text such as {@code settings.salt (long)}. */
    private String describePath(List<Field> path) {
        List<String> names = new ArrayList<>();
        for (Field field : path) {
            Class<?> owner = field.getDeclaringClass();
            if (!Lambdas.isLambda(owner)) {
                names.add(field.getName().replaceFirst("^val\\$", ""));
            } else if (classes.isOwnClass(owner)) {
                int index = shapes.getShape(owner).fields().indexOf(field);
                List<String> variableNames = classes.listVariableNames(owner);
                names.add(
                        index < variableNames.size()
                                ? variableNames.get(index)
                                : "variable #" + (index + 1));
            }
        }
        String name = names.isEmpty() ? "a value" : String.join(".", names);
        return name + " (" + path.getLast().getType().getTypeName() + ")";
    }
}
