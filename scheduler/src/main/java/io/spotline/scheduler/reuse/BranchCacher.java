package io.spotline.scheduler.reuse;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.StageResult;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives a job the branches of its cache as completed ones, and has its other branches saved. As
 * with any reused stage, an object that is absent or damaged is rebuilt, and must have its digest.
 */
public final class BranchCacher implements JobListener {
    /** Bounds the time of a scheduling pass. */
    private static final int MAX_UPLOADING_BRANCH_COUNT = 64;

    /** A failing job rebuilds no lost partition, so it awaits uploads only for this long. */
    private static final long FAILURE_TIMEOUT_MICROS = 30_000_000;

    private final Map<JobRun, Long> uploadDeadlineMicrosByJob = new HashMap<>();
    private final StageReuser reuser;
    private final CheckpointTransfers checkpoints;
    private final Outbox outbox;

    public BranchCacher(StageReuser reuser, CheckpointTransfers checkpoints, Outbox outbox) {
        this.reuser = reuser;
        this.checkpoints = checkpoints;
        this.outbox = outbox;
    }

    /**
     * Call after each record of {@code job}, so that every leader adopts a branch before its later
     * records.
     */
    public void adoptBranches(JobRun job) {
        Optional<List<Integer>> indexes = job.cache.decideNextScatter();
        while (indexes.isPresent()) {
            indexes.get().forEach(index -> adoptBranch(job.branches.startBranch(index)));
            indexes = job.cache.decideNextScatter();
        }
    }

    private void adoptBranch(BranchRun branch) {
        for (int index = 0; index < branch.getStages().size(); index++) {
            StageRun stage = branch.getStages().get(index);
            CacheEntry entry = stage.job.cache.getEntry(branch.index);
            StageResult.Builder result = entry.getStages(index).toBuilder();
            if (result.hasCompletion()) {
                result.getCompletionBuilder().setStageIndex(stage.index);
            }
            if (result.hasStoredFiles()) {
                result.getStoredFilesBuilder()
                        .setPrefixUri(
                                CacheEntries.formatStageUri(stage.job.submission, entry, index));
            }
            stage.job.reuse.addCachedStage(stage, result.build());
            reuser.adoptStage(stage);
        }
    }

    /** Starts the checkpoints of completed branches, and has those with all checkpoints copied. */
    public void saveBranches(JobRun job) {
        if (!job.isEnding) {
            uploadDeadlineMicrosByJob.remove(job);
        }
        for (BranchRun branch : job.cache.listUploadingBranches(MAX_UPLOADING_BRANCH_COUNT)) {
            List<StageRun> unsavedStages =
                    branch.getStages().stream()
                            .filter(stage -> isStored(stage) && !hasAllObjects(stage))
                            .toList();
            Optional<String> doubt =
                    branch.getStages().stream()
                            .filter(StageRun::isResolved)
                            .map(
                                    stage ->
                                            stage.results
                                                    .sideOutput
                                                    .sumResults()
                                                    .getDependencies()
                                                    .getUnprovenReason())
                            .filter(reason -> !reason.isEmpty())
                            .findFirst();
            if (doubt.isPresent()) {
                if (job.isFirstDecision(branch.getStages().getFirst().planIndex, "cache")) {
                    outbox.logMessage(
                            job.id,
                            "the branch %s, and any like it, is not saved in the cache: %s"
                                    .formatted(branch.name, doubt.get()));
                }
                job.cache.finishSave(branch);
            } else if (job.isCommitDecided
                    || isPastDeadline(job)
                    || !unsavedStages.stream().allMatch(BranchCacher::canBeUploaded)) {
                job.cache.finishSave(branch);
            } else if (unsavedStages.isEmpty()
                    && branch.scatter.sharedStages.stream().allMatch(StageRun::isCompleted)) {
                job.cache.finishUpload(branch);
                outbox.addCommand(
                        new SchedulerCommand.SaveEntry(
                                job.submission,
                                branch.index,
                                branch.getStages().stream().map(stage -> stage.plan).toList(),
                                describeEntry(job, branch)));
            } else {
                unsavedStages.stream()
                        .filter(stage -> stage.checkpoint.state == CheckpointState.NONE)
                        .forEach(checkpoints::startCheckpoint);
            }
        }
    }

    /**
     * A nondeterministic stage is stored, because a repair of the entry could not compute it again.
     */
    private static boolean isStored(StageRun stage) {
        return stage.isResolved() && (stage.isGathered() || stage.plan.getIsNondeterministic());
    }

    private static boolean hasAllObjects(StageRun stage) {
        return stage.partitions.stream().allMatch(Partition::isCheckpointed);
    }

    /** A stage is no longer retained if its readers have completed under an earlier leader. */
    private static boolean canBeUploaded(StageRun stage) {
        return switch (stage.checkpoint.state) {
            case NONE -> stage.isRetained() || stage.plan.getIsNondeterministic();
            case PENDING, PROPOSED -> true;
            case SAVED, RELEASED -> false;
        };
    }

    private boolean isPastDeadline(JobRun job) {
        long nowMicros = outbox.getNowMicros();
        return job.isEnding
                && nowMicros
                        > uploadDeadlineMicrosByJob.computeIfAbsent(
                                job, _ -> nowMicros + FAILURE_TIMEOUT_MICROS);
    }

    private static CacheEntry describeEntry(JobRun job, BranchRun branch) {
        CacheEntry.Builder entry =
                job.cache.getEntry(branch.index).toBuilder()
                        .clearStages()
                        .setVersionMicros(job.submission.getCacheLookup().getTimeMicros())
                        .setSharedDataDigest(job.cache.digestSharedData(branch.index));
        for (StageRun stage : branch.getStages()) {
            StageResult.Builder result = entry.addStagesBuilder();
            if (stage.isResolved()) {
                result.setLayout(stage.layout)
                        .setCompletion(Objects.requireNonNull(stage.results.completion));
            }
            if (isStored(stage)) {
                stage.partitions.forEach(
                        partition ->
                                result.getStoredFilesBuilder().addObjectIds(partition.objectId));
            }
        }
        return entry.build();
    }

    @Override
    public void addJob(JobRun job) {
        adoptBranches(job);
    }

    /** Discards the entries of which the job has found an object absent or damaged. */
    @Override
    public void removeJob(JobRun job) {
        uploadDeadlineMicrosByJob.remove(job);
        job.cache
                .streamCachedIndexes()
                .filter(
                        index ->
                                job.branches.startBranch(index).getStages().stream()
                                        .anyMatch(BranchCacher::hasLostObject))
                .forEach(
                        index ->
                                outbox.addCommand(
                                        new SchedulerCommand.DiscardEntry(
                                                job.submission.getOptions().getCacheName(),
                                                job.cache.getEntry(index))));
    }

    private static boolean hasLostObject(StageRun stage) {
        StageResult result = stage.job.reuse.getStage(stage.index).getResult();
        List<Long> objectIds =
                stage.isSink()
                        ? result.getCompletion().getObjectIdsList()
                        : result.getStoredFiles().getObjectIdsList();
        return IntStream.range(0, objectIds.size())
                .anyMatch(index -> stage.partitions.get(index).objectId != objectIds.get(index));
    }
}
