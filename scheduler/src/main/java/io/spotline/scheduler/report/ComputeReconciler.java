package io.spotline.scheduler.report;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerLoss;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Partition;
import io.spotline.scheduler.state.WorkerState;
import java.util.Collection;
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
    private final Map<JobRun, MetadataRecord> accountingByJob = new LinkedHashMap<>();

    /** Empty unless the previous leader's workers are awaited. */
    private final Map<JobRun, InheritedCompute> inheritedComputeByJob = new LinkedHashMap<>();

    private boolean hasUnproposedRegistration;
    private long nextProposalMicros;

    public ComputeReconciler(Map<Long, JobRun> jobsById, TimeLedger ledger, Outbox outbox) {
        this.jobsById = jobsById;
        this.ledger = ledger;
        this.outbox = outbox;
    }

    /** Continues from the {@code accounting} record of an earlier leader. */
    public void inheritAccounting(JobRun job, MetadataRecord record) {
        job.inheritAccounting(
                record.getAccounting(),
                record.hasAccountedMicros() ? record.getAccountedMicros() : record.getTimeMicros());
        job.writeOffs.importMicros(record.getWrittenOffMicrosByWorkerIdMap());
        accountingByJob.put(job, record);
    }

    /** Call once the records of earlier leaders have all been delivered. */
    public void startTakeover() {
        for (JobRun job : jobsById.values()) {
            MetadataRecord record =
                    accountingByJob.getOrDefault(
                            job, MetadataRecord.newBuilder().setAccounting(job.counters).build());
            inheritedComputeByJob.put(
                    job, new InheritedCompute(job, record, outbox.getNowMicros()));
        }
        accountingByJob.clear();
    }

    /** Replicates what the workers have shown so far, because the takeover may never finish. */
    public void proposeProvisionalTimes(long minIntervalMicros) {
        if (hasUnproposedRegistration && outbox.getNowMicros() >= nextProposalMicros) {
            hasUnproposedRegistration = false;
            nextProposalMicros = outbox.getNowMicros() + minIntervalMicros;
            inheritedComputeByJob
                    .values()
                    .forEach(compute -> compute.proposeProvisionalTime(outbox));
        }
    }

    /** If all workers have returned, unclaimed time is only an error of estimation. */
    public void finishTakeover(boolean hasAbsentWorkers) {
        long nowMicros = outbox.getNowMicros();
        inheritedComputeByJob.forEach(
                (job, compute) ->
                        job.recordLostCompute(
                                hasAbsentWorkers ? compute.sumProvisionalSeconds(nowMicros) : 0,
                                nowMicros));
        inheritedComputeByJob.clear();
    }

    /** Runs {@code adoption}, which takes over the files and attempts in {@code registration}. */
    public void adoptWorker(
            WorkerState worker,
            @Nullable WorkerLoss loss,
            Registration registration,
            Runnable adoption) {
        Map<JobRun, Double> adoptedSecondsByJob =
                measureAddedSeconds(
                        loss == null ? inheritedComputeByJob.keySet() : jobsById.values(),
                        () -> {
                            addEndedAttempts(registration, loss);
                            adoption.run();
                        });
        hasUnproposedRegistration = true;
        if (loss == null) {
            claimSeconds(adoptedSecondsByJob, registration);
            return;
        }
        adoptedSecondsByJob.forEach(
                (job, seconds) -> {
                    long micros =
                            job.writeOffs.takeMicros(
                                    worker.id, Math.max(0, (long) (1e6 * seconds)));
                    job.addRecomputedMicros(-micros);
                    ledger.retractDiscardedMicros(job, micros);
                });
    }

    /**
     * Runs {@code counting}, which counts results that their worker deletes before it registers.
     */
    public void countDiscardedResults(Runnable counting) {
        claimSeconds(
                measureAddedSeconds(inheritedComputeByJob.keySet(), counting),
                Registration.getDefaultInstance());
    }

    private void claimSeconds(Map<JobRun, Double> secondsByJob, Registration registration) {
        inheritedComputeByJob.forEach(
                (job, compute) ->
                        compute.claimSeconds(
                                secondsByJob.getOrDefault(job, 0.0),
                                registration,
                                outbox.getNowMicros()));
    }

    /** Returns what {@code action} adds to the known compute time of each of {@code jobs}. */
    private Map<JobRun, Double> measureAddedSeconds(Collection<JobRun> jobs, Runnable action) {
        long nowMicros = outbox.getNowMicros();
        Map<JobRun, Double> secondsByJob = new LinkedHashMap<>();
        jobs.forEach(job -> secondsByJob.put(job, job.sumKnownComputeSeconds(nowMicros)));
        action.run();
        secondsByJob.replaceAll((job, seconds) -> job.sumKnownComputeSeconds(nowMicros) - seconds);
        return secondsByJob;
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
