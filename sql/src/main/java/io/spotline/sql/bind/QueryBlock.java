package io.spotline.sql.bind;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Failures;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The growing plan of one SELECT. A subquery or a window function is <i>pending</i> until a clause
 * needs its column, which decides whether it runs before or after the aggregation.
 */
final class QueryBlock {
    /**
     * @param plan a window over a placeholder, an aggregate without keys, or with a {@code mark}
     *     the subquery of EXISTS
     * @param guard true for the rows that use a subquery's result
     */
    private record Pending(SqlNode node, Plan plan, @Nullable Column mark, Expression guard) {}

    private final Context context;
    private final Map<Column, Pending> pendingByColumn = new LinkedHashMap<>();
    private final Plan placeholder = Plan.Range.createSingleRow();
    private Plan plan;
    // The plan before the pending columns of the current clause.
    private Plan base;
    // The plan after the last filter.
    private Plan filtered;

    QueryBlock(Context context, Plan plan) {
        this.context = context;
        this.plan = plan;
        this.base = plan;
        this.filtered = plan;
    }

    Plan getPlan() {
        return plan;
    }

    void setPlan(Plan newPlan) {
        plan = newPlan;
        base = newPlan;
        filtered = newPlan;
    }

    Column addExists(SqlNode node, Plan subquery, Expression guard) {
        Column mark = new Column("exists", SqlType.Scalar.BOOLEAN);
        pendingByColumn.put(mark, new Pending(node, subquery, mark, guard));
        return mark;
    }

    void addAggregate(SqlNode node, Plan.Aggregate subquery, Expression guard) {
        Pending pending = new Pending(node, subquery, null, guard);
        subquery.getColumns().forEach(column -> pendingByColumn.put(column, pending));
    }

    /** Returns the column of {@code call}, or that of an equal pending call. */
    Column addWindow(
            SqlNode node, List<Expression> partition, List<SortKey> order, WindowCall call) {
        for (Map.Entry<Column, Pending> other : pendingByColumn.entrySet()) {
            if (isWindow(other.getValue())
                    && other.getValue()
                            .plan
                            .equals(
                                    new Plan.Window(
                                            placeholder,
                                            partition,
                                            order,
                                            List.of(call.withColumn(other.getKey()))))) {
                return other.getKey();
            }
        }
        pendingByColumn.put(
                call.column(),
                new Pending(
                        node,
                        new Plan.Window(placeholder, partition, order, List.of(call)),
                        null,
                        Literal.TRUE));
        return call.column();
    }

    boolean isWindowColumn(Column column) {
        Pending pending = pendingByColumn.get(column);
        return pending != null && isWindow(pending);
    }

    private static boolean isWindow(Pending pending) {
        return pending.mark == null && pending.plan instanceof Plan.Window;
    }

    /** Returns the columns that {@code expression} needs, also through pending columns. */
    Set<Column> findInputs(Expression expression) {
        Set<Column> inputs = new LinkedHashSet<>();
        for (Column column : expression.findColumns()) {
            Pending pending = pendingByColumn.get(column);
            if (pending == null) {
                inputs.add(column);
            } else {
                pending.plan.findFreeColumns().forEach(free -> inputs.addAll(findInputs(free)));
            }
        }
        return inputs;
    }

    void mapPendingExpressions(UnaryOperator<Expression> function) {
        pendingByColumn.replaceAll(
                (_, pending) ->
                        new Pending(
                                pending.node,
                                pending.plan.mapAllExpressions(function),
                                pending.mark,
                                function.apply(pending.guard)));
    }

    /** Applies the conditions without pending columns first, which shrinks the domains. */
    void addFilter(Expression condition) {
        List<Expression> later = new ArrayList<>();
        List<Expression> first = new ArrayList<>();
        for (Expression conjunct : Operation.splitConjuncts(condition)) {
            (conjunct.findColumns().stream().anyMatch(pendingByColumn::containsKey) ? later : first)
                    .add(conjunct);
        }
        setPlan(plan.addFilter(first));
        for (Expression conjunct : later) {
            attachPending(List.of(conjunct));
            plan = plan.addFilter(List.of(conjunct));
            filtered = plan;
        }
    }

    /** Adds the pending columns of {@code expressions} to the plan. */
    void attachPending(Collection<? extends Expression> expressions) {
        for (Expression expression : expressions) {
            for (Column column : expression.findColumns()) {
                Pending pending = pendingByColumn.remove(column);
                if (pending != null) {
                    attachPending(pending.plan.findFreeColumns());
                    plan = context.bindAt(pending.node, () -> joinPending(pending));
                }
            }
        }
    }

    private Plan joinPending(Pending pending) {
        if (!isWindow(pending)) {
            return joinSubquery(pending);
        }
        // One shuffle serves all functions of a window whose arguments are available.
        Plan.Window window = (Plan.Window) pending.plan;
        List<WindowCall> calls = new ArrayList<>(window.calls());
        for (Pending other : pendingByColumn.values()) {
            if (isWindow(other)
                    && other.plan instanceof Plan.Window similar
                    && similar.partition().equals(window.partition())
                    && similar.order().equals(window.order())
                    && plan.getColumns().containsAll(similar.findUsedColumns())) {
                calls.addAll(similar.calls());
            }
        }
        calls.forEach(call -> pendingByColumn.remove(call.column()));
        return new Plan.Window(plan, window.partition(), window.order(), calls);
    }

    private Plan joinSubquery(Pending pending) {
        Plan left = plan;
        Plan subquery = pending.plan;
        Decorrelator.Demand demand = new Decorrelator.Demand(base, filtered, pending.guard);
        Set<Column> outerColumns = subquery.findFreeColumns();
        plan.getColumns().forEach(outerColumns::remove);
        if (!outerColumns.isEmpty()
                && Failures.mayFail(subquery)
                && !Sharing.hasCorrelatedUse(subquery)) {
            // As columns of this block, an outer query's values are subject to its conditions.
            List<Assignment> copies = outerColumns.stream().map(Assignment::createFor).toList();
            Map<Expression, Expression> replacements = new HashMap<>();
            copies.forEach(copy -> replacements.put(copy.value(), copy.column()));
            left = plan.addColumns(copies);
            subquery = subquery.mapAllExpressions(value -> value.substitute(replacements));
            demand =
                    new Decorrelator.Demand(
                            base.addColumns(copies),
                            filtered.addColumns(copies),
                            pending.guard.substitute(replacements));
        }
        if (pending.mark != null) {
            return Decorrelator.joinExists(left, demand, subquery, pending.mark);
        }
        subquery.getColumns().forEach(pendingByColumn::remove);
        return Decorrelator.joinAggregate(left, demand, (Plan.Aggregate) subquery);
    }
}
