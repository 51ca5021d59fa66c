package io.spotline.scheduler;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Drains the workers that the jobs cannot use. {@link WorkerLifecycle} releases them afterwards.
 */
final class WorkerRetirement {
    /** An attempt is new for this share of its stage's mean task time. */
    private static final double NEW_ATTEMPT_SHARE = 0.1;

    private final Fleet fleet;
    private final Attempts attempts;
    private final Outbox outbox;
    private final WorkerLifecycle lifecycle;

    WorkerRetirement(SchedulerParts parts, WorkerLifecycle lifecycle) {
        fleet = parts.fleet;
        attempts = parts.attempts;
        outbox = parts.outbox;
        this.lifecycle = lifecycle;
    }

    /** Starts or withdraws drains, so that {@code targetCount} workers do not drain. */
    void adjustRetirements(int targetCount) {
        int excessCount = fleet.getWorkersByLoad().size() - targetCount;
        if (excessCount > 0) {
            retireWorkers(excessCount);
            return;
        }
        fleet.getDrainingWorkers().stream()
                .filter(worker -> worker.isRetiring && !worker.isReleased)
                .limit(-excessCount)
                .toList()
                .forEach(fleet::withdrawRetirement);
    }

    /** Takes the emptiest workers of the largest pools, so that copies can still span pools. */
    private void retireWorkers(int count) {
        Map<String, Deque<WorkerState>> candidatesByPool = new TreeMap<>();
        fleet.getWorkersByLoad().stream()
                .sorted(Comparator.comparingLong(worker -> worker.storedBytes))
                .forEach(
                        worker ->
                                candidatesByPool
                                        .computeIfAbsent(worker.pool, _ -> new ArrayDeque<>())
                                        .add(worker));
        for (int retiredCount = 0; retiredCount < count; ) {
            WorkerState worker =
                    Collections.max(candidatesByPool.values(), Comparator.comparingInt(Deque::size))
                            .poll();
            if (worker == null) {
                return;
            }
            if (worker.partitions.stream().allMatch(WorkerRetirement::canOutliveHolder)) {
                worker.isRetiring = true;
                fleet.markDraining(worker, outbox.getNowMicros());
                lifecycle.evacuateWorker(worker);
                retiredCount++;
            }
        }
    }

    /** The replicator makes no copies of a stage whose copy count is 0. */
    private static boolean canOutliveHolder(Partition partition) {
        return partition.stage.copyCount > 0 || partition.countSafeHolders() > 1;
    }

    /** Cancels the attempts of {@code stages} that retiring workers have only just started. */
    void cancelNewAttempts(List<StageRun> stages) {
        fleet.getDrainingWorkers().stream()
                .filter(worker -> worker.isRetiring)
                .flatMap(worker -> worker.attemptsById.values().stream())
                .filter(attempt -> stages.contains(attempt.partition.stage) && isNew(attempt))
                .toList()
                .forEach(attempts::cancelAttempt);
    }

    private boolean isNew(Attempt attempt) {
        return attempt.hasStarted
                && outbox.getNowMicros() - attempt.progressMicros
                        < NEW_ATTEMPT_SHARE * attempt.partition.stage.getMeanTaskMicros();
    }
}
