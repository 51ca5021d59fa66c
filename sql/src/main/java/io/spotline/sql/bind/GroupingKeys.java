package io.spotline.sql.bind;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/**
 * The keys of one GROUP BY. A computed key replaces only what the query spells out, while that is
 * bound: the expansion of a function or an implicit cast can equal a key that is null in a set.
 */
final class GroupingKeys {
    private record WrittenKey(SqlNode node, Expression value) {}

    private final Context context;
    private final List<WrittenKey> writtenKeys = new ArrayList<>();
    private final Map<Expression, Column> columnsByValue = new LinkedHashMap<>();
    private final Map<Column, Expression> computedValues = new HashMap<>();

    GroupingKeys(Context context) {
        this.context = context;
    }

    void addKey(SqlNode node, Expression value) {
        Column column = columnsByValue.computeIfAbsent(value, Column::createFor);
        if (!(value instanceof Column || value instanceof Literal)) {
            computedValues.put(column, value);
        }
        if (!(value instanceof Literal) && node instanceof SqlCall) {
            writtenKeys.add(new WrittenKey(node, value));
        }
    }

    /**
     * Returns the value of the key that {@code node} repeats, with the same subqueries' columns.
     */
    Optional<Expression> findRepeatedKey(SqlNode node) {
        return writtenKeys.stream()
                .filter(key -> context.hasSameSyntax(key.node, node))
                .map(WrittenKey::value)
                .findFirst();
    }

    /** Takes the value of a node, in whose operands the computed keys are already replaced. */
    Expression replaceComputedKey(Expression value) {
        Column column =
                computedValues.isEmpty()
                        ? null
                        : columnsByValue.get(value.substitute(computedValues));
        return column != null && computedValues.containsKey(column) ? column : value;
    }

    Assignment getAssignment(Expression value) {
        return new Assignment(Objects.requireNonNull(columnsByValue.get(value)), value);
    }

    /** Returns whether {@code value} is a computed key of columns that are all keys themselves. */
    boolean isDerivedKey(Expression value) {
        return computedValues.containsValue(value)
                && columnsByValue.keySet().containsAll(value.findColumns());
    }
}
