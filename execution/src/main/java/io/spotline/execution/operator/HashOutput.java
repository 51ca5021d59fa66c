package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import io.spotline.format.column.Schema;

/** Passes every record to the bucket of its key's hash. A {@link ClassSpecializer} template. */
final class HashOutput<T> extends BucketOutput<T> {
    private final KeyEncoder<?, T> keyEncoder;
    private final Codec<T> codec;

    HashOutput(
            OperatorContext context, Schema schema, KeyEncoder<?, T> keyEncoder, Codec<T> codec) {
        super(context, schema);
        this.keyEncoder = keyEncoder;
        this.codec = codec;
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            EntryBuilder entry = keyEncoder.encodeKeyOf(requireRecord(record));
            keyEncoder.appendOrderOf(record);
            codec.encode(buckets.beginValue(entry), record);
            buckets.appendByHash(entry);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }
}
