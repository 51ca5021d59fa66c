package io.spotline.sql.plan;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Derives when expressions are null. */
public final class Nullability {
    private Nullability() {}

    public static boolean isNullable(Expression expression, Predicate<Column> isNullableColumn) {
        List<Expression> operands = expression.operands();
        Predicate<Expression> isNullable = operand -> isNullable(operand, isNullableColumn);
        return switch (expression) {
            case Column column -> isNullableColumn.test(column);
            case Literal literal -> literal.value() == null;
            case Call call -> call.mayReturnNull() || operands.stream().anyMatch(isNullable);
            case Operation operation ->
                    switch (operation.operator()) {
                        case IS_NULL, NOT_DISTINCT, LIST -> false;
                        case FIELD, STRUCT -> true;
                        case COALESCE -> operands.stream().allMatch(isNullable);
                        case CASE -> {
                            boolean result = isNullable.test(operands.getLast());
                            for (int index = 1; index < operands.size() - 1; index += 2) {
                                result |= isNullable.test(operands.get(index));
                            }
                            yield result;
                        }
                        default -> operands.stream().anyMatch(isNullable);
                    };
        };
    }

    /** Returns whether {@code condition} cannot be true while all {@code columns} are null. */
    public static boolean rejectsNulls(Expression condition, Set<Column> columns) {
        List<Expression> operands = condition.operands();
        if (condition.hasOperator(Operator.AND)) {
            return operands.stream().anyMatch(operand -> rejectsNulls(operand, columns));
        } else if (condition.hasOperator(Operator.OR)) {
            return operands.stream().allMatch(operand -> rejectsNulls(operand, columns));
        } else if (condition.hasOperator(Operator.NOT)
                && operands.getFirst().hasOperator(Operator.IS_NULL)) {
            return propagatesNulls(operands.getFirst().operands().getFirst(), columns);
        }
        return propagatesNulls(condition, columns);
    }

    private static boolean propagatesNulls(Expression expression, Set<Column> columns) {
        boolean isStrict =
                expression instanceof Call
                        || expression.hasOperator(Operator.NOT)
                        || expression.hasOperator(Operator.IN)
                        || (expression instanceof Operation operation
                                && operation.operator().isComparison());
        return expression instanceof Column column
                ? columns.contains(column)
                : isStrict
                        && expression.operands().stream()
                                .anyMatch(operand -> propagatesNulls(operand, columns));
    }
}
