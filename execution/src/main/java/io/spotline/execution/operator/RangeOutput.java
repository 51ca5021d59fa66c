package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.RangeBoundaries;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import io.spotline.format.column.Schema;

/**
 * Passes every record to the bucket of its sort key's range. A {@link ClassSpecializer} template.
 */
final class RangeOutput<T> extends BucketOutput<T> {
    private final KeyEncoder<?, T> keyEncoder;
    private final Codec<T> codec;
    private final RangeBoundaries boundaries;

    RangeOutput(
            OperatorContext context,
            Schema schema,
            KeyEncoder<?, T> keyEncoder,
            Codec<T> codec,
            RangeBoundaries boundaries) {
        super(context, schema);
        this.keyEncoder = keyEncoder;
        this.codec = codec;
        this.boundaries = boundaries;
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            EntryBuilder entry = keyEncoder.encodeKeyOf(requireRecord(record));
            codec.encode(entry.beginValue(), record);
            entry.endValue();
            buckets.appendEntry(boundaries.findBucket(entry), entry);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }
}
