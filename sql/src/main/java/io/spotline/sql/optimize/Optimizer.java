package io.spotline.sql.optimize;

import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import java.util.List;
import java.util.Set;

/** The order of the rewrites. */
public final class Optimizer {
    private Optimizer() {}

    public static List<Output> optimizeOutputs(List<Output> outputs) {
        List<Output> rewritten =
                ColumnPruner.pruneSharedColumns(Sharing.inlineSingleUses(outputs)).stream()
                        .map(output -> output.locateErrors(() -> rewriteOutput(output)))
                        .toList();
        CommonSubplans subplans = new CommonSubplans();
        rewritten.forEach(output -> subplans.countUses(output.plan()));
        KeyFilterPlanner keyFilters = new KeyFilterPlanner();
        return rewritten.stream()
                .map(
                        output ->
                                output.withPlan(
                                        keyFilters.addFilters(
                                                subplans.shareAggregates(output.plan()),
                                                Set.copyOf(output.columns()))))
                .toList();
    }

    private static Output rewriteOutput(Output output) {
        Set<Column> columns = Set.copyOf(output.columns());
        Plan plan = FilterPushdown.pushFilters(output.plan(), List.of());
        plan = ColumnPruner.pruneColumns(plan, columns);
        plan = ValueNarrower.narrowValues(plan);
        plan = new JoinOrderer().orderJoins(plan, columns);
        plan = JoinRewriter.rewriteJoins(plan);
        return output.withPlan(ColumnPruner.pruneColumns(plan, columns));
    }
}
