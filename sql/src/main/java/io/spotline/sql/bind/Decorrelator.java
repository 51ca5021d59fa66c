package io.spotline.sql.bind;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Failures;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Sharing;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.WindowCall;
import io.spotline.sql.runtime.Windows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a join whose right side uses columns of its left side with an ordinary join, as in
 * Neumann and Kemper's "Unnesting Arbitrary Queries". The right side is computed once for the
 * <i>domain</i>, the distinct values of those columns, and carries a copy of them in each row.
 */
final class Decorrelator {
    /** A plan for the whole domain, with its copy of each correlated column. */
    private record Result(Plan plan, Map<Column, Column> copies) {
        List<Column> listCopies() {
            return List.copyOf(copies.values());
        }

        /** Returns {@code node} on top of this plan, with the copies in its expressions. */
        Plan attachParent(Plan node) {
            return node.transformNode(_ -> plan, expression -> expression.substitute(copies));
        }
    }

    // No later condition reaches into a shared plan, so a small one is copied instead.
    private static final int MAX_REPEATED_NODE_COUNT = 12;

    private final Plan left;
    private final Plan domainSource;
    private final Set<Column> correlated;
    private final Map<Object, Result> resultsBySharedId = new HashMap<>();
    private final boolean needsExactDomain;
    private boolean usesDomain;

    /**
     * The rows whose values a subquery is computed for.
     *
     * @param base a superset of the left rows, perhaps with fewer columns
     * @param rows the left rows, perhaps with fewer columns
     * @param guard true for those of them that use the subquery's result
     */
    record Demand(Plan base, Plan rows, Expression guard) {}

    private Decorrelator(Plan left, Demand demand, Plan right) {
        correlated = right.findFreeColumns();
        correlated.retainAll(left.getColumns());

        // A call that may fail must see no other values than those of the rows that need it.
        needsExactDomain = !correlated.isEmpty() && Failures.mayFail(right);
        Expression guard = needsExactDomain ? relaxGuard(demand.guard, left) : Literal.TRUE;
        Plan base = needsExactDomain ? demand.rows : demand.base;
        // Each join of a chain would otherwise multiply the size of the plan.
        boolean sharesLeft =
                !correlated.isEmpty() && Sharing.countRepeatedNodes(base) > MAX_REPEATED_NODE_COUNT;
        boolean hasBase =
                !sharesLeft
                        && !Sharing.isOrderSensitive(base)
                        && base.getColumns().containsAll(correlated)
                        && base.getColumns().containsAll(guard.findColumns());
        this.left =
                correlated.isEmpty() || hasBase
                        ? left
                        : sharesLeft
                                ? Sharing.sharePlan(left)
                                : Sharing.shareIfOrderSensitive(left);
        domainSource = (hasBase ? base : this.left).addFilter(List.of(guard));
    }

    /**
     * Returns a condition on the columns of {@code left} that is true wherever {@code guard} is. It
     * omits the rejecting branches of a CASE that use other columns, and later ones that may fail.
     */
    private static Expression relaxGuard(Expression guard, Plan left) {
        Expression relaxed = guard;
        if (guard.hasOperator(Operator.CASE)) {
            List<Expression> operands = guard.operands();
            List<Expression> keptOperands = new ArrayList<>();
            for (int index = 0; index < operands.size() - 1; index += 2) {
                Expression condition = operands.get(index);
                boolean followsOmission = keptOperands.size() < index;
                if (!operands.get(index + 1).equals(Literal.FALSE)
                        || (left.getColumns().containsAll(condition.findColumns())
                                && !(followsOmission && Failures.mayFail(condition)))) {
                    keptOperands.addAll(operands.subList(index, index + 2));
                }
            }
            keptOperands.add(operands.getLast());
            relaxed = Operation.createCase(keptOperands.toArray(Expression[]::new));
        }
        return left.getColumns().containsAll(relaxed.findColumns()) ? relaxed : Literal.TRUE;
    }

    static Plan joinLateral(JoinKind kind, Plan left, Plan right, Expression condition) {
        Set<Column> correlated = right.findFreeColumns();
        correlated.retainAll(left.getColumns());
        Demand demand =
                correlated.isEmpty()
                        ? new Demand(left, left, Literal.TRUE)
                        : new Demand(
                                skipJoins(left, correlated, /* isExact= */ false),
                                skipJoins(left, correlated, /* isExact= */ true),
                                selectGuard(condition, left));
        Decorrelator decorrelator = new Decorrelator(left, demand, right);
        Optional<Plan> fused =
                kind == JoinKind.INNER && !decorrelator.correlated.isEmpty()
                        ? decorrelator.fuseSingleRow(right)
                        : Optional.empty();
        // As a left join, it shows later domains that it keeps every row.
        JoinKind usedKind =
                !correlated.isEmpty() && condition.equals(Literal.TRUE) && isScalar(right)
                        ? JoinKind.LEFT
                        : kind;
        return fused.map(plan -> plan.addFilter(List.of(condition)))
                .orElseGet(
                        () ->
                                decorrelator.createJoin(
                                        usedKind,
                                        right,
                                        decorrelator::pushDomain,
                                        condition,
                                        null));
    }

