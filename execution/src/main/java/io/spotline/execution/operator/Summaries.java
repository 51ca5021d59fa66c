package io.spotline.execution.operator;

import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.OrderEncoders;
import io.spotline.plan.PartitionCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes and reads the summary bucket: record counts for an index, and key samples for a sort. */
public final class Summaries {
    // A truncated key is still a valid bucket boundary.
    private static final int MAX_SAMPLE_KEY_BYTES = 256;
    private static final int TARGET_STAGE_SAMPLE_COUNT = 1 << 16;

    /**
     * What one consumer needs from each partition.
     *
     * @param sortKey the key to sample, or null for only the record count
     */
    public record Definition<T>(
            int summaryId, String operatorName, @Nullable KeyDefinition<?, T> sortKey) {}

    /** The record count of a partition, and equally spaced samples of its encoded sort keys. */
    private record Summary(int summaryId, long recordCount, List<byte[]> keys) {}

    private record Sample(byte[] key, double weight) {}

    private Summaries() {}

    /** Samples every n-th record, and doubles n whenever the samples reach their limit. */
    static final class Collector<T> {
        private final TaskContext task;
        private final Definition<T> definition;
        private final int maxSampleCount;
        private final List<byte[]> keys = new ArrayList<>();
        private long interval = 1;

        Collector(TaskContext task, Definition<T> definition) {
            this.task = task;
            this.definition = definition;
            int taskCount = task.getTask().getLayout().getTaskCount();
            this.maxSampleCount = 2 * Math.clamp(TARGET_STAGE_SAMPLE_COUNT / 2 / taskCount, 8, 512);
        }

        boolean samplesKeys() {
            return definition.sortKey() != null;
        }

        void offerRecord(long recordIndex, T record) {
            if ((recordIndex & interval - 1) != 0 || definition.sortKey() == null) {
                return;
            }
            try {
                keys.add(encodeKey(definition.sortKey(), record));
            } catch (Throwable cause) {
                throw task.recordOperatorFailure(definition.operatorName(), record, cause);
            }
            if (keys.size() == maxSampleCount) {
                for (int index = 0; index < maxSampleCount / 2; index++) {
                    keys.set(index, keys.get(2 * index));
                }
                keys.subList(maxSampleCount / 2, maxSampleCount).clear();
                interval *= 2;
            }
        }

        void writeSummary(long recordCount, ByteWriter writer) {
            getSummaryCodec()
                    .encode(writer, new Summary(definition.summaryId(), recordCount, keys));
        }

        private static <K, T> byte[] encodeKey(KeyDefinition<K, T> key, T record) {
            ByteWriter writer = new ByteWriter();
            OrderEncoders.getEncoder(key.keyType())
                    .encode(writer, KeyDefinition.requireKey(key.getKey().apply(record)));
            return Arrays.copyOf(
                    writer.getBuffer(), Math.min(writer.getPosition(), MAX_SAMPLE_KEY_BYTES));
        }
    }

    /** Returns the reader of a one-task stage that turns key samples into ascending quantiles. */
    public static StageReader<byte[]> createQuantileReader(int summaryId) {
        return (context, output) -> {
            List<Sample> samples = new ArrayList<>();
            readSummaries(
                    context,
                    summaryId,
                    summary -> {
                        double weight = (double) summary.recordCount() / summary.keys().size();
                        summary.keys().forEach(key -> samples.add(new Sample(key, weight)));
                    });
            samples.sort(Comparator.comparing(Sample::key, Arrays::compareUnsigned));
            // The range shuffle has about as many tasks as the sampled stage, and so these buckets.
            int sampledTaskCount = context.task().getTask().getInputs(0).getEndPartition();
            int quantileCount =
                    Math.min(samples.size(), PartitionCounts.chooseBucketCount(sampledTaskCount));
            double totalWeight = samples.stream().mapToDouble(Sample::weight).sum();
            double cumulativeWeight = 0;
            int quantileIndex = 0;
            for (Sample sample : samples) {
                cumulativeWeight += sample.weight();
                while (quantileIndex < quantileCount
                        && quantileIndex * totalWeight / quantileCount < cumulativeWeight) {
                    output.emit(sample.key());
                    quantileIndex++;
                }
            }
        };
    }

    static List<byte[]> readQuantiles(OperatorContext context) {
        List<byte[]> quantiles = new ArrayList<>();
        RecordCollector.readSideInput(context, Codecs.getCodec(byte[].class), quantiles::add);
        return quantiles;
    }

    static long countRecordsBefore(OperatorContext context, int summaryId, int partitionIndex) {
        List<Long> counts = new ArrayList<>();
        readSummaries(context, summaryId, summary -> counts.add(summary.recordCount()));
        return counts.subList(0, partitionIndex).stream().mapToLong(Long::longValue).sum();
    }

    private static void readSummaries(
            OperatorContext context, int summaryId, Consumer<Summary> consumer) {
        RecordCollector.readSideInput(
                context,
                getSummaryCodec(),
                summary -> {
                    if (summary.summaryId() == summaryId) {
                        consumer.accept(summary);
                    }
                });
    }

    private static Codec<Summary> getSummaryCodec() {
        return Codecs.getCodec(Summary.class);
    }
}
