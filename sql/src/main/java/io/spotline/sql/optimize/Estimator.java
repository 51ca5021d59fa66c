package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.LikePattern;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Estimates the rows of plans, assuming independent columns and joins along foreign keys. */
public final class Estimator {
    private static final double DEFAULT_SELECTIVITY = 0.25;
    private static final double EQUALITY_SELECTIVITY = 0.05;
    private static final double ELEMENTS_PER_LIST = 5;
    private static final double PATTERN_SELECTIVITY = 0.1;
    // HAVING usually asks for the unusual groups.
    private static final double COMPUTED_BOUND_SELECTIVITY = 0.1;
    private static final double MAX_BROADCAST_ROW_COUNT = 4_000_000;
    // One thread builds a table of this size in the time that a shuffle's stages take to start.
    private static final double SMALL_ROW_COUNT = 400_000;
    // A row of the table takes as long on that thread as shuffling this many on all slots.
    private static final double SHUFFLED_ROWS_PER_TABLE_ROW = 16;

    /**
     * The values of a column in its table, before any filter.
     *
     * @param distinctCount the table's row count, if unknown
     * @param min NaN if unknown
     * @param keptShare of the distinct values, by key filters
     */
    record Domain(
            double distinctCount,
            boolean isCountKnown,
            double tableRowCount,
            double min,
            double max,
            double keptShare) {
        Domain(
                double distinctCount,
                boolean isCountKnown,
                double tableRowCount,
                double min,
                double max) {
            this(distinctCount, isCountKnown, tableRowCount, min, max, 1);
        }

        Domain withDistinctCount(double count) {
            return new Domain(count, isCountKnown, tableRowCount, min, max, keptShare);
        }

        Domain withKeptShare(double share) {
            return new Domain(distinctCount, isCountKnown, tableRowCount, min, max, share);
        }
    }

    record Estimate(double rowCount, Map<Column, Domain> domains) {
        Estimate {
            rowCount = Math.max(1, rowCount);
        }

        /** A computed value is assumed to be as diverse as its only column. */
        Domain getDomain(Expression value) {
            Set<Column> columns = value.findColumns();
            Domain domain = columns.size() == 1 ? domains.get(columns.iterator().next()) : null;
            if (domain == null && rowCount == 1 && !columns.isEmpty()) {
                // The result of a scalar subquery is one of the values that it is compared with.
                return new Domain(Float.MAX_VALUE, false, Float.MAX_VALUE, Double.NaN, Double.NaN);
            } else if (domain == null) {
                return new Domain(
                        columns.isEmpty() ? 1 : rowCount, false, rowCount, Double.NaN, Double.NaN);
            }
            return value instanceof Column
                    ? domain
                    : new Domain(
                            domain.distinctCount,
                            false,
                            domain.tableRowCount,
                            Double.NaN,
                            Double.NaN,
                            domain.keptShare);
        }
    }

    private final IdentityHashMap<Plan, Estimate> estimates = new IdentityHashMap<>();

    public double estimateRowCount(Plan plan) {
        return getEstimate(plan).rowCount;
    }

    /** Returns whether every worker should load the right side. A wrong guess costs only time. */
    public boolean prefersBroadcast(Plan.Join join) {
        double rightCount = estimateRowCount(join.right());
        JoinCondition condition = JoinCondition.analyzeJoin(join);
        return join.kind() != Plan.JoinKind.FULL
                && ((condition.keys().isEmpty() && condition.overlap().isEmpty())
                        || rightCount
                                <= Math.min(
                                        SMALL_ROW_COUNT
                                                + estimateRowCount(join.left())
                                                        / SHUFFLED_ROWS_PER_TABLE_ROW,
                                        MAX_BROADCAST_ROW_COUNT));
    }

    /** Returns the share of the left rows that a semi join keeps; 1 for another join. */
    double estimateKeptShare(Plan.Join join) {
        return join.kind() != Plan.JoinKind.SEMI
                ? 1
                : JoinCondition.analyzeJoin(join).keys().stream()
                        .mapToDouble(
                                key ->
                                        estimateKeptShare(
                                                join.left(), key.left(), join.right(), key.right()))
                        .min()
                        .orElse(1);
    }

    /**
     * Returns the share of {@code target}'s unfiltered {@code value}s that are a {@code key} of
     * {@code source}.
     */
    double estimateKeptShare(Plan target, Expression value, Plan source, Expression key) {
        Estimate keys = getEstimate(source);
        Domain domain = keys.getDomain(key);
        double keyCount = Math.min(keys.rowCount, domain.distinctCount * domain.keptShare);
        return Math.min(
                1,
                keyCount
                        / Math.min(
                                domain.distinctCount,
                                getEstimate(target).getDomain(value).distinctCount));
    }

    Estimate getEstimate(Plan plan) {
        Estimate estimate = estimates.get(plan);
        if (estimate == null) {
            estimate = computeEstimate(plan);
            estimates.put(plan, estimate);
        }
        return estimate;
    }

