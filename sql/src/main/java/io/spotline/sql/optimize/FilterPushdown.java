package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Failures;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Nullability;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Moves conditions toward the scans, and narrows the kinds of the joins that they pass. */
final class FilterPushdown {
    // Each use of a column gets a copy of its value, so a condition could grow exponentially.
    private static final int MAX_ADDED_NODE_COUNT = 200;

    private FilterPushdown() {}

    /** Returns the rows of {@code plan} that meet {@code conditions}. Inner ones stay first. */
    static Plan pushFilters(Plan plan, List<Expression> conditions) {
        return switch (plan) {
            case Plan.Filter filter ->
                    pushFilters(
                            filter.input(),
                            Plan.concatLists(
                                    Operation.splitConjuncts(filter.condition()), conditions));
            case Plan.Scan scan ->
                    new Plan.Scan(scan.table(), scan.columns(), conditions).addFilter(conditions);
            case Plan.Project project -> pushThrough(plan, conditions, project.assignments());
            case Plan.Aggregate aggregate when !aggregate.keys().isEmpty() ->
                    pushThrough(plan, conditions, aggregate.keys());
            case Plan.Unnest unnest ->
                    pushThrough(
                            plan, conditions, Assignment.keepColumns(unnest.input().getColumns()));
            case Plan.Sort sort when !sort.isLimited() ->
                    pushThrough(plan, conditions, Assignment.keepColumns(sort.getColumns()));
            case Plan.Window window ->
                    pushThrough(
                            plan,
                            conditions,
                            Assignment.keepColumns(
                                    window.getColumns().stream()
                                            .filter(window.partition()::contains)
                                            .toList()));
            case Plan.Union union ->
                    new Plan.Union(
                            union.columns(),
                            union.branches().stream()
                                    .map(branch -> pushIntoBranch(union, branch, conditions))
                                    .toList());
            case Plan.Join join -> pushIntoJoin(join, conditions);
            case Plan.Shared _ -> plan.addFilter(conditions);
            default -> plan.mapInputs(input -> pushFilters(input, List.of())).addFilter(conditions);
        };
    }

    /**
     * Pushes the conditions that use only the columns of {@code assignments}, unless one would grow
     * too much, or may fail and would pass an earlier one.
     */
    private static Plan pushThrough(
            Plan plan, List<Expression> conditions, List<Assignment> assignments) {
        Map<Column, Expression> values = Assignment.indexValues(assignments);
        List<Expression> remaining = new ArrayList<>();
        List<Expression> movable = new ArrayList<>();
        for (Expression condition : conditions) {
            boolean isMovable =
                    values.keySet().containsAll(condition.findColumns())
                            && (remaining.isEmpty() || !Failures.mayFail(condition))
                            && countNodes(condition, values)
                                    <= countNodes(condition, Map.of()) + MAX_ADDED_NODE_COUNT;
            (isMovable ? movable : remaining).add(condition);
        }
        List<Expression> pushed = substituteAll(movable, values);
        return plan.mapInputs(input -> pushFilters(input, pushed)).addFilter(remaining);
    }

    /** Returns the size that {@code expression} has with the {@code values} of its columns. */
    private static long countNodes(Expression expression, Map<Column, Expression> values) {
        Expression value = expression instanceof Column column ? values.get(column) : null;
        return value != null
                ? countNodes(value, Map.of())
                : 1
                        + expression.operands().stream()
                                .mapToLong(operand -> countNodes(operand, values))
                                .sum();
    }

    private static Plan.Union.Branch pushIntoBranch(
            Plan.Union union, Plan.Union.Branch branch, List<Expression> conditions) {
        Map<Column, Expression> values = new HashMap<>();
        union.columns().forEach(column -> values.put(column, branch.values().get(values.size())));
        return new Plan.Union.Branch(
                pushFilters(branch.input(), substituteAll(conditions, values)), branch.values());
    }

    private static List<Expression> substituteAll(
            List<Expression> conditions, Map<Column, Expression> values) {
        return Operation.splitConjuncts(Operation.createAnd(conditions).substitute(values));
    }

    /** Removes and returns the {@code conditions} that use only {@code columns}. */
    static List<Expression> takeConditions(
            List<Expression> conditions, Collection<Column> columns) {
        List<Expression> taken =
                conditions.stream()
                        .filter(condition -> columns.containsAll(condition.findColumns()))
                        .toList();
        conditions.removeAll(taken);
        return taken;
    }

