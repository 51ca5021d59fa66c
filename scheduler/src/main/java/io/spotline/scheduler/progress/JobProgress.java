package io.spotline.scheduler.progress;

import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.PackedCompletions;
import io.spotline.protocol.Releases;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.StageResolved;
import io.spotline.scheduler.accounting.JobReports;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Proposes and applies the records that advance a job: stage layouts, digests and the commit. */
public final class JobProgress {
    private final Map<JobRun, Failure> unproposedFailuresByJob = new HashMap<>();
    public final BranchExclusions exclusions;
    private final Lineage lineage;
    private final TimeLedger ledger;
    private final Outbox outbox;

    public JobProgress(Lineage lineage, TimeLedger ledger, Outbox outbox) {
        exclusions = new BranchExclusions(lineage, outbox);
        this.ledger = ledger;
        this.lineage = lineage;
        this.outbox = outbox;
    }

    /**
     * A stage's completion and its consumers' layouts share one batch, and so one round trip.
     *
     * @param promoteRuns is called with each stage that completes with runs, and its record
     */
    public void proposeRecords(
            JobRun job,
            boolean hasEnoughWorkers,
            BiConsumer<StageRun, StageCompleted> promoteRuns) {
        checkRejectedRecordCount(job);
        proposeFailure(job, hasEnoughWorkers);
        if (job.reuse.isAwaitingDependencies) {
            return;
        }
        for (StageRun stage; !job.isEnding && (stage = job.advancedStages.pollFirst()) != null; ) {
            if (stage.plan.getIsTemplate() || stage.isExcluded()) {
                continue;
            }
            if (!stage.progress.isResolutionProposed && stage.isSkippable()) {
                // A layout without tasks also completes the stage.
                stage.progress.isResolutionProposed = true;
                markCompletionProposed(stage);
                outbox.proposeRecord(
                        job.id,
                        MetadataRecord.newBuilder()
                                .setStageResolved(
                                        StageResolved.newBuilder().setStageIndex(stage.index)));
                job.advancedStages.addAll(stage.consumers);
            } else if (!stage.progress.isResolutionProposed
                    && stage.progress.completedInputCount == stage.plan.getInputsCount()
                    && !job.branches.isAwaitedBy(stage)
                    && stage.inputs.stream().allMatch(StageRun::isReadable)) {
                stage.progress.isResolutionProposed = true;
                StageLayout layout = stage.inputEdges.chooseLayout();
                outbox.proposeRecord(
                        job.id,
                        MetadataRecord.newBuilder()
                                .setStageResolved(
                                        StageResolved.newBuilder()
                                                .setStageIndex(stage.index)
                                                .setLayout(layout)));
            } else if (!stage.progress.isCompletionProposed
                    && stage.isResolved()
                    && stage.results.count == stage.partitions.size()
                    && (!stage.plan.getIsNondeterministic()
                            || stage.checkpoint.uploadedCount == stage.partitions.size())) {
                checkHeaderDefinitions(stage);
                checkRejectedRecordCount(stage);
                if (job.isEnding) {
                    proposeFailure(job, hasEnoughWorkers);
                    return;
                }
                if (stage.isExcluded()) {
                    continue;
                }
                markCompletionProposed(stage);
                StageCompleted completion = describeCompletion(stage);
                stage.results.sideOutput.adoptTotal(completion);
                if (completion.getTaskIndexesCount() > 0) {
                    promoteRuns.accept(stage, completion);
                }
                outbox.proposeRecord(
                        job.id, MetadataRecord.newBuilder().setStageCompleted(completion));
                job.advancedStages.addAll(stage.consumers);
            }
        }
        if (!job.isEnding
                && job.stallReason.isEmpty()
                && !job.reuse.isUnchecked
                && !job.cache.isSaving()
                && job.completionMicros.size() == job.usedStageCount) {
            job.setEnding(true);
            outbox.proposeRecord(
                    job.id,
                    MetadataRecord.newBuilder().setCommitDecided(JobCommits.describeCommit(job)));
        }
    }

    private void checkHeaderDefinitions(StageRun stage) {
        if (stage.plan.hasSource() && stage.job.submission.getGraph().getHasHeaderDefinitions()) {
            DefinitionSet.findConflict(
                            stage.results.sideOutput.sumResults().getHeaderDefinitionsList())
                    .ifPresent(
                            message ->
                                    failForInput(
                                            stage,
                                            Failure.newBuilder()
                                                    .setMessage(message)
                                                    .setStageName(stage.plan.getName())
                                                    .setBranchName(stage.getBranchName())
                                                    .build()));
        }
    }

    private void checkRejectedRecordCount(JobRun job) {
        if (!job.isEnding
                && job.rejectedRecordCount
                        > job.submission.getGraph().getRejectsOutput().getMaxRecordCount()) {
            describeExcess(job, JobCommits.listStageSums(job))
                    .ifPresent(failure -> failJob(job, failure));
        }
    }

