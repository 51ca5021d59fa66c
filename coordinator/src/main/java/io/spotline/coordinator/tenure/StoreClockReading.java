package io.spotline.coordinator.tenure;

import io.spotline.protocol.message.ClockOffset;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * The modification time that the store gave to an object, which was written between the {@link
 * System#nanoTime} values {@code requestNanos} and {@code replyNanos}.
 */
record StoreClockReading(long requestNanos, long replyNanos, Instant modificationTime) {
    /** Returns bounds on {@code clock}, in microseconds since the Unix epoch, minus the store's. */
    ClockOffset measureOffset(LongSupplier clock) {
        long startNanos = System.nanoTime();
        long differenceMicros =
                clock.getAsLong() - ChronoUnit.MICROS.between(Instant.EPOCH, modificationTime);
        return ClockOffset.newBuilder()
                .setMinMicros(differenceMicros - (System.nanoTime() - requestNanos) / 1000)
                .setMaxMicros(differenceMicros - (startNanos - replyNanos) / 1000)
                .build();
    }
}
