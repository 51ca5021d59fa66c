package io.spotline.scheduler.cluster;

import io.spotline.scheduler.failure.CapacityCheck;
import io.spotline.scheduler.model.JobRun;
import java.util.Map;

/** Runs the reviews that depend on time instead of events. */
final class Housekeeping {
    static final long INTERVAL_MICROS = 100_000;
    private static final long RETRY_INTERVAL_MICROS = 1_000_000;

    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final ClusterRecorder recorder;
    private long nextRunMicros;
    private long nextRetryMicros;

    Housekeeping(SchedulerComponents components, ClusterRecorder recorder) {
        this.components = components;
        jobsById = components.jobsById;
        this.recorder = recorder;
    }

    /**
     * While {@code isAdoptingFiles}, no worker is judged or released, since its files are unknown.
     */
    void runIfDue(long nowMicros, boolean isAdoptingFiles) {
        if (nowMicros < nextRunMicros) {
            return;
        }
        nextRunMicros = nowMicros + INTERVAL_MICROS;
        jobsById.values()
                .forEach(
                        job ->
                                job.updateEndDelay(
                                        nowMicros, components.outages.hasEnoughWorkers(job)));
        if (!isAdoptingFiles) {
            reviewFleet();
        }
        reviewData(nowMicros);
        jobsById.values().forEach(job -> reviewJob(job, nowMicros));
        recorder.proposeAccountingIfDue();
    }

    private void reviewFleet() {
        components.jvms.reassignWorkers();
        components.health.reviewWorkers(components.lifecycle);
        // An idle fleet shrinks only once it has saved the retained files.
        if (!jobsById.isEmpty() || !components.retainedJobs.isSaving()) {
            components.sizer.resizeFleet();
            components.lifecycle.releaseDrainedWorkers();
        }
        components.ledger.updateWorkers();
        components.compute.shareRecomputedTimes();
    }

    private void reviewData(long nowMicros) {
        components.lineage.propagateChanges();
        components.repeater.updateRepetitions();
        components.reclaimer.evictPartitions();
        jobsById.values().forEach(components.branchUnloader::unloadBranches);
        components.diskArbiter.resolveDeadlock(jobsById.values());
        if (nowMicros >= nextRetryMicros) {
            nextRetryMicros = nowMicros + RETRY_INTERVAL_MICROS;
            components.replicator.retryDeferredCopies();
            jobsById.values().forEach(components.sideFiles::orderPrefetches);
        }
    }

    private void reviewJob(JobRun job, long nowMicros) {
        if (!components.outages.affectsJob(job)
                && !components.expectedWorkers.isMissingWorkerSince(nowMicros)) {
            CapacityCheck.findFailure(job, components.fleet, nowMicros)
                    .ifPresent(failure -> components.progress.failJob(job, failure));
        }
        components.updateStall(job);
        components.attempts.cancelUnneededAttempts(job);
        components.accountant.sampleTimeline(job, recorder.scaleInterval(INTERVAL_MICROS) / 1e6);
        components.forecaster.updateForecastIfDue(job, components.ledger);
    }
}
