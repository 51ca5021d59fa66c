package io.spotline.sql.plan;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** An output column with its value, which may be that column of the input. */
public record Assignment(Column column, Expression value) {
    /** Assigns {@code value} to a new column. */
    public static Assignment createFor(Expression value) {
        return new Assignment(Column.createFor(value), value);
    }

    public static List<Assignment> keepColumns(Collection<Column> columns) {
        return columns.stream().map(column -> new Assignment(column, column)).toList();
    }

    public static List<Column> listColumns(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::column).toList();
    }

    public static List<Expression> listValues(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::value).toList();
    }

    public static Map<Column, Expression> indexValues(List<Assignment> assignments) {
        Map<Column, Expression> valuesByColumn = new LinkedHashMap<>();
        assignments.forEach(assignment -> valuesByColumn.put(assignment.column, assignment.value));
        return valuesByColumn;
    }

    public static List<Assignment> mapValues(
            List<Assignment> assignments, UnaryOperator<Expression> function) {
        return assignments.stream()
                .map(
                        assignment ->
                                new Assignment(assignment.column, function.apply(assignment.value)))
                .toList();
    }
}
