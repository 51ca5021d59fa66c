package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Computes aggregations once that differ only in their columns' identities, as a view's uses do.
 */
final class CommonSubplans {
    private final IdentityHashMap<Plan, Integer> shapeIdsByPlan = new IdentityHashMap<>();
    private final Map<List<Object>, Integer> idsByShape = new HashMap<>();
    private final Map<List<Object>, Column> placeholders = new HashMap<>();
    private final Map<Integer, Integer> useCountsByShapeId = new HashMap<>();
    private final Map<Integer, Plan.Shared> sharedPlansByShapeId = new HashMap<>();

    private final Map<Object, Plan> resultsBySharedId = new HashMap<>();

    /** Call for each plan, before {@link #shareAggregates}. */
    void countUses(Plan plan) {
        boolean isCountedOnce = plan instanceof Plan.Aggregate || plan instanceof Plan.Shared;
        if (!isCountedOnce || useCountsByShapeId.merge(getShapeId(plan), 1, Integer::sum) == 1) {
            plan.getInputs().forEach(this::countUses);
        }
    }

    Plan shareAggregates(Plan plan) {
        if (plan instanceof Plan.Shared) {
            return Sharing.mapSharedPlans(
                    plan, resultsBySharedId, shared -> shared.mapInputs(this::shareAggregates));
        } else if (!(plan instanceof Plan.Aggregate)
                || useCountsByShapeId.getOrDefault(getShapeId(plan), 1) == 1) {
            return plan.mapInputs(this::shareAggregates);
        }
        Plan.Shared shared = sharedPlansByShapeId.get(getShapeId(plan));
        if (shared == null) {
            shared =
                    new Plan.Shared(
                            new Object(), plan.mapInputs(this::shareAggregates), plan.getColumns());
            sharedPlansByShapeId.put(getShapeId(plan), shared);
        }
        List<Column> columns = plan.getColumns();
        List<Column> sources = shared.columns();
        return new Plan.Project(
                shared,
                IntStream.range(0, columns.size())
                        .mapToObj(index -> new Assignment(columns.get(index), sources.get(index)))
                        .toList());
    }

    /** Plans with one id have the same rows, with their columns in the same order. */
    private int getShapeId(Plan plan) {
        Integer id = shapeIdsByPlan.get(plan);
        if (id == null) {
            id = idsByShape.computeIfAbsent(describeShape(plan), _ -> idsByShape.size());
            shapeIdsByPlan.put(plan, id);
        }
        return id;
    }

    private List<Object> describeShape(Plan plan) {
        if (plan instanceof Plan.Shared shared) {
            return List.of(shared.id(), shared.columns());
        }
        List<Object> shape = new ArrayList<>(List.of(plan.getClass(), describeParameters(plan)));
        Map<Expression, Expression> replacements = new HashMap<>();
        for (Plan input : plan.getInputs()) {
            int inputIndex = shape.size();
            shape.add(getShapeId(input));
            List<Column> columns = input.getColumns();
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                // The branches of a union can have the same columns.
                replacements.putIfAbsent(
                        column,
                        placeholders.computeIfAbsent(
                                List.of(inputIndex, index, column.type()),
                                _ -> Column.createFor(column)));
            }
            shape.add(columns.stream().map(replacements::get).toList());
        }
        plan.transformNode(
                input -> input,
                expression -> {
                    shape.add(expression.substitute(replacements));
                    return expression;
                });
        return shape;
    }

    /** Returns what distinguishes nodes with equal inputs and expressions. */
    private static Object describeParameters(Plan plan) {
        return switch (plan) {
            // A scan's hints are the conditions of the filter above it.
            case Plan.Scan scan ->
                    List.of(scan.table(), scan.columns().stream().map(Column::getName).toList());
            case Plan.Range range -> range.count();
            case Plan.Join join -> join.kind();
            case Plan.Aggregate aggregate when aggregate.order().isEmpty() ->
                    aggregate.folds().stream().map(Fold::merge).toList();
            case Plan.Expand expand -> List.of(expand.rows().size(), expand.columns().size());
            case Plan.Filter _, Plan.Project _, Plan.Union _, Plan.Unnest _ ->
                    plan.getColumns().size();
            default -> new Object();
        };
    }
}
