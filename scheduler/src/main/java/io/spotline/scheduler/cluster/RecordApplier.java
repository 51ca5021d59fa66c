package io.spotline.scheduler.cluster;

import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.disk.DiskArbiter;
import io.spotline.scheduler.failure.FailureRule;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.protection.ProtectionReconciler;
import java.util.List;
import java.util.Map;

/** Applies committed records: those of earlier leaders first, then this leader's own. */
final class RecordApplier {
    private final SchedulerComponents components;
    private final Map<Long, JobRun> jobsById;
    private final Outbox outbox;
    private final Takeover takeover;
    private final ClusterRecorder recorder;

    RecordApplier(SchedulerComponents components, Takeover takeover, ClusterRecorder recorder) {
        this.components = components;
        jobsById = components.jobsById;
        outbox = components.outbox;
        this.takeover = takeover;
        this.recorder = recorder;
    }

    void applyRecord(MetadataRecord record) {
        JobRun job = jobsById.get(record.getJobId());
        if (record.hasJobEnded()) {
            components.forecaster.addEndedJob(record.getJobEnded());
            components.accountant.getHistory().addEndedJob(record.getJobEnded());
        }
        if (record.hasRetainedData()) {
            components.retainedJobs.addJob(record.getJobId(), record.getRetainedData());
        } else if (record.hasDataReleased()) {
            components.retainedJobs.releaseJob(record.getJobId());
        }
        if (record.hasJobSubmitted()) {
            startJob(
                    new JobRun(
                            record.getJobId(), record.getJobSubmitted(), record.getTimeMicros()));
        } else if (record.hasPriceChanged()) {
            components.accountant.setPrice(record.getPriceChanged());
        } else if (record.hasStatistics()
                && (!takeover.hasStarted() || !recorder.hasProposed(record))) {
            components.estimator.importStatistics(record.getStatistics());
            components.bandwidth.importEstimate(record.getStatistics().getStoreBytesPerSecond());
            takeover.inheritStatistics(record);
            components.copyCosts.importEstimate(
                    record.getStatistics().getNetworkCpuSecondsPerByte());
        } else if (record.hasFleetState()) {
            components.controller.applyState(record.getFleetState(), !takeover.hasStarted());
        } else if (record.hasFleetChanged() && !takeover.hasStarted()) {
            takeover.inheritFleet(record.getFleetChanged());
        } else if (record.hasFleetChanged()) {
            recorder.applyFleetCommit();
        } else if (job != null) {
            applyJobRecord(job, record);
            components.cacher.adoptBranches(job);
        }
    }

    private void applyJobRecord(JobRun job, MetadataRecord record) {
        switch (record.getRecordCase()) {
            case STAGE_RESOLVED -> {
                components.progress.applyResolution(
                        job, record.getStageResolved(), record.getTimeMicros());
                components.planner.addStage(
                        job.stages.get(record.getStageResolved().getStageIndex()));
            }
            case STAGE_COMPLETED -> {
                components.progress.applyCompletion(
                        job, record.getStageCompleted(), record.getTimeMicros());
                components.checkpoints.applyCompletion(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
                components.verifier.completeSample(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
                components.planner.requestEvaluation(
                        job.stages.get(record.getStageCompleted().getStageIndex()));
            }
            case CHECKPOINT_SAVED -> {
                StageRun stage = job.stages.get(record.getCheckpointSaved().getStageIndex());
                components.checkpoints.applySave(stage, record.getCheckpointSaved());
                components.planner.requestEvaluation(stage);
            }
            case CHECKPOINT_REPAIRED ->
                    components.checkpoints.applyRepair(
                            job.stages.get(record.getCheckpointRepaired().getStageIndex()),
                            record.getCheckpointRepaired());
            case CHECKPOINT_RELEASED ->
                    components.checkpoints.applyRelease(
                            job.stages.get(record.getCheckpointReleased().getStageIndex()));
            case ACCOUNTING -> {
                if (!takeover.hasStarted()) {
                    components.compute.inheritAccounting(job, record);
                    DiskArbiter.inheritOrder(job, record.getDiskShortage());
                    FailureRule.inheritTimeouts(job, record.getDiskShortage());
                }
            }
            case STORE_COPIES -> {
                if (!takeover.hasStarted()) {
                    components.inheritedCopies.addCopies(job, record.getStoreCopies());
                }
            }
            case HISTORY -> {
                if (!takeover.hasStarted()) {
                    job.history.mergeFrom(record.getHistory());
                    ProtectionReconciler.inheritChoices(job, record.getHistory());
                }
            }
            case BRANCH_FAILED ->
                    components.progress.exclusions.applyFailure(job, record.getBranchFailed());
            case CONTROL_FILES -> job.branches.addControlFiles(record.getControlFiles());
            case COMMIT_DECIDED -> components.progress.applyCommit(job);
            case JOB_ENDED -> endJob(job);
            case DEPENDENCY_CHANGES ->
                    components.reuser.applyDependencyChanges(job, record.getDependencyChanges());
            case REUSE_CHECKED -> components.reuser.applyCheck(job, record.getReuseChecked());
            case JOB_SUBMITTED,
                    OUTPUT_FOUND,
                    OUTPUT_MARKED,
                    PUBLICATION_STATE,
                    DATA_SAVED,
                    DATA_RELEASED,
                    PRICE_CHANGED,
                    STATISTICS,
                    FLEET_CHANGED,
                    FLEET_STATE,
                    RECORD_NOT_SET -> {}
        }
    }

    private void startJob(JobRun job) {
        if (jobsById.isEmpty()) {
            components.estimator.resumeObservation(outbox.getNowMicros());
        }
        jobsById.put(job.id, job);
        components.jobListeners.forEach(listener -> listener.addJob(job));
        components.accountant.billSubmission(job);
        JobStart start = job.createJobStart();
        components
                .fleet
                .getWorkers()
                .forEach(worker -> outbox.getMessage(worker).addStartedJobs(start));

        if (takeover.hasStarted()) {
            components.updateStall(job);
        }
    }

    private void endJob(JobRun job) {
        components.progress.applyEnd(job);

        jobsById.remove(job.id);
        for (StageRun stage : List.copyOf(job.runningStages)) {
            List.copyOf(stage.attempts).forEach(components.attempts::removeAttempt);
        }
        for (WorkerState worker : components.fleet.getWorkers()) {
            worker.removeJob(job);
            LeaderMessage.Builder message = outbox.getMessage(worker).addEndedJobIds(job.id);
            List<JobStart> starts =
                    message.getStartedJobsList().stream()
                            .filter(start -> start.getDefinition().getJobId() != job.id)
                            .toList();
            message.clearStartedJobs().addAllStartedJobs(starts);
        }
        components.jobListeners.forEach(listener -> listener.removeJob(job));
        if (takeover.hasStarted()) {
            components.estimator.recordJobEnd();
            components.bandwidth.raiseEstimate();
            recorder.proposeStatistics();
        }
    }
}
