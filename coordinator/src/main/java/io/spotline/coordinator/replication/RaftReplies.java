package io.spotline.coordinator.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;

/** Waits for the local Ratis server's replies to write requests. */
final class RaftReplies {
    private static final long LEADERSHIP_POLL_MILLIS = 100;

    private RaftReplies() {}

    /**
     * Returns the state machine's result. The wait also ends when {@code isLeading} turns false,
     * because Ratis can lose the reply to an entry that it applies while it steps down. The entry's
     * outcome is then unknown, but is decided before any later term's leader is ready.
     */
    static Message awaitResult(Future<RaftClientReply> pendingReply, BooleanSupplier isLeading)
            throws IOException {
        while (true) {
            try {
                RaftClientReply reply =
                        pendingReply.get(LEADERSHIP_POLL_MILLIS, TimeUnit.MILLISECONDS);
                if (!reply.isSuccess()) {
                    throw new NotLeaderException("Raft refused the entry: " + reply.getException());
                }
                return reply.getMessage();
            } catch (TimeoutException e) {
                if (!isLeading.getAsBoolean()) {
                    throw new NotLeaderException("the term ended before Raft replied");
                }
            } catch (ExecutionException e) {
                throw new NotLeaderException("Raft failed the entry: " + e.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for Raft's reply");
            }
        }
    }
}
