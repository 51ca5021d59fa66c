package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import io.spotline.sql.plan.Sharing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rewrites the outer, semi and anti joins that would take quadratic time. */
final class JoinRewriter {
    private JoinRewriter() {}

    static Plan rewriteJoins(Plan original) {
        if (original instanceof Plan.Shared) {
            return original;
        }
        Plan plan = original.mapInputs(JoinRewriter::rewriteJoins);
        if (!(plan instanceof Plan.Join join) || join.kind() == JoinKind.INNER) {
            return plan;
        }
        JoinCondition condition = JoinCondition.analyzeJoin(join);
        if (condition.overlap().isPresent()) {
            boolean repeatsRight = join.kind() == JoinKind.FULL;
            return rewriteOverlap(
                    new Plan.Join(
                            join.kind(),
                            Sharing.shareIfOrderSensitive(join.left()),
                            repeatsRight
                                    ? Sharing.shareIfOrderSensitive(join.right())
                                    : join.right(),
                            join.condition(),
                            join.mark()));
        }
        boolean needsOneMatch =
                join.kind() == JoinKind.MARK
                        || (!join.kind().hasRightColumns() && condition.keys().isEmpty());
        return needsOneMatch ? removeDuplicates(join) : join;
    }

    /** Keeps one of the right rows that the condition cannot tell apart. */
    private static Plan removeDuplicates(Plan.Join join) {
        List<Column> columns =
                join.condition().findColumns().stream()
                        .filter(join.right().getColumns()::contains)
                        .toList();
        Plan right =
                columns.isEmpty()
                        ? new Plan.Sort(join.right(), List.of(), 0, 1)
                        : new Plan.Aggregate(
                                join.right(), Assignment.keepColumns(columns), List.of());
        return new Plan.Join(join.kind(), join.left(), right, join.condition(), join.mark());
    }

    /** Finds the matches of the distinct left intervals, and joins those to the left rows. */
    private static Plan rewriteOverlap(Plan.Join join) {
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
                                    rewriteOverlap(
                                            new Plan.Join(
                                                    JoinKind.LEFT,
                                                    join.left(),
                                                    join.right(),
                                                    join.condition())),
                                    List.copyOf(join.getColumns())),
                            new Plan.Union.Branch(
                                    rewriteOverlap(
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
