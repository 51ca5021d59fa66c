package io.spotline.sql.plan;

import io.spotline.sql.runtime.Integers;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a static method of the runtime. It is null, without a call, if an operand is. */
public record Call(Method method, List<Expression> operands, SqlType type) implements Expression {
    /** Calls the overload of {@code owner.name} that takes the Java types of {@code operands}. */
    public static Expression create(
            Class<?> owner, String name, SqlType type, Expression... operands) {
        List<Expression> list = List.of(operands);
        Method method = findMethod(owner, name, list.stream().map(Expression::type).toList());
        return Simplifier.simplifyRoot(new Call(method, list, type));
    }

    /** Prefers the overload with exactly these Java types to one with {@code Object} parameters. */
    public static Method findMethod(Class<?> owner, String name, List<SqlType> operandTypes) {
        Class<?>[] types = operandTypes.stream().map(SqlType::getJavaType).toArray(Class<?>[]::new);
        try {
            return owner.getMethod(name, types);
        } catch (NoSuchMethodException exception) {
            for (Method method : owner.getMethods()) {
                if (method.getName().equals(name) && acceptsTypes(method, types)) {
                    return method;
                }
            }
            throw new IllegalStateException(exception);
        }
    }

    private static boolean acceptsTypes(Method method, Class<?>[] types) {
        Class<?>[] parameters = method.getParameterTypes();
        boolean accepts = parameters.length == types.length;
        for (int index = 0; accepts && index < types.length; index++) {
            accepts = parameters[index] == Object.class || parameters[index] == types[index];
        }
        return accepts;
    }

    /** Returns whether the result can be null although no operand is. */
    public boolean mayReturnNull() {
        return !method.getReturnType().isPrimitive()
                && method.getAnnotatedReturnType().isAnnotationPresent(Nullable.class);
    }

    public boolean isMethodOf(Class<?> owner, String name) {
        return method.getDeclaringClass() == owner && method.getName().equals(name);
    }

    /** Returns whether the call only gives an int or a long another type. */
    public boolean isIntegerWidening() {
        return isMethodOf(Integers.class, "toLong") || isMethodOf(Integers.class, "widenInteger");
    }
}
