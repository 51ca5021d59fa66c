package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.KeyTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tests whether a record declares a key. The keys are computed on the record's first test. */
final class DeclaredKeys<T, K, V> {
    /** Clearing a table takes time in proportion to its largest size so far. */
    private static final int MAX_REUSED_KEY_COUNT = 256;

    private final PartitionedLookup<T, K, V> lookup;
    private final KeyEncoder<K, V> keyEncoder;
    private KeyTable keys = new KeyTable();
    private int keyCount;
    private @Nullable T record;
    private boolean hasKeys;

    DeclaredKeys(PartitionedLookup<T, K, V> lookup) {
        this.lookup = lookup;
        this.keyEncoder = KeyEncoder.createEncoder(lookup.tableKey());
    }

    void setRecord(T record) {
        this.record = record;
        hasKeys = false;
    }

    @Nullable T getRecord() {
        return record;
    }

    boolean containsKey(EntryBuilder key) {
        if (!hasKeys) {
            if (keyCount > MAX_REUSED_KEY_COUNT) {
                keys = new KeyTable();
            } else {
                keys.clearKeys();
            }
            keyCount = 0;
            lookup.emitKeys().apply(Objects.requireNonNull(record), this::addKey);
            hasKeys = true;
        }
        return keys.findKey(key) >= 0;
    }

    private synchronized void addKey(K key) {
        EntryBuilder entry = keyEncoder.encodeKey(KeyDefinition.requireKey(key));
        int findResult = keys.findKey(entry);
        if (findResult < 0) {
            keys.addKey(entry, findResult);
            keyCount++;
        }
    }
}
