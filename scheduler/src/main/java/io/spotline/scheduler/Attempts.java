package io.spotline.scheduler;

import io.spotline.protocol.message.SourceTask;
import io.spotline.protocol.message.TaskSpec;
import java.util.LinkedHashSet;
import java.util.Set;

/** Starts and ends attempts, and keeps the load of workers and jobs in step with them. */
final class Attempts {
    private static final long REBUILD_PRIORITY = -(1L << 32);

    private final Fleet fleet;
    private final Lineage lineage;
    private final LocationPublisher locations;
    private final Outbox outbox;

    /** Stages whose attempts may have become blocked or unblocked. */
    private final Set<StageRun> affectedStages = new LinkedHashSet<>();

    private int storeAttemptCount;

    Attempts(Fleet fleet, Lineage lineage, LocationPublisher locations, Outbox outbox) {
        this.fleet = fleet;
        this.lineage = lineage;
        this.locations = locations;
        this.outbox = outbox;
    }

    /** Returns whether any attempt reads input from the object store or writes output to it. */
    boolean isStoreInUse() {
        return storeAttemptCount > 0;
    }

    void leaseTask(Partition task, WorkerState worker) {
        StageRun stage = task.stage;
        Attempt attempt = addAttempt(outbox.createId(), task, worker, false);
        TaskSpec.Builder spec =
                TaskSpec.newBuilder()
                        .setAttemptId(attempt.id)
                        .setKey(task.createKey())
                        .setLayout(stage.layout)
                        .setIsolated(task.failures != null && task.failures.needsIsolation)
                        .addAllInputs(stage.computeInputRanges(task))
                        .setPriority((stage.isCompleted ? REBUILD_PRIORITY : 0) - stage.depth);
        if (stage.plan.hasSource()) {
            spec.addAllSplits(stage.plan.getSource().getTasks(task.index).getSplitsList());
            SourceTask firstTask = stage.plan.getSource().getTasks(0);
            if (firstTask.hasFirstObject()) {
                spec.setFirstObject(firstTask.getFirstObject());
            }
        }
        locations.subscribeToInputs(worker, stage);
        outbox.getMessage(worker).addTasks(spec);
    }

    /** Tracks an attempt that this leader or an earlier one has leased. */
    Attempt addAttempt(
            long attemptId, Partition task, WorkerState worker, boolean hasFetchedInputs) {
        StageRun stage = task.stage;
        Attempt attempt = new Attempt(attemptId, task, worker, outbox.getNowMicros());
        attempt.hasFetchedInputs = hasFetchedInputs;
        attempt.isBlocked = true;
        setBlocked(attempt, !hasFetchedInputs && stage.isInputMissing(task));
        worker.attemptsById.put(attemptId, attempt);
        task.attempts = ImmutableLists.addElement(task.attempts, attempt);
        stage.attempts.add(attempt);
        stage.job.runningStages.add(stage);
        stage.runnableRanks.clear(task.rank);
        storeAttemptCount += stage.usesStore() ? 1 : 0;
        lineage.markChanged(task);
        return attempt;
    }

    void markFetched(Attempt attempt) {
        if (!attempt.hasFetchedInputs) {
            attempt.hasFetchedInputs = true;
            setBlocked(attempt, false);
            lineage.markChanged(attempt.partition);
        }
    }

    void markStarted(Attempt attempt) {
        markFetched(attempt);
        attempt.hasStarted = true;
        attempt.progressMicros = outbox.getNowMicros();
    }

    void removeAttempt(Attempt attempt) {
        Partition task = attempt.partition;
        StageRun stage = task.stage;
        setBlocked(attempt, true);
        attempt.worker.attemptsById.remove(attempt.id);
        task.attempts = ImmutableLists.removeElement(task.attempts, attempt);
        stage.attempts.remove(attempt);
        if (stage.attempts.isEmpty()) {
            stage.job.runningStages.remove(stage);
        }
        storeAttemptCount -= stage.usesStore() ? 1 : 0;
        lineage.markChanged(task);
    }

    /** Ends an attempt without a result, and counts its slot time as recomputed. */
    void cancelAttempt(Attempt attempt) {
        if (attempt.hasStarted) {
            attempt.partition.stage.job.addRecomputedMicros(
                    outbox.getNowMicros() - attempt.progressMicros);
        }
        if (attempt.worker.isRegistered) {
            outbox.getMessage(attempt.worker).addCancelledAttemptIds(attempt.id);
        }
        removeAttempt(attempt);
    }

    /** Cancels rebuilds whose demand has ended: nothing would rebuild their inputs. */
    void cancelUnneededAttempts(JobRun job) {
        job.runningStages.stream()
                .filter(stage -> stage.resultCount == stage.partitions.size())
                .flatMap(stage -> stage.attempts.stream())
                .filter(
                        attempt ->
                                attempt.partition.isAvailable() || !attempt.partition.isRequired())
                .toList()
                .forEach(this::cancelAttempt);
    }

    /** Call after a partition of {@code stage} has been lost or has come back. */
    void markAvailabilityChanged(StageRun stage) {
        if (!stage.isCompleted) {
            return;
        }
        boolean affectsWideReaders =
                stage.missingIndexes.nextSetBit(stage.missingIndexes.nextSetBit(0) + 1) < 0;
        for (StageRun consumer : stage.consumers) {
            if (!consumer.attempts.isEmpty() && (affectsWideReaders || consumer.hasNarrowInput())) {
                affectedStages.add(consumer);
            }
        }
    }

    /** Takes blocked attempts out of the load, which guarantees that a rebuild can be leased. */
    void updateBlockedAttempts() {
        for (StageRun stage : affectedStages) {
            for (Attempt attempt : stage.attempts) {
                setBlocked(
                        attempt,
                        !attempt.hasFetchedInputs && stage.isInputMissing(attempt.partition));
            }
        }
        affectedStages.clear();
    }

    private void setBlocked(Attempt attempt, boolean isBlocked) {
        if (attempt.isBlocked != isBlocked) {
            attempt.isBlocked = isBlocked;
            attempt.progressMicros = outbox.getNowMicros();
            attempt.partition.stage.job.load += isBlocked ? -1 : 1;
            fleet.addLoad(attempt.worker, isBlocked ? -1 : 1);
        }
    }
}
