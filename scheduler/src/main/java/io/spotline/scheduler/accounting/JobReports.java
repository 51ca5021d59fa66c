package io.spotline.scheduler.accounting;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.Locale;

/** Builds the reports that users see. */
public final class JobReports {
    private JobReports() {}

    /** Returns the counters of {@code job}, without stages or history. */
    static JobReport.Builder createSummary(JobRun job, long nowMicros) {
        job.updateBill();
        if (job.submission.hasResumption()) {
            job.counters
                    .setResumedJobId(
                            Identifiers.formatId(job.submission.getResumption().getSourceJobId()))
                    .setReusedComputeSeconds(job.reuse.originalComputeMicros / 1e6);
        }
        if (job.submission.hasCacheLookup()) {
            job.counters
                    .setCacheName(job.submission.getOptions().getCacheName())
                    .setReusedComputeSeconds(
                            (job.reuse.originalComputeMicros + job.cache.hits.getComputeMicros())
                                    / 1e6);
        }
        if (!job.branches.getScatters().isEmpty()) {
            job.counters.setBranchCounts(BranchReports.countBranches(job));
        }
        String state = job.stallReason.isEmpty() ? JobStates.RUNNING : JobStates.STALLED;
        JobDefinition definition = job.submission.getDefinition();
        return job.counters
                .clone()
                .setJobId(Identifiers.formatId(job.id))
                .setName(definition.getName())
                .setOutputUri(definition.getOutputUri())
                .setDeadlineSeconds(job.submission.getOptions().getDeadlineSeconds())
                .setMaxBillRatio(job.submission.getOptions().getMaxBillRatio())
                .setPolicy(job.policy.getName())
                .setPriority(job.getPriority())
                .setSavedCheckpointCount(job.savedCheckpointCount)
                .setSavedCheckpointBytes((double) job.savedCheckpointBytes)
                .setState(job.isCommitDecided ? JobStates.COMMITTING : state)
                .setStallReason(job.isCommitDecided ? "" : job.stallReason)
                .setSubmittedEpochSeconds(job.submittedMicros / 1e6)
                .setWallSeconds(job.getElapsedSeconds(nowMicros))
                .setComputeSeconds(job.estimateComputeSeconds(nowMicros));
    }

    public static JobReport.Builder createReport(JobRun job, TimeLedger ledger, long nowMicros) {
        JobReport.Builder report =
                createSummary(job, nowMicros)
                        .mergeFrom(job.history.build())
                        .setBreakdown(ledger.createBreakdown(job));
        report.setRejectedRecordCount(job.rejectedRecordCount)
                .addAllCacheMisses(job.cache.listMisses());
        job.submission
                .getGraph()
                .getCounterNamesList()
                .forEach(name -> report.putCounters(name, 0));
        job.stages
                .getPlanStages()
                .forEach(stage -> report.addStages(createStageReport(stage, nowMicros)));
        BranchReports.addBranches(job, report, stage -> createStageReport(stage, nowMicros));
        for (int index = 0; index < report.getStagesCount(); index++) {
            StageReport stage = report.getStages(index);
            if (job.branches.isUnused(job.stages.get(index))) {
                report.setRejectedRecordCount(
                        report.getRejectedRecordCount() - stage.getRejectedRecordCount());
                continue;
            }
            stage.getCountersMap()
                    .forEach(
                            (name, value) ->
                                    report.putCounters(
                                            name, report.getCountersOrDefault(name, 0) + value));
        }
        return report;
    }

