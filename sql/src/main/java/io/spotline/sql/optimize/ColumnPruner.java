package io.spotline.sql.optimize;

import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Removes the columns and operators that nothing uses. */
final class ColumnPruner {
    // The columns that the uses of each shared plan need; null to leave shared plans as they are.
    private final @Nullable Map<Object, Set<Column>> columnsBySharedId;
    private final Map<Object, Plan> resultsBySharedId = new HashMap<>();
    private boolean hasNewUse;

    private ColumnPruner(@Nullable Map<Object, Set<Column>> columnsBySharedId) {
        this.columnsBySharedId = columnsBySharedId;
    }

    /** The result has those of the {@code required} columns that {@code plan} has, and others. */
    static Plan pruneColumns(Plan plan, Set<Column> required) {
        return new ColumnPruner(null).prunePlan(plan, required);
    }

    /** Leaves each shared plan the columns that any of its uses needs. */
    static List<Output> pruneSharedColumns(List<Output> outputs) {
        Map<Object, Set<Column>> columnsBySharedId = new HashMap<>();
        // A later use can need more columns, and then so can the shared plans below it.
        while (true) {
            ColumnPruner pruner = new ColumnPruner(columnsBySharedId);
            List<Output> pruned = outputs.stream().map(pruner::pruneOutput).toList();
            if (!pruner.hasNewUse) {
                return columnsBySharedId.isEmpty() ? outputs : pruned;
            }
        }
    }

    private Output pruneOutput(Output output) {
        return output.withPlan(
                output.locateErrors(() -> prunePlan(output.plan(), Set.copyOf(output.columns()))));
    }

    private Plan pruneShared(Plan.Shared shared, Set<Column> required) {
        if (columnsBySharedId == null) {
            return shared;
        }
        Set<Column> used = columnsBySharedId.computeIfAbsent(shared.id(), _ -> new HashSet<>());
        hasNewUse |= used.addAll(shared.columns().stream().filter(required::contains).toList());
        return Sharing.mapSharedPlans(
                shared,
                resultsBySharedId,
                _ ->
                        new Plan.Shared(
                                shared.id(),
                                prunePlan(shared.input(), Set.copyOf(used)),
                                shared.columns().stream().filter(used::contains).toList()));
    }

    private Plan prunePlan(Plan plan, Set<Column> required) {
        if (plan instanceof Plan.Shared shared) {
            return pruneShared(shared, required);
        }
        Plan pruned = removeOutputs(plan, required);
        if (isRedundant(pruned, required)) {
            return prunePlan(pruned.getInputs().getFirst(), required);
        }
        Set<Column> used = pruned.findInputColumns(required);
        return mergeProjections(pruned.mapInputs(input -> prunePlan(input, used)));
    }

    private Plan removeOutputs(Plan plan, Set<Column> required) {
        List<Column> columns = plan.getColumns();
        int[] indexes =
                IntStream.range(0, columns.size())
                        .filter(index -> required.contains(columns.get(index)))
                        .toArray();
        return switch (plan) {
            case Plan.Scan scan ->
                    new Plan.Scan(scan.table(), selectItems(columns, indexes), scan.hints());
            case Plan.Project project ->
                    new Plan.Project(project.input(), selectItems(project.assignments(), indexes));
            case Plan.Expand expand ->
                    new Plan.Expand(
                            expand.input(),
                            selectItems(columns, indexes),
                            expand.rows().stream().map(row -> selectItems(row, indexes)).toList());
            case Plan.Union union ->
                    new Plan.Union(
                            selectItems(columns, indexes),
                            union.branches().stream()
                                    .map(
                                            branch ->
                                                    new Plan.Union.Branch(
                                                            branch.input(),
                                                            selectItems(branch.values(), indexes)))
                                    .toList());
            case Plan.Aggregate aggregate ->
                    new Plan.Aggregate(
                            aggregate.input(),
                            aggregate.keys(),
                            aggregate.folds().stream()
                                    .filter(fold -> required.contains(fold.column()))
                                    .toList(),
                            aggregate.order());
            case Plan.Window window ->
                    new Plan.Window(
                            window.input(),
                            window.partition(),
                            window.order(),
                            window.calls().stream()
                                    .filter(call -> required.contains(call.column()))
                                    .toList());

            default -> plan;
        };
    }

    private static <T> List<T> selectItems(List<T> items, int[] indexes) {
        return IntStream.of(indexes).mapToObj(items::get).toList();
    }

    private static boolean isRedundant(Plan plan, Set<Column> required) {
        return switch (plan) {
            case Plan.Project project ->
                    project.assignments().stream()
                            .allMatch(assignment -> assignment.value().equals(assignment.column()));
            case Plan.Window window -> window.calls().isEmpty();
            case Plan.Join join -> join.mark() != null && !required.contains(join.mark());
            default -> false;
        };
    }

    /** Merges a projection with one below it if either only renames, so nothing is repeated. */
    private static Plan mergeProjections(Plan plan) {
        if (plan instanceof Plan.Project(Plan.Project inner, List<Assignment> assignments)
                && (isRenaming(inner.assignments()) || isRenaming(assignments))) {
            var values = Assignment.indexValues(inner.assignments());
            return new Plan.Project(
                    inner.input(),
                    Assignment.mapValues(assignments, value -> value.substitute(values)));
        }
        return plan;
    }

    private static boolean isRenaming(List<Assignment> assignments) {
        return assignments.stream().allMatch(assignment -> assignment.value() instanceof Column);
    }
}