    /** A branch that exceeds the limit by itself has a damaged input. */
    private void checkRejectedRecordCount(StageRun stage) {
        BranchRun branch = stage.branch;
        if (branch != null
                && branch.getRejectedRecordCount()
                        > stage.job.submission.getGraph().getRejectsOutput().getMaxRecordCount()) {
            describeExcess(
                            stage.job,
                            branch.getStages().stream().map(JobCommits::sumStage).toList())
                    .ifPresent(failure -> failForInput(stage, failure));
        }
    }

    private void failForInput(StageRun stage, Failure failure) {
        if (BranchExclusions.readsSharedFile(stage)) {
            failJob(stage.job, failure);
        } else {
            failBranchOrJob(stage, failure);
        }
    }

    /** Names the first record beyond the limit, among those of the tasks that have finished. */
    private static Optional<Failure> describeExcess(JobRun job, List<SideOutputs.StageSum> sums) {
        RejectsOutput output = job.submission.getGraph().getRejectsOutput();
        return sums.stream()
                .flatMap(
                        stage ->
                                stage.sum().getRejectedRecordsList().stream()
                                        .map(
                                                record ->
                                                        SideOutputs.describeExcess(record, output)
                                                                .setStageName(
                                                                        stage.stage().getName())
                                                                .setBranchName(
                                                                        stage.stage()
                                                                                        .getIsInBranch()
                                                                                ? job.branches
                                                                                        .plans
                                                                                        .describeTask(
                                                                                                stage
                                                                                                        .stageIndex())
                                                                                        .getName()
                                                                                : "")
                                                                .build()))
                .skip(output.getMaxRecordCount())
                .findFirst();
    }

    /**
     * Call if {@code failure} is evidence against the input or the code of a first run of {@code
     * stage}.
     */
    public void failBranchOrJob(StageRun stage, Failure failure) {
        if (!stage.isExcluded() && !stage.job.isEnding) {
            exclusions
                    .excludeBranch(stage, failure)
                    .ifPresent(jobFailure -> failJob(stage.job, jobFailure));
        }
    }

    private static void markCompletionProposed(StageRun stage) {
        if (!stage.progress.isCompletionProposed) {
            stage.progress.isCompletionProposed = true;
            stage.outputEdges.stream()
                    .filter(edge -> !edge.isGathered())
                    .forEach(edge -> edge.consumer.progress.countCompletedInput());
        }
    }

    /**
     * Stops the job's work. Its end is proposed in the next pass in which it has its minimum of
     * workers. A new leader runs none before the workers have reported their compute time.
     */
    public void failJob(JobRun job, Failure failure) {
        if (!job.isEnding) {
            job.setEnding(true);
            unproposedFailuresByJob.put(job, failure);
        }
    }

    /**
     * Fails the job, because {@code evidence} shows that a reused stage would now give another
     * result.
     */
    public void failStaleReuse(StageRun stage, String evidence) {
        String sourceId =
                Identifiers.formatId(stage.job.submission.getResumption().getSourceJobId());
        String releaseName = stage.job.submission.getGraph().getCapturedState().getReleaseName();
        int sourceStageIndex = stage.job.reuse.getStage(stage.index).getSourceStageIndex();
        String remedy =
                releaseName.equals(Releases.CURRENT.getName())
                        ? "Resume job %s again, and add --rerun %d"
                                .formatted(sourceId, sourceStageIndex)
                        : "Another release has planned job %s, so submit the job without --resume"
                                .formatted(sourceId);
        failJob(
                stage.job,
                Failure.newBuilder()
                        .setMessage(
                                "%s cannot be reused: %s. %s".formatted(stage, evidence, remedy))
                        .setStageName(stage.plan.getName())
                        .setIsStaleReuse(true)
                        .build());
    }

    private void proposeFailure(JobRun job, boolean hasEnoughWorkers) {
        if (!hasEnoughWorkers || job.cache.isSaving()) {
            return;
        }
        Failure failure = unproposedFailuresByJob.remove(job);
        if (failure != null) {
            JobReport report =
                    JobReports.createReport(job, ledger, outbox.getNowMicros())
                            .setState(JobStates.FAILED)
                            .setFailure(failure)
                            .build();
            outbox.proposeRecord(job.id, MetadataRecord.newBuilder().setJobEnded(report));
        }
    }

