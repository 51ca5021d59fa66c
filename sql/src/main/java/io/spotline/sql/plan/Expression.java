package io.spotline.sql.plan;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A deterministic function of columns. Equal expressions have equal values. */
public sealed interface Expression permits Column, Literal, Call, Operation {
    SqlType type();

    default List<Expression> operands() {
        return List.of();
    }

    /** Returns this expression, simplified, with {@code function} applied to each operand. */
    default Expression mapOperands(UnaryOperator<Expression> function) {
        List<Expression> operands = new ArrayList<>();
        operands().forEach(operand -> operands.add(function.apply(operand)));
        if (operands.equals(operands())) {
            return this;
        }
        return Simplifier.simplifyRoot(
                switch (this) {
                    case Call call -> new Call(call.method(), operands, type());
                    case Operation operation ->
                            new Operation(operation.operator(), operands, type());
                    case Column _, Literal _ -> this;
                });
    }

    /** Replaces the outermost subexpressions that are keys of {@code replacements}. */
    default Expression substitute(Map<? extends Expression, ? extends Expression> replacements) {
        Expression replacement = replacements.get(this);
        return replacement != null
                ? replacement
                : mapOperands(operand -> operand.substitute(replacements));
    }

    default Set<Column> findColumns() {
        Set<Column> columns = new LinkedHashSet<>();
        addColumnsTo(columns);
        return columns;
    }

    default void addColumnsTo(Set<Column> columns) {
        if (this instanceof Column column) {
            columns.add(column);
        }
        operands().forEach(operand -> operand.addColumnsTo(columns));
    }

    default boolean hasOperator(Operator operator) {
        return this instanceof Operation operation && operation.operator() == operator;
    }
}
