package io.spotline.worker.concurrent;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.EventLoopGroup;
import io.spotline.execution.process.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Gives event loops a short time slice. Linux often queues a loop and a task on one CPU while
 * others are idle, and the loop then waits for the task's slice of about 3 ms. From version 6.12,
 * the thread with the shorter slice runs first, with an unchanged share of the CPU. See
 * journal/stage-latency.md.
 */
public final class TimeSlices {
    static final long LOOP_SLICE_NANOS = 700_000;

    // Older C libraries have no functions for these calls. The alternatives are those of AArch64.
    private static final boolean IS_AMD64 = System.getProperty("os.arch").equals("amd64");
    private static final int SYS_SCHED_SETATTR = IS_AMD64 ? 314 : 274;
    private static final int SYS_SCHED_GETATTR = IS_AMD64 ? 315 : 275;
    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    // The first version of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    private TimeSlices() {}

    /** Returns at once. The threads that the loops start keep the default slice. */
    public static void shortenSlices(EventLoopGroup loops) {
        loops.forEach(loop -> loop.execute(TimeSlices::shortenCurrentSlice));
    }

    /** A refused call only leaves the default, so its error is ignored. */
    private static void shortenCurrentSlice() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            Libc.SYSCALL.callFunction(SYS_SCHED_GETATTR, 0, attributes.address(), ATTRIBUTES_BYTES);
            // The flag would also reset an operator's negative nice value in the tasks' threads.
            if (attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER
                    && attributes.get(JAVA_INT, NICE_OFFSET) >= 0
                    && attributes.get(JAVA_LONG, RUNTIME_OFFSET) > LOOP_SLICE_NANOS) {
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, LOOP_SLICE_NANOS);
                Libc.SYSCALL.callFunction(SYS_SCHED_SETATTR, 0, attributes.address());
            }
        }
    }
}
