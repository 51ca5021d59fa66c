package io.spotline.coordinator.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;

/**
 * Serializes the installations of snapshots. Ratis 3.3.1 ends a reload by setting its updater's
 * state to RUNNING, which overwrites the RELOAD of a snapshot that was installed meanwhile. The
 * updater then waits forever for purged entries. No callback follows that assignment, so the state
 * is read by reflection.
 */
final class SnapshotReloads {
    private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private SnapshotReloads() {}

    /** Throws after {@link #RELOAD_TIMEOUT}, so that the leader repeats the installation. */
    static void awaitPendingReload(RaftServer.Division division) throws IOException {
        long deadlineNanos = System.nanoTime() + RELOAD_TIMEOUT.toNanos();
        try {
            Object updater = getStateComponent(division, "stateMachineUpdater");
            while (readField(updater, "state").toString().equals("RELOAD")) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            "the previous snapshot has not loaded within "
                                    + RELOAD_TIMEOUT.toSeconds()
                                    + " s");
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot read the state of Ratis's StateMachineUpdater", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while the previous snapshot loads");
        }
    }

    /** Returns a lazily created part of the server's ServerState, and creates it if necessary. */
    static Object getStateComponent(RaftServer.Division division, String fieldName)
            throws ReflectiveOperationException {
        return ((Supplier<?>) readField(readField(division, "state"), fieldName)).get();
    }

    private static Object readField(Object instance, String fieldName)
            throws ReflectiveOperationException {
        Field field = instance.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        return field.get(instance);
    }
}
