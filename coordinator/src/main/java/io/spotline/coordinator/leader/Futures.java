package io.spotline.coordinator.leader;

import io.spotline.coordinator.replication.NotLeaderException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Waits for the futures of a tenure, which fail when the tenure ends. */
final class Futures {
    private Futures() {}

    static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    static NotLeaderException createTenureEndedException() {
        return new NotLeaderException("this coordinator has stopped leading");
    }
}
