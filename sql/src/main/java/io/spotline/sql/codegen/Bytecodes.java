package io.spotline.sql.codegen;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.invoke.MethodType.methodType;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Instruction sequences without branches. */
final class Bytecodes {
    private Bytecodes() {}

    static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    static ClassDesc describeWrapper(Class<?> primitive) {
        return describeClass(methodType(primitive).wrap().returnType());
    }

    /** Returns the name of a class's file in a jar. */
    static String getPath(ClassDesc type) {
        String descriptor = type.descriptorString();
        return descriptor.substring(1, descriptor.length() - 1) + ".class";
    }

    /** Returns the only public method with this name and number of parameters. */
    static Method findMethod(Class<?> owner, String name, int parameterCount) {
        List<Method> methods =
                Stream.of(owner.getMethods())
                        .filter(
                                method ->
                                        method.getName().equals(name)
                                                && method.getParameterCount() == parameterCount)
                        .toList();
        if (methods.size() != 1) {
            throw new IllegalStateException(
                    "%s has %d methods %s".formatted(owner, methods.size(), name));
        }
        return methods.getFirst();
    }

    static MethodTypeDesc describeMethod(Method method) {
        return methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
    }

    static void invokeMethod(CodeBuilder code, Method method) {
        ClassDesc owner = describeClass(method.getDeclaringClass());
        if (Modifier.isStatic(method.getModifiers())) {
            code.invokestatic(owner, method.getName(), describeMethod(method));
        } else if (method.getDeclaringClass().isInterface()) {
            code.invokeinterface(owner, method.getName(), describeMethod(method));
        } else {
            code.invokevirtual(owner, method.getName(), describeMethod(method));
        }
    }

    /** Leaves a value that is no primitive unchanged. */
    static void boxValue(CodeBuilder code, Class<?> type) {
        if (type.isPrimitive()) {
            code.invokestatic(
                    describeWrapper(type),
                    "valueOf",
                    MethodTypeDesc.of(describeWrapper(type), describeClass(type)));
        }
    }

    static void unboxValue(CodeBuilder code, Class<?> primitive) {
        code.checkcast(describeWrapper(primitive))
                .invokevirtual(
                        describeWrapper(primitive),
                        primitive.getName() + "Value",
                        MethodTypeDesc.of(describeClass(primitive)));
    }

    /** Pushes a wrapper's value as a primitive, unless it {@code isBoxed}. */
    static void pushConstant(CodeBuilder code, @Nullable Object value, boolean isBoxed) {
        switch (value) {
            case null -> code.aconst_null();
            case Boolean flag -> code.loadConstant(flag ? 1 : 0);
            case BigDecimal number ->
                    code.new_(describeClass(BigDecimal.class))
                            .dup()
                            .loadConstant(number.toString())
                            .invokespecial(
                                    describeClass(BigDecimal.class),
                                    INIT_NAME,
                                    MethodTypeDesc.of(CD_void, CD_String));
            default -> code.loadConstant((ConstantDesc) value);
        }
        if (value != null && isBoxed) {
            boxValue(code, methodType(value.getClass()).unwrap().returnType());
        }
    }
}
