package io.spotline.plan;

import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.StageLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates the heavy buckets of a stage. Each task reports the exact size of every {@code
 * stride}-th bucket, so the sums over a task's runs equal those of its undivided partition. See
 * journal/runs.md.
 *
 * <p>The estimate fixes the layout of a join, and therefore its output bytes.
 */
public final class BucketSample {
    private static final int MIN_TASKS_PER_BUCKET = 64;
    private static final int MIN_MEAN_MULTIPLE = 4;

    private final int stride;
    private final long[] sampledBytesByBucket;

    /** The whole size of the files that have reported the buckets at each offset. */
    private final long[] fileBytesByOffset;

    /** {@code layout} has a positive {@code bucket_sample_stride}. */
    public BucketSample(StageLayout layout) {
        stride = layout.getBucketSampleStride();
        sampledBytesByBucket = new long[layout.getBucketCount()];
        fileBytesByOffset = new long[stride];
    }

    static int chooseStride(int taskCount) {
        return Math.max(1, Integer.highestOneBit(taskCount / MIN_TASKS_PER_BUCKET));
    }

    /**
     * Returns the {@code PartitionInfo.sampled_bucket_bytes} of a file of task {@code taskIndex}.
     */
    public static List<Long> selectSizes(
            long[] rawBytesByBucket, int bucketCount, int stride, int taskIndex) {
        List<Long> sizes = new ArrayList<>(bucketCount / stride);
        for (int index = computeOffset(stride, taskIndex); index < bucketCount; index += stride) {
            sizes.add(rawBytesByBucket[index]);
        }
        return sizes;
    }

    /**
     * Each aligned group of {@code stride} tasks reports every bucket once. The groups have
     * pseudorandom rotations, so that a key that recurs with a period of tasks is found too.
     */
    private static int computeOffset(int stride, int taskIndex) {
        long hash = (taskIndex / stride) * 0x9e3779b97f4a7c15L;
        hash = (hash ^ (hash >>> 32)) * 0xd6e8feb86659fd93L;
        return (taskIndex + (int) (hash >>> 40)) % stride;
    }

    /** Adds a partition or a run of task {@code taskIndex}, or removes it if {@code sign} is -1. */
    public void addFile(int taskIndex, long rawBytes, List<Long> sampledBucketBytes, int sign) {
        int offset = computeOffset(stride, taskIndex);
        fileBytesByOffset[offset] += sign * rawBytes;
        for (int index = 0; index < sampledBucketBytes.size(); index++) {
            sampledBytesByBucket[offset + index * stride] += sign * sampledBucketBytes.get(index);
        }
    }

    /**
     * Extrapolates each bucket's share of the files that have reported it. The returned sizes add
     * up to at most the stage's size, which bounds the number of tasks that a join gains.
     */
    public List<HeavyBucket> listHeavyBuckets() {
        int bucketCount = sampledBytesByBucket.length;
        double[] heavyShares = new double[bucketCount];
        double shareSum = 0;
        for (int index = 0; index < bucketCount; index++) {
            double share =
                    (double) sampledBytesByBucket[index]
                            / (double) Math.max(1, fileBytesByOffset[index % stride]);
            heavyShares[index] = share * bucketCount >= MIN_MEAN_MULTIPLE ? share : 0;
            shareSum += heavyShares[index];
        }
        double bytesPerShare =
                (double) Arrays.stream(fileBytesByOffset).sum() / Math.max(1, shareSum);
        List<HeavyBucket> buckets = new ArrayList<>();
        for (int index = 0; index < bucketCount; index++) {
            if (heavyShares[index] > 0) {
                buckets.add(
                        HeavyBucket.newBuilder()
                                .setBucketIndex(index)
                                .setRawBytes((long) (heavyShares[index] * bytesPerShare))
                                .build());
            }
        }
        return buckets;
    }
}
