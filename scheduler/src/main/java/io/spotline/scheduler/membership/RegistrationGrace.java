package io.spotline.scheduler.membership;

import io.spotline.protocol.message.FleetChanged;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.UnclassifiedLoss;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.estimate.RevocationEstimator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private final List<UnclassifiedLoss> inheritedLosses;
    private final Set<Long> awaitedWorkerIds;

    /** The workers that have not registered, whether they are awaited or known to be lost. */
    private final Map<Long, String> absentPoolsByWorkerId = new LinkedHashMap<>();

    /** The time up to which the previous leader has billed its workers. */
    private final long billedMicros;

    private int returnedWorkerCount;
    private long endMicros;
    private long lastReturnMicros;

    /** {@code fleet} and {@code statistics} are the previous leader's last records. */
    public RegistrationGrace(
            SchedulerConfig config,
            FleetChanged fleet,
            MetadataRecord statistics,
            long billedMicros,
            long nowMicros) {
        this.config = config;
        awaitedWorkerIds = new HashSet<>(fleet.getWorkerIdsList());
        this.billedMicros = billedMicros;
        for (int index = 0; index < fleet.getWorkerIdsCount(); index++) {
            absentPoolsByWorkerId.put(
                    fleet.getWorkerIds(index),
                    index < fleet.getWorkerPoolsCount() ? fleet.getWorkerPools(index) : "");
        }
        inheritedLosses = new ArrayList<>(statistics.getRecentRevocations().getLossesList());
        endMicros = nowMicros + config.registrationGraceMicros();
    }

    /** Returns whether the worker was awaited. */
    public boolean recordRegistration(long workerId, long nowMicros) {
        absentPoolsByWorkerId.remove(workerId);
        inheritedLosses.removeIf(loss -> loss.getWorkerId() == workerId);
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
        awaitedWorkerIds.remove(workerId);
    }

    public boolean hasAbsentWorkers() {
        return !absentPoolsByWorkerId.isEmpty();
    }

    public boolean isOver(long nowMicros) {
        // In the middle of a burst, workers that do not follow the others at once are probably
        // gone.
        boolean hasBurstTakenRest =
                inheritedLosses.size() >= 2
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
        for (UnclassifiedLoss loss : inheritedLosses) {
            estimator.recordLoss(
                    nowMicros, loss.getWorkerId(), loss.getPool(), loss.getIsAnnounced());
        }
        absentPoolsByWorkerId.forEach(
                (workerId, pool) ->
                        lifecycle.recordRevocation(
                                workerId,
                                pool,
                                false,
                                billedMicros,
                                billedMicros,
                                "a worker during the change of leader"));
    }
}
