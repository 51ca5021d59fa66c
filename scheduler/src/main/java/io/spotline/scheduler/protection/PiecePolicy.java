package io.spotline.scheduler.protection;

import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.DivisionCost;
import io.spotline.scheduler.estimate.RevocationRates;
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

    private static final int MAX_COPY_COUNT = 10;

    public record Protection(int copyCount, long intervalMicros) {}

    private final Fleet fleet;
    private final ProtectionPlanner planner;
    private final CopyCostEstimator copyCosts;

    public PiecePolicy(Fleet fleet, ProtectionPlanner planner, CopyCostEstimator copyCosts) {
        this.fleet = fleet;
        this.planner = planner;
        this.copyCosts = copyCosts;
    }

    /**
     * Returns null if the pieces would cost more than the work that losses are expected to take.
     */
    public @Nullable Protection chooseProtection(Task task, DivisionCost cost) {
        PolicyKind policy = task.stage.job.policy;
        RevocationRates rates = planner.getRates();
        if (!policy.makesCopies() || rates == null) {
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
                        + copyCosts.estimateCost().secondsPerFile()
                                * taskSeconds
                                * 1e6
                                / intervalMicros;
        // On average, half of the task is done when a loss comes.
        double burstSeconds = Math.min(1, rates.burstRate() * taskSeconds) * taskSeconds / 2;
        double bestSeconds =
                Math.min(1, rates.computeTotalLossRate() * taskSeconds) * taskSeconds / 2;
        int bestCount = 1;
        int maxCount = policy.isAdaptive() ? MAX_COPY_COUNT : policy.getFixedCopyCount();
        for (int count = 2; count <= Math.min(maxCount, fleet.getWorkerCount()); count++) {
            double seconds =
                    cost.movedSeconds()
                            + cost.setupSeconds()
                            + (count - 1) * copySeconds
                            + burstSeconds * Math.pow(rates.burstFraction(), count);
            if (seconds < bestSeconds) {
                bestSeconds = seconds;
                bestCount = count;
            }
        }
        return bestCount > 1 ? new Protection(bestCount, intervalMicros) : null;
    }
}
