package io.spotline.api;

import org.jspecify.annotations.Nullable;

/** Combines a record with one of its matches, or with null if it has none. */
@FunctionalInterface
public interface LeftJoinFunction<T, U, R> {
    R apply(T left, @Nullable U right);
}
