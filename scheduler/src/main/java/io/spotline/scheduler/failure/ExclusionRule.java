package io.spotline.scheduler.failure;

import io.spotline.protocol.message.ControlFiles;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.lineage.Lineage;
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
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a recurring error of a branch's task points to that branch. It does if the task
 * fails again where the same stage has succeeded before, and its worker sees no other cause. Until
 * there is such a {@link BranchControls control}, the task waits. An outage can begin after that
 * success, so the stage must also succeed between two of the failures, if any task of it can run.
 */
final class ExclusionRule {
    private final Fleet fleet;
    private final JobProgress progress;
    private final Lineage lineage;
    private final Outbox outbox;

    ExclusionRule(Fleet fleet, JobProgress progress, Lineage lineage, Outbox outbox) {
        this.lineage = lineage;
        this.fleet = fleet;
        this.progress = progress;
        this.outbox = outbox;
    }

    /** Call with each success in a branch that a failure could exclude. */
    void recordSuccess(
            Task task, @Nullable Attempt attempt, WorkerState worker, TaskSucceeded result) {
        StageRun stage = task.stage;
        // A task without records starts no command and calls no function, so it shows nothing.
        if (result.getCommandsCount() == 0
                && result.getPartition().getRawBytes() == 0
                && !task.isControl) {
            return;
        }
        if (task.isControl) {
            task.isControl = false;
            lineage.markChanged(task.partition);
        }
        BranchControls controls = getScatter(stage).controls;
        controls.recordSuccess(
                stage, worker, attempt == null ? 0 : attempt.leaseMicros, outbox.getNowMicros());
        if (controls.recordFiles(stage, result.getControlFilesList())) {
            outbox.proposeRecord(
                    stage.job.id,
                    MetadataRecord.newBuilder()
                            .setControlFiles(
                                    ControlFiles.newBuilder()
                                            .setStageIndex(stage.planIndex)
                                            .addAllFiles(controls.getFiles(stage))));
        }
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
                // Only such a retry has been diagnosed.
                && attempt.leaseMicros > failures.firstDefectMicros
                && (attempt.followsControl || !requestControl(task, failures, failure))) {
            progress.failBranchOrJob(stage, failure);
        }
    }

    /** Returns false if the stage cannot succeed between the first defect and a further retry. */
    private boolean requestControl(Task task, TaskFailures failures, Failure failure) {
        ScatterRun scatter = getScatter(task.stage);
        if (scatter.controls.hasControlSince(task.stage, failures.firstDefectMicros)) {
            return true;
        }
        Task control = scatter.hasPendingBranches() ? null : findRepeatableTask(task.stage);
        if (control == null) {
            return waitForControl(task, failure);
        }
        failures.control = control;
        if (!control.isControl) {
            control.isControl = true;
            lineage.markChanged(control.partition);
            outbox.logMessage(
                    task.stage.job.id,
                    "%s runs again, to show whether only %s fails".formatted(control, task));
        }
        return true;
    }

    /** Returns the cheapest task with records of the same stage in another branch, if any. */
    private static @Nullable Task findRepeatableTask(StageRun stage) {
        return streamEqualStages(stage)
                .filter(
                        other ->
                                other.isCompleted()
                                        && other.isLoaded()
                                        && !other.isExcluded()
                                        && !other.plan.getIsNondeterministic()
                                        && !other.checkpoint.wasSaved
                                        && (other.isRetained() || other.isSink())
                                        && other.job.branches.mayExcludeBranch(other))
                .flatMap(other -> other.partitions.stream())
                .filter(partition -> partition.rawBytes > 0)
                .map(partition -> partition.task)
                .filter(
                        task ->
                                task.isControl
                                        || (task.attempts.isEmpty() && task.division == null))
                // The inputs of a finished sink must not be computed again.
                .filter(task -> !task.stage.isSink() || !task.stage.inputEdges.blocksTask(task))
                .min(
                        Comparator.<Task, Boolean>comparing(task -> !task.isControl)
                                .thenComparing(task -> task.stage.inputEdges.blocksTask(task))
                                .thenComparingLong(task -> task.partition.computeMicros))
                .orElse(null);
    }

    /** Returns the stages with the template of {@code stage} in the started branches. */
    private static Stream<StageRun> streamEqualStages(StageRun stage) {
        return stage.job.branches.getStartedBranches().stream()
                .flatMap(branch -> branch.getStages().stream())
                .filter(other -> other.planIndex == stage.planIndex);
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
                || streamEqualStages(stage).anyMatch(StageRun::isCompleted)
                || scatter.controls
                        .streamWaitingStages()
                        .noneMatch(other -> other.planIndex == stage.planIndex && other != stage);
    }

    boolean isWaitingForControl(Task task) {
        Task control = task.failures == null ? null : task.failures.control;
        if (control != null
                && control.isControl
                && control.partition.isCurrent()
                && !control.stage.isExcluded()) {
            return true;
        }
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
