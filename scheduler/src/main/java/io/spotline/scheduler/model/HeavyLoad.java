package io.spotline.scheduler.model;

/**
 * The attempts of one worker that are {@linkplain Resources#isHeavy heavy} and not blocked. The
 * worker starts them in the order of their arrival, and only as far as they fit.
 */
public final class HeavyLoad {
    private final Resources capacity;
    private int coreCount;
    private long memoryBytes;

    HeavyLoad(Resources capacity) {
        this.capacity = capacity;
    }

    /**
     * Adds or removes attempts, and returns the change of the worker's load. A heavy attempt that
     * waits for others adds none, so that it does not keep ordinary tasks from being leased.
     */
    int addAttempts(Resources demand, int attemptCount) {
        int previousLoad = Math.min(coreCount, capacity.coreCount());
        coreCount += attemptCount * demand.coreCount();
        memoryBytes += attemptCount * demand.memoryBytes();
        return Math.min(coreCount, capacity.coreCount()) - previousLoad;
    }

    public boolean isEmpty() {
        return coreCount == 0;
    }

    /** Returns whether one of the attempts must wait for another. */
    public boolean isOvercommitted() {
        return coreCount > capacity.coreCount() || memoryBytes > capacity.memoryBytes();
    }

    /**
     * Returns whether an attempt with {@code demand} needs to wait for no heavy attempt or, with
     * {@code allowsQueueing}, would be the only one that waits. Smaller ones cannot starve that
     * one.
     */
    public boolean hasRoom(Resources demand, boolean allowsQueueing) {
        if (!demand.isHeavy()) {
            return true;
        }
        return allowsQueueing
                ? !isOvercommitted()
                : demand.coreCount() <= capacity.coreCount() - coreCount
                        && demand.memoryBytes() <= capacity.memoryBytes() - memoryBytes;
    }
}
