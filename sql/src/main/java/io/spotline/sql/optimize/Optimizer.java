package io.spotline.sql.optimize;

import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import java.util.List;
import java.util.Set;

/** The order of the rewrites. */
public final class Optimizer {
    private Optimizer() {}

    public static List<Output> optimizeOutputs(List<Output> outputs) {
        return Sharing.inlineSingleUses(outputs).stream().map(Optimizer::optimizeOutput).toList();
    }

    private static Output optimizeOutput(Output output) {
        Plan plan = FilterPushdown.pushFilters(output.plan(), List.of());
        plan = ColumnPruner.pruneColumns(plan, Set.copyOf(output.columns()));
        plan = new JoinOrderer().orderJoins(plan);
        plan = JoinRewriter.rewriteJoins(plan);
        return output.withPlan(ColumnPruner.pruneColumns(plan, Set.copyOf(output.columns())));
    }
}
