package io.spotline.worker.shuffle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Measures the CPU time that the machine spends outside this worker, such as in the kernel's
 * network stack or in the tunnels of an overlay network. Used by one thread at a time.
 */
public final class ExternalCpuMeter {
    private static final Path MACHINE_STATISTICS = Path.of("/proc/stat");
    private static final Path PROCESS_STATISTICS = Path.of("/proc/self/stat");
    private static final long NANOS_PER_TICK = 10_000_000;

    // In the machine's first line: user, nice, system, irq and softirq.
    private static final int[] BUSY_FIELDS = {1, 2, 3, 6, 7};

    // After the process's name: its user and system time, and those of its ended children.
    private static final int[] PROCESS_FIELDS = {11, 12, 13, 14};

    private final int slotCount;

    /** Negative unless the previous measurement was valid. */
    private long previousTicks = -1;

    public ExternalCpuMeter(int slotCount) {
        this.slotCount = slotCount;
    }

    /**
     * Returns the time since the last call. Returns 0 if other work may be part of it: on a machine
     * with more cores than the worker has slots, or while a piped command runs.
     */
    long takeNanos() {
        long startTicks = previousTicks;
        previousTicks = readExternalTicks();
        return startTicks < 0 || previousTicks < 0
                ? 0
                : Math.max(0, previousTicks - startTicks) * NANOS_PER_TICK;
    }

    private long readExternalTicks() {
        try {
            List<String> lines = Files.readAllLines(MACHINE_STATISTICS);
            long coreCount = lines.stream().filter(line -> line.startsWith("cpu")).count() - 1;
            if (coreCount > slotCount || ProcessHandle.current().children().findAny().isPresent()) {
                return -1;
            }
            String process = Files.readString(PROCESS_STATISTICS);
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
