package io.spotline.sql.plan;

import io.spotline.sql.runtime.Aggregates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which plans that occur twice run once. Two copies of a plan are optimized separately, so
 * their rows can arrive in different orders, and they must still agree.
 */
public final class Sharing {
    private Sharing() {}

    /** Returns a plan that may be used several times. */
    public static Plan shareIfOrderSensitive(Plan plan) {
        return isOrderSensitive(plan)
                ? new Plan.Shared(new Object(), plan, plan.getColumns())
                : plan;
    }

    /** Returns whether two copies of {@code plan} can have different rows. */
    public static boolean isOrderSensitive(Plan plan) {
        return switch (plan) {
            case Plan.Shared _ -> false;
            case Plan.Window _, Plan.MapBatches _ -> true;
            case Plan.Sort sort when sort.isLimited() -> true;
            case Plan.Aggregate aggregate
                    when aggregate.folds().stream().anyMatch(Sharing::isOrderSensitive) ->
                    true;
            default -> plan.getInputs().stream().anyMatch(Sharing::isOrderSensitive);
        };
    }

    private static boolean isOrderSensitive(Fold fold) {
        return fold.isCollecting()
                || fold.state().type().isFloatingPoint()
                || fold.state().type().getJavaType() == Aggregates.Moments.class
                || fold.merge().getName().equals("selectFirst");
    }

    /** Lets filters and pruning reach the shared plans that have only one use. */
    public static List<Output> inlineSingleUses(List<Output> outputs) {
        Map<Object, Integer> useCounts = new HashMap<>();
        outputs.forEach(output -> countUses(output.plan(), useCounts));
        return outputs.stream()
                .map(output -> output.withPlan(inlinePlan(output.plan(), useCounts)))
                .toList();
    }

    private static void countUses(Plan plan, Map<Object, Integer> useCounts) {
        if (!(plan instanceof Plan.Shared shared)
                || useCounts.merge(shared.id(), 1, Integer::sum) == 1) {
            plan.getInputs().forEach(input -> countUses(input, useCounts));
        }
    }

    private static Plan inlinePlan(Plan plan, Map<Object, Integer> useCounts) {
        return plan instanceof Plan.Shared shared && useCounts.getOrDefault(shared.id(), 1) == 1
                ? inlinePlan(shared.input(), useCounts)
                : plan.mapInputs(input -> inlinePlan(input, useCounts));
    }
}
