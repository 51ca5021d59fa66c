package io.spotline.scheduler.health;

import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.WorkerFailures;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries quarantines over to the next registration. A slow link makes its worker lose the leader
 * again and again, and a blocked disk makes it restart.
 */
final class DepartedWorkers {
    private static final long EXPIRY_MICROS = 600_000_000;

    private record Departure(
            long workerId,
            long departureMicros,
            @Nullable Verdict verdict,
            int quarantineCount,
            long quarantineEndMicros,
            boolean hasFailedProbe,
            Map<Long, WorkerFailures> failuresByJobId) {}

    private final Map<String, Departure> departuresByMachineId = new HashMap<>();

    /** A view of the unfinished jobs. */
    private final Collection<JobRun> jobs;

    DepartedWorkers(Collection<JobRun> jobs) {
        this.jobs = jobs;
    }

    void addWorker(WorkerState worker, @Nullable Verdict verdict, long nowMicros) {
        departuresByMachineId
                .values()
                .removeIf(departure -> nowMicros - departure.departureMicros() > EXPIRY_MICROS);
        Map<Long, WorkerFailures> failuresByJobId = new HashMap<>();
        for (JobRun job : jobs) {
            WorkerFailures failures = job.failuresByWorker.get(worker);
            if (failures != null && failures.quarantineCount > 0) {
                failuresByJobId.put(job.id, failures.copyQuarantine());
            }
        }
        if (verdict != null
                || worker.quarantineCount > 0
                || worker.hasFailedProbe
                || !failuresByJobId.isEmpty()) {
            departuresByMachineId.put(
                    worker.machineId,
                    new Departure(
                            worker.id,
                            nowMicros,
                            verdict,
                            worker.quarantineCount,
                            worker.quarantineEndMicros,
                            worker.hasFailedProbe,
                            failuresByJobId));
        }
    }

    /**
     * Restores the history of {@code worker}, and returns the verdict that still holds. Another
     * process on the machine may have been repaired, so it only has to pass the verdict's probe.
     */
    @Nullable Verdict restoreWorker(WorkerState worker, long nowMicros) {
        Departure departure = departuresByMachineId.remove(worker.machineId);
        if (departure == null) {
            return null;
        }
        Verdict verdict = departure.verdict();
        if (departure.workerId() != worker.id) {
            return verdict == null ? null : verdict.withMinEnd(nowMicros);
        }
        worker.restoreHealthHistory(
                departure.quarantineCount(),
                departure.quarantineEndMicros(),
                departure.hasFailedProbe());
        for (JobRun job : jobs) {
            WorkerFailures failures = departure.failuresByJobId().get(job.id);
            if (failures != null) {
                job.failuresByWorker.put(worker, failures);
            }
        }
        return verdict;
    }
}
