package io.spotline.format.codec;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.invoke.MethodType.methodType;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Generates one hidden class, whose code can load objects as constants. The JIT compiler inlines
 * through a constant method handle or record, but not through one that is in an instance field.
 */
public final class HiddenClassBuilder {
    private final List<Object> constants = new ArrayList<>();

    HiddenClassBuilder() {}

    /**
     * Returns an instance of a new class whose only method calls {@code handle}.
     *
     * @param type a public interface with one abstract method
     */
    public static <I> I implementInterface(String className, Class<I> type, MethodHandle handle) {
        Method method =
                Arrays.stream(type.getMethods())
                        .filter(candidate -> Modifier.isAbstract(candidate.getModifiers()))
                        .findFirst()
                        .orElseThrow();
        MethodType methodType = methodType(method.getReturnType(), method.getParameterTypes());
        HiddenClassBuilder generator = new HiddenClassBuilder();
        Consumer<CodeBuilder> buildBody =
                code -> {
                    generator.loadConstant(code, CD_MethodHandle, handle.asType(methodType));
                    for (int index = 0; index < methodType.parameterCount(); index++) {
                        code.loadLocal(
                                TypeKind.from(methodType.parameterType(index)),
                                code.parameterSlot(index));
                    }
                    invokeHandle(code, methodType).return_(TypeKind.from(methodType.returnType()));
                };
        return generator.createInstance(
                className,
                type,
                builder ->
                        builder.withMethodBody(
                                method.getName(),
                                methodType.describeConstable().orElseThrow(),
                                ClassFile.ACC_PUBLIC,
                                buildBody));
    }

    /** Defines a class that implements {@code type}, and returns its only instance. */
    <I> I createInstance(String className, Class<I> type, Consumer<ClassBuilder> addMethods) {
        byte[] classBytes =
                ClassFile.of()
                        .build(
                                ClassDesc.of(getClass().getPackageName(), className),
                                builder -> addMethods.accept(addHeader(builder, type)));
        try {
            return type.cast(
                    MethodHandles.lookup()
                            .defineHiddenClassWithClassData(
                                    classBytes, List.copyOf(constants), true)
                            .lookupClass()
                            .getConstructor()
                            .newInstance());
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("Cannot instantiate className=" + className, exception);
        }
    }

    void loadConstant(CodeBuilder code, ClassDesc type, Object value) {
        code.ldc(
                DynamicConstantDesc.ofNamed(
                        ConstantDescs.BSM_CLASS_DATA_AT,
                        ConstantDescs.DEFAULT_NAME,
                        type,
                        constants.size()));
        constants.add(value);
    }

    static CodeBuilder invokeHandle(CodeBuilder code, MethodType type) {
        return code.invokevirtual(
                CD_MethodHandle, "invokeExact", type.describeConstable().orElseThrow());
    }

    /** Finds a static method that is accessible in this package. */
    static MethodHandle findMethod(
            Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
        try {
            return MethodHandles.lookup()
                    .findStatic(owner, name, methodType(returnType, parameterTypes));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(owner.getName() + "." + name, exception);
        }
    }

    static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    private static ClassBuilder addHeader(ClassBuilder builder, Class<?> type) {
        return builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                .withInterfaceSymbols(describeClass(type))
                .withMethodBody(
                        ConstantDescs.INIT_NAME,
                        ConstantDescs.MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                                code.aload(0)
                                        .invokespecial(
                                                CD_Object,
                                                ConstantDescs.INIT_NAME,
                                                ConstantDescs.MTD_void)
                                        .return_());
    }
}
