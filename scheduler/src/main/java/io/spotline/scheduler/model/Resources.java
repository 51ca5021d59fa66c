package io.spotline.scheduler.model;

import io.spotline.protocol.message.CommandResources;

/** The slots and the command memory that each attempt of a stage occupies, or that a worker has. */
public record Resources(int coreCount, long memoryBytes) {
    static Resources fromMessage(CommandResources message) {
        return new Resources(Math.max(1, message.getCoreCount()), message.getMemoryBytes());
    }

    Resources withMinMemory(long minBytes) {
        return new Resources(coreCount, Math.max(memoryBytes, minBytes));
    }

    /** Returns whether a command states several cores, or its memory. */
    public boolean isHeavy() {
        return coreCount > 1 || memoryBytes > 0;
    }

    /** Returns how many attempts with this demand can run at once in {@code capacity}. */
    public int countAttempts(Resources capacity) {
        int countByCores = capacity.coreCount / coreCount;
        return memoryBytes == 0
                ? countByCores
                : (int) Math.min(countByCores, capacity.memoryBytes / memoryBytes);
    }

    @Override
    public String toString() {
        return coreCount
                + (coreCount == 1 ? " core and " : " cores and ")
                + Math.ceilDiv(memoryBytes, 1 << 20)
                + " MiB";
    }
}
