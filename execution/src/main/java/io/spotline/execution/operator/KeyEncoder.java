package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.Encoder;
import io.spotline.format.codec.OrderEncoders;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies a {@link KeyDefinition}. Each method returns the same builder, with a new key. */
abstract class KeyEncoder<K, T> {
    final EntryBuilder entry;
    private final boolean hasLongKey;
    private final Encoder<K> keyEncoder;
    private final @Nullable Consumer<T> appendOrder;

    KeyEncoder(KeyDefinition<K, T> key) {
        entry = new EntryBuilder(key.getLayout());
        hasLongKey = key.getLongKey() != null;
        keyEncoder = findEncoder(key);
        KeyDefinition.ValueOrder<?, T> order = key.valueOrder();
        appendOrder = order == null ? null : createOrderAppender(order, entry);
    }

    static <K, T> KeyEncoder<K, T> createEncoder(KeyDefinition<K, T> key) {
        return createEncoder(ClassSpecializer.DISABLED, key);
    }

    static <K, T> KeyEncoder<K, T> createEncoder(OperatorContext context, KeyDefinition<K, T> key) {
        return createEncoder(context.task().getSpecializer(), key);
    }

    private static <K, T> KeyEncoder<K, T> createEncoder(
            ClassSpecializer specializer, KeyDefinition<K, T> key) {
        return key.getLongKey() != null
                ? specializer.createInstance(LongKeyEncoder.class, key, key.getLongKey())
                : specializer.createInstance(
                        ObjectKeyEncoder.class, key, key.getKey(), findEncoder(key));
    }

    private static <K> Encoder<K> findEncoder(KeyDefinition<K, ?> key) {
        return key.isHashed()
                ? Codecs.getKeyEncoder(key.keyType())
                : OrderEncoders.getEncoder(key.keyType());
    }

    final EntryBuilder getEntry() {
        return entry;
    }

    abstract EntryBuilder encodeKeyOf(T record);

    /** Like {@link #encodeKeyOf}, for a record whose first call has been counted. */
    final void encodeKeyAgain(T record) {
        SideOutputCollector.callIgnoringCounts(() -> encodeKeyOf(record));
    }

    /** Call after {@link #encodeKeyOf}. Builds the entry of {@code record} up to its value. */
    final void appendOrderOf(T record) {
        if (appendOrder != null) {
            appendOrder.accept(record);
        }
    }

    /** Builds the whole entry of {@code record}. */
    final EntryBuilder encodeEntry(T record, Encoder<T> recordEncoder) {
        encodeKeyOf(Operator.requireRecord(record));
        appendOrderOf(record);
        entry.finishEntry(recordEncoder, record);
        return entry;
    }

    final EntryBuilder encodeKey(K key) {
        if (hasLongKey) {
            entry.setLongKey((Long) key);
        } else {
            entry.setEncodedKey(keyEncoder, key);
        }
        return entry;
    }

    final EntryBuilder encodeLongKey(long key) {
        if (!hasLongKey) {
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
