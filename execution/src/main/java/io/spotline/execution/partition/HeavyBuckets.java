package io.spotline.execution.partition;

import io.spotline.protocol.message.HeavyBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Selects the buckets of a partition that are much larger than its mean. */
final class HeavyBuckets {
    private static final int MIN_MEAN_MULTIPLE = 4;
    private static final long MIN_BYTES = 4 << 10;
    private static final int MAX_COUNT = 64;

    private HeavyBuckets() {}

    /** {@code rawBytesByBucket} ends with the summary bucket, which is never selected. */
    static List<HeavyBucket> selectBuckets(long[] rawBytesByBucket, long rawBytes) {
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