    /**
     * Returns the terms of a join's {@code condition} that can be checked on {@code left} alone.
     */
    private static Expression selectGuard(Expression condition, Plan left) {
        return Operation.createAnd(
                Operation.splitConjuncts(condition).stream()
                        .filter(
                                term ->
                                        left.getColumns().containsAll(term.findColumns())
                                                && !Failures.mayFail(term))
                        .toList());
    }

    /**
     * Returns the input of {@code plan} that has the values of {@code columns}, without the earlier
     * lateral joins. A domain that repeated them would make the plan grow exponentially.
     *
     * @param isExact whether the result must have no further values
     */
    private static Plan skipJoins(Plan plan, Set<Column> columns, boolean isExact) {
        if (!(plan instanceof Plan.Join join)
                || join.kind() == JoinKind.FULL
                || !join.left().getColumns().containsAll(columns)) {
            return plan;
        }
        Plan source = skipJoins(join.left(), columns, isExact);
        // An ordinary inner join can remove most rows, so the domain keeps it.
        return join.kind() == JoinKind.LEFT || (!isExact && containsInput(join.right(), source))
                ? source
                : plan;
    }

    @SuppressWarnings("ReferenceEquality") // A domain has the instance of its source.
    private static boolean containsInput(Plan plan, Plan input) {
        return plan == input
                || (!(plan instanceof Plan.Shared)
                        && plan.getInputs().stream()
                                .anyMatch(other -> containsInput(other, input)));
    }

    /** Returns whether {@code plan} has exactly one row for any outer values. */
    private static boolean isScalar(Plan plan) {
        return plan instanceof Plan.Project project
                ? isScalar(project.input())
                : plan instanceof Plan.Aggregate aggregate && aggregate.keys().isEmpty();
    }

    /** Adds the folds of {@code aggregate}, which has no keys. They are null for no rows. */
    static Plan joinAggregate(Plan left, Demand demand, Plan.Aggregate aggregate) {
        Decorrelator decorrelator = new Decorrelator(left, demand, aggregate);
        return decorrelator.createJoin(
                JoinKind.LEFT, aggregate, decorrelator::pushBelow, Literal.TRUE, null);
    }

    /** Adds {@code mark}, which tells whether {@code subquery} has a row. */
    static Plan joinExists(Plan left, Demand demand, Plan subquery, Column mark) {
        // The topmost filters become the join's condition, which needs no domain.
        Expression condition = Literal.TRUE;
        Plan right = subquery;
        while (true) {
            if (right instanceof Plan.Filter filter) {
                condition = Operation.createAnd(List.of(filter.condition(), condition));
            } else if (right instanceof Plan.Project project) {
                condition = condition.substitute(Assignment.indexValues(project.assignments()));
            } else if (!(right instanceof Plan.Sort sort)
                    || (sort.isLimited()
                            && !(condition.equals(Literal.TRUE)
                                    && sort.offset() == 0
                                    && sort.count() > 0))) {
                break;
            }
            right = right.getInputs().getFirst();
        }
        if (!demand.guard.equals(Literal.TRUE) && Failures.mayFail(condition)) {
            // Only the domain applies the guard.
            right = subquery;
            condition = Literal.TRUE;
        }
        Decorrelator decorrelator = new Decorrelator(left, demand, right);
        return decorrelator.createJoin(
                JoinKind.MARK, right, decorrelator::pushDomain, condition, mark);
    }

    private Plan createJoin(
            JoinKind kind,
            Plan right,
            Function<Plan, Result> push,
            Expression condition,
            @Nullable Column mark) {
        if (correlated.isEmpty()) {
            return new Plan.Join(kind, left, right, condition, mark);
        }
        Result result = push.apply(right);
        List<Expression> conditions = new ArrayList<>();
        // Without the domain, no copy is null.
        Operator equality = usesDomain ? Operator.NOT_DISTINCT : Operator.EQUAL;
        result.copies.forEach(
                (column, copy) ->
                        conditions.add(Operation.createCondition(equality, column, copy)));
        conditions.add(condition);
        return new Plan.Join(kind, left, result.plan, Operation.createAnd(conditions), mark);
    }

