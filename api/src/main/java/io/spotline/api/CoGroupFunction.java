package io.spotline.api;

/** Emits any number of results for the values of one key in two datasets. */
@FunctionalInterface
public interface CoGroupFunction<K, T, U, R> {
    void apply(K key, Iterable<T> leftValues, Iterable<U> rightValues, Emitter<R> output);
}