    private static Plan pushIntoJoin(Plan.Join join, List<Expression> conditions) {
        Set<Column> leftColumns = new HashSet<>(join.left().getColumns());
        Set<Column> rightColumns = new HashSet<>(join.right().getColumns());
        Plan narrowed = narrowKind(join, conditions, leftColumns, rightColumns);
        if (!narrowed.equals(join)) {
            return pushFilters(narrowed, conditions);
        }
        JoinKind kind = join.kind();
        List<Expression> above = new ArrayList<>(conditions);
        List<Expression> inside = new ArrayList<>(Operation.splitConjuncts(join.condition()));
        List<Expression> left = new ArrayList<>();
        List<Expression> right = new ArrayList<>();
        if (kind == JoinKind.INNER) {
            inside.addAll(above);
            above.clear();
        }
        if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
            left.addAll(takeConditions(inside, leftColumns));
            left.addAll(deriveAlternatives(inside, leftColumns));
            left.addAll(deriveNullChecks(inside, join.left()));
        }
        if (kind != JoinKind.FULL) {
            left.addAll(takeConditions(above, leftColumns));
            right.addAll(takeConditions(inside, rightColumns));
            right.addAll(deriveAlternatives(inside, rightColumns));
            right.addAll(deriveNullChecks(inside, join.right()));
        }
        return new Plan.Join(
                        kind,
                        pushFilters(
                                kind == JoinKind.INNER
                                        ? restrictDomains(join.left(), right)
                                        : join.left(),
                                left),
                        pushFilters(restrictDomains(join.right(), left), right),
                        Operation.createAnd(inside),
                        join.mark())
                .addFilter(above);
    }

    /**
     * Applies the {@code conditions} of a join's other side to its copies in {@code plan}. Only the
     * domain of a correlated subquery, which is an aggregate, has the columns of that side.
     */
    private static Plan restrictDomains(Plan plan, List<Expression> conditions) {
        if (conditions.isEmpty() || plan instanceof Plan.Shared) {
            return plan;
        } else if (!(plan instanceof Plan.Aggregate)) {
            return plan.mapInputs(input -> restrictDomains(input, conditions));
        }
        List<Expression> remaining = new ArrayList<>(conditions);
        // A condition that accepts null could be meant for the rows that an outer join has added.
        remaining.removeIf(
                condition ->
                        Failures.mayFail(condition)
                                || !Nullability.rejectsNulls(condition, condition.findColumns()));
        List<Expression> applicable =
                takeConditions(remaining, new HashSet<>(plan.getInputs().getFirst().getColumns()));
        return plan.mapInputs(input -> restrictDomains(input, remaining).addFilter(applicable));
    }

    private static Plan narrowKind(
            Plan.Join join,
            List<Expression> conditions,
            Set<Column> leftColumns,
            Set<Column> rightColumns) {
        Expression filter = Operation.createAnd(conditions);
        Column mark = join.mark();
        if (mark != null
                && (conditions.contains(mark) || conditions.contains(Operation.createNot(mark)))) {
            boolean isSemi = conditions.contains(mark);
            return new Plan.Join(
                            isSemi ? JoinKind.SEMI : JoinKind.ANTI,
                            join.left(),
                            join.right(),
                            join.condition())
                    .addColumns(List.of(new Assignment(mark, Literal.createBoolean(isSemi))));
        } else if (join.kind() == JoinKind.LEFT
                && join.condition().equals(Literal.TRUE)
                && join.right() instanceof Plan.Aggregate scalar
                && scalar.keys().isEmpty()) {
            // A scalar subquery always has a row.
            return new Plan.Join(JoinKind.INNER, join.left(), scalar, Literal.TRUE);
        } else if (join.kind() == JoinKind.FULL && Nullability.rejectsNulls(filter, leftColumns)) {
            return new Plan.Join(JoinKind.LEFT, join.left(), join.right(), join.condition());
        } else if ((join.kind() == JoinKind.FULL || join.kind() == JoinKind.LEFT)
                && Nullability.rejectsNulls(filter, rightColumns)) {
            return new Plan.Join(
                    join.kind() == JoinKind.FULL ? JoinKind.LEFT : JoinKind.INNER,
                    join.right(),
                    join.left(),
                    join.condition());
        }
        return join;
    }

    /**
     * Returns the checks that {@code conditions} imply, if they may narrow an outer join in {@code
     * side}.
     */
    private static List<Expression> deriveNullChecks(List<Expression> conditions, Plan side) {
        Expression condition = Operation.createAnd(conditions);
        return condition.findColumns().stream()
                .filter(
                        column ->
                                isPaddedByJoin(side, column)
                                        && Nullability.rejectsNulls(condition, Set.of(column)))
                .map(Operation::createIsNotNull)
                .toList();
    }

    private static boolean isPaddedByJoin(Plan plan, Column column) {
        if (!(plan instanceof Plan.Join join) || !join.getColumns().contains(column)) {
            return false;
        }
        return join.kind() == JoinKind.FULL
                || (join.kind() == JoinKind.LEFT && join.right().getColumns().contains(column))
                || isPaddedByJoin(join.left(), column)
                || isPaddedByJoin(join.right(), column);
    }

    /** From {@code (a1 AND b1) OR (a2 AND b2)}, derives {@code a1 OR a2} for one side. */
    private static List<Expression> deriveAlternatives(
            List<Expression> conditions, Set<Column> columns) {
        List<Expression> derived = new ArrayList<>();
        for (Expression condition : conditions) {
            if (condition.hasOperator(Operator.OR)) {
                derived.add(
                        Operation.createOr(
                                condition.operands().stream()
                                        .map(
                                                term ->
                                                        Operation.createAnd(
                                                                takeConditions(
                                                                        new ArrayList<>(
                                                                                Operation
                                                                                        .splitConjuncts(
                                                                                                term)),
                                                                        columns)))
                                        .toList()));
            }
        }
        return Operation.splitConjuncts(Operation.createAnd(derived));
    }
}
