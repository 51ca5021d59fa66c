package io.spotline.sql.plan;

import io.spotline.sql.plan.SqlType.Scalar;
import org.jspecify.annotations.Nullable;

/** A constant: null, a boxed primitive, a {@code String} or a {@code BigDecimal}. */
public record Literal(@Nullable Object value, SqlType type) implements Expression {
    public static final Literal TRUE = new Literal(true, Scalar.BOOLEAN);
    public static final Literal FALSE = new Literal(false, Scalar.BOOLEAN);

    public static Literal createNull(SqlType type) {
        return new Literal(null, type);
    }

    public static Literal createInteger(int value) {
        return new Literal(value, Scalar.INTEGER);
    }

    public static Literal createLong(long value) {
        return new Literal(value, Scalar.BIGINT);
    }

    public static Literal createText(String value) {
        return new Literal(value, Scalar.VARCHAR);
    }

    public static Literal createBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static boolean isNull(Expression expression) {
        return expression instanceof Literal literal && literal.value == null;
    }
}
