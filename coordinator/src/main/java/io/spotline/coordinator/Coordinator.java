package io.spotline.coordinator;

import java.io.IOException;

/** One member of the coordinator group. */
@SuppressWarnings("DoNotCallSuggester")
public final class Coordinator implements AutoCloseable {
    private Coordinator() {}

    /** Binds the ports and returns; the member joins its group in the background. */
    public static Coordinator start(CoordinatorConfig config) throws IOException {
        throw new IOException("the coordinator is not implemented: " + config.address());
    }

    /**
     * Fences the group that uses {@code storeUri} and returns the new group epoch. Coordinators
     * that start afterwards form a new group from the decision log alone.
     */
    public static int recoverGroup(String storeUri) throws IOException {
        throw new IOException("recovery is not implemented: " + storeUri);
    }

    /** Blocks until this coordinator is closed, and throws the error that stopped it, if any. */
    public void awaitTermination() throws IOException, InterruptedException {}

    @Override
    public void close() {}
}
