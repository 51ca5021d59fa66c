package io.spotline.sql.bind;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;

import io.spotline.sql.function.AggregateFunctions;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.runtime.Integers;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Collects the aggregates of one SELECT, and plans them with its grouping sets. */
final class Aggregation {
    /** The argument of DISTINCT aggregates, whose folds refer to it as {@code column}. */
    private record DistinctValue(Expression value, Expression filter, Column column) {}

    // Which of the distinct values a row has; -1 for none.
    private final Column distinctIndex = new Column("distinct_index", INTEGER);
    private final Column duplicateCount = new Column("duplicate_count", BIGINT);
    private final Column setIndex = new Column("set_index", INTEGER);
    private final GroupingKeys groupingKeys;
    private final List<DistinctValue> distinctValues = new ArrayList<>();
    private final List<Fold> distinctFolds = new ArrayList<>();
    private final List<Fold> folds = new ArrayList<>();
    private final Map<Column, List<Expression>> groupingCalls = new LinkedHashMap<>();
    private List<SortKey> order = List.of();
    private boolean hasOrderedPlainFold;

    Aggregation(GroupingKeys groupingKeys) {
        this.groupingKeys = groupingKeys;
    }

    GroupingKeys getKeys() {
        return groupingKeys;
    }

    boolean isEmpty() {
        return folds.isEmpty() && distinctFolds.isEmpty() && groupingCalls.isEmpty();
    }

    static Expression filterState(Expression state, Expression filter) {
        return Operation.createCase(filter, state, Literal.createNull(state.type()));
    }

    /** Returns functions that aggregate the rows that match {@code filter}. */
    AggregateFunctions getFunctions(Expression filter, List<SortKey> valueOrder) {
        setOrder(valueOrder);
        hasOrderedPlainFold |= !valueOrder.isEmpty();
        return new AggregateFunctions(
                (state, merge) -> addFold(folds, filterState(state, filter), merge));
    }

    /** Applies the function {@code name} to the distinct values of its first argument. */
    Expression addDistinctCall(
            String name, List<Expression> arguments, Expression filter, List<SortKey> valueOrder) {
        Expression value = arguments.getFirst();
        if (arguments.stream().skip(1).anyMatch(other -> !(other instanceof Literal))
                || valueOrder.stream().anyMatch(key -> !key.value().equals(value))) {
            throw new QueryException(
                    "with DISTINCT, the other arguments must be constants, and the order that of the first");
        }
        Column column = addDistinctValue(value, filter);
        setOrder(SortKey.mapValues(valueOrder, _ -> column));
        return getDistinctFunctions(column)
                .createCall(
                        name,
                        Plan.concatLists(List.of(column), arguments.subList(1, arguments.size())),
                        false);
    }

    Expression addApproximateCall(String name, List<Expression> arguments, Expression filter) {
        Column cell = addDistinctValue(AggregateFunctions.getCell(name, arguments), filter);
        return getDistinctFunctions(cell).createApproximation(arguments, cell, duplicateCount);
    }

    private Column addDistinctValue(Expression value, Expression filter) {
        int index = 0;
        while (index < distinctValues.size()
                && !(distinctValues.get(index).value.equals(value)
                        && distinctValues.get(index).filter.equals(filter))) {
            index++;
        }
        if (index == distinctValues.size()) {
            distinctValues.add(new DistinctValue(value, filter, Column.createFor(value)));
        }
        return distinctValues.get(index).column;
    }

    private AggregateFunctions getDistinctFunctions(Column column) {
        int index = distinctValues.stream().map(DistinctValue::column).toList().indexOf(column);
        Expression hasValue =
                Operation.createCondition(
                        Operator.EQUAL, distinctIndex, Literal.createInteger(index));
        return new AggregateFunctions(
                (state, merge) -> addFold(distinctFolds, filterState(state, hasValue), merge));
    }

    Column addGroupingCall(List<Expression> keys) {
        Column column = new Column("grouping", INTEGER);
        groupingCalls.put(column, keys);
        return column;
    }

    private void setOrder(List<SortKey> valueOrder) {
        if (!valueOrder.isEmpty()) {
            if (!order.isEmpty() && !order.equals(valueOrder)) {
                throw new QueryException("aggregates with different orders are unsupported");
            }
            order = valueOrder;
        }
    }

