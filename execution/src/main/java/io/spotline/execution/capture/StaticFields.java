package io.spotline.execution.capture;

import io.spotline.execution.capture.ValueDigester.Digest;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the static fields that an object's methods can read, from the job's own bytecode. */
final class StaticFields {
    static final String DEFINE_DESCRIPTOR = "(Lio/spotline/api/Pipeline;)V";
    private static final Pattern RANDOM_SOURCE =
            Pattern.compile(
                    "java\\.(util\\.(Splittable)?Random\\.<init>\\(\\)|lang\\.(Strict)?Math\\.random"
                            + "|util\\.concurrent\\.ThreadLocalRandom\\.current|util\\.UUID\\.randomUUID"
                            + "|util\\.random\\.RandomGenerator\\.(getDefault|of)"
                            + "|security\\.SecureRandom\\.(<init>|getInstance))");

    /**
     * @param callbacks methods that can run later, through a lambda or an object that is created
     */
    private record References(
            List<MemberName> methods,
            List<MemberName> callbacks,
            List<MemberName> fields,
            List<MemberName> assignedFields) {}

    private record Call(MemberName method, boolean canRunInTask) {}

    private final JobClasses classes;
    private final Map<MemberName, References> referencesByMethod = new HashMap<>();
    private final Map<Class<?>, Set<MemberName>> fieldsByType = new HashMap<>();

    private final Set<Class<?>> functionTypes;
    private @Nullable Set<String> taskAssignedNames;

    /** {@code functionTypes} are the job's own classes whose instances the operators hold. */
    StaticFields(JobClasses classes, Set<Class<?>> functionTypes) {
        this.classes = classes;
        this.functionTypes = functionTypes;
    }

    /** Returns the fields that instances of {@code type} read, directly or through calls. */
    Set<MemberName> findFields(Class<?> type) {
        return fieldsByType.computeIfAbsent(type, _ -> findFields(listEntryPoints(type)));
    }

    /**
     * Returns the accessible field, without initializing its class. Empty if the field is synthetic
     * or outside the jar.
     */
    Optional<Field> resolveField(MemberName name) {
        try {
            Class<?> owner =
                    Class.forName(name.className(), false, classes.getJobClass().getClassLoader());
            if (!classes.isInJar(owner)) {
                return Optional.empty();
            }
            return findDeclaredField(owner, name.name())
                    .filter(field -> !field.isSynthetic())
                    .filter(Field::trySetAccessible);
        } catch (ClassNotFoundException | LinkageError _) {
            // Code that refers to an absent optional dependency fails only if it runs.
            return Optional.empty();
        }
    }

    private Optional<Field> findDeclaredField(@Nullable Class<?> owner, String name) {
        if (owner == null || !classes.isInJar(owner)) {
            return Optional.empty();
        }
        try {
            return Optional.of(owner.getDeclaredField(name));
        } catch (NoSuchFieldException _) {
            for (Class<?> parent : owner.getInterfaces()) {
                Optional<Field> field = findDeclaredField(parent, name);
                if (field.isPresent()) {
                    return field;
                }
            }
            return findDeclaredField(owner.getSuperclass(), name);
        }
    }

    /** Initializes the class of the static {@code field}, if that is possible before any task. */
    Digest digestField(Field field, ValueDigester digester) {
        if (!canInitializeEarly(field.getDeclaringClass())) {
            return Digest.UNKNOWN;
        }
        Object value;
        try {
            value = ValueShapes.readField(field, null);
        } catch (Error _) {
            // The initializer needs a file, a native library or memory that this machine lacks.
            return Digest.UNKNOWN;
        }
        return digester.digestValue(value);
    }

    /** False if the initializer reads a static variable that a task may have yet to assign. */
    private boolean canInitializeEarly(Class<?> type) {
        return type == classes.getJobClass()
                || findFields(List.of(getInitializer(type.getName()))).stream()
                        .noneMatch(
                                field ->
                                        !field.className().equals(type.getName())
                                                && isAssignedByTask(field));
    }

    /** Compares only the field's name, because code can refer to it through a subclass. */
    private boolean isAssignedByTask(MemberName field) {
        if (taskAssignedNames == null) {
            taskAssignedNames = findTaskAssignedNames();
        }
        return taskAssignedNames.contains(field.name());
    }

