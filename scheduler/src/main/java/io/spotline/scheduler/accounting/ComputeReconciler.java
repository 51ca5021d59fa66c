package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.protocol.message.WorkerLoss;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts each attempt of a worker that registers again once. The registration shows the true times,
 * which replace those that a leader has written off at the worker's loss.
 */
public final class ComputeReconciler {
    private static final long MAX_REPORT_DELAY_MICROS = 1_000_000;

    private final Map<Long, JobRun> jobsById;
    private final TimeLedger ledger;
    private final Outbox outbox;
    private final Map<JobRun, MetadataRecord> accountingByJob = new LinkedHashMap<>();

    /** Empty unless the previous leader's workers are awaited. */
    private final Map<JobRun, InheritedCompute> inheritedComputeByJob = new LinkedHashMap<>();

    private final Map<JobRun, Double> sharedSecondsByJob = new LinkedHashMap<>();
    private final Set<Long> discardingWorkerIds = new HashSet<>();
    private boolean hasUnproposedRegistration;
    private long nextProposalMicros;
    private long takeoverStartMicros;
    private long takeoverEndMicros = Long.MAX_VALUE;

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
        job.writeOffs.importMicros(record);
        accountingByJob.put(job, record);
        // Release 0.3.0 has not recorded fleet_slot_seconds.
        if (job.counters.getFleetSlotSeconds() == 0 && job.counters.getBilledSlotSeconds() > 0) {
            TimeBreakdown times = job.counters.getBreakdown().getTimes();
            job.counters.setFleetSlotSeconds(
                    Math.max(
                            job.counters.getBilledSlotSeconds(),
                            times.getSlotCount()
                                    * (times.getEndSeconds() - times.getAbsentSeconds())));
        }
    }

    /** Call once the records of earlier leaders have all been delivered. */
    public void startTakeover() {
        for (JobRun job : jobsById.values()) {
            sharedSecondsByJob.put(job, getFaultSeconds(job));
            MetadataRecord record =
                    accountingByJob.getOrDefault(
                            job, MetadataRecord.newBuilder().setAccounting(job.counters).build());
            inheritedComputeByJob.put(
                    job, new InheritedCompute(job, record, outbox.getNowMicros()));
        }
        accountingByJob.clear();
        takeoverStartMicros = outbox.getNowMicros();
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

    /**
     * If all workers have returned and no records were lost, unclaimed time is only an error of
     * estimation.
     */
    public void finishTakeover(boolean hasAbsentWorkers) {
        long nowMicros = outbox.getNowMicros();
        boolean hasLostAttempts = hasAbsentWorkers || !discardingWorkerIds.isEmpty();
        inheritedComputeByJob.forEach(
                (job, compute) ->
                        job.recordLostCompute(
                                hasLostAttempts
                                        ? compute.sumProvisionalSeconds(nowMicros)
                                        : compute.getInheritedProvisionalSeconds(),
                                nowMicros));
        inheritedComputeByJob.clear();
        takeoverEndMicros = nowMicros;
    }

    /** Runs {@code adoption}, which takes over the files and attempts in {@code registration}. */
    public void adoptWorker(
            WorkerState worker,
            @Nullable WorkerLoss loss,
            Registration registration,
            Runnable adoption) {
        // The worker has deleted a job for records that were lost, such as its end.
        if (registration.getDeletedJobSlotPeriodsList().stream()
                .anyMatch(periods -> jobsById.containsKey(periods.getJobId()))) {
            countDiscardedAttempts(
                    registration.toBuilder().clearTasks().clearSlotPeriods().build(), () -> {});
        }
        Map<JobRun, Double> recomputedSecondsByJob = new LinkedHashMap<>();
        jobsById.values()
                .forEach(
                        job ->
                                recomputedSecondsByJob.put(
                                        job, job.counters.getRecomputedSeconds()));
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
        Map<JobRun, Double> acceptedSecondsByJob = new LinkedHashMap<>();
        adoptedSecondsByJob.forEach(
                (job, seconds) -> {
                    double rejectedSeconds =
                            job.counters.getRecomputedSeconds()
                                    - recomputedSecondsByJob.getOrDefault(job, 0.0);
                    acceptedSecondsByJob.put(job, Math.max(0, seconds - rejectedSeconds));
                    long adoptedMicros = Math.max(0, (long) (1e6 * seconds));
                    long idleMicros =
                            takeIdleMicros(job, worker, loss, registration, adoptedMicros);
                    long micros =
                            job.writeOffs.takeMicros(
                                    worker.id,
                                    adoptedMicros,
                                    loss.getLossMicros() <= takeoverEndMicros);
                    InheritedCompute compute = inheritedComputeByJob.get(job);
                    if (compute != null && loss.getLossMicros() <= takeoverStartMicros) {
                        compute.claimSeconds(
                                seconds - micros / 1e6, registration, outbox.getNowMicros());
                    }
                    job.addRecomputedMicros(-micros - idleMicros);
                    ledger.retractDiscardedMicros(job, micros + idleMicros);
                });
        addPausedSeconds(
                worker.slotCount * (registration.getPausedMicros() / 1e6),
                adoptedSecondsByJob.values().stream().reduce(0.0, Double::sum),
                acceptedSecondsByJob);
    }

    /**
     * Returns the time that was written off for attempts that had ended while {@code worker} was
     * silent.
     */
    private long takeIdleMicros(
            JobRun job,
            WorkerState worker,
            WorkerLoss loss,
            Registration registration,
            long adoptedMicros) {
        long silenceStartMicros = loss.getLastReportMicros() - MAX_REPORT_DELAY_MICROS;
        long busyMicros =
                new SlotTimes(job, registration)
                        .sumMicrosOfRecentAttempts(outbox.getNowMicros() - silenceStartMicros);
        return job.writeOffs.takeExcessMicros(
                worker.id,
                Math.max(busyMicros, adoptedMicros),
                worker.slotCount * (loss.getLossMicros() - loss.getLastReportMicros()));
    }

    /** Runs {@code adoption}, which accepts a file whose time the takeover has written off. */
    public void adoptStoreCopy(Runnable adoption) {
        measureAddedSeconds(jobsById.values(), adoption)
                .forEach(
                        (job, seconds) -> {
                            long micros =
                                    job.writeOffs.takeUnknownMicros(
                                            Math.max(0, (long) (1e6 * seconds)));
                            job.addRecomputedMicros(-micros);
                            ledger.retractDiscardedMicros(job, micros);
                        });
    }

    /** Spreads {@code pausedSeconds} evenly over the {@code adoptedSeconds} of all jobs. */
    private static void addPausedSeconds(
            double pausedSeconds, double adoptedSeconds, Map<JobRun, Double> acceptedSecondsByJob) {
        if (adoptedSeconds > 0) {
            double pausedFraction = Math.min(1, pausedSeconds / adoptedSeconds);
            acceptedSecondsByJob.forEach(
                    (job, seconds) ->
                            job.counters.setPausedSeconds(
                                    job.counters.getPausedSeconds() + pausedFraction * seconds));
        }
    }

    /**
     * Adds the time that faults have cost each job since the previous call to the other jobs'
     * counters.
     */
    public void shareRecomputedTimes() {
        sharedSecondsByJob.keySet().removeIf(job -> !jobsById.containsKey(job.id));
        Map<JobRun, Double> addedSecondsByJob = new LinkedHashMap<>();
        for (JobRun job : jobsById.values()) {
            addedSecondsByJob.put(
                    job, getFaultSeconds(job) - sharedSecondsByJob.getOrDefault(job, 0.0));
            sharedSecondsByJob.put(job, getFaultSeconds(job));
        }
        double totalSeconds = addedSecondsByJob.values().stream().reduce(0.0, Double::sum);
        addedSecondsByJob.forEach(
                (job, ownSeconds) ->
                        job.counters.setOtherRecomputedSeconds(
                                Math.max(
                                        0,
                                        job.counters.getOtherRecomputedSeconds()
                                                + (totalSeconds - ownSeconds))));
    }

    private static double getFaultSeconds(JobRun job) {
        return job.counters.getRecomputedSeconds() - job.counters.getVerificationSeconds();
    }

    /**
     * Counts the attempts in {@code registration}, whose worker deletes its jobs because records
     * were lost. {@code resultCounting} adds the results that the worker still stores.
     */
    public void countDiscardedAttempts(Registration registration, Runnable resultCounting) {
        if (!discardingWorkerIds.add(registration.getPeer().getWorkerId())) {
            return;
        }
        hasUnproposedRegistration = true;
        Registration discarded =
                registration.toBuilder()
                        .addAllSlotPeriods(registration.getDeletedJobSlotPeriodsList())
                        .build();
        Map<JobRun, Double> resultSecondsByJob =
                measureAddedSeconds(jobsById.values(), resultCounting);
        if (!inheritedComputeByJob.isEmpty()) {
            claimSeconds(resultSecondsByJob, discarded);
            return;
        }
        // The takeover has written off the worker's time up to the inherited accounting record.
        resultSecondsByJob.forEach(
                (job, seconds) -> {
                    long resultMicros = (long) (1e6 * seconds);
                    long unaccountedMicros =
                            new SlotTimes(job, discarded)
                                    .sumRecentMicros(
                                            outbox.getNowMicros() - job.inheritedBillingMicros);
                    long excessMicros = resultMicros - unaccountedMicros;
                    job.addRecomputedMicros(
                            excessMicros > 0
                                    ? -job.writeOffs.takeUnknownMicros(excessMicros)
                                    : -excessMicros);
                });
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
