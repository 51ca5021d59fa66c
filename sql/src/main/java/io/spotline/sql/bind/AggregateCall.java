package io.spotline.sql.bind;

import io.spotline.sql.function.AggregateFunctions;
import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/** The syntax of an aggregate or window function's call, without its OVER. */
record AggregateCall(
        String name,
        List<SqlNode> arguments,
        boolean isDistinct,
        List<SqlNode> order,
        @Nullable SqlNode filter,
        boolean ignoresNulls) {
    private static final Set<SqlKind> MODIFIERS =
            Set.of(
                    SqlKind.FILTER,
                    SqlKind.WITHIN_GROUP,
                    SqlKind.IGNORE_NULLS,
                    SqlKind.RESPECT_NULLS);

    static AggregateCall parseCall(SqlCall outermost) {
        SqlCall call = outermost;
        SqlNode filter = null;
        List<SqlNode> order = List.of();
        boolean ignoresNulls = false;
        for (; MODIFIERS.contains(call.getKind()); call = call.operand(0)) {
            filter = call.getKind() == SqlKind.FILTER ? call.operand(1) : filter;
            order = call.getKind() == SqlKind.WITHIN_GROUP ? call.<SqlNodeList>operand(1) : order;
            ignoresNulls |= call.getKind() == SqlKind.IGNORE_NULLS;
        }
        List<SqlNode> arguments = new ArrayList<>(call.getOperandList());
        if (!arguments.isEmpty() && arguments.getLast() instanceof SqlNodeList innerOrder) {
            order = innerOrder;
            arguments.removeLast();
        }
        SqlLiteral quantifier = call.getFunctionQuantifier();
        boolean isDistinct =
                quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        return new AggregateCall(
                ExpressionBinder.getFunctionName(call),
                arguments,
                isDistinct,
                order,
                filter,
                ignoresNulls);
    }

    List<Expression> bindArguments(ExpressionBinder binder) {
        boolean countsRows =
                name.equals("count")
                        && arguments.size() == 1
                        && !isDistinct
                        && arguments.getFirst() instanceof SqlIdentifier star
                        && star.isStar()
                        && star.names.size() == 1;
        return countsRows ? List.of(Literal.TRUE) : binder.bindExpressions(arguments);
    }

    Expression bindAggregate(ExpressionBinder outer) {
        Aggregation aggregation = outer.aggregation();
        if (aggregation == null) {
            throw new QueryException("the aggregate " + name + " is not allowed here");
        }
        ExpressionBinder binder = outer.withFunctions(null, null).withAliases(List.of());
        Expression condition = binder.bindFilter(filter);
        ExpressionBinder guarded = binder.addGuard(condition);
        List<Expression> values = bindArguments(guarded);
        List<SortKey> keys = binder.bindOrder(order, guarded::bindExpression);
        rejectOuterAggregate(
                binder,
                Plan.concatLists(
                        Plan.concatLists(values, List.of(condition)),
                        keys.stream().map(SortKey::value).toList()));
        if (name.equals("grouping") && filter == null) {
            return aggregation.addGroupingCall(values.stream().map(Casts::resolveUnknown).toList());
        } else if (!AggregateFunctions.isAggregate(name) || values.isEmpty() || ignoresNulls) {
            throw new QueryException("this call of " + name + " is not an aggregate");
        } else if (name.startsWith("percentile_")) {
            if (keys.size() != 1 || isDistinct) {
                throw new QueryException(
                        "write " + name + "(fraction) WITHIN GROUP (ORDER BY value)");
            }
            return aggregation
                    .getFunctions(condition, List.of())
                    .createCall(
                            name,
                            Plan.concatLists(List.of(keys.getFirst().value()), values),
                            keys.getFirst().isDescending());
        } else if (AggregateFunctions.isApproximate(name)) {
            if (isDistinct || !keys.isEmpty()) {
                throw new QueryException(name + " takes neither DISTINCT nor an order");
            }
            return aggregation.addApproximateCall(name, values, condition);
        } else if (isDistinct) {
            return aggregation.addDistinctCall(
                    name, values.stream().map(Casts::resolveUnknown).toList(), condition, keys);
        }
        return aggregation.getFunctions(condition, keys).createCall(name, values, false);
    }

    /** SQL assigns an aggregate of only outer columns to the outer query. */
    private static void rejectOuterAggregate(ExpressionBinder binder, List<Expression> values) {
        Set<Column> inputs = new LinkedHashSet<>();
        values.forEach(value -> inputs.addAll(binder.block().findInputs(value)));
        if (!inputs.isEmpty()
                && Collections.disjoint(inputs, binder.block().getPlan().getColumns())) {
            throw new QueryException(
                    "an aggregate of only an outer query's columns is unsupported");
        }
    }
}
