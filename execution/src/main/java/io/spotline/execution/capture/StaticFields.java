package io.spotline.execution.capture;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the static fields that an object's methods can read, from the job's own bytecode. */
final class StaticFields {
    private static final String DEFINE_DESCRIPTOR = "(Lio/spotline/api/Pipeline;)V";

    private record References(List<MemberName> methods, List<MemberName> fields) {}

    private final JobClasses classes;
    private final Map<MemberName, References> referencesByMethod = new HashMap<>();
    private final Map<Class<?>, Set<MemberName>> fieldsByType = new HashMap<>();

    StaticFields(JobClasses classes) {
        this.classes = classes;
    }

    /** Returns the fields that instances of {@code type} read, directly or through calls. */
    Set<MemberName> findFields(Class<?> type) {
        return fieldsByType.computeIfAbsent(
                type,
                _ ->
                        findFields(
                                Lambdas.isLambda(type)
                                        ? Lambdas.listCalledMethods(type)
                                        : listEntryPoints(type.getName())));
    }

    /**
     * Returns the accessible field, without initializing its class. Empty if the field is excluded
     * from the comparison.
     */
    Optional<Field> resolveField(MemberName name) {
        try {
            Class<?> owner =
                    Class.forName(name.className(), false, classes.getJobClass().getClassLoader());
            if (!classes.isInJar(owner)) {
                return Optional.empty();
            }
            return findDeclaredField(owner, name.name())
                    .filter(
                            field ->
                                    !field.isSynthetic()
                                            && !Modifier.isTransient(field.getModifiers()))
                    .filter(
                            field ->
                                    classes.isOwnClass(field.getType())
                                            || !ValueShapes.isLogger(field.getType()))
                    .filter(field -> canInitializeEarly(field.getDeclaringClass()))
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

    /** False if the initializer reads a static variable that a task may have yet to assign. */
    private boolean canInitializeEarly(Class<?> type) {
        return type == classes.getJobClass()
                || findFields(List.of(new MemberName(type.getName(), "<clinit>", "()V"))).stream()
                        .noneMatch(
                                field ->
                                        !field.className().equals(type.getName())
                                                && isVariable(field));
    }

    private boolean isVariable(MemberName name) {
        for (ClassModel model : classes.listHierarchy(name.className())) {
            for (FieldModel field : model.fields()) {
                if (field.fieldName().equalsString(name.name())) {
                    return !field.flags().has(AccessFlag.FINAL);
                }
            }
        }
        return false;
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
            }
        }
        return fields;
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
        References references = new References(new ArrayList<>(), new ArrayList<>());
        if (method.name().equals("<init>")) {
            references.methods().addAll(listEntryPoints(method.className()));
        }
        List<CodeElement> elements =
                classes.findMethod(method)
                        .flatMap(MethodModel::code)
                        .map(CodeModel::elementList)
                        .orElse(List.of());
        for (CodeElement element : elements) {
            if (element instanceof FieldInstruction access && access.opcode() == Opcode.GETSTATIC) {
                references.fields().add(getName(access.field()));
            } else if (element instanceof InvokeInstruction call) {
                references.methods().add(getName(call.method()));
            } else if (element instanceof InvokeDynamicInstruction call) {
                for (LoadableConstantEntry argument :
                        call.invokedynamic().bootstrap().arguments()) {
                    if (argument instanceof MethodHandleEntry handle) {
                        references.methods().add(getName(handle.reference()));
                    }
                }
            }
        }
        return references;
    }

    private static MemberName getName(MemberRefEntry member) {
        return MemberName.fromInternalName(
                member.owner().asInternalName(),
                member.name().stringValue(),
                member.type().stringValue());
    }
}
