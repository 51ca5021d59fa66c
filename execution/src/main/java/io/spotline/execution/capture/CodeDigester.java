package io.spotline.execution.capture;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Job;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Digests the job's own methods and classes that are reachable from some roots, in the order of a
 * breadth-first search. The names of lambdas have no effect, so an edit elsewhere in a class leaves
 * the digest unchanged. Each instance computes one digest.
 */
final class CodeDigester {
    /**
     * What code can reach besides the digested members. Each constant includes the earlier ones.
     */
    enum Reach {
        OWN_CODE,
        RESOURCES,
        LIBRARIES,
        WHOLE_JAR;

        Reach includeReach(Reach other) {
            return compareTo(other) < 0 ? other : this;
        }
    }

    /** Which members of a class with instances, and which lambdas, count as reachable. */
    enum Scope {
        /** Those that the engine, the JDK or a virtual call can run. */
        TASK,
        /** All members, because a library can find them by reflection. */
        TASK_WITH_LIBRARIES,
        /** As {@link #TASK}, without the functions of operators. */
        DEFINITION,
        /** As {@link #TASK_WITH_LIBRARIES}, without the functions of operators. */
        DEFINITION_WITH_LIBRARIES;

        boolean isDefinition() {
            return this == DEFINITION || this == DEFINITION_WITH_LIBRARIES;
        }

        boolean exposesAllMembers() {
            return this == TASK_WITH_LIBRARIES || this == DEFINITION_WITH_LIBRARIES;
        }
    }

    /** {@code staticFields} are those that the code reads, or exposes to a library. */
    record Code(
            long digest,
            Reach reach,
            Set<MemberName> staticFields,
            Set<String> usedClassNames,
            Set<MemberName> methods) {}

    /** The JDK's methods that select a class or a member at run time. */
    private static final Pattern REFLECTIVE_METHOD =
            Pattern.compile(
                    "java\\.lang\\.(Class\\.(forName|newInstance|get(Declared|Enclosing|Nest|Permitted"
                            + "|Declaring|Classes|Constructor|Method|Field|RecordComponents))"
                            + "|reflect\\.(?!Array\\.)|invoke\\.MethodHandles\\$Lookup|StackWalker"
                            + "|StackTraceElement)"
                            + "|java\\.util\\.(ServiceLoader|ResourceBundle)|java\\.beans\\."
                            + "|java\\.io\\.Object(In|Out)put|java\\.security\\.CodeSource|.*\\.loadClass$");

    /**
     * The JDK's methods that act as a library: they have global state, or load service providers.
     */
    private static final Pattern PROVIDER_METHOD =
            Pattern.compile(
                    "javax\\.(?!crypto)|java\\.sql\\.DriverManager|java\\.nio\\.file\\.FileSystems\\.new"
                            + "|java\\.lang\\.(System\\..*Propert|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)");

