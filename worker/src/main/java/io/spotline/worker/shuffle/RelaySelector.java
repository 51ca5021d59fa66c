package io.spotline.worker.shuffle;

import io.spotline.protocol.message.Peer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Finds the relays of one fetch's slices, and decides whether a slice without one waits for it.
 * Confined to the worker loop.
 */
final class RelaySelector {
    // After a burst, every reader would otherwise connect to every producer.
    private static final Duration REFILL_TIMEOUT = Duration.ofSeconds(4);
    private static final int MISSING_STRIPE_DIVISOR = 8;

    private final FetchContext context;
    private final LocationTable table;
    private final long startNanos = System.nanoTime();
    private int sliceCount;
    private int missingStripeCount;

    RelaySelector(FetchContext context, LocationTable table) {
        this.context = context;
        this.table = table;
    }

    void setSliceCount(int count) {
        sliceCount = count;
    }

    /** Returns the slice's relay, unless that is lost or has failed since the last retry. */
    @Nullable Peer findRelay(InputSlice slice) {
        if (!table.hasStripe(slice)) {
            return null;
        }
        Peer relay = table.getRelay(slice);
        if (relay == null || context.peers().isPeerLost(relay)) {
            setStripeMissing(slice, true);
            return null;
        }
        return slice.hasFailedOnRelay(relay.getWorkerId()) ? null : relay;
    }

    void setStripeMissing(InputSlice slice, boolean isMissing) {
        missingStripeCount += Boolean.compare(isMissing, slice.isStripeMissing);
        slice.isStripeMissing = isMissing;
    }

    /** Returns whether to poll the relay of {@code slice} instead of reading from a holder. */
    boolean awaitsRefill(InputSlice slice) {
        return slice.isStripeMissing
                && missingStripeCount > sliceCount / MISSING_STRIPE_DIVISOR
                && System.nanoTime() - startNanos < REFILL_TIMEOUT.toNanos();
    }
}