    private static StageReport.Builder createStageReport(StageRun stage, long nowMicros) {
        CheckpointState checkpointState =
                switch (stage.checkpoint.state) {
                    case PROPOSED -> CheckpointState.PENDING;
                    case RELEASED ->
                            stage.checkpoint.wasSaved
                                    ? CheckpointState.RELEASED
                                    : CheckpointState.NONE;
                    case NONE, PENDING, SAVED -> stage.checkpoint.state;
                };
        StageReport.Builder report =
                stage.counters
                        .describeCommands(StageReport.newBuilder())
                        .setStageIndex(stage.index)
                        .setName(stage.plan.getName())
                        .setUnused(stage.isUnused())
                        .setReused(stage.job.reuse.getStage(stage.index).hasResult())
                        .setReuseDescription(stage.job.reuse.describeStage(stage.index))
                        .addAllOperatorNames(stage.plan.getOperatorNamesList())
                        .setOutputKind(formatConstant(stage.plan.getOutputKind()))
                        .setDivision(formatConstant(stage.plan.getDivision()))
                        .setRunBoundaries(formatConstant(stage.plan.getRunBoundaries()))
                        .setTaskCount(stage.layout.getTaskCount())
                        .setFinishedTaskCount(
                                Math.min(stage.results.count, stage.layout.getTaskCount()))
                        .setRunCount(stage.hasRunPartitions() ? stage.partitions.size() : 0)
                        .setStripeCount(stage.copies.stripeCount)
                        .setParityCount(
                                stage.copies.stripeCount == 0 ? 0 : stage.copies.chosenParityCount)
                        .putAllCopiedBytesByCause(stage.counters.getCopiedBytesByCause())
                        .setRunningTaskCount(stage.attempts.size())
                        .setRebuiltTaskCount(stage.counters.rebuiltCount)
                        .setRestoredTaskCount(stage.counters.restoredCount)
                        .setStoreWaitShare(stage.counters.storeWaitFraction)
                        .setCommandMemoryBytes((double) stage.demand.memoryBytes())
                        .setRawBytes((double) stage.results.rawBytes)
                        .setStoredBytes((double) stage.results.storedBytes)
                        .setSpilledBytes((double) stage.results.spilledBytes)
                        .setComputeSeconds(stage.results.computeMicros / 1e6)
                        .setStartSeconds(stage.job.getElapsedSeconds(stage.progress.startMicros))
                        .setEndSeconds(stage.job.getElapsedSeconds(stage.progress.endMicros))
                        .setCopyCount(stage.copies.chosenCount)
                        .setCheckpointState(formatConstant(checkpointState));
        for (int index = 0; index < stage.plan.getInputsCount(); index++) {
            StageInput input = stage.plan.getInputs(index);
            if (stage.plan.getIsTemplate() || stage.inputEdges.readsInput(index)) {
                report.addInputsBuilder()
                        .setStageIndex(input.getStageIndex())
                        .setKind(formatConstant(input.getKind()));
            }
        }
        stage.results.sideOutput.addToReport(report);
        stage.loader.getTaskStatistics().addToReport(report);
        return report.setSourceBytes((double) stage.sourceBytes)
                .setAdvice(StageAdvice.formatAdvice(stage, report.getMaxTaskSeconds(), nowMicros));
    }

    /** Returns the last word of the constant's name in lower case. */
    private static String formatConstant(Enum<?> constant) {
        return constant.name()
                .substring(constant.name().lastIndexOf('_') + 1)
                .toLowerCase(Locale.ROOT);
    }

    public static WorkerStatus createWorkerStatus(
            WorkerState worker, String quarantineReason, long nowMicros) {
        return WorkerStatus.newBuilder()
                .setQuarantineReason(quarantineReason)
                .setWorkerId(Identifiers.formatId(worker.id))
                .setAddress(worker.formatAddress())
                .setPool(worker.pool)
                .setRelease(worker.release)
                .setSlotCount(worker.slotCount)
                .setRunningTaskCount(Math.min(worker.load, worker.slotCount))
                .setStoredBytes((double) worker.getUsedBytes())
                .setDiskBudgetBytes((double) worker.diskBudgetBytes)
                .setDraining(worker.isDraining)
                .setAgeSeconds((nowMicros - worker.startMicros) / 1e6)
                .build();
    }
}
