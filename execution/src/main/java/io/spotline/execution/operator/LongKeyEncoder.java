package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import java.util.function.ToLongFunction;

/** The encoder of a key that is a long. A {@link ClassSpecializer} template. */
final class LongKeyEncoder<K, T> extends KeyEncoder<K, T> {
    private final ToLongFunction<? super T> getKey;

    LongKeyEncoder(KeyDefinition<K, T> key, ToLongFunction<? super T> getKey) {
        super(key);
        this.getKey = getKey;
    }

    @Override
    EntryBuilder encodeKeyOf(T record) {
        entry.setLongKey(getKey.applyAsLong(record));
        return entry;
    }
}
