package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DATE;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.INTERVAL;
import static io.spotline.sql.plan.SqlType.Scalar.REAL;
import static io.spotline.sql.plan.SqlType.Scalar.TIMESTAMP;
import static io.spotline.sql.plan.SqlType.Scalar.UNKNOWN;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Formats;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Values;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Explicit and implicit conversions. */
public final class Casts {
    private static final int INTEGER_DIGITS = 10;
    private static final int BIGINT_DIGITS = 19;

    private Casts() {}

    public static Literal createDecimal(BigDecimal number) {
        BigDecimal value = number.setScale(Math.max(0, number.scale()));
        Decimal type = Decimal.createCapped(value.precision(), value.scale());
        return new Literal(type.isShort() ? (Object) Decimals.toUnscaled(value) : value, type);
    }

    /** Returns the decimal type that holds all values of an integer or decimal expression. */
    public static Decimal getDecimalType(Expression exact) {
        if (exact.type() instanceof Decimal decimal) {
            return decimal;
        } else if (exact instanceof Literal(Number value, _)) {
            return new Decimal(BigDecimal.valueOf(value.longValue()).precision(), 0);
        }
        return new Decimal(exact.type() == INTEGER ? INTEGER_DIGITS : BIGINT_DIGITS, 0);
    }

    /** Converts {@code values} to the narrowest type that all of them convert to implicitly. */
    public static List<Expression> unifyTypes(List<? extends Expression> values) {
        List<Expression> resolved =
                values.stream().<Expression>map(value -> resolveNumber(value, values)).toList();
        SqlType type = findCommonType(resolved);
        return resolved.stream()
                .map(
                        value ->
                                value.type() == INTEGER && type == BIGINT
                                        ? widenInteger(value)
                                        : widenValue(value, type))
                .toList();
    }

    /** Converts implicitly, which keeps the {@link Provenance} of {@code value}, unlike CAST. */
    static Expression widenInteger(Expression value) {
        return value.type() == INTEGER
                ? Call.create(Integers.class, "widenInteger", BIGINT, value)
                : value;
    }

    /**
     * Like {@link #unifyTypes}, but REAL beside another number becomes DOUBLE, as for an operator.
     */
    public static List<Expression> unifyOperands(Expression left, Expression right) {
        boolean isMixed =
                left.type().isNumeric()
                        && right.type().isNumeric()
                        && (left.type() == REAL) != (right.type() == REAL);
        return isMixed
                ? List.of(castValue(left, DOUBLE), castValue(right, DOUBLE))
                : unifyTypes(List.of(left, right));
    }

    /** A quoted number keeps its digits beside a decimal, whose scale it would be rounded to. */
    static Expression resolveNumber(Expression value, List<? extends Expression> others) {
        return value instanceof Literal(String text, SqlType type)
                        && type == UNKNOWN
                        && others.stream().anyMatch(other -> other.type() instanceof Decimal)
                ? parseDecimal(text)
                : value;
    }

    private static Literal parseDecimal(String text) {
        Expression number =
                Call.create(
                        Decimals.class,
                        "parseText",
                        new SqlType.Opaque(BigDecimal.class),
                        Literal.createText(text));
        return createDecimal(
                (BigDecimal) Objects.requireNonNull(Simplifier.evaluateConstant(number)));
    }

    private static SqlType findCommonType(List<Expression> values) {
        List<Expression> typed = values.stream().filter(value -> value.type() != UNKNOWN).toList();
        List<SqlType> types = typed.stream().map(Expression::type).distinct().toList();
        if (types.size() <= 1) {
            return types.isEmpty() ? VARCHAR : types.getFirst();
        } else if (types.stream().allMatch(type -> type == DATE || type == TIMESTAMP)) {
            return TIMESTAMP;
        } else if (!types.stream().allMatch(SqlType::isNumeric)) {
            throw new QueryException(
                    "the types %s do not match; add a CAST".formatted(describeTypes(typed)));
        } else if (types.stream().anyMatch(SqlType::isFloatingPoint)) {
            return types.contains(DOUBLE) ? DOUBLE : REAL;
        } else if (types.stream().allMatch(SqlType::isInteger)) {
            return BIGINT;
        }
        int scale = 0;
        int integerDigitCount = 0;
        for (Expression value : typed) {
            scale = Math.max(scale, getDecimalType(value).scale());
            integerDigitCount =
                    Math.max(integerDigitCount, getDecimalType(value).getIntegerDigitCount());
        }
        return Decimal.createCapped(integerDigitCount + scale, scale);
    }

