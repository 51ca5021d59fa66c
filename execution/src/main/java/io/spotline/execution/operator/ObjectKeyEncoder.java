package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Encoder;
import java.util.function.Function;

/** The encoder of any key but a long. A {@link ClassSpecializer} template. */
final class ObjectKeyEncoder<K, T> extends KeyEncoder<K, T> {
    private final Function<? super T, ? extends K> getKey;
    private final Encoder<K> encoder;

    ObjectKeyEncoder(
            KeyDefinition<K, T> key, Function<? super T, ? extends K> getKey, Encoder<K> encoder) {
        super(key);
        this.getKey = getKey;
        this.encoder = encoder;
    }

    @Override
    EntryBuilder encodeKeyOf(T record) {
        K key = KeyDefinition.requireKey(getKey.apply(record));
        encoder.encode(entry.beginKey(), key);
        entry.endKey();
        return entry;
    }
}
