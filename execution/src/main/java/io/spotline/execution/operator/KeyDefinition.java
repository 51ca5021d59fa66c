package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.format.column.Schema;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How records are keyed, for a keyed dataset or a global sort.
 *
 * @param getLongKey present exactly if {@code keyType} is {@code Long}, and then used instead of
 *     {@code getKey}
 * @param isHashed false for a sort key
 */
public record KeyDefinition<K, T>(
        Class<T> recordType,
        Class<K> keyType,
        Function<? super T, ? extends K> getKey,
        @Nullable ToLongFunction<? super T> getLongKey,
        boolean isHashed,
        @Nullable ValueOrder<?, T> valueOrder) {

    /** The order of the values of one key. */
    public record ValueOrder<O, T>(Class<O> type, Function<? super T, ? extends O> getOrder) {}

    public static <K, T> KeyDefinition<K, T> defineKey(
            Class<T> recordType,
            Class<K> keyType,
            Function<? super T, ? extends K> getKey,
            boolean isHashed) {
        ToLongFunction<T> getLongKey =
                keyType == Long.class ? record -> (Long) requireKey(getKey.apply(record)) : null;
        return new KeyDefinition<>(recordType, keyType, getKey, getLongKey, isHashed, null);
    }

    public static <T> KeyDefinition<Long, T> defineLongKey(
            Class<T> recordType, ToLongFunction<? super T> getKey, boolean isHashed) {
        return new KeyDefinition<>(
                recordType, Long.class, getKey::applyAsLong, getKey, isHashed, null);
    }

    public KeyDefinition<K, T> withValueOrder(@Nullable ValueOrder<?, T> order) {
        return new KeyDefinition<>(recordType, keyType, getKey, getLongKey, isHashed, order);
    }

    public EntryLayout getLayout() {
        return new EntryLayout(getLongKey != null, isHashed, valueOrder != null);
    }

    /** Describes the entries whose values are the records. */
    Schema describeEntries() {
        return describeEntries(Schema.describeCodec(recordType));
    }

    /** Describes entries in the format of {@link EntryLayout}, with keys below 255 bytes. */
    Schema describeEntries(Schema value) {
        Schema.Fixed keyLength = new Schema.Fixed(Byte.BYTES);
        Schema key;
        if (getLongKey != null) {
            key = new Schema.Fixed(Long.BYTES);
        } else if (isHashed) {
            key = new Schema.Struct(List.of(keyLength, Schema.describeCodec(keyType)));
        } else {
            key = Schema.describeOrder(keyLength, keyType);
        }
        if (valueOrder == null) {
            return new Schema.Entry(key, value);
        }
        Schema order = Schema.describeOrder(new Schema.Fixed(Integer.BYTES), valueOrder.type());
        return new Schema.Entry(key, new Schema.Struct(List.of(order, value)));
    }

    static <K> K requireKey(K key) {
        if (key == null) {
            throw new NullPointerException("A key function returned null; keys must not be null");
        }
        return key;
    }
}
