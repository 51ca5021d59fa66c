package io.spotline.scheduler.failure;

import io.spotline.protocol.message.Failure;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.BranchControls;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.ScatterRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.TaskFailures;
import io.spotline.scheduler.model.WorkerFailures;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.BranchExclusions;
import io.spotline.scheduler.progress.JobProgress;
import java.util.Objects;

/**
 * Decides whether a recurring error of a branch's task points to that branch. It does if the task
 * fails again where the same stage has succeeded before, and its worker sees no other cause. Until
 * there is such a {@link BranchControls control}, the task waits.
 */
final class ExclusionRule {
    private final Fleet fleet;
    private final JobProgress progress;
    private final Outbox outbox;

    ExclusionRule(Fleet fleet, JobProgress progress, Outbox outbox) {
        this.fleet = fleet;
        this.progress = progress;
        this.outbox = outbox;
    }

    /** Call if the faults that end with {@code attempt} would fail a job without branches. */
    void decideFailure(Attempt attempt, TaskFailures failures, Failure failure) {
        Task task = attempt.task;
        StageRun stage = task.stage;
        ScatterRun scatter = getScatter(stage);
        BranchControls controls = scatter.controls;
        if (!controls.hasControl(stage, attempt.leaseMicros)) {
            if (controls.hasControl(stage, Long.MAX_VALUE) || waitForControl(task, failure)) {
                return;
            }
            if (!hasImplicitControl(stage)) {
                progress.failJob(
                        stage.job,
                        BranchExclusions.prependReason(
                                "no branch has succeeded in this stage", failure));
                return;
            }
        } else if (!controls.hasControl(stage, attempt.worker, attempt.leaseMicros)
                && hasControlWorker(task)) {
            failures.needsControlWorker = true;
            return;
        }
        if (!failure.getIsTaskDefect()) {
            progress.failJob(stage.job, failure);
        } else if (failures.defectCount >= FailureRule.MIN_FAULT_COUNT
                && attempt.leaseMicros > failures.firstDefectMicros) {
            // Only such a retry has been diagnosed.
            progress.failBranchOrJob(stage, failure);
        }
    }

    /** Returns false if no control can come any more. */
    private boolean waitForControl(Task task, Failure failure) {
        ScatterRun scatter = getScatter(task.stage);
        scatter.controls.addWaitingTask(task);
        if (!scatter.hasUnblockedBranch()) {
            return false;
        }
        BranchExclusions.checkLimit(
                        task.stage.job, scatter.controls.countWaitingBranches(), failure)
                .ifPresent(excess -> progress.failJob(task.stage.job, excess));
        return true;
    }

    /**
     * Returns whether the stage has succeeded under an earlier leader or in a cached branch, or no
     * other branch fails in it.
     */
    private static boolean hasImplicitControl(StageRun stage) {
        ScatterRun scatter = getScatter(stage);
        return scatter.hasUnstartedBranches()
                || stage.job.branches.getStartedBranches().stream()
                        .flatMap(branch -> branch.getStages().stream())
                        .anyMatch(
                                other -> other.planIndex == stage.planIndex && other.isCompleted())
                || scatter.controls
                        .streamWaitingStages()
                        .noneMatch(other -> other.planIndex == stage.planIndex && other != stage);
    }

    boolean isWaitingForControl(Task task) {
        return task.stage.branch != null
                && task.stage.branch.scatter.controls.isWaiting(task)
                && task.stage.branch.scatter.hasUnblockedBranch();
    }

    boolean hasControlWorker(Task task) {
        return fleet.streamCandidates(task.stage).anyMatch(worker -> isControlWorker(worker, task));
    }

    /**
     * Returns whether the stage of {@code task} has succeeded on {@code worker}, which can run it.
     */
    boolean isControlWorker(WorkerState worker, Task task) {
        StageRun stage = task.stage;
        WorkerFailures failures = stage.job.failuresByWorker.get(worker);
        return getScatter(stage).controls.hasControl(stage, worker, Long.MAX_VALUE)
                && worker.canLoadJob(stage.job)
                && worker.hasRoomForOutput(stage)
                && !worker.isBlockedByOverdueAttempt(task)
                && (failures == null || !failures.isQuarantined(outbox.getNowMicros()));
    }

    private static ScatterRun getScatter(StageRun stage) {
        return Objects.requireNonNull(stage.branch).scatter;
    }
}
