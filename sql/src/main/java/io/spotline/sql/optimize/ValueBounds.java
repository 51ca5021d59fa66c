package io.spotline.sql.optimize;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Integers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is certain about the columns of a plan, and the cheaper expressions that follow from it. A
 * wide decimal whose digits fit a long is <i>narrow</i>: it is computed as one, and converted last.
 * The arithmetic still checks for overflow, so wrong statistics cannot give a wrong value.
 */
final class ValueBounds {
    // Leaves room for the rounding of the bounds.
    private static final double MAX_NARROW_MAGNITUDE = 0x1p62;

    /** A wide decimal, as a long expression of its digits. */
    record Narrow(Expression digits, int scale) {
        Expression toWide(SqlType type) {
            return Call.create(
                    Decimals.class, "toWide", type, digits, Literal.createInteger(scale));
        }
    }

    /** The greatest absolute values of int and long columns. */
    final Map<Column, Double> magnitudes = new HashMap<>();

    final Set<Column> nonNullColumns = new HashSet<>();

    void addBounds(ValueBounds other) {
        magnitudes.putAll(other.magnitudes);
        nonNullColumns.addAll(other.nonNullColumns);
    }

    Expression simplifyExpression(Expression original) {
        Expression expression = original.mapOperands(this::simplifyExpression);
        List<Expression> operands = expression.operands();
        if (expression.hasOperator(Operator.IS_NULL)
                && nonNullColumns.contains(operands.getFirst())) {
            return Literal.FALSE;
        } else if (expression.hasOperator(Operator.NOT_DISTINCT)
                && nonNullColumns.containsAll(operands)) {
            return Operation.create(Operator.EQUAL, expression.type(), operands);
        } else if (expression instanceof Operation operation
                && operation.operator().isComparison()) {
            Narrow first = findNarrow(operands.getFirst());
            Narrow second = findNarrow(operands.getLast());
            return first == null || second == null || first.scale != second.scale
                    ? expression
                    : Operation.createCondition(operation.operator(), first.digits, second.digits);
        }
        Narrow narrow = isWide(expression) ? narrowRoot(expression) : null;
        return narrow == null || computeMagnitude(narrow.digits) > MAX_NARROW_MAGNITUDE
                ? expression
                : narrow.toWide(expression.type());
    }

    private static boolean isWide(Expression expression) {
        return expression.type() instanceof SqlType.Decimal decimal && !decimal.isShort();
    }

    /** Takes a result of {@link #simplifyExpression}. */
    static @Nullable Narrow findNarrow(Expression value) {
        if (!isWide(value)) {
            return null;
        } else if (value instanceof Literal(BigDecimal number, _)
                && number.unscaledValue().bitLength() < Long.SIZE) {
            return new Narrow(
                    Literal.createLong(number.unscaledValue().longValue()), number.scale());
        } else if (Literal.isNull(value)) {
            return new Narrow(Literal.createNull(BIGINT), ((SqlType.Decimal) value.type()).scale());
        } else if (value instanceof Call call && call.isMethodOf(Decimals.class, "toWide")) {
            return call.operands().getLast() instanceof Literal(Integer scale, _)
                    ? new Narrow(
                            Call.create(
                                    Integers.class, "toLong", BIGINT, call.operands().getFirst()),
                            scale)
                    : findNarrow(call.operands().getFirst());
        }
        return null;
    }

    private @Nullable Narrow narrowRoot(Expression value) {
        List<Expression> operands = value.operands();
        if (value.hasOperator(Operator.CASE) || value.hasOperator(Operator.COALESCE)) {
            return narrowChoice((Operation) value);
        } else if (!(value instanceof Call call)
                || call.method().getDeclaringClass() != Decimals.class) {
            return null;
        }
        Narrow first = findNarrow(operands.getFirst());
        Narrow second = findNarrow(operands.getLast());
        String name = ((Call) value).method().getName();
        if (first != null
                && name.equals("roundValue")
                && operands.getLast() instanceof Literal(Integer scale, _)) {
            return increaseScale(first, scale);
        } else if (first == null || second == null) {
            return null;
        } else if (name.equals("multiply")) {
            return new Narrow(
                    Call.create(Integers.class, name, BIGINT, first.digits, second.digits),
                    first.scale + second.scale);
        } else if (!name.equals("add") && !name.equals("subtract")) {
            return null;
        }
        int scale = Math.max(first.scale, second.scale);
        Narrow left = increaseScale(first, scale);
        Narrow right = increaseScale(second, scale);
        return left == null || right == null
                ? null
                : new Narrow(
                        Call.create(Integers.class, name, BIGINT, left.digits, right.digits),
                        scale);
    }

    private static @Nullable Narrow increaseScale(Narrow value, int scale) {
        if (scale <= value.scale || scale - value.scale > SqlType.Decimal.MAX_SHORT_PRECISION) {
            return scale == value.scale ? value : null;
        }
        Literal factor = Literal.createLong(Math.powExact(10L, scale - value.scale));
        return new Narrow(
                Call.create(Integers.class, "multiply", BIGINT, value.digits, factor), scale);
    }

    private static @Nullable Narrow narrowChoice(Operation choice) {
        int scale = ((SqlType.Decimal) choice.type()).scale();
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : choice.operands()) {
            Narrow narrow = findNarrow(operand);
            boolean isCondition = operand.type() == SqlType.Scalar.BOOLEAN;
            if (!isCondition && (narrow == null || narrow.scale != scale)) {
                return null;
            }
            operands.add(narrow == null ? operand : narrow.digits);
        }
        return new Narrow(Operation.create(choice.operator(), BIGINT, operands), scale);
    }

    /** Returns a bound of an int or a long expression, which can exceed the type's range. */
    double computeMagnitude(Expression value) {
        List<Expression> operands = value.operands();
        return switch (value) {
            case Literal literal ->
                    literal.value() instanceof Number number ? Math.abs(number.doubleValue()) : 0;
            case Column column when magnitudes.containsKey(column) ->
                    Objects.requireNonNull(magnitudes.get(column));
            case Call call when call.isIntegerWidening() -> computeMagnitude(operands.getFirst());
            case Call call
                    when call.isMethodOf(Integers.class, "add")
                            || call.isMethodOf(Integers.class, "subtract") ->
                    computeMagnitude(operands.getFirst()) + computeMagnitude(operands.getLast());
            case Call call when call.isMethodOf(Integers.class, "multiply") ->
                    // A factor of 0 must not hide an overflow of the other one.
                    Math.max(1, computeMagnitude(operands.getFirst()))
                            * Math.max(1, computeMagnitude(operands.getLast()));
            case Operation operation
                    when operation.operator() == Operator.CASE
                            || operation.operator() == Operator.COALESCE ->
                    operands.stream()
                            .filter(operand -> operand.type().isStoredAsInteger())
                            .mapToDouble(this::computeMagnitude)
                            .max()
                            .orElse(0);
            default -> getTypeMagnitude(value.type());
        };
    }

    private static double getTypeMagnitude(SqlType type) {
        if (type instanceof SqlType.Decimal decimal) {
            return StrictMath.pow(10, decimal.precision());
        }
        return type.getJavaType() == int.class ? 0x1p31 : 0x1p63;
    }
}
