package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.accounting.StageAdvice;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.progress.PartitionCatalog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Accepts a task's result only after a second, equal one: for every task with {@code
 * verify_determinism}, and for a sample of a stage whose captured values could not be compared.
 */
public final class DeterminismVerifier implements JobListener {
    private static final int SAMPLED_TASK_COUNT = 2;

    private record FirstRun(WorkerState worker, TaskSucceeded result) {}

    /** The tasks of one stage that run twice, because of the operator at {@code operatorIndex}. */
    private record Sample(int operatorIndex, Set<Task> tasks) {}

    private final Map<Task, FirstRun> firstRunsByTask = new HashMap<>();
    private final Map<StageRun, Sample> samplesByStage = new HashMap<>();
    private final Fleet fleet;
    private final JobProgress progress;
    private final PartitionCatalog catalog;
    private final Outbox outbox;

    public DeterminismVerifier(
            Fleet fleet, JobProgress progress, PartitionCatalog catalog, Outbox outbox) {
        this.catalog = catalog;
        this.fleet = fleet;
        this.progress = progress;
        this.outbox = outbox;
    }

    /** Call with each result of {@code stage}, including runs and pieces. */
    public void observeResult(StageRun stage, PartitionInfo result) {
        if (result.hasUnverifiedOperatorIndex()
                && !stage.plan.getIsNondeterministic()
                && !stage.job.submission.getDefinition().getVerifyDeterminism()) {
            samplesByStage.computeIfAbsent(
                    stage, _ -> new Sample(result.getUnverifiedOperatorIndex(), new HashSet<>()));
        }
    }

    /** Returns whether the result can be accepted. Otherwise the task runs again, or has failed. */
    public boolean verifyResult(Task task, WorkerState worker, TaskSucceeded result) {
        JobRun job = task.stage.job;
        if ((task.partition.hasResult && !hasFirstRun(task))
                || task.stage.plan.getIsNondeterministic()) {
            return true;
        }
        FirstRun first = firstRunsByTask.remove(task);
        if (first == null) {
            if (!job.submission.getDefinition().getVerifyDeterminism()
                    && !trySampleTask(task, result.getPartition().getRecordCount())) {
                return true;
            }
            firstRunsByTask.put(task, new FirstRun(worker, result));
            task.stage.addVerificationMicros(result.getPartition().getComputeMicros());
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
                        .setMessage(message + StageAdvice.suggestDeclaration(task.stage))
                        .setStageName(task.stage.plan.getName())
                        .setOperatorName(names.get(index))
                        .setInput("partition " + task.index)
                        .build());
        return false;
    }

    private boolean trySampleTask(Task task, long recordCount) {
        Sample sample = samplesByStage.get(task.stage);
        if (sample == null
                || recordCount == 0
                || fleet.getWorkersByLoad().size() < 2
                || sample.tasks.size() == SAMPLED_TASK_COUNT
                || !sample.tasks.add(task)) {
            return false;
        }
        outbox.logMessage(
                task.stage.job.id,
                "%s runs twice, because operator '%s' holds a value that could not be compared with the submission"
                        .formatted(task, task.stage.plan.getOperatorNames(sample.operatorIndex)));
        return true;
    }

    /**
     * Completes the sample of {@code stage} by deleting files, whose rebuilds its consumers then
     * wait for. Two executions of a task end their runs at different positions, and only a rebuild
     * repeats the range of one.
     */
    public void completeSample(StageRun stage) {
        Sample sample = samplesByStage.get(stage);
        if (sample == null || stage.isSink()) {
            return;
        }
        // The second execution of these tasks has ended in runs.
        sample.tasks.removeIf(task -> firstRunsByTask.remove(task) != null);
        List<Partition> candidates =
                stage.partitions.stream()
                        .filter(partition -> !partition.holders.isEmpty())
                        .sorted(Comparator.comparingLong(partition -> -partition.recordCount))
                        .toList();
        for (Partition partition : candidates) {
            if (trySampleTask(partition.task, partition.recordCount)) {
                TaskSucceeded.Builder result = TaskSucceeded.newBuilder();
                result.getPartitionBuilder()
                        .setDigest(partition.digest)
                        .setUnverifiedOperatorIndex(sample.operatorIndex);
                firstRunsByTask.put(
                        partition.task, new FirstRun(partition.holders.getFirst(), result.build()));
                catalog.deleteFile(partition);
            }
        }
    }

    /**
     * Returns whether a file of {@code partition} in a registration may come from a single
     * execution. Its task must then run twice, as the leader does not know the file's history.
     */
    public boolean isUnverified(Partition partition) {
        return partition.hasResult
                ? isAwaitingRebuild(partition)
                : hasFirstRun(partition.task)
                        || (partition.stage.job.submission.getDefinition().getVerifyDeterminism()
                                && !partition.stage.plan.getIsNondeterministic());
    }

    /** Returns whether a copy of {@code partition} would cancel the rebuild that verifies it. */
    public boolean isAwaitingRebuild(Partition partition) {
        return partition.hasResult && !partition.isAvailable() && hasFirstRun(partition.task);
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

    @Override
    public void removeJob(JobRun job) {
        firstRunsByTask.keySet().removeIf(task -> task.stage.job == job);
        samplesByStage.keySet().removeIf(stage -> stage.job == job);
    }
}
