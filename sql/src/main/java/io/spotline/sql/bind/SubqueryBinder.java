package io.spotline.sql.bind;

import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;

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
import io.spotline.sql.runtime.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlNode;

/** Binds a subquery inside an expression, as pending columns of the enclosing block. */
record SubqueryBinder(ExpressionBinder outer, SqlNode query) {
    Expression bindExists() {
        return addExists(bindQuery().plan());
    }

    Expression bindScalar() {
        Relation relation = bindQuery().projectFields("", List.of());
        if (relation.fields().size() != 1) {
            throw new QueryException("a subquery that is used as a value must have one column");
        }
        Expression result = relation.fields().getFirst().value();
        Expression value = result;
        Plan plan = relation.plan();
        while (plan instanceof Plan.Project project) {
            value = value.substitute(Assignment.indexValues(project.assignments()));
            plan = project.input();
        }
        if (plan instanceof Plan.Aggregate aggregate && aggregate.keys().isEmpty()) {
            addAggregate(aggregate);
            return value;
        }
        return aggregateRows(
                relation.plan(),
                functions ->
                        Aggregation.filterState(
                                functions.createCall("any_value", List.of(result), false),
                                Call.create(
                                        Values.class,
                                        "checkSingleRow",
                                        BOOLEAN,
                                        functions.createCall(
                                                "count", List.of(Literal.TRUE), false))));
    }

    /** Binds {@code row operator ANY (query)}; unless it {@code distinguishesNull}, as EXISTS. */
    Expression bindAny(Operator operator, List<Expression> row, boolean distinguishesNull) {
        Relation relation = bindQuery().share();
        Expression comparison =
                ExpressionBinder.compareRows(operator, row, Field.listValues(relation.fields()));
        if (distinguishesNull
                && relation.plan() instanceof Plan.Shared
                && !relation.plan().findFreeColumns().isEmpty()) {
            // Each join would evaluate the subquery for its own domain.
            return aggregateRows(
                    relation.plan(), functions -> aggregateComparison(functions, comparison));
        }
        Expression hasMatch = addExists(relation.plan().addFilter(List.of(comparison)));
        if (!distinguishesNull) {
            return hasMatch;
        }
        Relation again = bindAgain(relation);
        Expression mayMatch;
        if (row.size() == 1) {
            Expression isNull = Operation.createIsNull(again.fields().getFirst().value());
            // Null without rows, which gives false.
            Expression hasNull =
                    aggregateRows(
                            again.plan(),
                            functions -> functions.createCall("bool_or", List.of(isNull), false));
            mayMatch =
                    Operation.createAnd(
                            List.of(
                                    Operation.createIsNotNull(hasNull),
                                    Operation.createOr(
                                            List.of(
                                                    hasNull,
                                                    Operation.createIsNull(row.getFirst())))));
        } else {
            mayMatch =
                    Operation.createOr(
                            List.of(
                                    matchNullsOfSubquery(operator, row, again),
                                    matchNullsOfRow(operator, row, bindAgain(relation))));
        }
        return combineMatches(hasMatch, mayMatch);
    }

    private Relation bindAgain(Relation relation) {
        return relation.plan() instanceof Plan.Shared ? relation : bindQuery();
    }

    /**
     * Returns whether the comparison with a row of {@code relation} that has a null is unknown. The
     * join has no key, so it reads only the distinct ones of those rows.
     */
    private Expression matchNullsOfSubquery(
            Operator operator, List<Expression> row, Relation relation) {
        List<Expression> values = Field.listValues(relation.fields());
        Plan rows = relation.plan().addFilter(List.of(createHasNull(values)));
        if (rows.findFreeColumns().isEmpty()
                && values.stream()
                        .allMatch(
                                value ->
                                        relation.plan()
                                                .getColumns()
                                                .containsAll(value.findColumns()))) {
            List<Assignment> keys =
                    values.stream()
                            .map(value -> new Assignment(Column.createFor(value), value))
                            .toList();
            rows = new Plan.Aggregate(rows, keys, List.of());
            return addExists(
                    rows.addFilter(
                            List.of(
                                    createIsUnknown(
                                            operator,
                                            row,
                                            List.copyOf(Assignment.listColumns(keys))))));
        }
        return addExists(rows.addFilter(List.of(createIsUnknown(operator, row, values))));
    }

    /**
     * Returns whether {@code row} has a null, and an unknown comparison. Unlike EXISTS, an
     * aggregate is computed for the distinct outer values, of which the filter leaves only those
     * with a null.
     */
    private Expression matchNullsOfRow(Operator operator, List<Expression> row, Relation relation) {
        Plan rows =
                relation.plan()
                        .addFilter(
                                List.of(
                                        createHasNull(row),
                                        createIsUnknown(
                                                operator,
                                                row,
                                                Field.listValues(relation.fields()))));
        return Operation.createIsNotNull(
                aggregateRows(
                        rows,
                        functions ->
                                functions.createCall("bool_or", List.of(Literal.TRUE), false)));
    }

    private static Expression createHasNull(List<Expression> values) {
        return Operation.createOr(values.stream().map(Operation::createIsNull).toList());
    }

    private static Expression createIsUnknown(
            Operator operator, List<Expression> left, List<Expression> right) {
        return Operation.createIsNull(ExpressionBinder.compareRows(operator, left, right));
    }

    private static Expression aggregateComparison(
            AggregateFunctions functions, Expression comparison) {
        UnaryOperator<Expression> holdsForAnyRow =
                condition ->
                        Operation.createCoalesce(
                                functions.createCall("bool_or", List.of(condition), false),
                                Literal.FALSE);
        return combineMatches(
                holdsForAnyRow.apply(comparison),
                holdsForAnyRow.apply(Operation.createIsNull(comparison)));
    }

    /** Returns true for a match, and otherwise null if a comparison was null. */
    private static Expression combineMatches(Expression hasMatch, Expression mayMatch) {
        return Operation.createOr(
                List.of(
                        hasMatch,
                        Operation.createAnd(List.of(mayMatch, Literal.createNull(BOOLEAN)))));
    }

    private Expression addExists(Plan subquery) {
        return outer.block().addExists(query, subquery, outer.createGuard());
    }

    private void addAggregate(Plan.Aggregate subquery) {
        outer.block().addAggregate(query, subquery, outer.createGuard());
    }

    private Relation bindQuery() {
        return new QueryBinder(outer.context(), outer.scope()).bindQuery(query);
    }

    private Expression aggregateRows(
            Plan rows, Function<AggregateFunctions, Expression> createResult) {
        List<Fold> folds = new ArrayList<>();
        Expression result = createResult.apply(AggregateFunctions.collectInto(folds));
        addAggregate(new Plan.Aggregate(rows, List.of(), folds));
        return result;
    }
}