    public void applyResolution(JobRun job, StageResolved record, long timeMicros) {
        StageRun stage = job.stages.get(record.getStageIndex());
        stage.progress.isResolutionProposed = true;
        if (record.getLayout().getTaskCount() == 0) {
            markCompletionProposed(stage);
            stage.progress.isCompleted = true;
            job.advancedStages.addAll(stage.consumers);
            lineage.activateStage(stage);
            stage.disconnectStage();
            job.branches.recordCompletion(stage);
            return;
        }
        stage.progress.startMicros = timeMicros;
        recordBranchTime(stage, timeMicros);
        stage.resolveLayout(record.getLayout());
        job.deferral.addStage(stage);
        ledger.updateStage(stage);
        if (stage.isRetained()) {
            job.retainedStages.add(stage);
            job.frontierStages.add(stage);
        }
        lineage.activateStage(stage);
    }

    private static void recordBranchTime(StageRun stage, long timeMicros) {
        if (stage.branch != null && !stage.branch.isCached()) {
            stage.branch.scatter.recordStageTime(timeMicros);
        }
    }

    private void adoptPartitions(StageRun stage, StageCompleted record) {
        if (record.getTaskIndexesCount() > 0 && !stage.hasRunPartitions()) {
            // An earlier leader has proposed the record, so no task has started.
            stage.partitions.forEach(partition -> lineage.updateDemand(partition.task, false));
            stage.createRunPartitions(record);
        }
        for (Partition partition : stage.partitions) {
            if (!partition.hasResult) {
                stage.results.recordResult(partition, describeResult(record, partition));
                partition.adoptObject(record);
                lineage.markChanged(partition);
            }
        }
    }

    /** {@code completion} may be packed. */
    public void applyCompletion(JobRun job, StageCompleted completion, long timeMicros) {
        StageCompleted record = PackedCompletions.unpackRecord(completion);
        StageRun stage = job.stages.get(record.getStageIndex());
        if (stage.isLoaded()) {
            adoptPartitions(stage, record);
        } else {
            stage.loader.adoptResults(record);
        }
        stage.loader.saveCompletion(completion);
        stage.lineage.scanWaitingIndexes.clear();
        // isCompleted is part of the sort key of runnableStages.
        job.runnableStages.remove(stage);
        markCompletionProposed(stage);
        stage.progress.isCompleted = true;
        if (stage.isLoaded()) {
            job.runnableStages.add(stage);
        }
        stage.progress.endMicros = timeMicros;
        recordBranchTime(stage, timeMicros);
        stage.progress.completionIndex = job.completionMicros.size();
        ledger.updateStage(stage);
        stage.results.adoptTotals(record);
        job.branches.recordCompletion(stage);
        Lineage.endFirstReads(stage);
        job.completionMicros.add(timeMicros);
        job.advancedStages.addAll(stage.consumers);
        Lineage.updateRetention(stage);
    }

    public void applyCommit(JobRun job) {
        job.setEnding(true);
        job.isCommitDecided = true;
    }

    public void applyEnd(JobRun job) {
        unproposedFailuresByJob.remove(job);
        job.setEnding(true);
    }

    public static PartitionInfo describeResult(StageCompleted record, Partition partition) {
        return PartitionInfo.newBuilder()
                .setDigest(record.getDigests(partition.index))
                .setRecordCount(record.getRecordCounts(partition.index))
                .setRawBytes(record.getRawBytes(partition.index))
                .setStoredBytes(record.getStoredBytes(partition.index))
                .setComputeMicros(record.getComputeMicros(partition.index))
                .build();
    }

    private static StageCompleted describeCompletion(StageRun stage) {
        StageCompleted.Builder record =
                StageCompleted.newBuilder()
                        .setStageIndex(stage.index)
                        .setCoreCount(stage.demand.coreCount())
                        .setSpilledBytes(stage.results.spilledBytes)
                        .setMaxBucketBytes(stage.results.findMaxBucketBytes())
                        .addAllHeavyBuckets(stage.results.listHeavyBuckets());
        if (SideOutputs.isUsedBy(stage.job.submission.getGraph())) {
            record.setSideOutput(
                    stage.results.sideOutput.sumResults().toBuilder().clearHeaderDefinitions());
        }
        List<Partition> files = stage.results.listFiles();
        for (Partition partition : files) {
            if (files.size() > stage.partitions.size()) {
                record.addTaskIndexes(partition.task.index)
                        .addFirstPositions(
                                partition instanceof Piece run
                                        ? Objects.requireNonNull(run.range).getFirst()
                                        : 0);
            }
            record.addDigests(partition.digest)
                    .addRecordCounts(partition.recordCount)
                    .addRawBytes(partition.rawBytes)
                    .addStoredBytes(partition.storedBytes)
                    .addComputeMicros(partition.computeMicros);
            if (stage.isSink() || stage.plan.getIsNondeterministic()) {
                record.addObjectIds(partition.objectId);
            }
            if (stage.isSink()) {
                record.addVersionDigests(partition.versionDigest);
            }
        }
        return record.build();
    }
}
