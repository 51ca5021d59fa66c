package io.spotline.api;

/** Emits any number of results for the values of one key. */
@FunctionalInterface
public interface GroupFunction<K, T, R> {
    void apply(K key, Iterable<T> values, Emitter<R> output);
}
