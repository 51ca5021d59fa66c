package io.spotline.scheduler.protection;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Task;
import org.jspecify.annotations.Nullable;

/** Decides whether a running task stores its progress as pieces, and on how many workers. */
public final class PiecePolicy {
    /** A shorter attempt loses only seconds with its worker. */
    public static final long MIN_PROTECTED_MICROS = 4_000_000;

    private static final long MIN_INTERVAL_MICROS = 1_000_000;
    private static final int MAX_PIECES_PER_TASK = 64;

    /** Bounds the leader's messages for pieces to 200 per second and copy. */
    private static final long INTERVAL_MICROS_PER_SLOT = 5000;

    public record Protection(int copyCount, long intervalMicros) {}

    private final Fleet fleet;
    private final ProtectionPlanner planner;

    public PiecePolicy(Fleet fleet, ProtectionPlanner planner) {
        this.fleet = fleet;
        this.planner = planner;
    }

    /**
     * Returns null if the pieces would cost more than the work that losses are expected to take.
     */
    public @Nullable Protection chooseProtection(Task task, DivisionCost cost) {
        PolicyKind policy = task.stage.job.policy;
        CostModel model = planner.findModel(task.stage.job);
        if (!policy.makesCopies() || model == null) {
            return null;
        }
        double taskSeconds = task.estimateMicros() / 1e6;
        long intervalMicros =
                Math.max(
                        Math.max(
                                MIN_INTERVAL_MICROS, fleet.scaleInterval(INTERVAL_MICROS_PER_SLOT)),
                        Math.min(
                                task.estimateMicros() / MAX_PIECES_PER_TASK,
                                10 * MIN_INTERVAL_MICROS));
        double copySeconds =
                cost.outputSeconds()
                        + model.copyCost().secondsPerFile() * taskSeconds * 1e6 / intervalMicros;
        double bestSeconds = estimateLostSeconds(model, 1, taskSeconds);
        int bestCount = 1;
        int maxCount =
                policy.isAdaptive() ? ProtectionPolicy.MAX_COPY_COUNT : policy.getFixedCopyCount();
        for (int count = 2; count <= Math.min(maxCount, fleet.getWorkerCount()); count++) {
            double seconds =
                    cost.movedSeconds()
                            + cost.setupSeconds()
                            + (count - 1) * copySeconds
                            + estimateLostSeconds(model, count, taskSeconds);
            if (seconds < bestSeconds) {
                bestSeconds = seconds;
                bestCount = count;
            }
        }
        return bestCount > 1 ? new Protection(bestCount, intervalMicros) : null;
    }

    /** On average, half of the task is done when a loss comes. */
    private static double estimateLostSeconds(CostModel model, int copyCount, double taskSeconds) {
        return Math.min(1, model.losses().computeFileLossRate(copyCount) * taskSeconds)
                * taskSeconds
                / 2;
    }
}
