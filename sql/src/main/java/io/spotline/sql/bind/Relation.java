package io.spotline.sql.bind;

import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Sharing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A plan, and the named expressions of its columns that a query or a table gives. */
record Relation(Plan plan, List<Field> fields) {
    /** Returns a plan with one column per field. */
    Plan projectResult() {
        return new Plan.Project(
                plan,
                fields.stream()
                        .map(field -> createAssignment(field.name(), field.value()))
                        .toList());
    }

    private static Assignment createAssignment(String name, Expression value) {
        Expression resolved = Casts.resolveUnknown(value);
        return new Assignment(Column.createFor(name, resolved), resolved);
    }

    /**
     * Computes the fields as columns, except for structs that are parsed from text, of which a
     * query usually needs few parts. The {@code names} replace those of the first fields.
     */
    Relation projectFields(String tableName, List<String> names) {
        if (names.size() > fields.size()) {
            throw new QueryException(
                    "%d column names are given for %d columns"
                            .formatted(names.size(), fields.size()));
        }
        List<Assignment> assignments = new ArrayList<>();
        List<Field> projected = new ArrayList<>();
        for (Field field : fields) {
            String name =
                    projected.size() < names.size() ? names.get(projected.size()) : field.name();
            boolean isDeferred =
                    field.value().hasOperator(Operator.STRUCT)
                            && plan.getColumns().containsAll(field.value().findColumns());
            // All fields of a struct are functions of its first operand, the text.
            Expression value = isDeferred ? field.value().operands().getFirst() : field.value();
            assignments.add(createAssignment(name, value));
            projected.add(
                    new Field(
                            tableName,
                            name,
                            field.value().substitute(Map.of(value, assignments.getLast().column())),
                            false));
        }
        return new Relation(new Plan.Project(plan, assignments), projected);
    }

    /** See {@link Sharing#shareIfOrderSensitive}. */
    Relation share() {
        Plan narrowed =
                new Plan.Project(
                        plan,
                        Assignment.keepColumns(
                                plan.getColumns().stream()
                                        .filter(
                                                column ->
                                                        fields.stream()
                                                                .anyMatch(
                                                                        field ->
                                                                                field.value()
                                                                                        .findColumns()
                                                                                        .contains(
                                                                                                column)))
                                        .toList()));
        return Sharing.shareIfOrderSensitive(narrowed) instanceof Plan.Shared shared
                ? new Relation(shared, fields)
                : this;
    }

    Relation removeHiddenFields() {
        return new Relation(plan, fields.stream().filter(field -> !field.isHidden()).toList());
    }
}