    /** Returns the type of a function of {@code integers}, which may be quoted literals. */
    public static SqlType findIntegerType(List<Expression> integers) {
        return integers.stream()
                        .allMatch(
                                value ->
                                        value.type() == INTEGER
                                                || (value.type() == UNKNOWN
                                                        && coerceValue(value, BIGINT)
                                                                instanceof Literal(Long number, _)
                                                        && number == number.intValue()))
                ? INTEGER
                : BIGINT;
    }

    static String describeTypes(List<? extends Expression> values) {
        return values.stream()
                .map(value -> value.type().toString())
                .collect(Collectors.joining(", "));
    }

    static boolean convertsImplicitly(SqlType source, SqlType target) {
        return source.equals(target)
                || source == UNKNOWN
                || (source.isIntegral() && target == BIGINT)
                || (source.isNumeric() && target == DOUBLE)
                || (source == DATE && target == TIMESTAMP);
    }

    /** Converts {@code value} where the context requires {@code type}. */
    public static Expression coerceValue(Expression value, SqlType type) {
        if (!convertsImplicitly(value.type(), type)) {
            throw new QueryException("expected %s, but found %s".formatted(type, value.type()));
        }
        return widenValue(value, type);
    }

    /** Gives a literal without a context the type VARCHAR. */
    public static Expression resolveUnknown(Expression value) {
        return value.type() == UNKNOWN ? castValue(value, VARCHAR) : value;
    }

    /** Converts to a type that holds all values, so no precision is checked. */
    public static Expression widenValue(Expression value, SqlType type) {
        if (value.type().equals(type)) {
            return value;
        }
        if (!(type instanceof Decimal target) || value.type() == UNKNOWN) {
            return castValue(value, type);
        }
        int addedScale = target.scale() - getDecimalType(value).scale();
        if (!target.isShort()) {
            return addedScale == 0
                    ? Call.create(Decimals.class, "toWide", target, toWideDecimal(value))
                    : Call.create(
                            Decimals.class,
                            "roundValue",
                            target,
                            toWideDecimal(value),
                            Literal.createInteger(target.scale()));
        }
        Expression unscaled = Call.create(Integers.class, "toLong", target, value);
        return addedScale == 0
                ? unscaled
                : Call.create(
                        Integers.class,
                        "multiply",
                        target,
                        unscaled,
                        Literal.createLong(Math.powExact(10L, addedScale)));
    }

    /** Converts an integer or a decimal to a {@code BigDecimal} of its own scale. */
    static Expression toWideDecimal(Expression exact) {
        if (exact.type().getJavaType() == BigDecimal.class) {
            return exact;
        }
        int scale = getDecimalType(exact).scale();
        return Call.create(
                Decimals.class,
                "toWide",
                new Decimal(Decimal.MAX_PRECISION, scale),
                exact.type() == INTEGER ? castValue(exact, BIGINT) : exact,
                Literal.createInteger(scale));
    }

    /** Converts a {@code BigDecimal} that has the scale of {@code type}. */
    static Expression fromWideDecimal(Expression wide, SqlType type) {
        return Call.create(
                Decimals.class,
                type.getJavaType() == long.class ? "toUnscaled" : "toWide",
                type,
                wide);
    }

    public static Expression toExternal(Expression value) {
        SqlType type = value.type().toExternal();
        if (!(type instanceof SqlType.External(SqlType internal)) || value.type().equals(type)) {
            return value;
        }
        return internal instanceof Decimal decimal
                ? Call.create(
                        Decimals.class,
                        "toWide",
                        type,
                        value,
                        Literal.createInteger(decimal.scale()))
                : Call.create(
                        Dates.class, internal == DATE ? "toLocalDate" : "toInstant", type, value);
    }

    public static Expression fromExternal(Expression value) {
        if (!(value.type() instanceof SqlType.External(SqlType type))) {
            return value;
        }
        return type instanceof Decimal
                ? fromWideDecimal(value, type)
                : Call.create(
                        Dates.class, type == DATE ? "fromLocalDate" : "fromInstant", type, value);
    }

