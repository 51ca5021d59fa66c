package io.spotline.scheduler.fleet;

import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.membership.WorkerLifecycle;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Drains the workers that the jobs cannot use. {@link WorkerLifecycle} releases them afterwards.
 */
public final class WorkerRetirement {
    /** An attempt is new for this fraction of its stage's mean task time. */
    private static final double NEW_ATTEMPT_FRACTION = 0.1;

    /** Workers start to retire while less than this fraction of the fleet drains. */
    private static final double WAVE_FRACTION = 0.15;

    private final Fleet fleet;
    private final Attempts attempts;
    private final Outbox outbox;
    private final WorkerLifecycle lifecycle;

    public WorkerRetirement(
            Fleet fleet, Attempts attempts, WorkerLifecycle lifecycle, Outbox outbox) {
        this.fleet = fleet;
        this.attempts = attempts;
        this.lifecycle = lifecycle;
        this.outbox = outbox;
    }

    /** Starts or withdraws drains, so that {@code targetCount} workers do not drain. */
    void adjustRetirements(int targetCount, Predicate<WorkerState> isDispensable) {
        retireUnusableWorkers(_ -> true);
        changeRetirements(
                _ -> true, (int) streamUsableWorkers().count() - targetCount, isDispensable);
    }

    private Stream<WorkerState> streamUsableWorkers() {
        return fleet.getWorkersByLoad().stream().filter(worker -> !worker.needsReplacement);
    }

    /** A healthy one with data stays, because all workers may have lost the store for a while. */
    private void retireUnusableWorkers(Predicate<WorkerState> filter) {
        retireWorkers(
                fleet.getWorkerCount(),
                filter.and(worker -> worker.needsReplacement && worker.getUsedBytes() == 0));
        // A quarantine has evacuated its worker already.
        fleet.getWorkers().stream()
                .filter(filter)
                .filter(
                        worker ->
                                worker.needsReplacement
                                        && !worker.isHealthy()
                                        && !worker.isDraining)
                .forEach(worker -> fleet.markRetiring(worker, outbox.getNowMicros()));
    }

    /**
     * Like {@link #adjustRetirements}, for each pool of {@code targetsByPool}. Draining workers are
     * billed but idle, so they retire in waves, and return while a job rebuilds data.
     */
    void adjustPoolRetirements(
            Map<String, Integer> targetsByPool,
            Collection<JobRun> jobs,
            boolean isWaitingForStore,
            Predicate<WorkerState> isDispensable) {
        if (jobs.stream()
                .anyMatch(job -> job.runningStages.stream().anyMatch(StageRun::isCompleted))) {
            changeRetirements(_ -> true, -fleet.getWorkerCount(), isDispensable);
            return;
        }
        retireUnusableWorkers(worker -> targetsByPool.containsKey(worker.pool));
        Map<String, Integer> excessCountsByPool = new TreeMap<>();
        targetsByPool.forEach((pool, targetCount) -> excessCountsByPool.put(pool, -targetCount));
        streamUsableWorkers()
                .forEach(
                        worker ->
                                excessCountsByPool.computeIfPresent(
                                        worker.pool, (_, count) -> count + 1));
        int excessCount =
                excessCountsByPool.values().stream().mapToInt(count -> Math.max(0, count)).sum();
        // Workers that wait for the store are idle anyway.
        double waveCount =
                (isWaitingForStore ? 1 : WAVE_FRACTION) * fleet.getWorkerCount()
                        - fleet.getDrainingWorkers().size();
        double waveFraction =
                excessCount == 0
                                || waveCount <= 0
                                || jobs.stream().anyMatch(WorkerRetirement::isRecovering)
                        ? 0
                        : Math.min(1, waveCount / excessCount);
        excessCountsByPool.forEach(
                (pool, count) ->
                        changeRetirements(
                                worker -> worker.pool.equals(pool),
                                count > 0 ? (int) Math.ceil(waveFraction * count) : count,
                                isDispensable));
    }

    /** Returns whether {@code job} has protected files that are lost, or await decoding. */
    private static boolean isRecovering(JobRun job) {
        return job.retainedStages.stream()
                .filter(
                        stage ->
                                stage.copies.grid != null
                                        && (stage.isFrontier() || stage.copies.targetCount > 0))
                .flatMap(StageRun::streamFiles)
                .anyMatch(
                        file ->
                                file.hasResult
                                        && file.holders.isEmpty()
                                        && (file.isAvailable() || file.isRequired()));
    }

    /** A negative {@code excessCount} withdraws drains. */
    private void changeRetirements(
            Predicate<WorkerState> filter, int excessCount, Predicate<WorkerState> isDispensable) {
        if (excessCount > 0) {
            retireWorkers(
                    excessCount, filter.and(isDispensable).and(worker -> !worker.needsReplacement));
            return;
        }
        fleet.getDrainingWorkers().stream()
                .filter(filter)
                .filter(
                        worker ->
                                worker.isRetiring && !worker.isReleased && !worker.needsReplacement)
                .limit(-excessCount)
                .toList()
                .forEach(fleet::withdrawRetirement);
    }

    /** Takes the emptiest workers of the largest pools, so that copies can still span pools. */
    private void retireWorkers(int count, Predicate<WorkerState> isDispensable) {
        ShardMargins margins = new ShardMargins();
        Map<String, Deque<WorkerState>> candidatesByPool = new TreeMap<>();
        fleet.getWorkersByLoad().stream()
                .filter(isDispensable)
                .sorted(Comparator.comparingLong(worker -> worker.storedBytes))
                .forEach(
                        worker ->
                                candidatesByPool
                                        .computeIfAbsent(worker.pool, _ -> new ArrayDeque<>())
                                        .add(worker));
        for (int retiredCount = 0; retiredCount < count && !candidatesByPool.isEmpty(); ) {
            WorkerState worker =
                    Collections.max(candidatesByPool.values(), Comparator.comparingInt(Deque::size))
                            .poll();
            if (worker == null) {
                return;
            }
            if (worker.partitions.stream().allMatch(WorkerRetirement::canOutliveHolder)
                    && margins.tryWithdrawRelay(worker)) {
                fleet.markRetiring(worker, outbox.getNowMicros());
                lifecycle.evacuateWorker(worker);
                retiredCount++;
            }
        }
    }

    /** Under a policy without copies, the replicator moves no data. */
    private static boolean canOutliveHolder(Partition partition) {
        return partition.stage.job.policy.makesCopies()
                || partition.stage.job.isEndDelayed
                || partition.getTargetCopyCount() > 0
                || partition.countSafeHolders() > 1;
    }

    /** Cancels the attempts of {@code stages} that retiring workers have only just started. */
    void cancelNewAttempts(List<StageRun> stages) {
        fleet.getDrainingWorkers().stream()
                .filter(worker -> worker.isRetiring)
                .flatMap(worker -> worker.attemptsById.values().stream())
                .filter(attempt -> stages.contains(attempt.task.stage) && isNew(attempt))
                .toList()
                .forEach(attempts::cancelAttempt);
    }

    private boolean isNew(Attempt attempt) {
        return attempt.hasStarted
                && outbox.getNowMicros() - attempt.progressMicros
                        < NEW_ATTEMPT_FRACTION * attempt.task.stage.results.getMeanTaskMicros();
    }
}
