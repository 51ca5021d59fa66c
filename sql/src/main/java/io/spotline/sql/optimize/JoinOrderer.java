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

/**
 * Orders inner joins greedily: the pair with the fewest result rows first, its larger side left.
 */
final class JoinOrderer {
    /** {@code rank} is 0 for a pair with keys or a single row, 1 with another condition, else 2. */
    private record Candidate(Plan.Join join, int rank, double rowCount) {}

    private final Estimator estimator = new Estimator();

    Plan orderJoins(Plan plan) {
        if (!(plan instanceof Plan.Join join)) {
            return plan.mapInputs(this::orderJoins);
        } else if (join.kind() != JoinKind.INNER) {
            return pushFilteringJoin(join)
                    .map(this::orderJoins)
                    .orElseGet(() -> join.mapInputs(this::orderJoins));
        }
        List<Plan> inputs = new ArrayList<>();
        List<Expression> conditions = new ArrayList<>();
        collectInputs(join, inputs, conditions);
        while (inputs.size() > 1) {
            Plan.Join best = selectPair(inputs, conditions);
            inputs.remove(best.left());
            inputs.set(inputs.indexOf(best.right()), best);
            FilterPushdown.takeConditions(conditions, new HashSet<>(best.getColumns()));
        }
        return inputs.getFirst();
    }

    private void collectInputs(Plan plan, List<Plan> inputs, List<Expression> conditions) {
        Plan pushed = plan instanceof Plan.Join join ? pushFilteringJoin(join).orElse(plan) : plan;
        if (pushed instanceof Plan.Join join && join.kind() == JoinKind.INNER) {
            collectInputs(join.left(), inputs, conditions);
            collectInputs(join.right(), inputs, conditions);
            conditions.addAll(Operation.splitConjuncts(join.condition()));
        } else {
            inputs.add(orderJoins(pushed));
        }
    }

    private Plan.Join selectPair(List<Plan> inputs, List<Expression> conditions) {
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
                                conditions));
            }
        }
        return candidates.stream()
                .min(
                        Comparator.comparingInt(Candidate::rank)
                                .thenComparingDouble(Candidate::rowCount))
                .orElseThrow()
                .join;
    }

    private Candidate createCandidate(Plan left, Plan right, List<Expression> conditions) {
        Set<Column> leftColumns = new HashSet<>(left.getColumns());
        Set<Column> rightColumns = new HashSet<>(right.getColumns());
        List<Expression> applicable =
                FilterPushdown.takeConditions(
                        new ArrayList<>(conditions),
                        new HashSet<>(Plan.concatLists(leftColumns, rightColumns)));
        JoinCondition condition =
                JoinCondition.analyzeConditions(applicable, leftColumns, rightColumns);
        boolean isLinear =
                !condition.keys().isEmpty()
                        || condition.overlap().isPresent()
                        || estimator.estimateRowCount(right) == 1;
        return new Candidate(
                new Plan.Join(JoinKind.INNER, left, right, Operation.createAnd(applicable)),
                applicable.isEmpty() ? 2 : isLinear ? 0 : 1,
                Estimator.countMatches(
                        condition, estimator.getEstimate(left), estimator.getEstimate(right)));
    }

    /** Moves a semi or anti join below inner joins, to the one larger table that it filters. */
    private Optional<Plan> pushFilteringJoin(Plan.Join join) {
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
                                ? Optional.<Plan>of(lower).filter(_ -> isLarger)
                                : pushFilteringJoin(lower))
                        .map(
                                filtered ->
                                        inner.mapInputs(
                                                input -> input.equals(side) ? filtered : input));
            }
        }
        return Optional.empty();
    }
}
