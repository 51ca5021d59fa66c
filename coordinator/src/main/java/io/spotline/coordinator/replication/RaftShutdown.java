package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.UnusableStateException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Stops a Ratis server. */
final class RaftShutdown {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);
    private static final int TICKS_PER_TIMEOUT = 30;

    private RaftShutdown() {}

    /**
     * Throws {@link UnusableStateException} if the server does not stop, because it then keeps its
     * port and its storage lock. Ratis waits forever if applying an entry fails during the close.
     */
    static void closeServer(RaftServer.Division division) throws IOException {
        FutureTask<Boolean> closing =
                new FutureTask<>(
                        () -> {
                            stopCacheEviction(division.getRaftLog());
                            division.getRaftServer().close();
                            return true;
                        });
        Thread.ofPlatform().daemon().name("raft-close").start(closing);
        try {
            awaitClosing(closing, CLOSE_TIMEOUT);
        } catch (ExecutionException e) {
            throw new IOException("cannot stop the Raft server", e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while the Raft server stops");
        } catch (TimeoutException e) {
            throw new UnusableStateException(
                    "the Raft server of member %s has not stopped within %d s; restart this coordinator"
                            .formatted(division.getId(), CLOSE_TIMEOUT.toSeconds()));
        }
    }

    /** A pause of this process uses at most one tick of {@code timeout}. */
    static void awaitClosing(Future<?> closing, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        for (int tickCount = 1; ; tickCount++) {
            try {
                closing.get(timeout.toNanos() / TICKS_PER_TIMEOUT, TimeUnit.NANOSECONDS);
                return;
            } catch (TimeoutException e) {
                if (tickCount == TICKS_PER_TIMEOUT) {
                    throw e;
                }
            }
        }
    }

    /**
     * Ratis 3.3.1 joins the log's eviction thread while it holds the lock that this thread may be
     * waiting for. It has no public method that stops the thread first.
     */
    private static void stopCacheEviction(RaftLog log) throws ReflectiveOperationException {
        Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
        field.setAccessible(true);
        ((AwaitToRun) field.get(log)).close();
    }
}
