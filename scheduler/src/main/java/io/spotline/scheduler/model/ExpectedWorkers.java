package io.spotline.scheduler.model;

import io.spotline.protocol.message.FleetChanged;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** The workers that may still register: the replacements of lost ones, and requested ones. */
public final class ExpectedWorkers {
    /** A machine is expected for this multiple of the workers' startup time. */
    private static final int ARRIVAL_TIMEOUT_FACTOR = 2;

    /** The losses that no registration has made up for, oldest first. */
    private final SequencedMap<Long, Long> lossMicrosByWorkerId = new LinkedHashMap<>();

    private final long startupMicros;
    private final long arrivalTimeoutMicros;
    private final Outbox outbox;
    private int requestedCount;

    /** When the fleet was last asked to grow, unless it has reached the requested size. */
    private long requestMicros = Long.MIN_VALUE;

    public ExpectedWorkers(Duration workerStartupTime, Outbox outbox) {
        startupMicros = workerStartupTime.dividedBy(Duration.ofNanos(1000));
        arrivalTimeoutMicros = ARRIVAL_TIMEOUT_FACTOR * startupMicros;
        this.outbox = outbox;
    }

    public long getArrivalTimeoutMicros() {
        return arrivalTimeoutMicros;
    }

    public long getStartupMicros() {
        return startupMicros;
    }

    /**
     * Counts every worker in the previous leader's {@code record} as lost now, until it registers.
     */
    public void inheritFleet(FleetChanged record) {
        record.getUnreplacedWorkerIdsList().forEach(this::recordLoss);
        record.getWorkerIdsList().forEach(this::recordLoss);
    }

    public void recordLoss(long workerId) {
        lossMicrosByWorkerId.putLast(workerId, outbox.getNowMicros());
    }

    /**
     * A worker that was not lost itself replaces the one that has been expected for the longest.
     */
    public void recordRegistration(long workerId) {
        if (lossMicrosByWorkerId.remove(workerId) == null) {
            lossMicrosByWorkerId.entrySet().stream()
                    .filter(loss -> loss.getValue() > outbox.getNowMicros() - arrivalTimeoutMicros)
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .ifPresentOrElse(
                            lossMicrosByWorkerId::remove, lossMicrosByWorkerId::pollLastEntry);
        }
    }

    /**
     * Records that autoscaling asks for {@code targetCount} workers, and has {@code activeCount}.
     */
    public void recordTarget(int targetCount, int activeCount, boolean hasStartingMachines) {
        if (hasStartingMachines || targetCount > Math.max(requestedCount, activeCount)) {
            requestMicros = outbox.getNowMicros();
        } else if (activeCount >= targetCount) {
            requestMicros = Long.MIN_VALUE;
        }
        requestedCount = targetCount;
    }

    /**
     * Returns whether a worker that was expected at or after {@code timeMicros} is still absent.
     */
    public boolean isMissingWorkerSince(long timeMicros) {
        Map.Entry<Long, Long> lastLoss = lossMicrosByWorkerId.lastEntry();
        return Math.max(requestMicros, lastLoss == null ? Long.MIN_VALUE : lastLoss.getValue())
                > timeMicros - arrivalTimeoutMicros;
    }

    /** Returns how many workers a fleet of {@code workerCount} lacks, including overdue ones. */
    public int countMissingWorkers(int workerCount) {
        return Math.max(lossMicrosByWorkerId.size(), requestedCount - workerCount);
    }

    /** Forgets the losses for which neither {@code jobs} nor later ones can wait. */
    public void removeExpiredLosses(Collection<JobRun> jobs) {
        long oldestMicros =
                jobs.stream()
                        .mapToLong(job -> job.submittedMicros)
                        .reduce(outbox.getNowMicros(), Math::min);
        lossMicrosByWorkerId
                .values()
                .removeIf(lossMicros -> lossMicros <= oldestMicros - arrivalTimeoutMicros);
    }

    public Set<Long> getUnreplacedWorkerIds() {
        return lossMicrosByWorkerId.keySet();
    }
}
