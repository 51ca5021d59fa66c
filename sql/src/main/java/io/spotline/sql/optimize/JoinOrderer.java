package io.spotline.sql.optimize;

import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Orders inner joins greedily: the pair with the smallest result first, its larger side left. */
final class JoinOrderer {
    /** {@code rank} is 0 for a pair with keys or a single row, 1 with another condition, else 2. */
    private record Candidate(Plan.Join join, int rank, double byteCount) {}

    private static final double MAX_EARLY_KEPT_SHARE = 0.2;
    // The costs of a row, a number and any other value, in bytes.
    private static final int ROW_BYTES = 32;
    private static final int NUMBER_BYTES = 8;
    private static final int OBJECT_BYTES = 32;

    private final Estimator estimator = new Estimator();

    Plan orderJoins(Plan plan, Set<Column> required) {
        if (plan instanceof Plan.Shared) {
            return plan;
        }
        Plan pushed = pushIfFiltering(plan);
        if (!(pushed instanceof Plan.Join join) || join.kind() != JoinKind.INNER) {
            Set<Column> used = pushed.findInputColumns(required);
            return pushed.mapInputs(input -> orderJoins(input, used));
        }
        List<Plan> inputs = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        collectInputs(join, inputs, conditions);
        Set<Column> used = findColumns(conditions, required);
        inputs.replaceAll(input -> orderJoins(input, used));
        while (inputs.size() > 1) {
            Plan.Join best = selectPair(inputs, conditions, required);
            inputs.remove(best.left());
            inputs.set(inputs.indexOf(best.right()), best);
            FilterPushdown.takeConditions(conditions, new HashSet<>(best.getColumns()));
        }
        return inputs.getFirst();
    }

    private static Set<Column> findColumns(List<Expression> conditions, Set<Column> required) {
        Set<Column> columns = new HashSet<>(required);
        conditions.forEach(condition -> condition.addColumnsTo(columns));
        return columns;
    }

    private Plan pushIfFiltering(Plan plan) {
        if (!(plan instanceof Plan.Join join)) {
            return plan;
        }
        // An inner join may be below several others.
        Plan.Join outer =
                join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI
                        ? new Plan.Join(
                                join.kind(),
                                pushIfFiltering(join.left()),
                                join.right(),
                                join.condition())
                        : join;
        return pushFilteringJoin(outer, estimator.estimateKeptShare(outer)).orElse(outer);
    }

    private void collectInputs(Plan plan, List<Plan> inputs, List<Expression> conditions) {
        Plan pushed = pushIfFiltering(plan);
        if (pushed instanceof Plan.Join join && join.kind() == JoinKind.INNER) {
            collectInputs(join.left(), inputs, conditions);
            collectInputs(join.right(), inputs, conditions);
            conditions.addAll(Operation.splitConjuncts(join.condition()));
        } else {
            inputs.add(pushed);
        }
    }

    private Plan.Join selectPair(
            List<Plan> inputs, List<Expression> conditions, Set<Column> required) {
        List<Candidate> candidates = new ArrayList<>();
        for (int first = 0; first < inputs.size(); first++) {
            for (int second = 0; second < first; second++) {
                boolean isFirstLarger =
                        estimator.estimateRowCount(inputs.get(first))
                                > estimator.estimateRowCount(inputs.get(second));
                candidates.add(
                        createCandidate(
                                inputs.get(isFirstLarger ? first : second),
                                inputs.get(isFirstLarger ? second : first),
                                conditions,
                                required));
            }
        }
        return candidates.stream()
                .min(
                        Comparator.comparingInt(Candidate::rank)
                                .thenComparingDouble(Candidate::byteCount))
                .orElseThrow()
                .join;
    }

    private Candidate createCandidate(
            Plan left, Plan right, List<Expression> conditions, Set<Column> required) {
        Set<Column> leftColumns = new HashSet<>(left.getColumns());
        Set<Column> rightColumns = new HashSet<>(right.getColumns());
        List<Expression> remaining = new ArrayList<>(conditions);
        List<Expression> applicable =
                FilterPushdown.takeConditions(
                        remaining, new HashSet<>(Plan.concatLists(leftColumns, rightColumns)));
        JoinCondition condition =
                JoinCondition.analyzeConditions(applicable, leftColumns, rightColumns);
        boolean isLinear =
                !condition.keys().isEmpty()
                        || condition.overlap().isPresent()
                        || estimator.estimateRowCount(right) == 1;
        int rowBytes =
                ROW_BYTES
                        + findColumns(remaining, required).stream()
                                .filter(
                                        column ->
                                                leftColumns.contains(column)
                                                        || rightColumns.contains(column))
                                .mapToInt(
                                        column ->
                                                column.type().getJavaType().isPrimitive()
                                                        ? NUMBER_BYTES
                                                        : OBJECT_BYTES)
                                .sum();
        return new Candidate(
                new Plan.Join(JoinKind.INNER, left, right, Operation.createAnd(applicable)),
                applicable.isEmpty() ? 2 : isLinear ? 0 : 1,
                rowBytes
                        * Estimator.countMatches(
                                condition,
                                estimator.getEstimate(left),
                                estimator.getEstimate(right)));
    }

    /**
     * Moves a semi or anti join below inner joins, to the one table that it filters, if that is
     * larger than the right side or the join keeps few rows.
     */
    private Optional<Plan> pushFilteringJoin(Plan.Join join, double keptShare) {
        if ((join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI)
                || !(join.left() instanceof Plan.Join inner && inner.kind() == JoinKind.INNER)) {
            return Optional.empty();
        }
        Set<Column> columns = join.condition().findColumns();
        columns.removeAll(join.right().getColumns());
        for (Plan side : inner.getInputs()) {
            if (!columns.isEmpty() && side.getColumns().containsAll(columns)) {
                Plan.Join lower = new Plan.Join(join.kind(), side, join.right(), join.condition());
                boolean isTable =
                        !(side instanceof Plan.Join below && below.kind() == JoinKind.INNER);
                boolean isLarger =
                        estimator.estimateRowCount(side) > estimator.estimateRowCount(join.right());
                return (isTable
                                ? Optional.<Plan>of(lower)
                                        .filter(_ -> isLarger || keptShare < MAX_EARLY_KEPT_SHARE)
                                : pushFilteringJoin(lower, keptShare))
                        .map(
                                filtered ->
                                        inner.mapInputs(
                                                input -> input.equals(side) ? filtered : input));
            }
        }
        return Optional.empty();
    }
}
