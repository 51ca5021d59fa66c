package io.spotline.api;

/**
 * Receives the results of a function. Thread-safe, and valid only during the call that it is passed
 * to. The function may modify a record once {@link #emit} has returned.
 */
@FunctionalInterface
public interface Emitter<T> {
    void emit(T record);
}