    private Estimate computeEstimate(Plan plan) {
        List<Estimate> inputs = plan.getInputs().stream().map(this::getEstimate).toList();
        return switch (plan) {
            case Plan.Scan scan -> estimateScan(scan);
            case Plan.KeyFilter filter -> {
                Estimate input = inputs.getFirst();
                Domain domain = input.getDomain(filter.column());
                // The filters of one column usually derive from each other.
                double share =
                        Math.min(
                                domain.keptShare,
                                estimateKeptShare(
                                        filter.input(),
                                        filter.column(),
                                        filter.source(),
                                        filter.key()));
                Map<Column, Domain> domains = new HashMap<>(input.domains);
                domains.put(filter.column(), domain.withKeptShare(share));
                yield new Estimate(input.rowCount * share / domain.keptShare, domains);
            }
            case Plan.Range range -> new Estimate((double) range.count(), Map.of());
            case Plan.Filter filter -> {
                Estimate result =
                        new Estimate(
                                inputs.getFirst().rowCount,
                                new HashMap<>(inputs.getFirst().domains));
                yield new Estimate(
                        result.rowCount * estimateSelectivity(filter.condition(), result),
                        result.domains);
            }
            case Plan.Project project ->
                    new Estimate(
                            inputs.getFirst().rowCount,
                            mapDomains(project.assignments(), inputs.getFirst()));
            case Plan.Aggregate aggregate -> {
                Estimate input = inputs.getFirst();
                List<Expression> keys = Assignment.listValues(aggregate.keys());
                double groupCount =
                        countCombinations(keys, input, Double.MAX_VALUE)
                                * computeKeptShare(keys, input);
                yield new Estimate(
                        Math.min(groupCount, input.rowCount), mapDomains(aggregate.keys(), input));
            }
            case Plan.Expand expand ->
                    new Estimate(inputs.getFirst().rowCount * expand.rows().size(), Map.of());
            case Plan.MapBatches _ -> new Estimate(inputs.getFirst().rowCount, Map.of());
            case Plan.Unnest _ ->
                    new Estimate(
                            inputs.getFirst().rowCount * ELEMENTS_PER_LIST,
                            inputs.getFirst().domains);
            case Plan.Window _, Plan.Shared _ -> inputs.getFirst();
            case Plan.Sort sort ->
                    new Estimate(
                            Math.min(inputs.getFirst().rowCount, (double) sort.count()),
                            inputs.getFirst().domains);
            case Plan.Union union -> {
                Map<Column, Domain> domains = new HashMap<>();
                union.columns()
                        .forEach(
                                column ->
                                        domains.put(
                                                column,
                                                inputs.getFirst()
                                                        .getDomain(
                                                                union.branches()
                                                                        .getFirst()
                                                                        .values()
                                                                        .get(domains.size()))));
                yield new Estimate(inputs.stream().mapToDouble(Estimate::rowCount).sum(), domains);
            }
            case Plan.Join join -> estimateJoin(join, inputs.getFirst(), inputs.getLast());
        };
    }

    private static Estimate estimateScan(Plan.Scan scan) {
        double rowCount = Math.max(1, scan.table().rowCount());
        Map<Column, Domain> domains = new HashMap<>();
        for (Column column : scan.columns()) {
            Table.StoredColumn stored = scan.table().getColumn(column);
            domains.put(
                    column,
                    new Domain(
                            Math.clamp(stored.distinctCount().orElse(rowCount), 1, rowCount),
                            stored.distinctCount().isPresent(),
                            rowCount,
                            stored.min().orElse(Double.NaN),
                            stored.max().orElse(Double.NaN)));
        }
        return new Estimate(rowCount, domains);
    }

    private static Map<Column, Domain> mapDomains(List<Assignment> assignments, Estimate input) {
        Map<Column, Domain> domains = new HashMap<>();
        assignments.forEach(
                assignment ->
                        domains.put(assignment.column(), input.getDomain(assignment.value())));
        return domains;
    }

    private static double countCombinations(List<Expression> values, Estimate input, double limit) {
        double count = 1;
        for (Expression value : values) {
            count = Math.min(limit, count * input.getDomain(value).distinctCount);
        }
        return count;
    }

    private static double computeKeptShare(List<Expression> values, Estimate input) {
        return values.stream()
                .mapToDouble(value -> input.getDomain(value).keptShare)
                .reduce(1, (a, b) -> a * b);
    }

