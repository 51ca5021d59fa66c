package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Expresses outer, semi and anti joins on intervals by an inner one, which is not quadratic. */
final class OverlapRewriter {
    private OverlapRewriter() {}

    static Plan rewriteJoins(Plan original) {
        Plan plan = original.mapInputs(OverlapRewriter::rewriteJoins);
        return plan instanceof Plan.Join join
                        && join.kind() != JoinKind.INNER
                        && JoinCondition.analyzeJoin(join).overlap().isPresent()
                ? rewriteJoin(join)
                : plan;
    }

    /** Finds the matches of the distinct left intervals, and joins those to the left rows. */
    private static Plan rewriteJoin(Plan.Join join) {
        List<Column> leftColumns = join.left().getColumns();
        if (join.kind() == JoinKind.FULL) {
            List<Expression> rightValues =
                    join.getColumns().stream()
                            .<Expression>map(
                                    column ->
                                            leftColumns.contains(column)
                                                    ? Literal.createNull(column.type())
                                                    : column)
                            .toList();
            return new Plan.Union(
                    join.getColumns(),
                    List.of(
                            new Plan.Union.Branch(
                                    rewriteJoin(
                                            new Plan.Join(
                                                    JoinKind.LEFT,
                                                    join.left(),
                                                    join.right(),
                                                    join.condition())),
                                    List.copyOf(join.getColumns())),
                            new Plan.Union.Branch(
                                    rewriteJoin(
                                            new Plan.Join(
                                                    JoinKind.ANTI,
                                                    join.right(),
                                                    join.left(),
                                                    join.condition())),
                                    rightValues)));
        }
        List<Assignment> keys =
                join.condition().findColumns().stream()
                        .filter(leftColumns::contains)
                        .map(Assignment::createFor)
                        .toList();
        Map<Expression, Expression> copies = new HashMap<>();
        keys.forEach(key -> copies.put(key.value(), key.column()));
        Plan matches =
                new Plan.Join(
                        JoinKind.INNER,
                        new Plan.Aggregate(join.left(), keys, List.of()),
                        join.right(),
                        join.condition().substitute(copies));
        Expression hasSameInterval =
                Operation.createAnd(
                        keys.stream()
                                .map(
                                        key ->
                                                Operation.createCondition(
                                                        Operator.NOT_DISTINCT,
                                                        key.value(),
                                                        key.column()))
                                .toList());
        return new Plan.Join(join.kind(), join.left(), matches, hasSameInterval, join.mark());
    }
}
