package io.spotline.sql.optimize;

import io.spotline.sql.optimize.JoinCondition.Term;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import io.spotline.sql.plan.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets one side of a join run first, so that its keys filter the Parquet scans of the other side.
 * This is the last rewrite, since no other one knows {@link Plan.KeyFilter}.
 */
final class KeyFilterPlanner {
    private static final double MAX_KEPT_SHARE = 0.7;
    // Each worker loads the keys on one thread, while many threads would process the dropped rows.
    private static final double MIN_DROPPED_ROWS_PER_SOURCE_ROW = 3;

    /** A later join drops the rows in which {@code target} is no {@code key} of {@code source}. */
    private record Filter(Expression target, Plan.Shared source, Expression key) {
        Filter withTarget(Expression newTarget) {
            return new Filter(newTarget, source, key);
        }
    }

    /** One input of a node, and the value there that equals a value of the node. */
    private record Origin(int inputIndex, Expression value) {}

    private final Estimator estimator = new Estimator();
    private final Map<Object, Plan> sharedPlansById = new HashMap<>();

    Plan addFilters(Plan plan, Set<Column> required) {
        return addFilters(plan, required, List.of());
    }

    private Plan addFilters(Plan plan, Set<Column> required, List<Filter> filters) {
        Set<Column> used = plan.findInputColumns(required);
        if (plan instanceof Plan.Scan scan) {
            return filterScan(scan, filters);
        } else if (plan instanceof Plan.Shared shared) {
            if (!sharedPlansById.containsKey(shared.id())) {
                Plan filtered = shared.mapInputs(input -> addFilters(input, used));
                sharedPlansById.put(shared.id(), filtered);
            }
            return sharedPlansById.getOrDefault(shared.id(), shared);
        }
        List<Plan> inputs = new ArrayList<>(plan.getInputs());
        List<List<Filter>> filtersByInput =
                inputs.stream().<List<Filter>>map(_ -> new ArrayList<>()).toList();
        for (Filter filter : filters) {
            for (Origin origin : findOrigins(plan, filter.target)) {
                filtersByInput.get(origin.inputIndex).add(filter.withTarget(origin.value));
            }
        }
        int sourceIndex = plan instanceof Plan.Join join ? chooseSource(join) : -1;
        if (sourceIndex >= 0) {
            Plan source =
                    addFilters(inputs.get(sourceIndex), used, filtersByInput.get(sourceIndex));
            inputs.set(
                    sourceIndex,
                    createFilters(
                            (Plan.Join) plan,
                            sourceIndex,
                            source,
                            used,
                            filtersByInput.get(1 - sourceIndex)));
        }
        for (int index = 0; index < inputs.size(); index++) {
            if (index != sourceIndex) {
                inputs.set(index, addFilters(inputs.get(index), used, filtersByInput.get(index)));
            }
        }
        var remainingInputs = inputs.iterator();
        return plan.mapInputs(_ -> remainingInputs.next());
    }

    /** Returns the index of the side that runs first, or -1. */
    private int chooseSource(Plan.Join join) {
        boolean isLeftSmaller =
                estimator.estimateRowCount(join.left()) < estimator.estimateRowCount(join.right());
        return switch (join.kind()) {
            case FULL -> -1;
            case INNER, SEMI -> isLeftSmaller ? 0 : 1;
            case LEFT, ANTI, MARK -> 0;
        };
    }

    /** Appends to {@code filters} those for the other side, and returns the new {@code source}. */
    private Plan createFilters(
            Plan.Join join, int sourceIndex, Plan source, Set<Column> used, List<Filter> filters) {
        Plan target = join.getInputs().get(1 - sourceIndex);
        Plan.Shared shared =
                new Plan.Shared(
                        new Object(),
                        source,
                        source.getColumns().stream().filter(used::contains).toList());
        int inheritedCount = filters.size();
        List<Filter> indirectFilters = new ArrayList<>();
        for (Term term : listIntegerKeys(join)) {
            Filter filter =
                    sourceIndex == 0
                            ? new Filter(term.right(), shared, term.left())
                            : new Filter(term.left(), shared, term.right());
            if (isWorthwhile(filter, target)) {
                filters.add(filter);
            } else {
                findAppliedFilters(source, filter.key)
                        .map(applied -> applied.withTarget(filter.target))
                        .filter(applied -> isWorthwhile(applied, target))
                        .forEach(indirectFilters::add);
            }
        }
        boolean isSourceUsed = filters.size() > inheritedCount;
        filters.addAll(indirectFilters);
        return isSourceUsed ? shared : source;
    }

    private static List<Term> listIntegerKeys(Plan.Join join) {
        return JoinCondition.analyzeJoin(join).keys().stream()
                .filter(
                        term ->
                                term.operator() == Operator.EQUAL
                                        && term.left().type().isStoredAsInteger())
                .toList();
    }

