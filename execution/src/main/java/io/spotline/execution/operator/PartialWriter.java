package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.execution.shuffle.BucketBuffer;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;

/**
 * Shuffles partial values with the current key of an entry. A {@link ClassSpecializer} template.
 */
final class PartialWriter<P> implements Emitter<P> {
    private final BucketBuffer buckets;
    private final EntryBuilder entry;
    private final Codec<P> codec;

    PartialWriter(BucketBuffer buckets, EntryBuilder entry, Codec<P> codec) {
        this.buckets = buckets;
        this.entry = entry;
        this.codec = codec;
    }

    @Override
    public void emit(P partial) {
        codec.encode(buckets.beginValue(entry), partial);
        buckets.appendByHash(entry);
    }
}