    /** Applies SQL's CAST. An invalid quoted literal is an error at once. */
    public static Expression castValue(Expression value, SqlType target) {
        SqlType source = value.type();
        boolean mayExceedPrecision = target instanceof Decimal decimal && !decimal.isShort();
        if (Literal.isNull(value)) {
            return Literal.createNull(target);
        } else if (source.equals(target) && !mayExceedPrecision) {
            return value;
        } else if (source == UNKNOWN) {
            String text = String.valueOf(((Literal) value).value());
            Expression result =
                    target == INTERVAL
                            ? Intervals.parseInterval(text)
                            : castValue(Literal.createText(text), target);
            Simplifier.evaluateConstant(result);
            return result;
        } else if (target == VARCHAR && source instanceof SqlType.ListType) {
            return Call.create(Formats.class, "formatArray", VARCHAR, value);
        } else if (target == VARCHAR && source != INTERVAL) {
            return Call.create(Formats.class, "formatValue", VARCHAR, toExternal(value));
        } else if (source == VARCHAR && target == BOOLEAN) {
            return Call.create(Values.class, "parseBoolean", BOOLEAN, value);
        } else if (source == VARCHAR && (target == DATE || target == TIMESTAMP)) {
            return Call.create(
                    Dates.class, target == DATE ? "parseDate" : "parseTimestamp", target, value);
        } else if ((source == DATE && target == TIMESTAMP)
                || (source == TIMESTAMP && target == DATE)) {
            return Call.create(
                    Dates.class, target == DATE ? "toDate" : "toTimestamp", target, value);
        } else if (source == BOOLEAN && target.isInteger()) {
            return castValue(
                    Operation.createCase(
                            value,
                            Literal.createInteger(1),
                            Operation.createNot(value),
                            Literal.createInteger(0),
                            Literal.createNull(INTEGER)),
                    target);
        } else if (source.isInteger() && target == BOOLEAN) {
            return Operation.createCondition(
                    Operator.NOT_EQUAL, value, castValue(Literal.createInteger(0), source));
        } else if (target.isNumeric() && (source.isNumeric() || source == VARCHAR)) {
            return castNumber(value, target);
        }
        throw new QueryException("cannot cast %s to %s".formatted(source, target));
    }

    private static Expression castNumber(Expression value, SqlType target) {
        SqlType source = value.type();
        if (target instanceof Decimal decimal) {
            return castToDecimal(value, decimal);
        } else if (target == INTEGER) {
            return Call.create(Integers.class, "toInteger", INTEGER, castValue(value, BIGINT));
        } else if (target == REAL) {
            return Call.create(Doubles.class, "toReal", REAL, castValue(value, DOUBLE));
        } else if (source == VARCHAR) {
            return Call.create(
                    target == DOUBLE ? Doubles.class : Integers.class, "parseText", target, value);
        } else if (source.isIntegral() && source.getJavaType() == long.class) {
            Expression integer = Call.create(Integers.class, "toLong", BIGINT, value);
            return target == DOUBLE
                    ? Call.create(Doubles.class, "toDouble", DOUBLE, integer)
                    : integer;
        } else if (source instanceof Decimal) {
            return target == DOUBLE
                    ? Call.create(Decimals.class, "toDouble", DOUBLE, toWideDecimal(value))
                    : fromWideDecimal(
                            Call.create(
                                    Decimals.class,
                                    "roundValue",
                                    new Decimal(Decimal.MAX_PRECISION, 0),
                                    toWideDecimal(value),
                                    Literal.createInteger(0)),
                            BIGINT);
        } else if (target == DOUBLE) {
            return Call.create(
                    Doubles.class,
                    "toDouble",
                    DOUBLE,
                    source == REAL ? value : castValue(value, BIGINT));
        }
        return source == INTEGER
                ? Call.create(Integers.class, "toLong", BIGINT, value)
                : Call.create(
                        Doubles.class, "toLong", BIGINT, roundToInteger(castValue(value, DOUBLE)));
    }

    /** Rounds a DOUBLE, with the ties of the type that PostgreSQL gives {@code value}. */
    static Expression roundToInteger(Expression value) {
        return Provenance.deriveFrom(value) instanceof Provenance.ExactQuotient
                ? Call.create(Doubles.class, "roundAwayFromZero", DOUBLE, value)
                : Call.create(StrictMath.class, "rint", DOUBLE, value);
    }

    private static Expression castToDecimal(Expression value, Decimal target) {
        SqlType source = value.type();
        SqlType anyScale = new SqlType.Opaque(BigDecimal.class);
        Expression wide;
        if (source == VARCHAR || source == REAL) {
            wide = Call.create(Decimals.class, "parseText", anyScale, castValue(value, VARCHAR));
        } else if (source == DOUBLE) {
            wide = Call.create(Decimals.class, "fromDouble", anyScale, value);
        } else if (source.isStoredAsInteger()
                && getDecimalType(value).scale() <= target.scale()
                && getDecimalType(value).getIntegerDigitCount() <= target.getIntegerDigitCount()) {
            return widenValue(value, target);
        } else {
            wide = toWideDecimal(value);
        }
        return fromWideDecimal(
                Call.create(
                        Decimals.class,
                        "castValue",
                        anyScale,
                        wide,
                        Literal.createInteger(target.precision()),
                        Literal.createInteger(target.scale())),
                target);
    }
}
