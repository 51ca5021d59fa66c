package io.spotline.scheduler.reuse;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageResult;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a job the branches of its cache as completed ones, and has its other branches saved. The
 * branch of a hit with an absent or damaged file runs, and replaces it.
 */
public final class BranchCacher implements JobListener {
    /** Bounds the time of a scheduling pass. */
    private static final int MAX_UPLOADING_BRANCH_COUNT = 64;

    /**
     * A failing job rebuilds no lost partition, so it awaits its next upload only for this long.
     */
    private static final long FAILURE_TIMEOUT_MICROS = 30_000_000;

    /** The same while an upload is running. */
    private static final long RUNNING_UPLOAD_TIMEOUT_MICROS = 600_000_000;

    /** When an ending job was first seen with {@code uploadedBytes}. */
    private record UploadProgress(double uploadedBytes, long timeMicros) {}

    private final Map<JobRun, UploadProgress> uploadProgressByJob = new HashMap<>();
    private final StageReuser reuser;
    private final Lineage lineage;
    private final Attempts attempts;
    private final JobProgress progress;
    private final CheckpointTransfers checkpoints;
    private final Outbox outbox;

    public BranchCacher(
            StageReuser reuser,
            Lineage lineage,
            Attempts attempts,
            JobProgress progress,
            CheckpointTransfers checkpoints,
            Outbox outbox) {
        this.reuser = reuser;
        this.lineage = lineage;
        this.attempts = attempts;
        this.progress = progress;
        this.checkpoints = checkpoints;
        this.outbox = outbox;
    }

    /**
     * Call after each record of {@code job}, so that every leader adopts a branch before its later
     * records.
     */
    public void adoptBranches(JobRun job) {
        job.cache.decideEntries().forEach(hit -> adoptHit(job, hit));
        for (BranchRun branch; (branch = job.cache.pollRepairedBranch()) != null; ) {
            replaceHit(job, branch);
        }
    }

    private void adoptHit(JobRun job, BranchRun hit) {
        CacheEntry entry = job.cache.getEntry(hit.index);
        Iterator<StageRun> standIns = hit.getStages().iterator();
        for (CachedStage cached : entry.getStagesList()) {
            if (!cached.hasCompletion()) {
                continue;
            }
            StageRun standIn = standIns.next();
            StageCompleted completion = cached.getCompletion();
            StageResult.Builder result =
                    StageResult.newBuilder()
                            .setLayout(cached.getLayout())
                            .setCompletion(
                                    completion.toBuilder()
                                            .setStageIndex(standIn.index)
                                            .addAllComputeMicros(
                                                    Collections.nCopies(
                                                            completion.getDigestsCount(), 0L)));
            if (!standIn.isSink()) {
                result.getStoredFilesBuilder()
                        .setPrefixUri(
                                CacheEntries.formatStageUri(
                                        job.submission, entry, cached.getShapeStageIndex()))
                        .addAllObjectIds(completion.getObjectIdsList());
            }
            job.reuse.addCachedStage(standIn, result.build());
            reuser.adoptStage(standIn);
        }
    }

    /** A stage that is resolved may have read the hit, so it must get the same partitions. */
    private void replaceHit(JobRun job, BranchRun branch) {
        Map<StageRun, StageRun> producersByGatherStage = new LinkedHashMap<>();
        for (StageRun gatherStage : branch.scatter.gatherStages) {
            StageRun producer =
                    job.stages.get(job.branches.findGatheredIndex(branch.index, gatherStage));
            StageRun standIn = job.cache.hits.getStandIn(producer);
            if (gatherStage.isResolved() && !producer.listDigests().equals(standIn.listDigests())) {
                progress.failJob(
                        job,
                        Failure.newBuilder()
                                .setMessage(
                                        "the cache entry of %s is damaged, and the branch has now given other records than those that %s has started to read. The entry is discarded, so submit the job again"
                                                .formatted(producer, gatherStage))
                                .setStageName(producer.plan.getName())
                                .setBranchName(branch.name)
                                .build());
                return;
            }
            gatherStage.attempts.stream()
                    .filter(
                            attempt ->
                                    gatherStage
                                            .inputEdges
                                            .listProducers(attempt.task)
                                            .contains(standIn))
                    .toList()
                    .forEach(attempts::cancelAttempt);
            producersByGatherStage.put(gatherStage, producer);
        }
        producersByGatherStage.forEach(
                (gatherStage, producer) ->
                        lineage.replaceInput(
                                gatherStage, job.cache.hits.getStandIn(producer), producer));
        producersByGatherStage
                .values()
                .forEach(producer -> checkpoints.applyRelease(job.cache.hits.getStandIn(producer)));
    }

