package io.spotline.sql.bind;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;

import io.spotline.sql.function.AggregateFunctions;
import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.WindowCall;
import io.spotline.sql.runtime.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** Binds queries inside the {@code scope} of their named queries and outer columns. */
record QueryBinder(Context context, Scope scope) {
    Relation bindQuery(SqlNode query) {
        return bindOrdered(query, List.of(), 0, Plan.Sort.UNLIMITED);
    }

    static Plan sortRows(Plan rows, List<SortKey> order, long offset, long count) {
        Plan.Sort sort = new Plan.Sort(rows, order, offset, count);
        return order.isEmpty() && !sort.isLimited() ? rows : sort;
    }

    private Relation bindOrdered(SqlNode query, List<SqlNode> order, long offset, long count) {
        return context.bindAt(
                query,
                () ->
                        switch (query) {
                            case SqlWith with ->
                                    new QueryBinder(context, bindWith(with))
                                            .bindOrdered(with.body, order, offset, count);
                            case SqlSelect select ->
                                    new SelectBinder(context, scope, select)
                                            .bindSelect(order, offset, count);
                            default -> sortRelation(bindCompound(query), order, offset, count);
                        });
    }

    private Scope bindWith(SqlWith with) {
        Scope inner = scope;
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            if (item.recursive.booleanValue()) {
                throw context.createError(item, "WITH RECURSIVE is unsupported");
            }
            inner =
                    inner.withQuery(
                            item.name.getSimple(),
                            FromBinder.listNames(
                                    Objects.requireNonNullElse(item.columnList, SqlNodeList.EMPTY)),
                            item.query,
                            context);
        }
        return inner;
    }

    private Relation sortRelation(Relation relation, List<SqlNode> order, long offset, long count) {
        QueryBlock block = new QueryBlock(context, relation.plan());
        ExpressionBinder binder =
                new ExpressionBinder(context, scope.withFields(relation.fields()), block);
        List<SortKey> keys =
                binder.bindOrder(
                        order,
                        node ->
                                SelectBinder.findItem(node, relation.fields())
                                        .orElseGet(() -> binder.bindExpression(node)));
        block.attachPending(keys.stream().map(SortKey::value).toList());
        return new Relation(sortRows(block.getPlan(), keys, offset, count), relation.fields());
    }

    private Relation bindCompound(SqlNode query) {
        if (query instanceof SqlOrderBy ordered) {
            ExpressionBinder binder =
                    new ExpressionBinder(
                            context,
                            Scope.EMPTY,
                            new QueryBlock(context, Plan.Range.createSingleRow()));
            return bindOrdered(
                    ordered.query,
                    ordered.orderList,
                    ordered.offset == null ? 0 : binder.bindCount(ordered.offset),
                    ordered.fetch == null ? Plan.Sort.UNLIMITED : binder.bindCount(ordered.fetch));
        } else if (query instanceof SqlCall call
                && call.getOperator() instanceof SqlSetOperator operator) {
            return bindSetOperation(call, operator.isAll());
        } else if (query.getKind() == SqlKind.VALUES) {
            return bindValues((SqlCall) query);
        }
        throw context.createUnsupportedError(query);
    }

    private Relation bindValues(SqlCall values) {
        QueryBlock block = new QueryBlock(context, Plan.Range.createSingleRow());
        ExpressionBinder binder = new ExpressionBinder(context, scope, block);
        List<List<Expression>> rows = new ArrayList<>();
        for (SqlNode row : values.getOperandList()) {
            rows.add(binder.bindExpressions(((SqlCall) row).getOperandList()));
            block.attachPending(rows.getLast());
        }
        List<Column> columns = unifyRows(rows, List.of());
        return createRelation(new Plan.Expand(block.getPlan(), columns, rows), columns);
    }

    /** Converts the values of each column to one type, and returns new columns for them. */
    private static List<Column> unifyRows(List<List<Expression>> rows, List<Field> names) {
        List<Column> columns = new ArrayList<>();
        if (rows.stream().map(List::size).distinct().count() > 1) {
            throw new QueryException("the rows or queries have different numbers of columns");
        }
        while (columns.size() < rows.getFirst().size()) {
            int index = columns.size();
            List<Expression> values =
                    Casts.unifyTypes(rows.stream().map(row -> row.get(index)).toList());
            for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                rows.get(rowIndex).set(index, values.get(rowIndex));
            }
            columns.add(
                    new Column(
                            names.isEmpty() ? "column" + (index + 1) : names.get(index).name(),
                            values.getFirst().type(),
                            Provenance.mergeAlternatives(values)));
        }
        return columns;
    }

    private static Relation createRelation(Plan plan, List<Column> columns) {
        return new Relation(
                plan, columns.stream().map(column -> new Field(column.getName(), column)).toList());
    }

    private Relation bindSetOperation(SqlCall call, boolean isAll) {
        List<Relation> sides = new ArrayList<>();
        SqlNode first = call;
        // A chain of unions becomes one operator.
        do {
            sides.addFirst(bindQuery(((SqlCall) first).operand(1)));
            first = ((SqlCall) first).operand(0);
        } while (call.getKind() == SqlKind.UNION
                && first instanceof SqlCall inner
                && inner.getOperator().equals(call.getOperator()));
        sides.addFirst(bindQuery(first));
        List<List<Expression>> rows =
                sides.stream()
                        .<List<Expression>>map(
                                side -> new ArrayList<>(Field.listValues(side.fields())))
                        .toList();
        List<Column> columns = unifyRows(rows, sides.getFirst().fields());
        List<Plan.Union.Branch> branches = new ArrayList<>();
        sides.forEach(
                side ->
                        branches.add(
                                new Plan.Union.Branch(side.plan(), rows.get(branches.size()))));
        if (call.getKind() != SqlKind.UNION) {
            return createRelation(
                    compareSides(branches, columns, call.getKind() == SqlKind.INTERSECT, isAll),
                    columns);
        }
        Plan union = new Plan.Union(columns, branches);
        return createRelation(
                isAll
                        ? union
                        : new Plan.Aggregate(union, Assignment.keepColumns(columns), List.of()),
                columns);
    }

    /** Plans INTERSECT or EXCEPT. With ALL, equal rows are numbered, which makes them distinct. */
    private static Plan compareSides(
            List<Plan.Union.Branch> sides,
            List<Column> columns,
            boolean isIntersection,
            boolean isAll) {
        List<Plan.Union.Branch> branches = new ArrayList<>();
        for (Plan.Union.Branch side : sides) {
            Column number = new Column("row_number", BIGINT);
            Plan input =
                    isAll
                            ? new Plan.Window(
                                    side.input(),
                                    side.values(),
                                    List.of(),
                                    List.of(
                                            WindowCall.createRanking(
                                                    number, Windows.Kind.ROW_NUMBER)))
                            : side.input();
            branches.add(
                    new Plan.Union.Branch(
                            input,
                            Plan.concatLists(
                                    side.values(),
                                    List.of(
                                            isAll ? number : Literal.createLong(0),
                                            Literal.createBoolean(!branches.isEmpty())))));
        }
        List<Column> keys = Plan.concatLists(columns, List.of(new Column("row_number", BIGINT)));
        Column isRight = new Column("is_right", BOOLEAN);
        List<Fold> folds = new ArrayList<>();
        AggregateFunctions functions = AggregateFunctions.collectInto(folds);
        Expression isInRight = functions.createCall("bool_or", List.of(isRight), false);
        Expression isInLeft =
                functions.createCall("bool_or", List.of(Operation.createNot(isRight)), false);
        Plan union = new Plan.Union(Plan.concatLists(keys, List.of(isRight)), branches);
        return new Plan.Aggregate(union, Assignment.keepColumns(keys), folds)
                .addFilter(
                        List.of(
                                isInLeft,
                                isIntersection ? isInRight : Operation.createNot(isInRight)));
    }
}
