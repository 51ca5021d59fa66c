package io.spotline.examples.nightly;

import com.sun.management.OperatingSystemMXBean;
import io.spotline.api.CoGroupFunction;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.GroupFunction;
import io.spotline.api.LookupFunction;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;
import io.spotline.examples.Hashing;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * The time that the pipeline spends before each call of a flatMap, group, co-group or lookup
 * function. It stands for opaque user code, such as a real aligner, and changes no record.
 *
 * @param roundCount hash rounds of about 3 ns each
 * @param waitNanos a wait instead of CPU time, with which one machine can run a hundred workers
 */
record Weight(int roundCount, long waitNanos) {
    private static final Weight NONE = new Weight(0, 0);

    /** Shorter waits are added up, because each sleep costs two context switches. */
    private static final long MIN_SLEEP_NANOS = 10_000_000;

    /** The wait that each thread still owes. Negative after a sleep that took too long. */
    private static final ThreadLocal<long[]> PENDING_NANOS =
            ThreadLocal.withInitial(() -> new long[1]);

    /** Reads the optional arguments {@code rounds} and {@code wait_us}. */
    static Weight readArguments(Pipeline pipeline) {
        return new Weight(readCount(pipeline, "rounds"), 1000L * readCount(pipeline, "wait_us"));
    }

    private static int readCount(Pipeline pipeline, String name) {
        String value = pipeline.getArgument(name, "0");
        return value.equals("0") ? 0 : Arguments.parsePositiveInt(name, value);
    }

    <T, R> FlatMapFunction<T, R> wrapFlatMap(FlatMapFunction<T, R> function) {
        return equals(NONE)
                ? function
                : (record, output) -> {
                    spendTime();
                    function.apply(record, output);
                };
    }

    <K, T, R> GroupFunction<K, T, R> wrapGroup(GroupFunction<K, T, R> function) {
        return equals(NONE)
                ? function
                : (key, values, output) -> {
                    spendTime();
                    function.apply(key, values, output);
                };
    }

    <K, T, U, R> CoGroupFunction<K, T, U, R> wrapCoGroup(CoGroupFunction<K, T, U, R> function) {
        return equals(NONE)
                ? function
                : (key, leftValues, rightValues, output) -> {
                    spendTime();
                    function.apply(key, leftValues, rightValues, output);
                };
    }

    <T, K, V, R> LookupFunction<T, K, V, R> wrapLookup(LookupFunction<T, K, V, R> function) {
        return equals(NONE)
                ? function
                : (record, table, output) -> {
                    spendTime();
                    function.apply(record, table, output);
                };
    }

    private void spendTime() {
        // The comparison keeps the compiler from removing the loop.
        if (Hashing.hashRepeatedly(roundCount, roundCount) == -1) {
            throw new IllegalStateException("unexpected hash for rounds=" + roundCount);
        }
        if (waitNanos > 0) {
            long[] pendingNanos = PENDING_NANOS.get();
            pendingNanos[0] += waitNanos;
            while (pendingNanos[0] >= MIN_SLEEP_NANOS && !Thread.currentThread().isInterrupted()) {
                // A paused process has not computed, so the credit of one sleep is bounded.
                pendingNanos[0] =
                        Math.max(-MIN_SLEEP_NANOS, pendingNanos[0] - sleepOnCore(MIN_SLEEP_NANOS));
            }
        }
    }

    /**
     * Sleeps, and returns the CPU time that a computing thread would have received meanwhile. The
     * worker's other threads, such as those of transfers and compilers, take their share of it.
     */
    private static long sleepOnCore(long durationNanos) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        LockSupport.parkNanos(durationNanos);
        long elapsedNanos = System.nanoTime() - startNanos;
        long cpuNanos = system.getProcessCpuTime() - startCpuNanos;
        return elapsedNanos - cpuNanos / system.getAvailableProcessors();
    }
}