    /** Applies operators that start from a single row, such as UNNEST, to each left row. */
    private Optional<Plan> fuseSingleRow(Plan plan) {
        return switch (plan) {
            case Plan.Range range when range.count() == 1 ->
                    Optional.of(
                            left.addColumns(
                                    List.of(
                                            new Assignment(
                                                    range.column(), Literal.createLong(0)))));
            case Plan.Project project ->
                    fuseSingleRow(project.input())
                            .map(
                                    input ->
                                            new Plan.Project(
                                                    input,
                                                    Plan.concatLists(
                                                            Assignment.keepColumns(
                                                                    left.getColumns()),
                                                            project.assignments())));
            case Plan.Filter _, Plan.Unnest _ ->
                    fuseSingleRow(plan.getInputs().getFirst())
                            .map(input -> plan.mapInputs(_ -> input));
            default -> Optional.empty();
        };
    }

    private boolean isCorrelated(Plan plan) {
        return !Collections.disjoint(plan.findFreeColumns(), correlated);
    }

    private Result pushDomain(Plan plan) {
        if (!isCorrelated(plan)) {
            Result domain = createDomain();
            return new Result(
                    new Plan.Join(JoinKind.INNER, plan, domain.plan, Literal.TRUE), domain.copies);
        }
        return switch (plan) {
            case Plan.Filter filter -> replaceDomain(filter).orElseGet(() -> pushBelow(plan));
            case Plan.Project _, Plan.Expand _, Plan.Unnest _, Plan.Window _ -> pushBelow(plan);
            case Plan.Sort sort -> pushIntoSort(sort);
            case Plan.Aggregate aggregate -> {
                Result groups = pushBelow(aggregate);
                yield aggregate.keys().isEmpty()
                        ? joinResults(JoinKind.LEFT, createDomain(), groups, Literal.TRUE, null)
                        : groups;
            }
            case Plan.Join join -> pushIntoJoin(join);
            case Plan.Union union -> pushIntoUnion(union);
            case Plan.Shared shared -> pushIntoShared(shared);
            case Plan.Scan _, Plan.Range _, Plan.KeyFilter _, Plan.MapBatches _ ->
                    throw new IllegalStateException("a source is correlated");
        };
    }

    /** The uses share one result, and each has its own copies, since they can meet in a join. */
    private Result pushIntoShared(Plan.Shared shared) {
        Result result = resultsBySharedId.get(shared.id());
        if (result == null) {
            Result input = pushDomain(shared.input());
            List<Column> columns = Plan.concatLists(shared.columns(), input.listCopies());
            result = new Result(new Plan.Shared(new Object(), input.plan, columns), input.copies);
            resultsBySharedId.put(shared.id(), result);
        }
        Map<Column, Column> copies = createCopies();
        List<Assignment> assignments = new ArrayList<>(Assignment.keepColumns(shared.columns()));
        for (Column column : correlated) {
            assignments.add(
                    new Assignment(
                            (Column) column.substitute(copies), column.substitute(result.copies)));
        }
        return new Result(new Plan.Project(result.plan, assignments), copies);
    }

    private Result pushBelow(Plan node) {
        Result input = pushDomain(node.getInputs().getFirst());
        List<Column> copies = input.listCopies();
        Plan result =
                switch (input.attachParent(node)) {
                    case Plan.Project(Plan below, List<Assignment> assignments) ->
                            new Plan.Project(
                                    below,
                                    Plan.concatLists(assignments, Assignment.keepColumns(copies)));
                    case Plan.Expand(
                                    Plan below,
                                    List<Column> columns,
                                    List<List<Expression>> rows) ->
                            new Plan.Expand(
                                    below,
                                    Plan.concatLists(columns, copies),
                                    rows.stream()
                                            .map(row -> Plan.<Expression>concatLists(row, copies))
                                            .toList());
                    case Plan.Window window ->
                            new Plan.Window(
                                    window.input(),
                                    Plan.concatLists(window.partition(), copies),
                                    window.order(),
                                    window.calls());
                    case Plan.Aggregate aggregate ->
                            new Plan.Aggregate(
                                    aggregate.input(),
                                    Plan.concatLists(
                                            aggregate.keys(), Assignment.keepColumns(copies)),
                                    aggregate.folds(),
                                    aggregate.order());
                    case Plan other -> other;
                };
        return new Result(result, input.copies);
    }

