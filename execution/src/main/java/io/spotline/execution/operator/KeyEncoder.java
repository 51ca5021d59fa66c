package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.Encoder;
import io.spotline.format.codec.OrderEncoders;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Applies a {@link KeyDefinition}. Each method returns the same builder, with a new key. */
final class KeyEncoder<K, T> {
    private final EntryBuilder entry;
    private final Function<? super T, ? extends K> getKey;
    private final @Nullable ToLongFunction<? super T> getLongKey;
    private final Encoder<K> keyEncoder;
    private final @Nullable Consumer<T> appendOrder;

    KeyEncoder(KeyDefinition<K, T> key) {
        entry = new EntryBuilder(key.getLayout());
        getKey = key.getKey();
        getLongKey = key.getLongKey();
        keyEncoder =
                key.isHashed()
                        ? Codecs.getKeyEncoder(key.keyType())
                        : OrderEncoders.getEncoder(key.keyType());
        KeyDefinition.ValueOrder<?, T> order = key.valueOrder();
        appendOrder = order == null ? null : createOrderAppender(order, entry);
    }

    EntryBuilder getEntry() {
        return entry;
    }

    EntryBuilder encodeKeyOf(T record) {
        if (getLongKey != null) {
            entry.setLongKey(getLongKey.applyAsLong(record));
        } else {
            entry.setEncodedKey(keyEncoder, KeyDefinition.requireKey(getKey.apply(record)));
        }
        return entry;
    }

    /** Builds the entry of {@code record} up to its value. */
    EntryBuilder encodeKeyAndOrderOf(T record) {
        encodeKeyOf(Operator.requireRecord(record));
        if (appendOrder != null) {
            appendOrder.accept(record);
        }
        return entry;
    }

    /** Builds the whole entry of {@code record}. */
    EntryBuilder encodeEntry(T record, Encoder<T> recordEncoder) {
        encodeKeyAndOrderOf(record).finishEntry(recordEncoder, record);
        return entry;
    }

    EntryBuilder encodeKey(K key) {
        if (getLongKey != null) {
            entry.setLongKey((Long) key);
        } else {
            entry.setEncodedKey(keyEncoder, key);
        }
        return entry;
    }

    EntryBuilder encodeLongKey(long key) {
        if (getLongKey == null) {
            throw new IllegalArgumentException(
                    "key=" + key + " is a long, but the table's key type is not Long; box the key");
        }
        entry.setLongKey(key);
        return entry;
    }

    private static <O, T> Consumer<T> createOrderAppender(
            KeyDefinition.ValueOrder<O, T> order, EntryBuilder entry) {
        Encoder<O> encoder = OrderEncoders.getEncoder(order.type());
        Function<? super T, ? extends O> getOrder = order.getOrder();
        return record ->
                entry.appendOrder(encoder, KeyDefinition.requireKey(getOrder.apply(record)));
    }
}
