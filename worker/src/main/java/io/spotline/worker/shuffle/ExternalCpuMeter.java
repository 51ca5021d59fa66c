package io.spotline.worker.shuffle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Measures the CPU time that the machine spends outside this worker, such as in the kernel's
 * network stack or in the tunnels of an overlay network. What the machine also spends while the
 * worker has no traffic, as other containers do, is subtracted. Used by one thread at a time.
 */
public final class ExternalCpuMeter {
    private static final int BASELINE_INTERVAL_COUNT = 3;
    private static final long NANOS_PER_TICK = 10_000_000;

    // In the machine's first line: user, nice, system, irq and softirq.
    private static final int[] BUSY_FIELDS = {1, 2, 3, 6, 7};

    // After the process's name: its user and system time, and those of its ended children.
    private static final int[] PROCESS_FIELDS = {11, 12, 13, 14};

    private final int slotCount;
    private final Path procDirectory;

    /** The external time of the latest intervals without traffic. */
    private final Deque<Long> baselineTicks = new ArrayDeque<>();

    /** Negative unless the previous measurement was valid. */
    private long previousTicks = -1;

    public ExternalCpuMeter(int slotCount) {
        this(slotCount, Path.of("/proc"));
    }

    ExternalCpuMeter(int slotCount, Path procDirectory) {
        this.procDirectory = procDirectory;
        this.slotCount = slotCount;
    }

    /**
     * Call at a constant interval. Returns the time since the last call. Returns 0 if other work
     * may be part of it: on a machine with more cores than the worker has slots, or while a piped
     * command runs.
     */
    long takeNanos(boolean hasTraffic) {
        long startTicks = previousTicks;
        previousTicks = readExternalTicks();
        if (startTicks < 0 || previousTicks < 0) {
            return 0;
        }
        long ticks = Math.max(0, previousTicks - startTicks);
        if (!hasTraffic) {
            baselineTicks.addLast(ticks);
            if (baselineTicks.size() > BASELINE_INTERVAL_COUNT) {
                baselineTicks.removeFirst();
            }
        }
        // The minimum ignores an interval in which the worker has only received.
        return Math.max(0, ticks - baselineTicks.stream().min(Long::compare).orElse(0L))
                * NANOS_PER_TICK;
    }

    private long readExternalTicks() {
        try {
            List<String> lines = Files.readAllLines(procDirectory.resolve("stat"));
            long coreCount = lines.stream().filter(line -> line.startsWith("cpu")).count() - 1;
            if (coreCount > slotCount || ProcessHandle.current().children().findAny().isPresent()) {
                return -1;
            }
            String process = Files.readString(procDirectory.resolve("self/stat"));
            return sumFields(lines.getFirst(), BUSY_FIELDS)
                    - sumFields(process.substring(process.lastIndexOf(')') + 2), PROCESS_FIELDS);
        } catch (IOException _) {
            return -1;
        }
    }

    private static long sumFields(String line, int[] indexes) {
        String[] fields = line.split(" +", -1);
        return Arrays.stream(indexes).mapToLong(index -> Long.parseLong(fields[index])).sum();
    }
}
