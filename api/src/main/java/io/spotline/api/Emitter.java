package io.spotline.api;

/** Receives the results of a function. Valid only during the call that it is passed to. */
@FunctionalInterface
public interface Emitter<T> {
    void emit(T record);
}