    private static Column addFold(List<Fold> target, Expression state, Method merge) {
        for (Fold fold : target) {
            if (fold.state().equals(state) && fold.merge().equals(merge)) {
                return fold.column();
            }
        }
        target.add(new Fold(Column.createFor(merge.getName(), state), state, merge));
        return target.getLast().column();
    }

    /**
     * Aggregates the rows of {@code block}, and returns what replaces each key and each GROUPING.
     */
    Map<Expression, Expression> planGroups(QueryBlock block, List<Set<Expression>> sets) {
        if (hasOrderedPlainFold && !distinctValues.isEmpty()) {
            throw new QueryException("DISTINCT aggregates beside ordered ones are unsupported");
        }
        List<Assignment> keys =
                sets.stream()
                        .flatMap(Set::stream)
                        .distinct()
                        .map(groupingKeys::getAssignment)
                        .toList();
        Map<Expression, Expression> replacements = new HashMap<>();
        keys.forEach(key -> replacements.put(key.value(), key.column()));
        groupingCalls.forEach(
                (column, arguments) -> replacements.put(column, computeGrouping(arguments, sets)));
        block.attachPending(Assignment.listValues(keys));
        mapInputs(
                input -> {
                    block.attachPending(List.of(input));
                    return input;
                });
        Plan plan = block.getPlan();
        if (sets.size() > 1) {
            plan = expandSets(plan, keys, sets);
            keys =
                    Assignment.keepColumns(
                            Plan.concatLists(Assignment.listColumns(keys), List.of(setIndex)));
        }
        if (!distinctValues.isEmpty()) {
            plan = removeDuplicates(plan, keys);
            keys = Assignment.keepColumns(Assignment.listColumns(keys));
        }
        block.setPlan(
                new Plan.Aggregate(plan, keys, Plan.concatLists(folds, distinctFolds), order));
        return replacements;
    }

    private Expression computeGrouping(List<Expression> arguments, List<Set<Expression>> sets) {
        if (arguments.size() >= Integer.SIZE
                || !arguments.stream()
                        .allMatch(
                                argument ->
                                        sets.stream().anyMatch(set -> set.contains(argument)))) {
            throw new QueryException("GROUPING takes up to 31 expressions of GROUP BY");
        }
        List<Expression> cases = new ArrayList<>();
        for (int index = 0; index < sets.size(); index++) {
            int bits = 0;
            for (Expression argument : arguments) {
                bits = 2 * bits + (sets.get(index).contains(argument) ? 0 : 1);
            }
            if (index < sets.size() - 1) {
                cases.add(
                        Operation.createCondition(
                                Operator.EQUAL, setIndex, Literal.createInteger(index)));
            }
            cases.add(Literal.createInteger(bits));
        }
        return Operation.create(Operator.CASE, INTEGER, cases);
    }

    /** Replaces each expression that the aggregates compute from an input row. */
    private void mapInputs(UnaryOperator<Expression> function) {
        folds.replaceAll(fold -> fold.mapState(function));
        distinctValues.replaceAll(
                old ->
                        new DistinctValue(
                                function.apply(old.value), function.apply(old.filter), old.column));
        if (hasOrderedPlainFold) {
            order = SortKey.mapValues(order, function);
        }
    }

    /** Folds the input by {@code keys}, after which the same folds merge the partial results. */
    private Plan.Aggregate foldPartially(Plan input, List<Assignment> keys) {
        List<Fold> partials =
                folds.stream()
                        .map(
                                fold ->
                                        new Fold(
                                                Column.createFor(fold.column()),
                                                fold.state(),
                                                fold.merge()))
                        .toList();
        for (int index = 0; index < folds.size(); index++) {
            Column partial = partials.get(index).column();
            folds.set(index, folds.get(index).mapState(_ -> partial));
        }
        return new Plan.Aggregate(input, keys, partials);
    }