    private static final Pattern RESOURCE_METHOD =
            Pattern.compile(
                    "java\\.lang\\.((Class|ClassLoader|Module)\\.(getResource|resources)|Package\\.)"
                            + "|java\\.net\\.URL\\.");
    private static final Set<String> CALLBACK_NAMES =
            Set.of("equals", "hashCode", "toString", "writeObject", "writeReplace");
    private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)");

    private final JobClasses classes;
    private final Scope scope;
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private final Deque<MemberName> pendingMethods = new ArrayDeque<>();
    private final Set<String> usedClassNames = new HashSet<>();
    private final Set<String> instantiatedClassNames = new HashSet<>();
    private final Set<MemberName> staticFields = new HashSet<>();
    private final Map<MemberName, Integer> indexesByMethod = new HashMap<>();
    // Declarations and array creations name these classes, which does not initialize them.
    private final Deque<String> pendingNamedClasses = new ArrayDeque<>();
    private Reach reach = Reach.OWN_CODE;

    private CodeDigester(JobClasses classes, Scope scope) {
        this.classes = classes;
        this.scope = scope;
    }

    /** Covers what can run on an instance of {@code type}. */
    static Code digestType(JobClasses classes, Scope scope, Class<?> type) {
        if (!Lambdas.isLambda(type)) {
            return digestClasses(classes, scope, List.of(type.getName()));
        }
        CodeDigester digester = new CodeDigester(classes, scope);
        for (Class<?> functionType : type.getInterfaces()) {
            digester.addInstances(functionType.getName());
        }
        return digester.digestMethods(Lambdas.listCalledMethods(type));
    }

    /** Covers what can run on instances of the classes. */
    static Code digestClasses(JobClasses classes, Scope scope, Collection<String> classNames) {
        CodeDigester digester = new CodeDigester(classes, scope);
        classNames.forEach(digester::addInstances);
        return digester.digestMethods(List.of());
    }

    /** Covers the job's static initializer, and all that it exposes to a library. */
    static Code digestInitializer(JobClasses classes) {
        return new CodeDigester(classes, Scope.DEFINITION_WITH_LIBRARIES)
                .digestMethods(
                        List.of(StaticFields.getInitializer(classes.getJobClass().getName())));
    }

    /** Covers what runs in each process before the first task. */
    static Code digestDefinition(JobClasses classes, Scope scope, boolean includesInitializer) {
        String jobName = classes.getJobClass().getName();
        MemberName constructor = new MemberName(jobName, "<init>", "()V");
        MemberName define = new MemberName(jobName, "define", StaticFields.DEFINE_DESCRIPTOR);
        CodeDigester digester = new CodeDigester(classes, scope);
        // Any use of `this` besides the call of Object's constructor can pass it to other code.
        if (classes.listHierarchy(jobName).size() > 1
                || classes.getJobClass().getSuperclass() != Object.class
                || classes.getBody(constructor).receiverUseCount > 1
                || classes.getBody(define).receiverUseCount > 0) {
            digester.addInstances(jobName);
        }
        return digester.digestMethods(
                includesInitializer
                        ? List.of(StaticFields.getInitializer(jobName), constructor, define)
                        : List.of(constructor, define));
    }

    private Code digestMethods(List<MemberName> roots) {
        pendingMethods.addAll(roots);
        addPendingMethods();
        // Reading a static field initializes its class, so a class that is only named adds its code
        // but no fields, unless a library can use it.
        Set<MemberName> readFields =
                scope.exposesAllMembers() ? staticFields : new HashSet<>(staticFields);
        Set<String> classNames =
                scope.exposesAllMembers() ? usedClassNames : new HashSet<>(usedClassNames);
        for (String className; (className = pendingNamedClasses.poll()) != null; ) {
            // Naming a library's type, as in @Nullable, runs none of its code.
            if (classes.findClass(className).isPresent()) {
                addInstances(className);
                addPendingMethods();
            }
        }
        return new Code(hash.getAsLong(), reach, readFields, classNames, indexesByMethod.keySet());
    }

    private void addPendingMethods() {
        for (MemberName method; (method = pendingMethods.poll()) != null; ) {
            Integer index = indexesByMethod.putIfAbsent(method, indexesByMethod.size());
            if (index == null) {
                addMethod(method);
            } else {
                hash.putInt(index);
            }
        }
    }

    private void addMethod(MemberName method) {
        MethodBody body = classes.getBody(method);
        boolean isOwnLambda =
                method.name().startsWith("lambda$") && classes.findMethod(method).isPresent();
        hash.putString(isOwnLambda ? "" : method.toString()).putLong(body.getDigest());
        reach = reach.includeReach(findReach(method.getQualifiedName()));
        addClass(method.className());
        if (method.name().equals("<init>")
                && !(scope.isDefinition() && isJobClass(method.className()))) {
            addInstances(method.className());
        }
        pendingMethods.addAll(body.calledMethods);
        pendingMethods.addAll(body.callbacks);
        if (!scope.isDefinition()) {
            pendingMethods.addAll(body.loggerCalls);
            body.recordClassLiterals.forEach(this::addSignatureInstances);
            pendingMethods.addAll(body.operatorFunctions);
        }
        staticFields.addAll(body.readStaticFields);
        Stream.of(body.readStaticFields, body.assignedStaticFields, body.instanceFields)
                .flatMap(List::stream)
                .forEach(field -> addClass(field.className()));
        body.classLiterals.forEach(this::addSignatureInstances);
        if (scope.exposesAllMembers()) {
            pendingNamedClasses.addAll(body.arrayElementClassNames);
        }
    }

    private static Reach findReach(String methodName) {
        if (REFLECTIVE_METHOD.matcher(methodName).lookingAt()) {
            return Reach.WHOLE_JAR;
        }
        if (PROVIDER_METHOD.matcher(methodName).lookingAt()) {
            return Reach.LIBRARIES;
        }
        return RESOURCE_METHOD.matcher(methodName).lookingAt() ? Reach.RESOURCES : Reach.OWN_CODE;
    }

    /** Adds what any use of a class depends on: its supertypes and its static initializer. */
    private void addClass(String className) {
        if (!usedClassNames.add(className)) {
            return;
        }
        hash.putString(className);
        if (classes.isThirdPartyClass(className)) {
            reach = reach.includeReach(Reach.LIBRARIES);
        }
        ClassModel model = classes.findClass(className).orElse(null);
        if (model == null) {
            return;
        }
        List<String> supertypeNames = JobClasses.listSupertypeNames(model);
        hash.putString(supertypeNames.toString());
        supertypeNames.forEach(this::addClass);
        if (scope.exposesAllMembers()) {
            pendingNamedClasses.add(className.replaceFirst("[^.]+$", "package-info"));
        }
        // The job's initializer is part of the definition, and counts through its effects.
        if (!isJobClass(className)) {
            pendingMethods.add(StaticFields.getInitializer(className));
        }
    }

    private boolean isJobClass(String className) {
        return className.equals(classes.getJobClass().getName());
    }

    private void addSignatureInstances(CharSequence signature) {
        CLASS_IN_SIGNATURE
                .matcher(signature)
                .results()
                .forEach(match -> addInstances(match.group(1).replace('/', '.')));
    }

    /**
     * Adds what an instance of the class exposes. Calls by name are followed from their callers.
     */
    private void addInstances(String className) {
        addClass(className);
        if (instantiatedClassNames.add(className)) {
            List<ClassModel> hierarchy = classes.listHierarchy(className);
            hierarchy.forEach(model -> addMembers(model, hierarchy.size() > 1));
        }
    }

    private void addMembers(ClassModel model, boolean isInHierarchy) {
        String className = JobClasses.getClassName(model.thisClass());
        List<String> supertypeNames = JobClasses.listSupertypeNames(model);
        boolean isRecord = supertypeNames.contains(Record.class.getName());
        boolean exposesAllMembers = scope.exposesAllMembers();
        Predicate<FieldModel> isExposedField =
                field ->
                        field.flags().has(AccessFlag.STATIC)
                                ? exposesAllMembers && !field.flags().has(AccessFlag.SYNTHETIC)
                                : exposesAllMembers || isRecord;
        model.fields().stream().filter(isExposedField).forEach(field -> addField(className, field));
        Set<String> callbackNames = new HashSet<>(CALLBACK_NAMES);
        if (isRecord) {
            // Codecs and formats call a record's constructor and accessors.
            callbackNames.add("<init>");
            for (RecordComponentInfo component :
                    model.findAttribute(Attributes.record())
                            .map(RecordAttribute::components)
                            .orElse(List.of())) {
                callbackNames.add(component.name().stringValue());
            }
        }
        // Job declares only define, so a task reaches no other method through that interface.
        boolean ignoresJobInterface =
                scope == Scope.TASK && supertypeNames.contains(Job.class.getName());
        boolean canOverride =
                supertypeNames.size() > (ignoresJobInterface ? 2 : 1)
                        || !(isRecord || supertypeNames.contains(Object.class.getName()))
                        || isInHierarchy
                        || model.flags().has(AccessFlag.INTERFACE);
        Predicate<MethodModel> isExposedMethod =
                method ->
                        exposesAllMembers
                                ? isExposed(className, method)
                                : callbackNames.contains(method.methodName().stringValue())
                                        || (canOverride && isVirtual(method));
        model.methods().stream()
                .filter(isExposedMethod)
                .forEach(method -> pendingMethods.add(getName(className, method)));
        ClassDeclaration declaration = new ClassDeclaration(model, isExposedField, isExposedMethod);
        hash.putLong(declaration.computeDigest());
        pendingNamedClasses.addAll(declaration.listPossibleClassNames());
    }

    /**
     * The job's initializer and {@code define} run before any task, and count as the definition.
     */
    private boolean isExposed(String className, MethodModel method) {
        return !method.flags().has(AccessFlag.SYNTHETIC)
                && !(isJobClass(className)
                        && (method.methodName().equalsString("<clinit>")
                                || (method.methodName().equalsString("define")
                                        && method.methodType()
                                                .equalsString(StaticFields.DEFINE_DESCRIPTOR))));
    }

    private void addField(String className, FieldModel field) {
        if (field.flags().has(AccessFlag.STATIC)) {
            staticFields.add(
                    new MemberName(
                            className,
                            field.fieldName().stringValue(),
                            field.fieldType().stringValue()));
        } else {
            addSignatureInstances(
                    field.findAttribute(Attributes.signature())
                            .map(SignatureAttribute::signature)
                            .orElse(field.fieldType()));
        }
    }

    private static boolean isVirtual(MethodModel method) {
        return !method.flags().has(AccessFlag.STATIC)
                && !method.flags().has(AccessFlag.PRIVATE)
                && !method.methodName().equalsString("<init>")
                && !method.methodType().equalsString(StaticFields.DEFINE_DESCRIPTOR);
    }

    private static MemberName getName(String className, MethodModel method) {
        return new MemberName(
                className, method.methodName().stringValue(), method.methodType().stringValue());
    }
}
