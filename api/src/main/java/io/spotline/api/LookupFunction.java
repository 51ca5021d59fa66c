package io.spotline.api;

/** Emits any number of results for one record, with access to a broadcast table. */
@FunctionalInterface
public interface LookupFunction<T, K, V, R> {
    void apply(T record, Lookup<K, V> table, Emitter<R> output);
}
