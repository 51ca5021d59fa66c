package io.spotline.scheduler.model;

import io.spotline.protocol.message.PositionRange;

/** A failed attempt of {@code range} that the job itself may have caused. */
public record TaskFault(
        Kind kind,
        WorkerState worker,
        PositionRange range,
        long requiredDiskBytes,
        long timeMicros) {
    /** The signal of a revocation can end a command this long before the leader has the notice. */
    private static final long MAX_NOTICE_DELAY_MICROS = 3_000_000;

    /** What the attempt has shown. A full disk is one that holds only the job's own data. */
    public enum Kind {
        /** An error that no worker can avoid, such as malformed input. */
        FATAL,
        /** An exception, a failed or hanging command, or a crash. */
        ERROR,
        /** An I/O error on the worker, as after a command has changed its input file. */
        IO_ERROR,
        /** The attempt's own files exceed the worker's disk budget. */
        EXCEEDS_EMPTY_DISK,
        /** The attempt's own files take more than half of the budget. */
        LARGE_TASK_ON_FULL_DISK,
        SMALL_TASK_ON_FULL_DISK
    }

    public boolean isOnFullDisk() {
        return kind == Kind.LARGE_TASK_ON_FULL_DISK || kind == Kind.SMALL_TASK_ON_FULL_DISK;
    }

    /**
     * Returns whether a notice explains the fault, or a later result of {@code job} may have freed
     * the disk.
     */
    boolean isRetracted(JobRun job) {
        return worker.noticeMicros < timeMicros + MAX_NOTICE_DELAY_MICROS
                || (isOnFullDisk() && job.lastResultMicros > timeMicros);
    }
}
