package io.spotline.execution.capture;

import static io.spotline.execution.capture.ValueDigester.UNKNOWN_DIGEST;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Pipeline;
import io.spotline.execution.capture.CodeDigester.Code;
import io.spotline.execution.capture.CodeDigester.Reach;
import io.spotline.execution.capture.CodeDigester.Scope;
import io.spotline.execution.capture.ValueDigester.Digest;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Digests everything that an operator can reach, for the comparison of two jobs. Where the analysis
 * cannot follow the code, as into a library or a reflective call, the digest covers all that the
 * code could reach from there.
 */
public final class OperatorIdentifier {
    private record ScopedType(Scope scope, Class<?> type) {}

    private final JobClasses classes;
    private final ValueDigester digester;
    private final StaticFields staticFields;
    private final Code definition;
    // The part of the definition that can change a library's state.
    private final Code exposedDefinition;
    private final boolean isDefineIsolated;
    private final boolean hasGlobalState;
    private final Digest defaultZoneDigest;
    private final IdentityHashMap<Code, Set<String>> readerNamesByCode = new IdentityHashMap<>();
    private final Map<ScopedType, Code> codesByType = new HashMap<>();
    private final Map<Field, Digest> digestsByStaticField = new HashMap<>();
    private final List<@Nullable Object> stageRoots = new ArrayList<>();
    private @Nullable Code pluginCode;
    private @Nullable AliasDigester previousTraversal;

    /**
     * @param operators all those of the job, whose {@code define} has returned
     * @param hasGlobalState whether the definition can have left a value in the JDK, which then
     *     counts as a library that the definition and every operator use
     */
    public OperatorIdentifier(
            Class<?> jobClass, Iterable<OperatorFunctions> operators, boolean hasGlobalState) {
        this.hasGlobalState = hasGlobalState;
        classes = new JobClasses(jobClass);
        digester =
                new ValueDigester(
                        new ExactShapes(classes, type -> getCode(Scope.TASK, type).digest()));
        defaultZoneDigest = digester.digestValue(TimeZone.getDefault());
        definition =
                CodeDigester.digestDefinition(
                        classes, Scope.DEFINITION, /* includesInitializer= */ true);
        Code initializer = CodeDigester.digestInitializer(classes);
        isDefineIsolated = !hasGlobalState && DefineIsolation.isIsolated(classes, initializer);
        exposedDefinition =
                isDefineIsolated
                        ? initializer
                        : CodeDigester.digestDefinition(
                                classes,
                                Scope.DEFINITION_WITH_LIBRARIES,
                                /* includesInitializer= */ true);
        Set<Class<?>> functionTypes = new HashSet<>();
        for (OperatorFunctions operator : operators) {
            functionTypes.addAll(CapturedValues.findOwnTypes(digester, operator));
        }
        staticFields = new StaticFields(classes, functionTypes);
    }

    /**
     * Digests which references share an object, among the operators since the previous call; empty
     * if that is unknown.
     */
    public OptionalLong digestAliasing() {
        List<@Nullable Object> roots = new ArrayList<>(stageRoots);
        stageRoots.clear();
        AliasDigester traversal = new AliasDigester(digester);
        OptionalLong digest = traversal.digestAliasing(roots, previousTraversal);
        if (traversal.isReusable()) {
            previousTraversal = traversal;
        }
        return digest;
    }

    /**
     * Digests the static state through which the job's arguments and loaded files can reach an
     * opaque operator; empty if that is unknown. A {@code define} without a library leaves none in
     * one.
     */
    public OptionalLong digestStaticState(List<Class<?>> initializedClasses) {
        return StaticState.digestClasses(
                initializedClasses.stream()
                        .filter(type -> !isDefineIsolated || classes.isOwnClass(type))
                        .toList(),
                digester);
    }

    /** Call for each operator of each stage, in their order. */
    public OperatorIdentity identifyOperator(OperatorFunctions operator) {
        Closure closure = new Closure(Scope.TASK, operator, _ -> true);
        long jarDigest = 0;
        boolean usesLibrary = hasGlobalState || closure.reach.compareTo(Reach.LIBRARIES) >= 0;
        if (usesLibrary) {
            closure = new Closure(Scope.TASK_WITH_LIBRARIES, operator, selectUsedFields(closure));
            closure.addCode(getPluginCode());
            if (hasGlobalState || definition.reach().compareTo(Reach.LIBRARIES) >= 0) {
                // The definition can have left any state in a library's static fields.
                closure.addReaders(exposedDefinition);
                jarDigest =
                        exposedDefinition.digest()
                                + classes.getJarContent().digestEntries(exposedDefinition.reach());
            }
        }
        if (closure.reach != Reach.OWN_CODE) {
            jarDigest += classes.getJarContent().digestEntries(closure.reach);
            closure.isUnknown |= !classes.getJarContent().isComplete();
        }
        if (!closure.isUnknown) {
            stageRoots.addAll(closure.listRootValues(operator));
        }
        return new OperatorIdentity(
                closure.codeDigest,
                closure.valueDigest,
                jarDigest,
                closure.isUnknown,
                usesLibrary,
                closure.types.contains(Pipeline.class),
                closure.readerNames);
    }

