package io.spotline.api;

/** Emits any number of results for one record. */
@FunctionalInterface
public interface FlatMapFunction<T, R> {
    void apply(T record, Emitter<R> output);
}
