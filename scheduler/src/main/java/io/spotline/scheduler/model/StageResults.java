package io.spotline.scheduler.model;

import io.spotline.plan.BucketSample;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.StageCompleted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums over the partitions of one stage that have a result. */
public final class StageResults {
    private final StageRun stage;
    private final SortedMap<Integer, Long> heavyBytesByBucket = new TreeMap<>();

    /** The sums of the files' largest buckets. The completion record has only their maximum. */
    private final SortedMap<Integer, Long> largestBytesByBucket = new TreeMap<>();

    /**
     * The tasks whose runs cover all positions, until the stage completes. They count as results.
     */
    private Map<Task, List<Piece>> runsByTask = new HashMap<>();

    /** Null before the first sampled file, and once the completion record has the heavy buckets. */
    private @Nullable BucketSample bucketSample;

    public final StageSideOutput sideOutput;

    public int count;
    public long rawBytes;
    public long storedBytes;
    public long computeMicros;
    public long maxTaskMicros;
    public long spilledBytes;

    /** The recent mean of the task times that running attempts predict; 0 without a report. */
    public double forecastTaskMicros;

    StageResults(StageRun stage) {
        this.stage = stage;
        sideOutput = new StageSideOutput(stage);
    }

    /** Fixes the digest and the sizes of {@code partition}, which has no result yet. */
    public void recordResult(Partition partition, PartitionInfo info) {
        withdrawRuns(partition.task);
        partition.setResult(info);
        maxTaskMicros = Math.max(maxTaskMicros, info.getComputeMicros());
        addSpilledBytes(info.getSpilledBytes());
        addHeavyBuckets(info.getHeavyBucketsList());
        addLargestBucket(info.getLargestBucket(), 1);
        addSample(partition, info.getSampledBucketBytesList(), 1);
        addFile(partition, 1);
        countResult();
    }

    /** Replaces the lost result of a nondeterministic {@code partition}, which nothing has read. */
    public void replaceResult(Partition partition, PartitionInfo info) {
        addFile(partition, -1);
        count--;
        // The second execution has been counted as recomputed.
        recordResult(partition, info.toBuilder().setComputeMicros(partition.computeMicros).build());
    }

    public void addSpilledBytes(long byteCount) {
        spilledBytes += byteCount;
    }

    /** Counts {@code runs} as the result of {@code task}, instead of earlier ones. */
    public void recordRuns(Task task, List<Piece> runs) {
        withdrawRuns(task);
        if (!runs.isEmpty()) {
            runsByTask.put(task, runs);
            maxTaskMicros =
                    Math.max(
                            maxTaskMicros, runs.stream().mapToLong(run -> run.computeMicros).sum());
            runs.forEach(run -> addRun(run, 1));
            countResult();
        }
    }

    /** Returns the runs of {@code task} that no longer count as its result. */
    public List<Piece> withdrawRuns(Task task) {
        List<Piece> runs = runsByTask.isEmpty() ? null : runsByTask.remove(task);
        if (runs == null) {
            return List.of();
        }
        runs.forEach(run -> addRun(run, -1));
        count--;
        return runs;
    }

    /** Returns the runs that are the result of {@code task}, if any. */
    public List<Piece> getRuns(Task task) {
        return runsByTask.getOrDefault(task, List.of());
    }

    /**
     * Returns the partitions and runs that are results, in the order of their tasks and positions.
     * An unloaded stage has none.
     */
    public List<Partition> listFiles() {
        List<Partition> files = new ArrayList<>();
        for (Partition partition : stage.getLoadedPartitions()) {
            files.addAll(partition.hasResult ? List.of(partition) : getRuns(partition.task));
        }
        return files;
    }

    private void addRun(Piece run, int sign) {
        addFile(run, sign);
        addLargestBucket(run.largestBucket, sign);
        addSample(run, run.sampledBucketBytes, sign);
        stage.addPieceMicros(-sign * run.computeMicros);
    }

