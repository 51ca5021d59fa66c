package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.capture.ValueDigester.Digest;
import io.spotline.execution.capture.ValueShapes.Kind;
import io.spotline.execution.capture.ValueShapes.Shape;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CapturedState;
import io.spotline.protocol.message.OperatorCapture;
import java.lang.reflect.Field;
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
import org.jspecify.annotations.Nullable;

/** Digests what a job's functions capture at submission, and compares it on a worker. */
public final class CapturedValues {
    // Objects are listed field by field within these limits, so that an error can name the field.
    private static final int MAX_EXPANSION_DEPTH = 4;
    private static final int MAX_EXPANDED_VALUE_COUNT = 64;

    /** A captured value, with the fields that lead to it from the operator's function. */
    private record Value(List<Field> path, long digest) {}

    private record Capture(
            long functionDigest, List<Value> values, SortedMap<String, Long> staticDigests) {}

    private final JobClasses classes;
    private final ValueShapes shapes;
    private final ValueDigester digester;
    private final StaticFields staticFields;
    private final Predicate<String> includesStaticField;
    private final Map<String, Optional<Digest>> digestsByStaticField = new HashMap<>();
    private final Map<Set<Class<?>>, SortedMap<String, Long>> staticDigestsByTypes =
            new HashMap<>();

    private CapturedValues(Class<?> jobClass, Predicate<String> includesStaticField) {
        this.classes = new JobClasses(jobClass);
        this.shapes = new ValueShapes(classes);
        this.digester = new ValueDigester(shapes);
        this.staticFields = new StaticFields(classes);
        this.includesStaticField = includesStaticField;
    }

    /** Initializes the classes whose static fields the functions read, and returns the digests. */
    public static CapturedState digestState(Class<?> jobClass, List<OperatorFunctions> operators) {
        CapturedValues captured = new CapturedValues(jobClass, _ -> true);
        CapturedState.Builder state =
                CapturedState.newBuilder().setReleaseName(Releases.CURRENT.getName());
        for (OperatorFunctions operator : operators) {
            Capture capture = captured.digestOperator(operator);
            OperatorCapture.Builder message =
                    state.addOperatorsBuilder().setFunctionDigest(capture.functionDigest());
            capture.values().forEach(value -> message.addValueDigests(value.digest()));
            if (!capture.staticDigests().isEmpty()) {
                message.setStaticFieldsDigest(
                        captured.digester.digestValue(capture.staticDigests()).value());
                state.putAllStaticFieldDigests(capture.staticDigests());
            }
        }
        return state.build();
    }

    /**
     * Compares the operators with those of a submission that has the same fingerprint, unless an
     * earlier release submitted it.
     *
     * @throws IllegalArgumentException with the first operator and value that differ
     */
    public static void checkState(
            Class<?> jobClass, List<OperatorFunctions> operators, CapturedState expectedState) {
        if (!expectedState.getReleaseName().equals(Releases.CURRENT.getName())) {
            return;
        }
        CapturedValues captured =
                new CapturedValues(jobClass, expectedState::containsStaticFieldDigests);
        for (int index = 0; index < operators.size(); index++) {
            OperatorFunctions operator = operators.get(index);
            String difference =
                    captured.findDifference(
                            captured.digestOperator(operator),
                            expectedState.getOperators(index),
                            expectedState);
            if (difference != null) {
                throw new IllegalArgumentException(
                        ("The operator \"%s\" %s differs between the submission and a worker."
                                        + " Job.define and static initializers run in every process, and must"
                                        + " compute the same values: pass seeds, times and environment variables"
                                        + " as arguments, read files with the load methods of Pipeline, and sort"
                                        + " what comes from Set.of or Map.of. If the value never affects a"
                                        + " result, keep it in a transient field.")
                                .formatted(operator.operatorName(), difference));
            }
        }
    }

    private @Nullable String findDifference(
            Capture actual, OperatorCapture expected, CapturedState expectedState) {
        for (Map.Entry<String, Long> field : actual.staticDigests().entrySet()) {
            if (field.getValue() != expectedState.getStaticFieldDigestsOrThrow(field.getKey())) {
                return "reads the static field " + field.getKey() + ", which";
            }
        }
        if (actual.functionDigest() != expected.getFunctionDigest()) {
            return "has a function or format that";
        }
        for (int index = 0; index < actual.values().size(); index++) {
            Value value = actual.values().get(index);
            if (index == expected.getValueDigestsCount()
                    || value.digest() != expected.getValueDigests(index)) {
                return value.path().isEmpty()
                        ? "has a function or parameter that"
                        : "captures " + describePath(value.path()) + ", which";
            }
        }
        return null;
    }

    private Capture digestOperator(OperatorFunctions operator) {
        HashStream64 functionHash = Hashing.xxh3_64().hashStream();
        List<Value> values = new ArrayList<>();
        Set<Class<?>> ownTypes = new HashSet<>(shapes.getShape(operator.recordType()).ownTypes());
        for (Object function : operator.functions()) {
            if (function == null) {
                continue;
            }
            ownTypes.addAll(digester.digestValue(function).ownTypes());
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
        Optional<Field> field =
                includesStaticField.test(name.getQualifiedName())
                        ? staticFields.resolveField(name)
                        : Optional.empty();
        if (field.isEmpty()) {
            return Optional.empty();
        }
        Object value;
        try {
            value = ValueShapes.readField(field.get(), null);
        } catch (Error _) {
            // The initializer needs a file, a native library or memory that this machine lacks. A
            // task that reads the field here fails with that cause, so it produces no other result.
            return Optional.empty();
        }
        return Optional.of(digester.digestValue(value));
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
