package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryGroup;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.shuffle.GroupSource;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import java.util.function.Function;

/**
 * Replaces the shuffle between two keyed operators with the same keys. The earlier one processes a
 * key only when the later one asks for its entries, so both stay within the attempt's range.
 */
public final class UnchangedKeyInput<K, T> extends Operator<T> implements GroupSource {
    private final OperatorContext context;
    private final KeyEncoder<K, T> keyEncoder;
    private final Codec<T> codec;
    private final EntrySorter sorter;
    private final KeyedStep producer;

    /**
     * @param openProducer opens the earlier operator, whose results must reach its argument
     */
    public UnchangedKeyInput(
            OperatorContext context,
            KeyDefinition<K, T> key,
            int sorterCount,
            Function<Operator<T>, KeyedStep> openProducer) {
        this.context = context;
        this.keyEncoder = KeyEncoder.createEncoder(key);
        this.codec = Codecs.getCodec(key.recordType());
        this.sorter = new EntrySorter(context.task(), key.getLayout(), sorterCount);
        this.producer = openProducer.apply(this);
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            EntryBuilder entry = keyEncoder.encodeEntry(record, codec);
            EntryGroup expected = producer.getKeyGroup();
            if (entry.getPrefix() != expected.getPrefix()
                    || !entry.hasKeyOf(expected.getData(), expected.getFirstEntryOffset())) {
                throw new IllegalArgumentException(
                        "The record's key differs from the key for which the previous keyed operator produced it; remove withUnchangedKeys()");
            }
            sorter.addEntry(entry);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }

    @Override
    public boolean nextKey() {
        return producer.nextKey();
    }

    @Override
    public EntryGroup getKeyGroup() {
        return producer.getKeyGroup();
    }

    @Override
    public boolean loadEntries() {
        sorter.clearEntries();
        producer.processKey();
        sorter.sortEntries();
        return sorter.nextGroup();
    }

    @Override
    public EntryGroup getGroup() {
        return sorter.getGroup();
    }
}
