package io.spotline.testbed.load;

import io.spotline.protocol.message.PartitionKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** What the workers of a {@link LoadGenerator} observe of the leader. Thread-safe. */
public final class LoadRecorder {
    private final Map<Integer, BitSet> finishedIndexesByStage = new HashMap<>();
    private final Map<Integer, BitSet> inheritedIndexesByStage = new HashMap<>();
    private final List<Long> idleNanos = new ArrayList<>();
    private final List<Long> leaseNanos = new ArrayList<>();
    private final List<Long> barrierNanos = new ArrayList<>();
    private int registeredWorkerCount;
    private int stageIndex;
    private long completionCount;
    private long transferCount;
    private long duplicateCount;
    private long rerunCount;
    private long lastCompletionNanos;
    private long leaderEpoch;
    private long killedEpoch;
    private long killNanos;
    private OptionalDouble resumptionSeconds = OptionalDouble.empty();

    /**
     * The figures so far.
     *
     * @param stageIndex the highest stage of which a task was leased
     * @param duplicateCount leases of tasks that had already succeeded, which includes speculative
     *     leases that cross a completion
     * @param rerunCount those of tasks that had succeeded before a new leader's first lease
     * @param idleP99Millis from a free slot to the start of its next task of the same stage
     * @param leaseP99Millis from a completion to the worker's next lease of the same stage; a
     *     queued task hides this delay from the slot
     * @param barrierMedianMillis from a stage's last completion to the next stage's first lease
     * @param resumptionSeconds from the kill of a leader to the first lease of its successor
     */
    public record Summary(
            int stageIndex,
            long completionCount,
            long transferCount,
            long duplicateCount,
            long rerunCount,
            double idleP99Millis,
            double leaseP99Millis,
            double barrierMedianMillis,
            OptionalDouble resumptionSeconds) {}

    synchronized void addRegisteredWorkers(int workerCount) {
        registeredWorkerCount += workerCount;
    }

    synchronized void recordLease(PartitionKey key, long epoch) {
        long nowNanos = System.nanoTime();
        leaderEpoch = Math.max(leaderEpoch, epoch);
        if (killedEpoch != 0 && epoch > killedEpoch && resumptionSeconds.isEmpty()) {
            resumptionSeconds = OptionalDouble.of((nowNanos - killNanos) / 1e9);
            finishedIndexesByStage.forEach(
                    (index, indexes) ->
                            inheritedIndexesByStage.put(index, (BitSet) indexes.clone()));
        }
        if (key.getStageIndex() > stageIndex) {
            stageIndex = key.getStageIndex();
            barrierNanos.add(nowNanos - lastCompletionNanos);
        }
        if (getFinishedIndexes(key).get(key.getPartitionIndex())) {
            duplicateCount++;
            BitSet inheritedIndexes = inheritedIndexesByStage.get(key.getStageIndex());
            if (inheritedIndexes != null && inheritedIndexes.get(key.getPartitionIndex())) {
                rerunCount++;
            }
        }
    }

    synchronized void recordCompletion(PartitionKey key) {
        getFinishedIndexes(key).set(key.getPartitionIndex());
        completionCount++;
        lastCompletionNanos = System.nanoTime();
    }

    private BitSet getFinishedIndexes(PartitionKey key) {
        return finishedIndexesByStage.computeIfAbsent(key.getStageIndex(), _ -> new BitSet());
    }

    synchronized void recordTransfer() {
        transferCount++;
    }

    synchronized void recordIdleTime(long nanos) {
        idleNanos.add(nanos);
    }

    synchronized void recordLeaseDelay(long nanos) {
        leaseNanos.add(nanos);
    }

    /** Call just before killing the leader. */
    public synchronized void recordLeaderKill() {
        killedEpoch = leaderEpoch;
        killNanos = System.nanoTime();
    }

    public synchronized int getRegisteredWorkerCount() {
        return registeredWorkerCount;
    }

    public synchronized int getStageIndex() {
        return stageIndex;
    }

    public synchronized long getCompletionCount() {
        return completionCount;
    }

    public synchronized Summary createSummary() {
        return new Summary(
                stageIndex,
                completionCount,
                transferCount,
                duplicateCount,
                rerunCount,
                computePercentileMillis(idleNanos, 0.99),
                computePercentileMillis(leaseNanos, 0.99),
                computePercentileMillis(barrierNanos, 0.5),
                resumptionSeconds);
    }

    private static double computePercentileMillis(List<Long> nanos, double share) {
        nanos.sort(null);
        return nanos.isEmpty() ? 0 : nanos.get((int) (share * nanos.size())) / 1e6;
    }
}
