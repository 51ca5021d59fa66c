package io.spotline.scheduler.progress;

import io.spotline.plan.GraphSources;
import io.spotline.protocol.message.BranchFailed;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.BranchRun;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import java.util.Optional;

/** Lets a job continue without the branches that fail by their own input or code. */
public final class BranchExclusions {
    /**
     * Bounds the records, the report and the manifest of a job with thousands of failed branches.
     */
    private static final int MAX_TEXT_LENGTH = 1000;

    private final Lineage lineage;
    private final Outbox outbox;

    BranchExclusions(Lineage lineage, Outbox outbox) {
        this.lineage = lineage;
        this.outbox = outbox;
    }

    /**
     * Stops the branch of {@code stage} and proposes its record, or returns why the job must fail.
     */
    Optional<Failure> excludeBranch(StageRun stage, Failure failure) {
        BranchRun branch = stage.branch;
        if (branch == null || !stage.job.branches.mayExcludeBranch(stage)) {
            return Optional.of(failure);
        }
        Optional<Failure> excess = checkLimit(stage.job, 1, failure);
        if (excess.isPresent()) {
            return excess;
        }
        // Something that they share is then the likely cause.
        if (branch.scatter.hasOneBranchLeft()) {
            return Optional.of(prependReason("all branches of a scatter have failed", failure));
        }
        stage.job.branches.markFailing(branch);
        stage.job.progressClock.recordConfirmedProgress(outbox.getNowMicros());
        stopTasks(branch);
        outbox.proposeRecord(
                stage.job.id,
                MetadataRecord.newBuilder()
                        .setBranchFailed(
                                BranchFailed.newBuilder()
                                        .setBranchIndex(branch.index)
                                        .setFailure(
                                                failure.toBuilder()
                                                        .setBranchName(branch.name)
                                                        .setMessage(
                                                                abbreviateText(
                                                                        failure.getMessage()))
                                                        .setInput(
                                                                abbreviateText(failure.getInput()))
                                                        .setStackTrace(
                                                                abbreviateText(
                                                                        failure
                                                                                .getStackTrace())))));
        return Optional.empty();
    }

    /** Returns the job's failure if it cannot continue without {@code addedCount} more branches. */
    public static Optional<Failure> checkLimit(JobRun job, long addedCount, Failure failure) {
        int maxCount = job.submission.getOptions().getMaxFailedBranchCount();
        return job.branches.countExcludedBranches() + addedCount <= maxCount
                ? Optional.empty()
                : Optional.of(
                        prependReason(
                                "more branches have failed than --max-failed-branches "
                                        + maxCount
                                        + " allows",
                                failure));
    }

    public static Failure prependReason(String reason, Failure failure) {
        return failure.toBuilder()
                .setMessage(reason + "; the last one: " + failure.getMessage())
                .build();
    }

    /** Keeps both ends, because a command's message ends in its last errors. */
    private static String abbreviateText(String text) {
        int endLength = MAX_TEXT_LENGTH / 2;
        return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, endLength))
                        + "..."
                        + text.substring(text.offsetByCodePoints(text.length(), -endLength));
    }

    /**
     * No partition of the branch is required any more, so its attempts are cancelled as unneeded.
     */
    private void stopTasks(BranchRun branch) {
        branch.getStages()
                .forEach(stage -> stage.getLoadedPartitions().forEach(lineage::markChanged));
    }

    /**
     * Returns whether another branch, or a stage outside branches, reads a file of {@code task}, or
     * one that its {@code failure} names.
     */
    public static boolean readsSharedFile(Task task, Failure failure) {
        BranchRun branch = task.stage.branch;
        return branch != null
                && GraphSources.isReadOutsideBranch(
                        task.stage.job.submission.getGraph(),
                        branch.index,
                        task.stage.plan.getSource(),
                        task.index,
                        failure.getMessage());
    }

    static boolean readsSharedFile(StageRun stage) {
        return stage.branch != null
                && GraphSources.isReadOutsideBranch(
                        stage.job.submission.getGraph(),
                        stage.branch.index,
                        stage.plan.getSource().getTasksList());
    }

    /** Frees the branch's files, and lets the stages that gather the other branches start. */
    public void applyFailure(JobRun job, BranchFailed record) {
        BranchRun branch = job.branches.startBranch(record.getBranchIndex());
        job.branches.markFailed(branch, record.getFailure());
        stopTasks(branch);
        for (StageRun stage : branch.getStages()) {
            lineage.abandonStage(stage);
            stage.copies.stopCopying();
            job.retainedStages.remove(stage);
            job.frontierStages.remove(stage);
            job.obsoleteStages.add(stage);
            job.failuresByWorker.values().forEach(failures -> failures.failedStages.remove(stage));
        }
        // The failures were not the fault of those machines.
        job.failedMachineIds.clear();
    }
}
