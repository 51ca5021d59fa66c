package io.spotline.scheduler.membership;

import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.estimate.RevocationEstimator;
import java.util.HashSet;
import java.util.Set;

/**
 * A new leader's wait for the previous leader's workers. Scheduling before they have reported their
 * partitions would repeat finished tasks.
 */
public final class RegistrationGrace {
    /** A returning worker keeps the period open for its length divided by this. */
    private static final int EXTENSION_DIVISOR = 4;

    /** During a burst, the period ends after its length divided by this without a registration. */
    private static final int BURST_SILENCE_DIVISOR = 10;

    private final SchedulerConfig config;
    private final int inheritedLossCount;
    private final Set<Long> awaitedWorkerIds;
    private int returnedWorkerCount;
    private int lostWorkerCount;
    private long endMicros;
    private long lastReturnMicros;

    /** {@code fleet} and {@code statistics} are the previous leader's last records. */
    public RegistrationGrace(
            SchedulerConfig config,
            FleetChanged fleet,
            RevocationStatistics statistics,
            long nowMicros) {
        this.config = config;
        awaitedWorkerIds = new HashSet<>(fleet.getWorkerIdsList());
        inheritedLossCount = statistics.getRecentLossCount();
        endMicros = nowMicros + config.registrationGraceMicros();
    }

    /** Returns whether the worker was awaited. */
    public boolean recordRegistration(long workerId, long nowMicros) {
        if (!awaitedWorkerIds.remove(workerId)) {
            return false;
        }
        returnedWorkerCount++;
        lastReturnMicros = nowMicros;
        // A large fleet can need longer than the period to register.
        endMicros =
                Math.max(
                        endMicros,
                        nowMicros + config.registrationGraceMicros() / EXTENSION_DIVISOR);
        return true;
    }

    public void recordLoss(long workerId) {
        if (awaitedWorkerIds.remove(workerId)) {
            lostWorkerCount++;
        }
    }

    public boolean isOver(long nowMicros) {
        // In the middle of a burst, workers that do not follow the others at once are probably
        // gone.
        boolean hasBurstTakenRest =
                inheritedLossCount >= 2
                        && 3 * returnedWorkerCount >= awaitedWorkerIds.size()
                        && nowMicros - lastReturnMicros
                                > config.registrationGraceMicros() / BURST_SILENCE_DIVISOR;
        return awaitedWorkerIds.isEmpty() || nowMicros >= endMicros || hasBurstTakenRest;
    }

    /**
     * Counts the absent workers as revoked, in one burst with those the last leader had just lost.
     */
    public void recordLosses(
            RevocationEstimator estimator, WorkerLifecycle lifecycle, long nowMicros) {
        for (int count = 0; count < inheritedLossCount; count++) {
            estimator.recordLoss(nowMicros, 0, "", false);
        }
        for (int count = 0; count < lostWorkerCount + awaitedWorkerIds.size(); count++) {
            lifecycle.recordRevocation(0, "", false, "a worker during the change of leader");
        }
    }
}
