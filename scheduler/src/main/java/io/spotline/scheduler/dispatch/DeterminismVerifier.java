package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.StageRun;
import io.spotline.scheduler.state.Task;
import io.spotline.scheduler.state.WorkerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Accepts a task's result only after a second, equal one: for every task with {@code
 * verify_determinism}, and for a sample of a stage whose captured values could not be compared.
 */
public final class DeterminismVerifier {
    private static final int SAMPLED_TASK_COUNT = 2;

    private record FirstRun(WorkerState worker, TaskSucceeded result) {}

    private final Map<Task, FirstRun> firstRunsByTask = new HashMap<>();
    private final Map<StageRun, Integer> sampledTaskCounts = new HashMap<>();
    private final Fleet fleet;
    private final JobProgress progress;
    private final Outbox outbox;

    public DeterminismVerifier(Fleet fleet, JobProgress progress, Outbox outbox) {
        this.fleet = fleet;
        this.progress = progress;
        this.outbox = outbox;
    }

    /** Returns whether the result can be accepted. Otherwise the task runs again, or has failed. */
    public boolean verifyResult(Task task, WorkerState worker, TaskSucceeded result) {
        JobRun job = task.stage.job;
        if (task.partition.hasResult) {
            return true;
        }
        FirstRun first = firstRunsByTask.remove(task);
        if (first == null) {
            if (!job.submission.getDefinition().getVerifyDeterminism()
                    && !trySampleTask(task, result.getPartition())) {
                return true;
            }
            firstRunsByTask.put(task, new FirstRun(worker, result));
            job.addRecomputedMicros(result.getPartition().getComputeMicros());
            outbox.getMessage(worker).addDeletedPartitions(task.partition.createKey());
            return false;
        }
        if (first.result().getOperatorDigestsList().equals(result.getOperatorDigestsList())
                && first.result().getPartition().getDigest() == result.getPartition().getDigest()) {
            return true;
        }
        List<String> names = task.stage.plan.getOperatorNamesList();
        int index = findDifferentOperatorIndex(first.result(), result, names.size());
        String message =
                "nondeterministic function: operator '%s' gave different records for the same input in %s, on %s and on %s"
                        .formatted(names.get(index), task, first.worker(), worker);
        if (first.result().getPartition().hasUnverifiedOperatorIndex()) {
            message +=
                    "; a library object or static field that it uses may hold a random seed or a time";
        }
        progress.failJob(
                job,
                Failure.newBuilder()
                        .setMessage(message)
                        .setStageName(task.stage.plan.getName())
                        .setOperatorName(names.get(index))
                        .setInput("partition " + task.index)
                        .build());
        return false;
    }

    private boolean trySampleTask(Task task, PartitionInfo partition) {
        if (!partition.hasUnverifiedOperatorIndex()
                || partition.getRecordCount() == 0
                || fleet.getWorkersByLoad().size() < 2
                || sampledTaskCounts.getOrDefault(task.stage, 0) == SAMPLED_TASK_COUNT) {
            return false;
        }
        sampledTaskCounts.merge(task.stage, 1, Integer::sum);
        outbox.logMessage(
                task.stage.job.id,
                "%s runs twice, because operator '%s' holds a value that could not be compared with the submission"
                        .formatted(
                                task,
                                task.stage.plan.getOperatorNames(
                                        partition.getUnverifiedOperatorIndex())));
        return true;
    }

    private static int findDifferentOperatorIndex(
            TaskSucceeded first, TaskSucceeded second, int operatorCount) {
        int digestCount =
                Math.min(first.getOperatorDigestsCount(), second.getOperatorDigestsCount());
        if (digestCount == 0) {
            return first.getPartition().getUnverifiedOperatorIndex();
        }
        int index = 0;
        while (index < Math.min(operatorCount - 1, digestCount)
                && first.getOperatorDigests(index) == second.getOperatorDigests(index)) {
            index++;
        }
        return index;
    }

    /** Returns false for the worker of the first run, unless no other {@code isEligible}. */
    boolean acceptsWorker(WorkerState worker, Task task, Predicate<WorkerState> isEligible) {
        FirstRun first = firstRunsByTask.isEmpty() ? null : firstRunsByTask.get(task);
        return first == null
                || first.worker() != worker
                || fleet.getWorkersByLoad().stream()
                        .noneMatch(other -> other != worker && isEligible.test(other));
    }

    boolean hasFirstRun(Task task) {
        return !firstRunsByTask.isEmpty() && firstRunsByTask.containsKey(task);
    }

    public void removeJob(JobRun job) {
        firstRunsByTask.keySet().removeIf(task -> task.stage.job == job);
        sampledTaskCounts.keySet().removeIf(stage -> stage.job == job);
    }
}
