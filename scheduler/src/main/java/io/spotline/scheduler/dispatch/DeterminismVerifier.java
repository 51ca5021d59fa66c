package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.Outbox;
import io.spotline.scheduler.state.Task;
import io.spotline.scheduler.state.WorkerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** With {@code verify_determinism}, accepts a task's result only after a second, equal one. */
public final class DeterminismVerifier {
    private record FirstRun(WorkerState worker, TaskSucceeded result) {}

    private final Map<Task, FirstRun> firstRunsByTask = new HashMap<>();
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
        if (task.partition.hasResult || !job.submission.getDefinition().getVerifyDeterminism()) {
            return true;
        }
        FirstRun first = firstRunsByTask.remove(task);
        if (first == null) {
            firstRunsByTask.put(task, new FirstRun(worker, result));
            job.addRecomputedMicros(result.getPartition().getComputeMicros());
            outbox.getMessage(worker).addDeletedPartitions(task.partition.createKey());
            return false;
        }
        List<Long> firstDigests = first.result().getOperatorDigestsList();
        List<Long> digests = result.getOperatorDigestsList();
        if (firstDigests.equals(digests)
                && first.result().getPartition().getDigest() == result.getPartition().getDigest()) {
            return true;
        }
        List<String> names = task.stage.plan.getOperatorNamesList();
        int index = 0;
        while (index < Math.min(names.size() - 1, Math.min(digests.size(), firstDigests.size()))
                && digests.get(index).equals(firstDigests.get(index))) {
            index++;
        }
        String message =
                "nondeterministic function: operator '%s' gave different records for the same input in %s, on %s and on %s"
                        .formatted(names.get(index), task, first.worker(), worker);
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

    /** Returns false for the worker of the first run, unless there is no other. */
    boolean acceptsWorker(WorkerState worker, Task task) {
        FirstRun first = firstRunsByTask.isEmpty() ? null : firstRunsByTask.get(task);
        return first == null || first.worker() != worker || fleet.getWorkersByLoad().size() < 2;
    }

    boolean hasFirstRun(Task task) {
        return !firstRunsByTask.isEmpty() && firstRunsByTask.containsKey(task);
    }

    public void removeJob(JobRun job) {
        firstRunsByTask.keySet().removeIf(task -> task.stage.job == job);
    }
}