    private boolean isWorthwhile(Filter filter, Plan target) {
        double keptShare =
                estimator.estimateKeptShare(target, filter.target, filter.source, filter.key);
        return keptShare <= MAX_KEPT_SHARE
                && (1 - keptShare) * countFilteredRows(target, filter.target)
                        >= MIN_DROPPED_ROWS_PER_SOURCE_ROW
                                * estimator.estimateRowCount(filter.source);
    }

    /** Returns the rows of the scans that a filter on {@code value} would reach. */
    private static double countFilteredRows(Plan plan, Expression value) {
        if (plan instanceof Plan.Scan scan) {
            return findColumn(scan, value).isPresent() ? scan.table().rowCount() : 0;
        }
        return findOrigins(plan, value).stream()
                .mapToDouble(
                        origin ->
                                countFilteredRows(
                                        plan.getInputs().get(origin.inputIndex), origin.value))
                .sum();
    }

    /** Returns the sources of the joins in {@code plan} that have each {@code value} as a key. */
    private static Stream<Filter> findAppliedFilters(Plan plan, Expression value) {
        if (plan instanceof Plan.Union) {
            return Stream.of();
        }
        return findOrigins(plan, value).stream()
                .flatMap(
                        origin -> {
                            Plan input = plan.getInputs().get(origin.inputIndex);
                            return input instanceof Plan.Shared shared
                                    ? Stream.of(new Filter(value, shared, origin.value))
                                    : findAppliedFilters(input, origin.value);
                        });
    }

    /**
     * Returns the inputs that may drop their rows with a key that {@code value} must not have. A
     * key keeps all of its rows or none, because a partial group could fail an expression.
     */
    private static List<Origin> findOrigins(Plan plan, Expression value) {
        if (!(removeCasts(value) instanceof Column column)) {
            return List.of();
        }
        List<Origin> sameColumn = List.of(new Origin(0, column));
        return switch (plan) {
            case Plan.Filter _ -> sameColumn;
            case Plan.Project project -> findAssignment(project.assignments(), column);
            case Plan.Aggregate aggregate -> findAssignment(aggregate.keys(), column);
            case Plan.Window window when window.partition().contains(column) -> sameColumn;
            case Plan.Unnest unnest when unnest.input().getColumns().contains(column) -> sameColumn;
            case Plan.Join join -> findJoinOrigins(join, column);
            case Plan.Union union -> {
                List<Origin> origins = new ArrayList<>();
                for (Plan.Union.Branch branch : union.branches()) {
                    Expression branchValue = branch.values().get(union.columns().indexOf(column));
                    if (countFilteredRows(branch.input(), branchValue) == 0) {
                        yield List.of();
                    }
                    origins.add(new Origin(origins.size(), branchValue));
                }
                yield origins;
            }
            default -> List.of();
        };
    }

    private static List<Origin> findAssignment(List<Assignment> assignments, Column column) {
        return assignments.stream()
                .filter(assignment -> assignment.column().equals(column))
                .map(assignment -> new Origin(0, assignment.value()))
                .toList();
    }

    private static List<Origin> findJoinOrigins(Plan.Join join, Column column) {
        boolean isLeft = join.left().getColumns().contains(column);
        if (join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI) {
            return isLeft && join.kind() != JoinKind.FULL
                    ? List.of(new Origin(0, column))
                    : List.of();
        }
        List<Origin> origins = new ArrayList<>(List.of(new Origin(isLeft ? 0 : 1, column)));
        for (Term term : listIntegerKeys(join)) {
            if (removeCasts(isLeft ? term.left() : term.right()).equals(column)) {
                origins.add(isLeft ? new Origin(1, term.right()) : new Origin(0, term.left()));
            }
        }
        return origins;
    }

    private static Expression removeCasts(Expression value) {
        return value instanceof Call call && call.isIntegerWidening()
                ? removeCasts(call.operands().getFirst())
                : value;
    }

    private static Optional<Column> findColumn(Plan.Scan scan, Expression value) {
        return scan.table().format() instanceof Table.Format.Parquet
                        && removeCasts(value) instanceof Column column
                ? Optional.of(column)
                : Optional.empty();
    }

    private Plan filterScan(Plan.Scan scan, List<Filter> filters) {
        Plan plan = scan;
        List<Map.Entry<Column, Object>> applied = new ArrayList<>();
        for (Filter filter : filters) {
            Column column = findColumn(scan, filter.target).orElse(null);
            if (column != null
                    && !applied.contains(Map.entry(column, filter.source.id()))
                    && isWorthwhile(filter, scan)) {
                applied.add(Map.entry(column, filter.source.id()));
                plan = new Plan.KeyFilter(plan, column, filter.source, filter.key);
            }
        }
        return plan;
    }
}
