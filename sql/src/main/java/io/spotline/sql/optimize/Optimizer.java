package io.spotline.sql.optimize;

import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Sharing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order of the rewrites. */
public final class Optimizer {
    private Optimizer() {}

    public static List<Output> optimizeOutputs(List<Output> outputs) {
        Map<Object, Plan> sharedPlansById = new HashMap<>();
        List<Output> rewritten =
                ColumnPruner.pruneSharedColumns(Sharing.inlineSingleUses(outputs)).stream()
                        .map(
                                output ->
                                        output.locateErrors(
                                                () ->
                                                        output.withPlan(
                                                                rewritePlan(
                                                                        output.plan(),
                                                                        Set.copyOf(
                                                                                output.columns()),
                                                                        sharedPlansById))))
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

    /** Rewrites each shared plan once, before its uses. The rewrites do not enter one. */
    private static Plan rewritePlan(
            Plan original, Set<Column> columns, Map<Object, Plan> sharedPlansById) {
        Plan plan =
                Sharing.mapSharedPlans(
                        original,
                        sharedPlansById,
                        shared ->
                                shared.mapInputs(
                                        input ->
                                                rewritePlan(
                                                        input,
                                                        Set.copyOf(shared.columns()),
                                                        sharedPlansById)));
        plan = FilterPushdown.pushFilters(plan, List.of());
        plan = ColumnPruner.pruneColumns(plan, columns);
        plan = ValueNarrower.narrowValues(plan);
        plan = new JoinOrderer().orderJoins(plan, columns);
        plan = JoinRewriter.rewriteJoins(plan);
        return ColumnPruner.pruneColumns(plan, columns);
    }
}
