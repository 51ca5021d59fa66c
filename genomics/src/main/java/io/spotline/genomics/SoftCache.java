package io.spotline.genomics;

import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Values that derive from pinned files, for all tasks of a JVM. They yield to a shortage of heap.
 * Concurrent tasks can load a value twice, so that none waits for a task that is being cancelled.
 */
final class SoftCache<K, V> {
    @FunctionalInterface
    interface Loader<V> {
        V loadValue() throws IOException;
    }

    private static final class Entry<V> extends SoftReference<V> {
        final Object key;

        Entry(Object key, V value, ReferenceQueue<V> queue) {
            super(value, queue);
            this.key = key;
        }
    }

    private final Map<Object, Entry<V>> entriesByKey = new ConcurrentHashMap<>();
    private final ReferenceQueue<V> clearedEntries = new ReferenceQueue<>();

    V getValue(K key, Loader<V> loader) throws IOException {
        Entry<V> entry = entriesByKey.get(key);
        V value = entry == null ? null : entry.get();
        if (value == null) {
            for (Reference<?> cleared; (cleared = clearedEntries.poll()) != null; ) {
                entriesByKey.remove(((Entry<?>) cleared).key, cleared);
            }
            value = loader.loadValue();
            entriesByKey.put(key, new Entry<>(key, value, clearedEntries));
        }
        return value;
    }
}
