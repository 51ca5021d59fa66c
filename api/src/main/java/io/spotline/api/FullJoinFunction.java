package io.spotline.api;

import org.jspecify.annotations.Nullable;

/** Combines two matching records, or a record that has no match with null. */
@FunctionalInterface
public interface FullJoinFunction<T, U, R> {
    R apply(@Nullable T left, @Nullable U right);
}
