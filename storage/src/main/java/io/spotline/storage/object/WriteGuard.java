package io.spotline.storage.object;

import java.io.IOException;

/** Tracks whether a write may have been applied. The default methods track nothing. */
public interface WriteGuard {
    /** Returns whether the store has refused the previous attempt. */
    default boolean wasRefused() {
        return false;
    }

    /** Precedes each attempt that can take effect, and throws to prevent it. */
    default void beginAttempt() throws IOException {}

    /** Reports that the attempt has had no effect, and cannot have one later. */
    default void recordRefusal() throws IOException {}
}
