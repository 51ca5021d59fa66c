package io.spotline.worker.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CancellationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The interrupt of a thread in a file channel returns only with that thread's system call. */
    @Test
    void waitsForNoThreadOnABlockedMount() throws InterruptedException {
        Cancellation cancellation = new Cancellation();
        CompletableFuture<Boolean> callStart = new CompletableFuture<>();
        CompletableFuture<Boolean> callEnd = new CompletableFuture<>();
        CompletableFuture<Boolean> interruptStart = new CompletableFuture<>();
        CompletableFuture<Boolean> isInterruptedAfterwards = new CompletableFuture<>();
        Thread reader =
                new Thread(
                        () -> {
                            var _ =
                                    cancellation.runInterruptibly(
                                            () -> callStart.complete(true) && callEnd.join());
                            isInterruptedAfterwards.complete(Thread.interrupted());
                        }) {
                    @Override
                    public void interrupt() {
                        interruptStart.complete(true);
                        callEnd.join();
                        super.interrupt();
                    }
                };
        reader.start();
        callStart.join();

        try {
            assertThat(
                            CompletableFuture.runAsync(
                                    cancellation::interruptThreads, Thread.ofPlatform()::start))
                    .succeedsWithin(TIMEOUT);
            assertThat(interruptStart).succeedsWithin(TIMEOUT);
        } finally {
            callEnd.complete(true);
            reader.join();
        }

        assertThat(isInterruptedAfterwards).isCompletedWithValue(false);
    }
}
