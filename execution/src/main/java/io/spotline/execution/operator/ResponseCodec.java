package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;

/**
 * Encodes the responses of a partitioned lookup: rows of the table, and an {@link AbsentKey} for
 * each requested key without a row. A key without any response was therefore never requested.
 */
final class ResponseCodec<K, V> implements Codec<Object> {
    private static final int MIN_PLAN_VERSION = 3;

    record AbsentKey(Object key) {}

    private final KeyDefinition<K, V> tableKey;
    private final Codec<K> keyCodec;
    private final Codec<V> rowCodec;

    ResponseCodec(KeyDefinition<K, V> tableKey) {
        this.tableKey = tableKey;
        keyCodec = Codecs.getCodec(tableKey.keyType());
        rowCodec = Codecs.getCodec(tableKey.recordType());
    }

    /** The responses of a job of an earlier release are plain rows. */
    static boolean isUsedBy(TaskContext task) {
        return task.getPlanVersion() >= MIN_PLAN_VERSION;
    }

    @Override
    public void encode(ByteWriter writer, Object response) {
        writer.writeBoolean(response instanceof AbsentKey);
        if (response instanceof AbsentKey(Object key)) {
            keyCodec.encode(writer, tableKey.keyType().cast(key));
        } else {
            rowCodec.encode(writer, tableKey.recordType().cast(response));
        }
    }

    @Override
    public Object decode(ByteReader reader) {
        return reader.readBoolean()
                ? new AbsentKey(keyCodec.decode(reader))
                : rowCodec.decode(reader);
    }

    /** Builds the table entry whose value is {@code response}. */
    EntryBuilder encodeEntry(KeyEncoder<K, V> keyEncoder, Object response) {
        if (!(response instanceof AbsentKey(Object key))) {
            return keyEncoder.encodeEntry(tableKey.recordType().cast(response), this::encode);
        }
        EntryBuilder entry = keyEncoder.encodeKey(tableKey.keyType().cast(key));
        if (tableKey.valueOrder() != null) {
            entry.appendOrder((_, _) -> {}, key);
        }
        entry.finishEntry(this, response);
        return entry;
    }
}
