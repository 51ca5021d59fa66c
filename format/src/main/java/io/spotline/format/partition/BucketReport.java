package io.spotline.format.partition;

import io.spotline.plan.BucketSample;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.PartitionInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the bucket sizes that the {@link PartitionInfo} of a file of task {@code taskIndex} has.
 *
 * @param sampleStride the stride of a {@link BucketSample}, or 0 for the buckets that are much
 *     larger than the file's mean, by which a job of release 0.1.0 or 0.2.0 divides its joins
 */
public record BucketReport(int sampleStride, int taskIndex) {
    public static final BucketReport HEAVY_BUCKETS = new BucketReport(0, 0);

    private static final int MIN_MEAN_MULTIPLE = 4;
    private static final long MIN_BYTES = 4 << 10;
    private static final int MAX_COUNT = 64;

    /** {@code rawBytesByBucket} ends with the summary bucket, which is never selected. */
    PartitionInfo.Builder describeBuckets(long[] rawBytesByBucket, long rawBytes) {
        PartitionInfo.Builder info = PartitionInfo.newBuilder();
        int bucketCount = rawBytesByBucket.length - 1;
        for (int index = 0; bucketCount > 1 && index < bucketCount; index++) {
            if (rawBytesByBucket[index] > info.getLargestBucketOrBuilder().getRawBytes()) {
                info.getLargestBucketBuilder()
                        .setBucketIndex(index)
                        .setRawBytes(rawBytesByBucket[index]);
            }
        }
        return sampleStride == 0
                ? info.addAllHeavyBuckets(selectHeavyBuckets(rawBytesByBucket, rawBytes))
                : info.addAllSampledBucketBytes(
                        BucketSample.selectSizes(
                                rawBytesByBucket,
                                rawBytesByBucket.length - 1,
                                sampleStride,
                                taskIndex));
    }

    private static List<HeavyBucket> selectHeavyBuckets(long[] rawBytesByBucket, long rawBytes) {
        int bucketCount = rawBytesByBucket.length - 1;
        long minBytes = Math.max(MIN_BYTES, MIN_MEAN_MULTIPLE * rawBytes / bucketCount);
        List<HeavyBucket> buckets = new ArrayList<>();
        for (int index = 0; index < bucketCount; index++) {
            if (rawBytesByBucket[index] >= minBytes) {
                buckets.add(
                        HeavyBucket.newBuilder()
                                .setBucketIndex(index)
                                .setRawBytes(rawBytesByBucket[index])
                                .build());
            }
        }
        buckets.sort(Comparator.comparingLong(HeavyBucket::getRawBytes).reversed());
        return List.copyOf(buckets.subList(0, Math.min(buckets.size(), MAX_COUNT)));
    }
}
