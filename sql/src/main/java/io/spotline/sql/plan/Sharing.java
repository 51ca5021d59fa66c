package io.spotline.sql.plan;

import io.spotline.sql.runtime.Aggregates;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides which plans that occur twice run once. Two copies of a plan are optimized separately, so
 * their rows can arrive in different orders, and they must still agree.
 */
public final class Sharing {
    private Sharing() {}

    /** Returns a plan that may be used several times. */
    public static Plan shareIfOrderSensitive(Plan plan) {
        return isOrderSensitive(plan) ? sharePlan(plan) : plan;
    }

    public static Plan sharePlan(Plan plan) {
        return new Plan.Shared(new Object(), plan, plan.getColumns());
    }

    /** Returns how many nodes of {@code plan}, outside shared plans, are repetitions of another. */
    public static int countRepeatedNodes(Plan plan) {
        return countRepeatedNodes(plan, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    private static int countRepeatedNodes(Plan plan, Set<Plan> visitedPlans) {
        int count = visitedPlans.add(plan) ? 0 : 1;
        return plan instanceof Plan.Shared
                ? count
                : count
                        + plan.getInputs().stream()
                                .mapToInt(input -> countRepeatedNodes(input, visitedPlans))
                                .sum();
    }

    /** Returns whether {@code plan} has a shared plan that uses an outer column. */
    public static boolean hasCorrelatedUse(Plan plan) {
        return plan instanceof Plan.Shared shared
                ? !shared.freeColumns().isEmpty()
                : plan.getInputs().stream().anyMatch(Sharing::hasCorrelatedUse);
    }

    /**
     * Replaces the topmost shared plans of {@code plan}. It calls {@code function} only for an id
     * that {@code resultsById} lacks, and that may call this method again.
     */
    public static Plan mapSharedPlans(
            Plan plan, Map<Object, Plan> resultsById, Function<Plan.Shared, Plan> function) {
        if (!(plan instanceof Plan.Shared shared)) {
            return plan.mapInputs(input -> mapSharedPlans(input, resultsById, function));
        }
        Plan result = resultsById.get(shared.id());
        if (result == null) {
            result = function.apply(shared);
            resultsById.put(shared.id(), result);
        }
        return result;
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
        Map<Object, Plan> resultsById = new HashMap<>();
        return outputs.stream()
                .map(output -> output.withPlan(inlinePlan(output.plan(), useCounts, resultsById)))
                .toList();
    }

    private static void countUses(Plan plan, Map<Object, Integer> useCounts) {
        if (!(plan instanceof Plan.Shared shared)
                || useCounts.merge(shared.id(), 1, Integer::sum) == 1) {
            plan.getInputs().forEach(input -> countUses(input, useCounts));
        }
    }

    private static Plan inlinePlan(
            Plan plan, Map<Object, Integer> useCounts, Map<Object, Plan> resultsById) {
        return mapSharedPlans(
                plan,
                resultsById,
                shared -> {
                    Plan input = inlinePlan(shared.input(), useCounts, resultsById);
                    return useCounts.getOrDefault(shared.id(), 1) == 1
                            ? input
                            : shared.mapInputs(_ -> input);
                });
    }
}
