package io.spotline.testbed.chaos;

import java.io.IOException;
import java.util.OptionalInt;

/**
 * The processes that a trace acts on. Calls for different slots are concurrent. A signal to a slot
 * without a worker has no effect.
 */
public interface ChaosTarget {
    /** Sends SIGTERM. */
    void sendNotice(int slot) throws IOException;

    /** Sends SIGKILL and deletes the worker's disk; the deletion may finish after the call. */
    void killWorker(int slot) throws IOException, InterruptedException;

    /** Starts a worker with an empty disk, unless the slot has a worker. */
    void startWorker(int slot) throws IOException;

    /** Sends SIGSTOP. */
    void pauseWorker(int slot) throws IOException, InterruptedException;

    /** Sends SIGCONT. */
    void resumeWorker(int slot) throws IOException, InterruptedException;

    /** Blocks until the coordinators have accepted the price. */
    void setPrice(int pool, double price) throws IOException, InterruptedException;

    /**
     * Sends SIGKILL to the leading coordinator and deletes its disk.
     *
     * @return the coordinator's index, or empty if the leader runs on another machine
     */
    OptionalInt killLeader() throws IOException, InterruptedException;

    void startCoordinator(int coordinatorIndex) throws IOException;
}