    /**
     * Starts the checkpoints of completed branches, has those with all checkpoints copied to the
     * cache, and the files of hits from it.
     */
    public void saveBranches(JobRun job) {
        if (!job.isEnding) {
            uploadProgressByJob.remove(job);
            List<Integer> hitIndexes = job.cache.takeConfirmedIndexes();
            if (!hitIndexes.isEmpty()) {
                outbox.addCommand(new SchedulerCommand.CopyHits(job.submission, hitIndexes));
            }
        }
        List<BranchRun> branches = job.cache.listUploadingBranches(MAX_UPLOADING_BRANCH_COUNT);
        boolean hasTimedOut = job.isEnding && !branches.isEmpty() && hasTimedOut(job, branches);
        for (BranchRun branch : branches) {
            List<StageRun> unsavedStages =
                    branch.getStages().stream()
                            .filter(stage -> stage.isGathered() && !hasAllObjects(stage))
                            .toList();
            DependencySummary dependencies =
                    DependencyRecords.combineSummaries(
                            branch.getStages().stream()
                                    .map(
                                            stage ->
                                                    stage.results
                                                            .sideOutput
                                                            .sumResults()
                                                            .getDependencies())
                                    .toList());
            if (!dependencies.getUnprovenReason().isEmpty()) {
                if (job.isFirstDecision(branch.getStages().getFirst().planIndex, "cache")) {
                    outbox.logMessage(
                            job.id,
                            "the branch %s, and any like it, is not saved in the cache: %s"
                                    .formatted(branch.name, dependencies.getUnprovenReason()));
                }
                job.cache.finishSave(branch);
            } else if (job.isCommitDecided
                    || !unsavedStages.stream().allMatch(BranchCacher::canBeUploaded)) {
                job.cache.finishSave(branch);
            } else if (unsavedStages.isEmpty()
                    && job.branches.plans.listSharedStageIndexes(branch.index).stream()
                            .allMatch(index -> job.stages.get(index).isCompleted())) {
                job.cache.finishUpload(branch);
                outbox.addCommand(
                        new SchedulerCommand.SaveEntry(
                                job.submission,
                                branch.index,
                                branch.getStages().getFirst().index,
                                branch.getStages().stream().map(stage -> stage.plan).toList(),
                                describeEntry(job, branch, dependencies),
                                dependencies.getRecordIdsList()));
            } else if (hasTimedOut) {
                outbox.logMessage(
                        job.id,
                        "the branch %s is not saved in the cache: the job has failed, and its results have not reached the store"
                                .formatted(branch.name));
                job.cache.finishSave(branch);
            } else {
                unsavedStages.stream()
                        .filter(stage -> stage.checkpoint.state == CheckpointState.NONE)
                        .forEach(checkpoints::startCheckpoint);
            }
        }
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

    private boolean hasTimedOut(JobRun job, List<BranchRun> branches) {
        UploadProgress current =
                new UploadProgress(job.counters.getUploadedBytes(), outbox.getNowMicros());
        UploadProgress last =
                uploadProgressByJob.merge(
                        job,
                        current,
                        (earlier, _) ->
                                earlier.uploadedBytes == current.uploadedBytes ? earlier : current);
        long idleMicros = current.timeMicros - last.timeMicros;
        return idleMicros > RUNNING_UPLOAD_TIMEOUT_MICROS
                || (idleMicros > FAILURE_TIMEOUT_MICROS
                        && branches.stream()
                                .flatMap(branch -> branch.getStages().stream())
                                .flatMap(stage -> stage.getLoadedPartitions().stream())
                                .noneMatch(partition -> partition.isUploading));
    }

    private static CacheEntry describeEntry(
            JobRun job, BranchRun branch, DependencySummary dependencies) {
        CacheEntry.Builder entry =
                job.cache.getEntry(branch.index).toBuilder()
                        .clearStages()
                        .clearDependencyDigests()
                        .setVersionMicros(job.submission.getCacheLookup().getTimeMicros())
                        .setSharedDataDigest(job.cache.digestSharedData(branch.index))
                        .setComputeMicros(
                                branch.getStages().stream()
                                        .mapToLong(stage -> stage.results.computeMicros)
                                        .sum());
        dependencies.getRecordIdsList().forEach(id -> entry.addDependencyDigests(id.getDigest()));
        for (int index = 0; index < branch.getStages().size(); index++) {
            StageRun stage = branch.getStages().get(index);
            CachedStage.Builder cached = CachedStage.newBuilder().setShapeStageIndex(index);
            SideOutput sideOutput =
                    stage.results.sideOutput.sumResults().toBuilder().clearDependencies().build();
            if (!sideOutput.equals(SideOutput.getDefaultInstance())) {
                cached.setSideOutput(sideOutput);
            }
            if (stage.isSink() || stage.isGathered()) {
                cached.setLayout(stage.layout)
                        .setCompletion(
                                stage.loader.readCompletion().toBuilder()
                                        .clearStageIndex()
                                        .clearCoreCount()
                                        .clearComputeMicros()
                                        .clearSpilledBytes()
                                        .clearSideOutput()
                                        .clearObjectIds()
                                        .addAllObjectIds(
                                                stage.partitions.stream()
                                                        .map(partition -> partition.objectId)
                                                        .toList()));
            }
            stage.results
                    .sideOutput
                    .sumResults()
                    .getDependencies()
                    .getRecordIdsList()
                    .forEach(id -> cached.addDependencyDigests(id.getDigest()));
            if (cached.hasCompletion()
                    || cached.hasSideOutput()
                    || cached.getDependencyDigestsCount() > 0) {
                entry.addStages(cached);
            }
        }
        return entry.build();
    }

    @Override
    public void addJob(JobRun job) {
        adoptBranches(job);
    }

    /**
     * Discards the entries that the job has found damaged, or that a spot check has put in doubt.
     */
    @Override
    public void removeJob(JobRun job) {
        uploadProgressByJob.remove(job);
        job.cache
                .streamDiscardedIndexes()
                .forEach(
                        index ->
                                outbox.addCommand(
                                        new SchedulerCommand.DiscardEntry(
                                                CacheEntries.formatCachePath(job.submission),
                                                job.cache.getEntry(index))));
    }
}
