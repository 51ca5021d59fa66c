package io.spotline.sql.plan;

import static java.util.Objects.requireNonNull;

import io.spotline.sql.runtime.Values;
import java.lang.reflect.InvocationTargetException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Folds constants and flattens conditions. No rule changes a result. */
public final class Simplifier {
    private static final int MAX_FOLDED_TEXT_LENGTH = 1000;

    private Simplifier() {}

    /** Simplifies an expression whose operands are simplified. */
    static Expression simplifyRoot(Expression expression) {
        return switch (expression) {
            case Call call -> simplifyCall(call);
            case Operation operation -> simplifyOperation(operation);
            case Column _, Literal _ -> expression;
        };
    }

    /** Returns whether {@code expression} consists of literals and calls. */
    public static boolean isConstant(Expression expression) {
        return expression instanceof Literal
                || (expression instanceof Call
                        && expression.operands().stream().allMatch(Simplifier::isConstant));
    }

    /**
     * Evaluates a {@linkplain #isConstant constant}; throws {@link QueryException} for an error.
     */
    public static @Nullable Object evaluateConstant(Expression constant) {
        if (constant instanceof Literal literal) {
            return literal.value();
        }
        Object[] arguments = new Object[constant.operands().size()];
        for (int index = 0; index < arguments.length; index++) {
            Object argument = evaluateConstant(constant.operands().get(index));
            if (argument == null) {
                return null;
            }
            arguments[index] = argument;
        }
        try {
            return ((Call) constant).method().invoke(null, arguments);
        } catch (InvocationTargetException exception) {
            throw new QueryException(
                    String.valueOf(requireNonNull(exception.getCause()).getMessage()));
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static Expression simplifyCall(Call call) {
        if (call.operands().stream().anyMatch(Literal::isNull)) {
            return Literal.createNull(call.type());
        }
        if (call.isIntegerWidening() && call.operands().getFirst().type().equals(call.type())) {
            return call.operands().getFirst();
        }
        Class<?> type = call.type().getJavaType();
        if ((type.isPrimitive() || type == String.class || type == BigDecimal.class)
                && isConstant(call)) {
            try {
                Object value = evaluateConstant(call);
                // A literal has no provenance, which decides how a tie is rounded.
                boolean isTie =
                        value instanceof Double number
                                && Math.abs(number % 1) == 0.5
                                && Provenance.deriveFrom(call) instanceof Provenance.ExactQuotient;
                if (!isTie
                        && !(value instanceof String text
                                && text.length() > MAX_FOLDED_TEXT_LENGTH)) {
                    return new Literal(value, call.type());
                }
            } catch (QueryException _) {
                // The error arises only if a row reaches the call.
                return call;
            }
        }
        return call;
    }

    private static Expression simplifyOperation(Operation operation) {
        List<Expression> operands = operation.operands();
        return switch (operation.operator()) {
            case AND -> simplifyJunction(operation, Literal.TRUE, Literal.FALSE);
            case OR -> extractCommonTerms(simplifyJunction(operation, Literal.FALSE, Literal.TRUE));
            case NOT -> simplifyNot(operation, operands.getFirst());
            case IS_NULL ->
                    operands.getFirst() instanceof Literal literal
                            ? Literal.createBoolean(literal.value() == null)
                            : operation;
            case CASE -> simplifyCase(operation);
            case COALESCE -> {
                List<Expression> values = new ArrayList<>(operands);
                values.removeIf(Literal::isNull);
                values.add(Literal.createNull(operation.type()));
                yield values.getFirst() instanceof Literal || values.size() == 2
                        ? values.getFirst()
                        : operation;
            }
            case FIELD ->
                    operands.getFirst().hasOperator(Operator.STRUCT)
                                    && operands.getLast() instanceof Literal(Integer index, _)
                            ? operands.getFirst().operands().get(index + 1)
                            : operation;
            case IN, LIST, STRUCT -> operation;
            default -> simplifyComparison(operation);
        };
    }

    private static Expression simplifyJunction(
            Operation junction, Literal neutral, Literal dominant) {
        Set<Expression> operands = new LinkedHashSet<>();
        for (Expression operand : junction.operands()) {
            operands.addAll(
                    operand.hasOperator(junction.operator())
                            ? operand.operands()
                            : List.of(operand));
        }
        operands.remove(neutral);
        if (operands.contains(dominant) || operands.isEmpty()) {
            return operands.isEmpty() ? neutral : dominant;
        }
        return operands.size() == 1
                ? operands.iterator().next()
                : new Operation(junction.operator(), List.copyOf(operands), junction.type());
    }

    /**
     * Converts {@code (a AND b) OR (a AND c)} to {@code a AND (b OR c)}, which exposes join keys.
     */
    private static Expression extractCommonTerms(Expression condition) {
        if (!condition.hasOperator(Operator.OR)) {
            return condition;
        }
        List<List<Expression>> alternatives =
                condition.operands().stream().map(Operation::splitConjuncts).toList();
        List<Expression> common = new ArrayList<>(alternatives.getFirst());
        alternatives.forEach(common::retainAll);
        if (common.isEmpty()) {
            return condition;
        }
        List<Expression> remainders =
                alternatives.stream()
                        .map(
                                terms ->
                                        Operation.createAnd(
                                                terms.stream()
                                                        .filter(term -> !common.contains(term))
                                                        .toList()))
                        .toList();
        common.add(Operation.createOr(remainders));
        return Operation.createAnd(common);
    }

    private static Expression simplifyNot(Operation negation, Expression operand) {
        if (operand instanceof Literal literal) {
            return literal.value() instanceof Boolean value
                    ? Literal.createBoolean(!value)
                    : literal;
        } else if (operand instanceof Operation inner && inner.operator().isComparison()) {
            return new Operation(
                    inner.operator().negateComparison(), inner.operands(), inner.type());
        }
        if (operand.hasOperator(Operator.AND) || operand.hasOperator(Operator.OR)) {
            List<Expression> negated =
                    operand.operands().stream().map(Operation::createNot).toList();
            return operand.hasOperator(Operator.OR)
                    ? Operation.createAnd(negated)
                    : Operation.createOr(negated);
        }
        return operand.hasOperator(Operator.NOT) ? operand.operands().getFirst() : negation;
    }

    private static Expression simplifyCase(Operation operation) {
        List<Expression> operands = operation.operands();
        List<Expression> kept = new ArrayList<>();
        Expression defaultValue = operands.getLast();
        for (int index = 0; index < operands.size() - 1; index += 2) {
            if (operands.get(index).equals(Literal.TRUE)) {
                defaultValue = operands.get(index + 1);
                break;
            } else if (!(operands.get(index) instanceof Literal)) {
                kept.addAll(operands.subList(index, index + 2));
            }
        }
        kept.add(defaultValue);
        return kept.size() == 1
                ? defaultValue
                : new Operation(Operator.CASE, kept, operation.type());
    }

    private static Expression simplifyComparison(Operation comparison) {
        Expression left = comparison.operands().getFirst();
        Expression right = comparison.operands().getLast();
        if (Literal.isNull(left) || Literal.isNull(right)) {
            return comparison.operator() == Operator.NOT_DISTINCT
                    ? Operation.createIsNull(Literal.isNull(left) ? right : left)
                    : Literal.createNull(comparison.type());
        } else if (!(left instanceof Literal first)) {
            return comparison;
        } else if (right instanceof Literal second) {
            int order =
                    Values.compareValues(
                            requireNonNull(first.value()), requireNonNull(second.value()));
            return Literal.createBoolean(comparison.operator().acceptsOrder(order));
        }
        // A literal is always the second operand.
        return new Operation(
                comparison.operator().swapOperands(), List.of(right, left), comparison.type());
    }
}