    /**
     * Selects the static fields of the classes that the definition or the operator uses. Reading
     * any other would run an initializer that the job may never run. The definition has not changed
     * such a field, so the initializer's code, and the fields that it reads, stand for its value.
     */
    private Predicate<Field> selectUsedFields(Closure taskClosure) {
        Set<String> classNames = new HashSet<>(definition.usedClassNames());
        classNames.addAll(taskClosure.usedClassNames);
        taskClosure.types.stream()
                .filter(classes::isOwnClass)
                .flatMap(type -> staticFields.findFields(type).stream())
                .forEach(field -> classNames.add(field.className()));
        return field ->
                taskClosure.fields.contains(field)
                        || classNames.contains(field.getDeclaringClass().getName());
    }

    private Code getCode(Scope scope, Class<?> type) {
        return codesByType.computeIfAbsent(
                new ScopedType(scope, type), _ -> CodeDigester.digestType(classes, scope, type));
    }

    private Code getPluginCode() {
        if (pluginCode == null) {
            pluginCode =
                    CodeDigester.digestClasses(
                            classes, Scope.TASK_WITH_LIBRARIES, classes.listPluginClasses());
        }
        return pluginCode;
    }

    private Digest digestStaticField(Field field) {
        // The initializer of a transient field must not run on the client.
        return Modifier.isTransient(field.getModifiers())
                        && field.getDeclaringClass() != classes.getJobClass()
                ? Digest.UNKNOWN
                : staticFields.digestField(field, digester);
    }

    /**
     * Follows values to their classes' code, and code to the values of static fields. The digests
     * are sums, so they do not depend on the order of the traversal.
     */
    private final class Closure {
        final Set<Class<?>> types = new HashSet<>();
        final Set<Field> fields = new HashSet<>();
        final Set<String> usedClassNames = new HashSet<>();
        final Set<String> readerNames = new HashSet<>();
        final Scope scope;
        final Predicate<Field> isUsed;
        Reach reach = Reach.OWN_CODE;
        long codeDigest;
        long valueDigest;
        boolean isUnknown;

        Closure(Scope scope, OperatorFunctions operator, Predicate<Field> isUsed) {
            this.scope = scope;
            this.isUsed = isUsed;
            HashStream64 hash = Hashing.xxh3_64().hashStream();
            addValue(defaultZoneDigest, hash);
            addValue(digester.digestValue(operator.recordType()), hash);
            operator.functions()
                    .forEach(function -> addValue(digester.digestValue(function), hash));
            valueDigest += hash.getAsLong();
        }

        void addValue(Digest digest, HashStream64 hash) {
            hash.putLong(digest.value());
            isUnknown |= digest.value() == UNKNOWN_DIGEST;
            for (Class<?> type : digest.ownTypes()) {
                if (types.add(type) && classes.isInJar(type)) {
                    addCode(getCode(scope, type));
                }
            }
        }

        void addReaders(Code code) {
            readerNames.addAll(
                    readerNamesByCode.computeIfAbsent(
                            code,
                            _ ->
                                    Readers.findReaders(classes, code.methods())
                                            .collect(Collectors.toSet())));
            if (code.reach().compareTo(Reach.LIBRARIES) >= 0) {
                readerNames.add(Readers.LIBRARY_METHODS);
            }
            if (code.reach() == Reach.WHOLE_JAR) {
                readerNames.add(Readers.OWN_METHODS);
            }
        }

        void addCode(Code code) {
            codeDigest += code.digest();
            addReaders(code);
            reach = reach.includeReach(code.reach());
            usedClassNames.addAll(code.usedClassNames());
            for (MemberName name : code.staticFields()) {
                staticFields
                        .resolveField(name)
                        .filter(isUsed)
                        .filter(fields::add)
                        .ifPresent(this::addField);
            }
        }

        /** Requires that no value is unknown, so that the classes of all fields are initialized. */
        List<@Nullable Object> listRootValues(OperatorFunctions operator) {
            List<@Nullable Object> roots = new ArrayList<>();
            operator.functions().forEach(roots::add);
            fields.stream()
                    .sorted(Comparator.comparing(Field::toString))
                    .forEach(field -> roots.add(ValueShapes.readField(field, null)));
            return roots;
        }

        private void addField(Field field) {
            HashStream64 hash = Hashing.xxh3_64().hashStream().putString(field.toString());
            addValue(
                    digestsByStaticField.computeIfAbsent(
                            field, OperatorIdentifier.this::digestStaticField),
                    hash);
            valueDigest += hash.getAsLong();
        }
    }
}
