package io.spotline.scheduler;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RevocationStatistics;

/**
 * A new leader's wait for the previous leader's workers. Scheduling before they have reported their
 * partitions would repeat finished tasks.
 */
final class RegistrationGrace {
    /** A returning worker keeps the period open for its length divided by this. */
    private static final int EXTENSION_DIVISOR = 4;

    /** During a burst, the period ends after its length divided by this without a registration. */
    private static final int BURST_SILENCE_DIVISOR = 10;

    private final SchedulerConfig config;
    private final int inheritedLossCount;
    private int awaitedWorkerCount;
    private int returnedWorkerCount;
    private long endMicros;
    private long lastReturnMicros;

    /** {@code statistics} is the previous leader's last record of them. */
    RegistrationGrace(SchedulerConfig config, RevocationStatistics statistics, long nowMicros) {
        this.config = config;
        awaitedWorkerCount = statistics.getWorkerCount();
        inheritedLossCount = statistics.getRecentLossCount();
        endMicros = nowMicros + config.registrationGraceMicros();
    }

    void noteRegistration(Registration registration, long nowMicros) {
        if (registration.getLeaderEpoch() > 0
                && registration.getLeaderEpoch() < config.leaderEpoch()) {
            awaitedWorkerCount--;
            returnedWorkerCount++;
            lastReturnMicros = nowMicros;
            // A large fleet can need longer than the period to register.
            endMicros =
                    Math.max(
                            endMicros,
                            nowMicros + config.registrationGraceMicros() / EXTENSION_DIVISOR);
        }
    }

    boolean isOver(long nowMicros) {
        if (config.autoscaling().isEnabled()) {
            // The recorded worker count lags behind a growing fleet.
            return nowMicros >= endMicros;
        }
        // In the middle of a burst, workers that do not follow the others at once are probably
        // gone.
        boolean hasBurstTakenRest =
                inheritedLossCount >= 2
                        && 3 * returnedWorkerCount >= awaitedWorkerCount
                        && nowMicros - lastReturnMicros
                                > config.registrationGraceMicros() / BURST_SILENCE_DIVISOR;
        return awaitedWorkerCount <= 0 || nowMicros >= endMicros || hasBurstTakenRest;
    }

    /**
     * Counts the absent workers as revoked, in one burst with those the last leader had just lost.
     */
    void recordLosses(RevocationEstimator estimator, WorkerLifecycle lifecycle, long nowMicros) {
        for (int count = 0; count < inheritedLossCount; count++) {
            estimator.recordLoss(nowMicros, 0, "", false);
        }
        for (int count = 0; count < awaitedWorkerCount; count++) {
            lifecycle.recordRevocation(0, "", false, "a worker during the change of leader");
        }
    }
}
