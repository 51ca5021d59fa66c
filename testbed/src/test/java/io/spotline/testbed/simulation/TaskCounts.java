package io.spotline.testbed.simulation;

import io.spotline.plan.PartitionCounts;

/** Inverts the engine's layout rule, for test jobs that need a given task count. */
final class TaskCounts {
    private TaskCounts() {}

    /** Returns a raw size for whose consumer the engine chooses {@code taskCount} tasks. */
    static double findRawBytes(int taskCount) {
        double rawBytes = 1024;
        while (PartitionCounts.chooseTaskCount((long) rawBytes) < taskCount) {
            rawBytes *= 1.0001;
        }
        // Each partition's size is rounded down.
        return rawBytes * 1.0001;
    }
}
