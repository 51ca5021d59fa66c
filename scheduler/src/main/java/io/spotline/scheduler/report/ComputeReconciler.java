package io.spotline.scheduler.report;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerLoss;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts each attempt of a worker that registers again once. The registration shows the true times,
 * which replace those that a leader has written off at the worker's loss.
 */
public final class ComputeReconciler {
    private final Map<Long, JobRun> jobsById;
    private final TimeLedger ledger;
    private final Outbox outbox;

    public ComputeReconciler(Map<Long, JobRun> jobsById, TimeLedger ledger, Outbox outbox) {
        this.jobsById = jobsById;
        this.ledger = ledger;
        this.outbox = outbox;
    }

    /** Runs {@code adoption}, which takes over the files and attempts in {@code registration}. */
    public void adoptWorker(
            WorkerState worker,
            @Nullable WorkerLoss loss,
            Registration registration,
            Runnable adoption) {
        long nowMicros = outbox.getNowMicros();
        Map<JobRun, Double> knownSecondsByJob = new LinkedHashMap<>();
        if (loss != null) {
            jobsById.values()
                    .forEach(
                            job ->
                                    knownSecondsByJob.put(
                                            job, job.sumKnownComputeSeconds(nowMicros)));
        }
        addEndedAttempts(registration, loss);
        adoption.run();
        knownSecondsByJob.forEach(
                (job, knownSeconds) -> {
                    long adoptedMicros =
                            (long) (1e6 * (job.sumKnownComputeSeconds(nowMicros) - knownSeconds));
                    long micros = job.writeOffs.takeMicros(worker.id, Math.max(0, adoptedMicros));
                    job.addRecomputedMicros(-micros);
                    ledger.retractDiscardedMicros(job, micros);
                });
    }

    /**
     * Counts the failures and rebuilds that have ended since the worker's time was last counted.
     */
    private void addEndedAttempts(Registration registration, @Nullable WorkerLoss loss) {
        for (EndedAttempt attempt : registration.getEndedAttemptsList()) {
            JobRun job = jobsById.get(attempt.getKey().getJobId());
            Partition partition = job == null ? null : job.findPartition(attempt.getKey());
            if (job == null
                    || partition == null
                    || partition.stage.isPiece(attempt.getKey())
                    || outbox.getNowMicros() - attempt.getAgeMicros()
                            <= (loss == null ? job.inheritedBillingMicros : loss.getBilledMicros())
                    // An attempt that ran out of heap is also listed as running, and its failure
                    // follows.
                    || registration.getTasksList().stream()
                            .anyMatch(task -> task.getAttemptId() == attempt.getAttemptId())) {
                continue;
            }
            partition.stage.addRecomputedMicros(attempt.getComputeMicros());
            if (attempt.getHasSucceeded()) {
                partition.stage.counters.recordRebuild();
                job.counters.setRebuiltPartitionCount(job.counters.getRebuiltPartitionCount() + 1);
            }
        }
    }
}