    private static Estimate estimateJoin(Plan.Join join, Estimate left, Estimate right) {
        Map<Column, Domain> domains = new HashMap<>(left.domains);
        domains.putAll(right.domains);
        JoinCondition condition = JoinCondition.analyzeJoin(join);
        double matchCount = countMatches(condition, left, right);
        if (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI) {
            for (JoinCondition.Term key : condition.keys()) {
                // The bounds of a sparse foreign key overstate its values.
                double count =
                        Math.min(
                                left.getDomain(key.left()).distinctCount,
                                right.getDomain(key.right()).distinctCount);
                Stream.of(key.left(), key.right())
                        .forEach(
                                value -> {
                                    if (value instanceof Column column) {
                                        domains.computeIfPresent(
                                                column,
                                                (_, domain) -> domain.withDistinctCount(count));
                                    }
                                });
            }
        }
        return new Estimate(
                switch (join.kind()) {
                    case INNER -> matchCount;
                    case LEFT -> Math.max(matchCount, left.rowCount);
                    case FULL -> Math.max(matchCount, left.rowCount + right.rowCount);
                    case SEMI -> Math.min(matchCount, left.rowCount);
                    case ANTI -> left.rowCount / 2;
                    case MARK -> left.rowCount;
                },
                domains);
    }

    /** The side with fewer distinct keys is taken for the one that the other refers to. */
    static double countMatches(JoinCondition condition, Estimate left, Estimate right) {
        List<Expression> leftKeys =
                condition.keys().stream().map(JoinCondition.Term::left).toList();
        List<Expression> rightKeys =
                condition.keys().stream().map(JoinCondition.Term::right).toList();
        double keyCount =
                Math.min(countKeys(leftKeys, left), countKeys(rightKeys, right))
                        * Math.min(
                                computeKeptShare(leftKeys, left),
                                computeKeptShare(rightKeys, right));
        double count =
                left.rowCount
                        * right.rowCount
                        / keyCount
                        * StrictMath.pow(
                                DEFAULT_SELECTIVITY,
                                (double)
                                        Math.min(
                                                2,
                                                condition.residual().stream()
                                                        .filter(
                                                                term ->
                                                                        !term.hasOperator(
                                                                                Operator.NOT_EQUAL))
                                                        .count()));
        return condition.overlap().isPresent() ? Math.max(left.rowCount, right.rowCount) : count;
    }

    private static double countKeys(List<Expression> keys, Estimate side) {
        double limit =
                keys.stream().mapToDouble(key -> side.getDomain(key).tableRowCount).max().orElse(1);
        return countCombinations(keys, side, limit);
    }

    /** Narrows the bounds in {@code input}, so that the two ends of a range are not independent. */
    private static double estimateSelectivity(Expression condition, Estimate input) {
        if (!(condition instanceof Operation(Operator operator, List<Expression> operands, _))) {
            return condition instanceof Call call
                            && call.isMethodOf(LikePattern.class, "matchesPattern")
                    ? PATTERN_SELECTIVITY
                    : DEFAULT_SELECTIVITY;
        }
        Domain domain = input.getDomain(operands.getFirst());
        double equalShare = domain.isCountKnown ? 1 / domain.distinctCount : EQUALITY_SELECTIVITY;
        return switch (operator) {
            case AND ->
                    operands.stream()
                            .mapToDouble(operand -> estimateSelectivity(operand, input))
                            .reduce(1, (a, b) -> a * b);
            case OR ->
                    Math.min(
                            1,
                            operands.stream()
                                    .mapToDouble(operand -> estimateSeparately(operand, input))
                                    .sum());
            case NOT ->
                    Math.max(
                            EQUALITY_SELECTIVITY,
                            1 - estimateSeparately(operands.getFirst(), input));
            case IS_NULL -> EQUALITY_SELECTIVITY;
            case IN -> Math.min(1, (operands.size() - 1) * equalShare);
            case EQUAL, NOT_DISTINCT ->
                    operands.getLast() instanceof Literal ? equalShare : EQUALITY_SELECTIVITY;
            case NOT_EQUAL -> 1 - Math.min(equalShare, 0.5);
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
                if (!(operands.getFirst() instanceof Column column
                        && operands.getLast() instanceof Literal(Number bound, _)
                        && domain.min <= domain.max)) {
                    boolean isComputed =
                            operands.getFirst().findColumns().stream()
                                    .noneMatch(input.domains::containsKey);
                    yield isComputed && operands.getLast() instanceof Literal
                            ? COMPUTED_BOUND_SELECTIVITY
                            : 2 * DEFAULT_SELECTIVITY;
                }
                boolean isUpper = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
                double limit = Math.clamp(bound.doubleValue(), domain.min, domain.max);
                Domain narrowed =
                        new Domain(
                                domain.distinctCount,
                                domain.isCountKnown,
                                domain.tableRowCount,
                                isUpper ? domain.min : limit,
                                isUpper ? limit : domain.max,
                                domain.keptShare);
                input.domains.put(column, narrowed);
                yield (narrowed.max - narrowed.min + 1) / (domain.max - domain.min + 1);
            }
            default -> DEFAULT_SELECTIVITY;
        };
    }

    private static double estimateSeparately(Expression condition, Estimate input) {
        return estimateSelectivity(
                condition, new Estimate(input.rowCount, new HashMap<>(input.domains)));
    }
}