    private void addSample(Partition file, List<Long> sampledBucketBytes, int sign) {
        if (!sampledBucketBytes.isEmpty() && !stage.progress.isCompletionProposed) {
            if (bucketSample == null) {
                bucketSample = new BucketSample(stage.layout);
            }
            bucketSample.addFile(file.task.index, file.rawBytes, sampledBucketBytes, sign);
        }
    }

    private void addFile(Partition file, int sign) {
        sideOutput.addFile(file, sign);
        addSizes(sign * file.rawBytes, sign * file.storedBytes, sign * file.computeMicros);
    }

    private void addSizes(long fileRawBytes, long fileStoredBytes, long taskMicros) {
        rawBytes += fileRawBytes;
        storedBytes += fileStoredBytes;
        long slotMicros = stage.demand.coreCount() * taskMicros;
        computeMicros += slotMicros;
        stage.job.writtenBytes += stage.isSink() ? 0 : fileStoredBytes;
        stage.job.usefulMicros += slotMicros;
    }

    /** Counts all results of {@code record} for an unloaded stage that has none. */
    void recordResults(StageCompleted record) {
        for (int row = 0; row < record.getDigestsCount(); row++) {
            maxTaskMicros = Math.max(maxTaskMicros, record.getComputeMicros(row));
            addSizes(
                    record.getRawBytes(row),
                    record.getStoredBytes(row),
                    record.getComputeMicros(row));
            countResult();
        }
    }

    private void countResult() {
        if (++count == stage.partitions.size()) {
            stage.job.advancedStages.add(stage);
        }
    }

    /** Takes over the sums that {@code record} holds only for the whole stage. */
    public void adoptTotals(StageCompleted record) {

        runsByTask = new HashMap<>(runsByTask);
        stage.trimAttempts();
        spilledBytes = record.getSpilledBytes();
        bucketSample = null;
        largestBytesByBucket.clear();
        largestBytesByBucket.put(0, record.getMaxBucketBytes());
        heavyBytesByBucket.clear();
        addHeavyBuckets(record.getHeavyBucketsList());
        if (record.hasSideOutput()) {
            sideOutput.adoptTotal(record);
            stage.getLoadedPartitions().forEach(Partition::clearSideOutput);
        }
    }

    /** Returns the fraction of the tasks that have a result. */
    public double getFinishedFraction() {
        return count == 0 ? 0 : (double) count / stage.partitions.size();
    }

    public double getMeanTaskMicros() {
        return count == 0 ? 0 : (double) computeMicros / stage.demand.coreCount() / count;
    }

    /** Returns the stage's size, extrapolated from the partitions that have a result. */
    public double estimateStoredBytes() {
        return count == 0 ? 0 : (double) storedBytes / count * stage.partitions.size();
    }

    public List<HeavyBucket> listHeavyBuckets() {
        if (bucketSample != null) {
            return bucketSample.listHeavyBuckets();
        }
        return heavyBytesByBucket.entrySet().stream()
                .map(
                        entry ->
                                HeavyBucket.newBuilder()
                                        .setBucketIndex(entry.getKey())
                                        .setRawBytes(entry.getValue())
                                        .build())
                .toList();
    }

    /** Returns a lower bound of the raw size of the stage's largest bucket. */
    public long findMaxBucketBytes() {
        return largestBytesByBucket.values().stream().reduce(0L, Math::max);
    }

    private void addLargestBucket(HeavyBucket bucket, int sign) {
        largestBytesByBucket.merge(bucket.getBucketIndex(), sign * bucket.getRawBytes(), Long::sum);
    }

    private void addHeavyBuckets(List<HeavyBucket> buckets) {
        for (HeavyBucket bucket : buckets) {
            heavyBytesByBucket.merge(bucket.getBucketIndex(), bucket.getRawBytes(), Long::sum);
        }
    }

    void recordForecast(long taskMicros) {
        forecastTaskMicros +=
                ((double) taskMicros - forecastTaskMicros) * (forecastTaskMicros == 0 ? 1 : 0.1);
    }
}
