package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.DATE;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.INTERVAL;
import static io.spotline.sql.plan.SqlType.Scalar.REAL;
import static io.spotline.sql.plan.SqlType.Scalar.TIMESTAMP;
import static io.spotline.sql.plan.SqlType.Scalar.UNKNOWN;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Interval;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The binary operators of numbers, dates and intervals. */
public enum Arithmetic {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO;

    public static Expression negateValue(Expression value) {
        return MULTIPLY.createCall(
                value,
                Casts.castValue(Literal.createInteger(-1), value.type() == REAL ? REAL : INTEGER));
    }

    public Expression createCall(Expression first, Expression second) {
        Expression left = resolveOperand(first, second);
        Expression right = resolveOperand(second, left);
        if (!left.type().isNumeric() || !right.type().isNumeric()) {
            return createTimeCall(left, right);
        } else if (left.type().isFloatingPoint() || right.type().isFloatingPoint()) {
            Expression result =
                    Call.create(
                            Doubles.class,
                            getMethodName(),
                            DOUBLE,
                            Casts.castValue(left, DOUBLE),
                            Casts.castValue(right, DOUBLE));
            return left.type() == REAL && right.type() == REAL
                    ? Casts.castValue(result, REAL)
                    : result;
        } else if (left.type().isInteger()
                && right.type().isInteger()
                && needsWideTerm(left, right)) {
            Expression result =
                    Call.create(
                            Integers.class,
                            getMethodName(),
                            BIGINT,
                            Casts.widenInteger(left),
                            Casts.widenInteger(right));
            return this == MODULO ? Casts.castValue(result, right.type()) : result;
        } else if (this == MODULO
                && isIntegerTerm(left)
                && Provenance.deriveFrom(left).equals(Provenance.NONE)
                && right.type().isInteger()) {
            // The remainder fits the divisor's type, even if the dividend overflows an INTEGER.
            return Casts.castValue(createCall(widenTerm(left), right), right.type());
        } else if (left.type().isInteger() && right.type().isInteger()) {
            List<Expression> operands = Casts.unifyTypes(List.of(left, right));
            return Call.create(
                    Integers.class,
                    getMethodName(),
                    operands.getFirst().type(),
                    operands.getFirst(),
                    operands.getLast());
        }
        return createDecimalCall(left, right);
    }

    /**
     * Returns whether the result is a term of a series, and it or an operand can exceed INTEGER.
     */
    private boolean needsWideTerm(Expression left, Expression right) {
        return Provenance.deriveFromIntegers(getMethodName(), List.of(left, right))
                        instanceof Provenance.SeriesTerm(double maxMagnitude, _)
                && (left.type() == BIGINT
                        || right.type() == BIGINT
                        || (maxMagnitude > Integer.MAX_VALUE && this != DIVIDE && this != MODULO));
    }

    /** Returns whether {@code value} is a sum, difference or product of two INTEGER values. */
    private static boolean isIntegerTerm(Expression value) {
        return value instanceof Call call
                && call.operands().stream().allMatch(operand -> operand.type() == INTEGER)
                && Stream.of(ADD, SUBTRACT, MULTIPLY)
                        .anyMatch(
                                operator ->
                                        call.isMethodOf(Integers.class, operator.getMethodName()));
    }

    /** Computes an INTEGER {@code value} and the terms in it as BIGINT. */
    private static Expression widenTerm(Expression value) {
        return value instanceof Call(Method method, List<Expression> operands, _)
                        && isIntegerTerm(value)
                ? Call.create(
                        Integers.class,
                        method.getName(),
                        BIGINT,
                        widenTerm(operands.getFirst()),
                        widenTerm(operands.getLast()))
                : Casts.castValue(value, BIGINT);
    }

    private String getMethodName() {
        return name().toLowerCase(Locale.ROOT);
    }

    private Expression resolveOperand(Expression value, Expression other) {
        Expression resolved = Casts.resolveNumber(value, List.of(other));
        if (resolved.type() != UNKNOWN) {
            return resolved;
        }
        SqlType type = other.type();
        if (type == TIMESTAMP || type == INTERVAL) {
            return Casts.castValue(resolved, this == MULTIPLY ? INTEGER : INTERVAL);
        }
        return Casts.castValue(
                resolved, type == UNKNOWN || (type == DATE && this == ADD) ? INTEGER : type);
    }

    private Expression createDecimalCall(Expression left, Expression right) {
        Decimal first = Casts.getDecimalType(left);
        Decimal second = Casts.getDecimalType(right);
        int scale = Math.max(first.scale(), second.scale());
        int integerDigitCount =
                Math.max(first.getIntegerDigitCount(), second.getIntegerDigitCount());
        SqlType type =
                switch (this) {
                    case ADD, SUBTRACT ->
                            Decimal.createCapped(integerDigitCount + 1 + scale, scale);
                    case MODULO -> Decimal.createCapped(integerDigitCount + scale, scale);
                    case MULTIPLY ->
                            Decimal.createCapped(
                                    first.precision() + second.precision(),
                                    first.scale() + second.scale());
                    case DIVIDE -> DOUBLE;
                };
        if (!type.isStoredAsInteger()) {
            return Call.create(
                    Decimals.class,
                    getMethodName(),
                    type,
                    Casts.toWideDecimal(left),
                    Casts.toWideDecimal(right));
        }
        return Call.create(
                Integers.class,
                getMethodName(),
                type,
                Casts.widenValue(left, this == MULTIPLY ? first : type),
                Casts.widenValue(right, this == MULTIPLY ? second : type));
    }

    private Expression createTimeCall(Expression left, Expression right) {
        SqlType first = left.type();
        SqlType second = right.type();
        boolean isAdditive = this == ADD || this == SUBTRACT;
        if (isAdditive && first == DATE && second.isIntegral()) {
            return Call.create(
                    Integers.class, getMethodName(), DATE, left, Casts.castValue(right, INTEGER));
        } else if (this == SUBTRACT && first == DATE && second == DATE) {
            return Call.create(Integers.class, getMethodName(), INTEGER, left, right);
        } else if (this == MULTIPLY && first == INTERVAL && second.isNumeric()) {
            return Intervals.multiplyInterval(left, right);
        } else if (isAdditive
                && second == INTERVAL
                && (first == DATE || first == TIMESTAMP || first == INTERVAL)) {
            Expression step = this == ADD ? right : negateValue(right);
            return first == INTERVAL
                    ? Call.create(Interval.class, "add", INTERVAL, left, step)
                    : Call.create(
                            Dates.class,
                            "addInterval",
                            TIMESTAMP,
                            Casts.castValue(left, TIMESTAMP),
                            step);
        } else if ((this == MULTIPLY && first.isNumeric() && second == INTERVAL)
                || (this == ADD
                        && (first.isIntegral() || first == INTERVAL)
                        && (second == DATE || second == TIMESTAMP))) {
            return createTimeCall(right, left);
        }
        throw new QueryException("cannot %s %s and %s".formatted(getMethodName(), first, second));
    }
}
