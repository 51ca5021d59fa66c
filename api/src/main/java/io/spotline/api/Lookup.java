package io.spotline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a broadcast dataset. The {@code long} overloads require {@code Long} keys.
 */
public interface Lookup<K, V> {
    /** Returns the values of {@code key} in value order; empty if it has none. */
    List<V> getAll(K key);

    List<V> getAll(long key);

    /** Returns the first value of {@code key}, or null if it has none. */
    @Nullable V getFirst(K key);

    @Nullable V getFirst(long key);
}
