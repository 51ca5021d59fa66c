package io.spotline.sql.plan;

import io.spotline.sql.plan.SqlType.Scalar;
import java.util.Collection;
import java.util.List;

/** An {@link Operator} with its operands. The factory methods simplify their results. */
public record Operation(Operator operator, List<Expression> operands, SqlType type)
        implements Expression {
    public static Expression create(
            Operator operator, SqlType type, Collection<? extends Expression> operands) {
        return Simplifier.simplifyRoot(new Operation(operator, List.copyOf(operands), type));
    }

    public static Expression createCondition(Operator operator, Expression... operands) {
        return create(operator, Scalar.BOOLEAN, List.of(operands));
    }

    public static Expression createAnd(Collection<? extends Expression> conditions) {
        return create(Operator.AND, Scalar.BOOLEAN, conditions);
    }

    public static Expression createOr(Collection<? extends Expression> conditions) {
        return create(Operator.OR, Scalar.BOOLEAN, conditions);
    }

    public static Expression createNot(Expression condition) {
        return createCondition(Operator.NOT, condition);
    }

    public static Expression createIsNull(Expression value) {
        return createCondition(Operator.IS_NULL, value);
    }

    public static Expression createIsNotNull(Expression value) {
        return createNot(createIsNull(value));
    }

    /** Takes pairs of a condition and a value, and then the default value. */
    public static Expression createCase(Expression... operands) {
        return create(Operator.CASE, operands[operands.length - 1].type(), List.of(operands));
    }

    public static Expression createCoalesce(Expression first, Expression second) {
        return create(Operator.COALESCE, first.type(), List.of(first, second));
    }

    /** Returns the conditions that must all be true; none for {@code TRUE}. */
    public static List<Expression> splitConjuncts(Expression condition) {
        if (condition.equals(Literal.TRUE)) {
            return List.of();
        }
        return condition.hasOperator(Operator.AND) ? condition.operands() : List.of(condition);
    }
}
