package io.spotline.execution.operator;

import io.spotline.execution.shuffle.RangeBoundaries;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.column.Schema;
import io.spotline.protocol.message.StageLayout;
import java.util.SplittableRandom;

/** The map sides of the shuffles that pass on every record. */
public final class ShuffleOutputs {
    // 2^64 divided by the golden ratio: its multiples fill every range of buckets evenly.
    private static final long GOLDEN_INCREMENT = 0x9e3779b97f4a7c15L;

    private ShuffleOutputs() {}

    public static <K, T> OutputFactory<T> createHashOutput(KeyDefinition<K, T> key) {
        return context ->
                context.specializeTemplate(
                        HashOutput.class,
                        context,
                        key.describeEntries(),
                        KeyEncoder.createEncoder(context, key),
                        Codecs.getCodec(key.recordType()));
    }

    /** The side input is the output of {@link Summaries#createQuantileReader}. */
    public static <K, T> OutputFactory<T> createRangeOutput(KeyDefinition<K, T> key) {
        return context -> {
            StageLayout layout = context.task().getTask().getLayout();
            RangeBoundaries boundaries =
                    new RangeBoundaries(
                            key.getLayout(),
                            context.getSharedTable(key, () -> Summaries.readQuantiles(context)),
                            layout.getBucketCount(),
                            (double) context.task().getPartitionIndex() / layout.getTaskCount());
            return context.specializeTemplate(
                    RangeOutput.class,
                    context,
                    key.describeEntries(),
                    KeyEncoder.createEncoder(context, key),
                    Codecs.getCodec(key.recordType()),
                    boundaries);
        };
    }

    /** Writes plain records, to buckets that depend only on their positions. */
    public static <T> OutputFactory<T> createRepartitionOutput(Class<T> type) {
        return context -> {
            Codec<T> codec = Codecs.getCodec(type);
            ByteWriter writer = new ByteWriter();
            return new BucketOutput<>(context, Schema.describeCodec(type)) {
                private long hash =
                        new SplittableRandom(context.task().getPartitionIndex()).nextLong();

                @Override
                public boolean passesRecordsToJobCode() {
                    return false;
                }

                @Override
                public void emit(T record) {
                    context.task().recordActivity();
                    try {
                        writer.setPosition(0);
                        codec.encode(writer, requireRecord(record));
                        ByteWriter.checkRecordSize(writer.getPosition());
                        hash += GOLDEN_INCREMENT;
                        buckets.appendRecord(
                                buckets.findBucket(hash),
                                writer.getBuffer(),
                                0,
                                writer.getPosition());
                    } catch (Throwable cause) {
                        throw context.recordFailure(record, cause);
                    }
                }
            };
        };
    }
}