    /** Repeats each row once per set, with null for the keys that the set lacks. */
    private Plan expandSets(Plan rows, List<Assignment> keys, List<Set<Expression>> sets) {
        Plan input = rows;
        List<Assignment> inputKeys =
                Assignment.listValues(keys).stream().map(Assignment::createFor).toList();
        if (distinctValues.isEmpty()
                && order.isEmpty()
                && folds.stream().noneMatch(Fold::isCollecting)) {
            input = foldPartially(input, inputKeys);
            inputKeys = Assignment.keepColumns(Assignment.listColumns(inputKeys));
        }
        List<Assignment> carried = new ArrayList<>();
        mapInputs(
                value -> {
                    carried.add(Assignment.createFor(value));
                    return carried.getLast().column();
                });
        Assignment isInputRow = Assignment.createFor(Literal.TRUE);
        List<Assignment> assignments =
                Plan.concatLists(Plan.concatLists(inputKeys, carried), List.of(isInputRow));
        List<Column> columns = Assignment.listColumns(assignments);
        if (sets.stream().anyMatch(Set::isEmpty)) {
            // The empty set has a result even without input, so it gets one row of nulls.
            List<Expression> nulls =
                    columns.stream()
                            .<Expression>map(column -> Literal.createNull(column.type()))
                            .toList();
            input =
                    new Plan.Union(
                            columns,
                            List.of(
                                    new Plan.Union.Branch(
                                            input, Assignment.listValues(assignments)),
                                    new Plan.Union.Branch(Plan.Range.createSingleRow(), nulls)));
        } else {
            input = new Plan.Project(input, assignments);
        }
        List<List<Expression>> expanded = new ArrayList<>();
        for (Set<Expression> set : sets) {
            List<Expression> row = new ArrayList<>();
            for (int index = 0; index < keys.size(); index++) {
                row.add(
                        set.contains(keys.get(index).value())
                                ? columns.get(index)
                                : Literal.createNull(columns.get(index).type()));
            }
            row.addAll(Assignment.listColumns(carried));
            row.add(Literal.createInteger(expanded.size()));
            row.add(set.isEmpty() ? Literal.TRUE : isInputRow.column());
            expanded.add(row);
        }
        Column isKept = new Column("is_kept", BOOLEAN);
        List<Column> outputs =
                Plan.concatLists(
                        Plan.concatLists(
                                Assignment.listColumns(keys), Assignment.listColumns(carried)),
                        List.of(setIndex, isKept));
        return new Plan.Expand(input, outputs, expanded).addFilter(List.of(isKept));
    }

    /** Gives one row per key and distinct value. The plain folds use the first value's rows. */
    private Plan removeDuplicates(Plan input, List<Assignment> keys) {
        List<Column> groupColumns = new ArrayList<>(Assignment.listColumns(keys));
        groupColumns.add(distinctIndex);
        distinctValues.forEach(distinct -> groupColumns.add(distinct.column));
        List<List<Expression>> rows = new ArrayList<>();
        for (DistinctValue current : distinctValues) {
            List<Expression> row = new ArrayList<>(Assignment.listValues(keys));
            row.add(
                    Operation.createCase(
                            current.filter,
                            Literal.createInteger(rows.size()),
                            Literal.createInteger(-1)));
            distinctValues.forEach(
                    other ->
                            row.add(
                                    filterState(
                                            other.value,
                                            other.equals(current)
                                                    ? current.filter
                                                    : Literal.FALSE)));
            folds.forEach(
                    fold ->
                            row.add(
                                    filterState(
                                            fold.state(), Literal.createBoolean(rows.isEmpty()))));
            rows.add(row);
        }
        folds.replaceAll(fold -> fold.mapState(Column::createFor));
        List<Column> columns =
                Plan.concatLists(
                        groupColumns, folds.stream().map(fold -> (Column) fold.state()).toList());
        Plan.Aggregate groups =
                foldPartially(
                        new Plan.Expand(input, columns, rows),
                        Assignment.keepColumns(groupColumns));
        Fold count =
                new Fold(
                        duplicateCount,
                        Literal.createLong(1),
                        Call.findMethod(Integers.class, "add", List.of(BIGINT, BIGINT)));
        return new Plan.Aggregate(
                groups.input(), groups.keys(), Plan.concatLists(groups.folds(), List.of(count)));
    }
}
