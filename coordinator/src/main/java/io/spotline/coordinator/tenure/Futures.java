package io.spotline.coordinator.tenure;

import io.spotline.coordinator.replication.NotLeaderException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Waits for the futures of a tenure, which fail when the tenure ends. */
public final class Futures {
    private Futures() {}

    public static <T> T awaitResult(CompletableFuture<T> future)
            throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    public static NotLeaderException createTenureEndedException() {
        return new NotLeaderException("this coordinator has stopped leading");
    }
}