    /** Assumes that a task can call every lambda and object that the job's code creates. */
    private Set<String> findTaskAssignedNames() {
        String jobName = classes.getJobClass().getName();
        Deque<Call> pendingCalls = new ArrayDeque<>();
        pendingCalls.add(new Call(new MemberName(jobName, "define", DEFINE_DESCRIPTOR), false));
        pendingCalls.add(new Call(new MemberName(jobName, "<init>", "()V"), false));
        for (Class<?> type : functionTypes) {
            listEntryPoints(type).forEach(method -> pendingCalls.add(new Call(method, true)));
        }
        Set<String> names = new HashSet<>();
        Set<Call> visitedCalls = new HashSet<>();
        while (!pendingCalls.isEmpty()) {
            Call call = pendingCalls.pop();
            if (!visitedCalls.add(call)) {
                continue;
            }
            MemberName method = call.method();
            References references = referencesByMethod.computeIfAbsent(method, this::scanMethod);
            references.callbacks().forEach(callback -> pendingCalls.add(new Call(callback, true)));
            references
                    .methods()
                    .forEach(callee -> pendingCalls.add(new Call(callee, call.canRunInTask())));
            Stream.of(List.of(method), references.fields(), references.assignedFields())
                    .flatMap(List::stream)
                    .map(MemberName::className)
                    .forEach(
                            name ->
                                    pendingCalls.add(
                                            new Call(
                                                    getInitializer(name),
                                                    call.canRunInTask() && !name.equals(jobName))));
            for (MemberName field : references.assignedFields()) {
                if (call.canRunInTask() && !method.equals(getInitializer(field.className()))) {
                    names.add(field.name());
                }
            }
        }
        return names;
    }

    /**
     * Returns a source of unseeded random numbers that {@code define} calls, or the initializer of
     * a class that it uses or that declares one of {@code readFields}.
     */
    Optional<String> findRandomSource(Set<String> readFields) {
        String jobName = classes.getJobClass().getName();
        Deque<MemberName> pendingMethods = new ArrayDeque<>();
        pendingMethods.add(new MemberName(jobName, "define", DEFINE_DESCRIPTOR));
        pendingMethods.add(new MemberName(jobName, "<init>", "()V"));
        readFields.forEach(
                name ->
                        pendingMethods.add(
                                getInitializer(name.substring(0, name.lastIndexOf('.')))));
        Set<MemberName> visitedMethods = new HashSet<>();
        while (!pendingMethods.isEmpty()) {
            MemberName method = pendingMethods.pop();
            if (RANDOM_SOURCE
                    .matcher(method.getQualifiedName() + method.descriptor())
                    .lookingAt()) {
                return Optional.of(method.getQualifiedName());
            }
            if (visitedMethods.add(method)) {
                References references =
                        referencesByMethod.computeIfAbsent(method, this::scanMethod);
                pendingMethods.addAll(references.methods());
                pendingMethods.add(getInitializer(method.className()));
                references
                        .fields()
                        .forEach(field -> pendingMethods.add(getInitializer(field.className())));
            }
        }
        return Optional.empty();
    }

    private Set<MemberName> findFields(List<MemberName> entryPoints) {
        Set<MemberName> fields = new HashSet<>();
        Set<MemberName> visitedMethods = new HashSet<>();
        Deque<MemberName> pendingMethods = new ArrayDeque<>(entryPoints);
        while (!pendingMethods.isEmpty()) {
            MemberName method = pendingMethods.pop();
            if (visitedMethods.add(method)) {
                References references =
                        referencesByMethod.computeIfAbsent(method, this::scanMethod);
                fields.addAll(references.fields());
                pendingMethods.addAll(references.methods());
                pendingMethods.addAll(references.callbacks());
            }
        }
        return fields;
    }

    private List<MemberName> listEntryPoints(Class<?> type) {
        return Lambdas.isLambda(type)
                ? Lambdas.listCalledMethods(type)
                : listEntryPoints(type.getName());
    }

    static MemberName getInitializer(String className) {
        return new MemberName(className, "<clinit>", "()V");
    }

    /** Returns the methods that a virtual call on an instance of the class can reach. */
    private List<MemberName> listEntryPoints(String className) {
        List<MemberName> methods = new ArrayList<>();
        for (ClassModel model : classes.listHierarchy(className)) {
            for (MethodModel method : model.methods()) {
                String name = method.methodName().stringValue();
                String descriptor = method.methodType().stringValue();
                if (!method.flags().has(AccessFlag.STATIC)
                        && !method.flags().has(AccessFlag.PRIVATE)
                        && !descriptor.equals(DEFINE_DESCRIPTOR)
                        // Parsing and decoding call the constructors of records.
                        && (!name.equals("<init>") || isRecord(model))) {
                    methods.add(
                            MemberName.fromInternalName(
                                    model.thisClass().asInternalName(), name, descriptor));
                }
            }
        }
        return methods;
    }

    private static boolean isRecord(ClassModel model) {
        return model.superclass()
                .filter(parent -> parent.name().equalsString("java/lang/Record"))
                .isPresent();
    }

    private References scanMethod(MemberName method) {
        MethodBody body = classes.getBody(method);
        List<MemberName> callbacks = new ArrayList<>(body.callbacks);
        callbacks.addAll(body.operatorFunctions);
        if (method.name().equals("<init>")) {
            callbacks.addAll(listEntryPoints(method.className()));
        }
        return new References(
                body.calledMethods, callbacks, body.readStaticFields, body.assignedStaticFields);
    }
}