    /** If a filter equates each correlated column with its input's values, those are the domain. */
    private Optional<Result> replaceDomain(Plan.Filter filter) {
        if (needsExactDomain || isCorrelated(filter.input())) {
            return Optional.empty();
        }
        Map<Column, Expression> values = new LinkedHashMap<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression conjunct : Operation.splitConjuncts(filter.condition())) {
            Expression condition = conjunct;
            for (int side = 0; side < 2 && condition.hasOperator(Operator.EQUAL); side++) {
                Expression value = conjunct.operands().get(1 - side);
                if (conjunct.operands().get(side) instanceof Column column
                        && correlated.contains(column)
                        && Collections.disjoint(value.findColumns(), correlated)
                        && values.putIfAbsent(column, value) == null) {
                    condition = Operation.createIsNotNull(value);
                }
            }
            conditions.add(condition);
        }
        if (values.size() < correlated.size()) {
            return Optional.empty();
        }
        Map<Column, Column> copies = createCopies();
        List<Assignment> assignments = new ArrayList<>();
        copies.forEach(
                (column, copy) -> assignments.add(new Assignment(copy, column.substitute(values))));
        conditions.replaceAll(condition -> condition.substitute(values));
        return Optional.of(
                new Result(filter.input().addFilter(conditions).addColumns(assignments), copies));
    }

    private Result pushIntoSort(Plan.Sort sort) {
        if (!sort.isLimited()) {
            return pushDomain(sort.input());
        }
        Column number = new Column("row_number", SqlType.Scalar.BIGINT);
        Result numbered =
                pushBelow(
                        new Plan.Window(
                                sort.input(),
                                List.of(),
                                sort.order(),
                                List.of(
                                        WindowCall.createRanking(
                                                number, Windows.Kind.ROW_NUMBER))));
        return new Result(
                numbered.plan.addFilter(
                        List.of(
                                Operation.createCondition(
                                        Operator.GREATER,
                                        number,
                                        Literal.createLong(sort.offset())),
                                Operation.createCondition(
                                        Operator.LESS_OR_EQUAL,
                                        number,
                                        Literal.createLong(sort.getEndIndex())))),
                numbered.copies);
    }

    private Result pushIntoJoin(Plan.Join join) {
        if (join.kind() == JoinKind.FULL) {
            throw new QueryException(
                    "a FULL JOIN that uses columns of an outer query is unsupported");
        }
        if (isCorrelated(join.right())
                && (join.kind() != JoinKind.INNER || isCorrelated(join.left()))) {
            return joinResults(
                    join.kind(),
                    pushDomain(join.left()),
                    pushDomain(join.right()),
                    join.condition(),
                    join.mark());
        }
        boolean isSwapped = isCorrelated(join.right());
        Result first = pushDomain(isSwapped ? join.right() : join.left());
        Plan second = isSwapped ? join.left() : join.right();
        return new Result(
                new Plan.Join(
                        join.kind(),
                        first.plan,
                        second,
                        join.condition().substitute(first.copies),
                        join.mark()),
                first.copies);
    }

    private static Result joinResults(
            JoinKind kind,
            Result first,
            Result second,
            Expression condition,
            @Nullable Column mark) {
        List<Expression> conditions = new ArrayList<>();
        first.copies.forEach(
                (column, copy) ->
                        conditions.add(
                                Operation.createCondition(
                                        Operator.NOT_DISTINCT,
                                        copy,
                                        column.substitute(second.copies))));
        conditions.add(condition.substitute(first.copies));
        return new Result(
                new Plan.Join(kind, first.plan, second.plan, Operation.createAnd(conditions), mark),
                first.copies);
    }

    private Result pushIntoUnion(Plan.Union union) {
        List<Plan.Union.Branch> branches = new ArrayList<>();
        for (Plan.Union.Branch branch : union.branches()) {
            Result input = pushDomain(branch.input());
            List<Expression> values =
                    branch.values().stream().map(value -> value.substitute(input.copies)).toList();
            branches.add(
                    new Plan.Union.Branch(
                            input.plan, Plan.concatLists(values, input.listCopies())));
        }
        Map<Column, Column> copies = createCopies();
        return new Result(
                new Plan.Union(Plan.concatLists(union.columns(), copies.values()), branches),
                copies);
    }

    private Result createDomain() {
        usesDomain = true;
        Map<Column, Column> copies = createCopies();
        List<Assignment> keys = new ArrayList<>();
        copies.forEach((column, copy) -> keys.add(new Assignment(copy, column)));
        return new Result(new Plan.Aggregate(domainSource, keys, List.of()), copies);
    }

    private Map<Column, Column> createCopies() {
        Map<Column, Column> copies = new LinkedHashMap<>();
        correlated.forEach(column -> copies.put(column, Column.createFor(column)));
        return copies;
    }
}
