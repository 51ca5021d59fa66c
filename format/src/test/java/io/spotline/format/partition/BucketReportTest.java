package io.spotline.format.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.PartitionInfo;
import org.junit.jupiter.api.Test;

class BucketReportTest {
    @Test
    void reportsTheLargestBucketOfASmallFileWithoutTheSummary() {
        PartitionInfo.Builder info =
                BucketReport.HEAVY_BUCKETS.describeBuckets(new long[] {1, 8, 50}, 9);

        assertThat(info.getHeavyBucketsList()).isEmpty();
        assertThat(info.getLargestBucket())
                .isEqualTo(HeavyBucket.newBuilder().setBucketIndex(1).setRawBytes(8).build());
    }
}
