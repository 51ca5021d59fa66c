package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spotline.execution.process.ProcessExit;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Samples the resident memory of one command's processes. The kernel reports only the peak of the
 * largest one, which understates a pipeline. One thread samples, and any may read.
 */
final class MemoryMonitor {
    private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Pattern RESIDENT_KIB = Pattern.compile("\nVmRSS:\\s*(\\d+)");
    private static final Pattern PEAK_KIB = Pattern.compile("\nVmHWM:\\s*(\\d+)");
    private static final Pattern OOM_KILL_COUNT = Pattern.compile("\noom_kill (\\d+)");

    private final long initialOomKillCount = readOomKillCount();
    private final long startNanos = System.nanoTime();
    private long nextSampleNanos = startNanos;
    private volatile long peakBytes;
    private volatile boolean isKilledForMemory;

    /** Samples at intervals of a tenth of the command's age, if {@code rootPid} still runs. */
    void sampleIfDue(int rootPid) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextSampleNanos < 0) {
            return;
        }
        nextSampleNanos =
                nowNanos + Math.min((nowNanos - startNanos) / 10, MAX_SAMPLE_INTERVAL.toNanos());
        long totalKib = 0;
        long largestKib = 0;
        for (Queue<String> pids = new ArrayDeque<>(List.of("" + rootPid)); !pids.isEmpty(); ) {
            String directory = "/proc/" + pids.remove();
            String status = readFile(directory + "/status");
            totalKib += findNumber(RESIDENT_KIB, status);
            largestKib = Math.max(largestKib, findNumber(PEAK_KIB, status));
            for (File thread :
                    Objects.requireNonNullElse(
                            new File(directory, "task").listFiles(), new File[0])) {
                Stream.of(readFile(thread + "/children").split(" "))
                        .filter(pid -> !pid.isEmpty())
                        .forEach(pids::add);
            }
        }
        peakBytes = Math.max(getPeakBytes(), Math.max(totalKib, largestKib) << 10);
    }

    /** Call if the command has ended by itself. A script can hide its child's signal. */
    void recordExit(ProcessExit exit) {
        peakBytes = Math.max(getPeakBytes(), exit.peakResidentBytes());
        isKilledForMemory =
                exit.getSignal() == ProcessExit.SIGKILL
                        || (exit.status() != 0 && readOomKillCount() > initialOomKillCount);
    }

    /** Call if one of the command's processes has died of a SIGKILL from outside. */
    void recordKill() {
        isKilledForMemory = true;
    }

    long getPeakBytes() {
        return peakBytes;
    }

    boolean isKilledForMemory() {
        return isKilledForMemory;
    }

    private static long readOomKillCount() {
        return findNumber(OOM_KILL_COUNT, readFile("/proc/vmstat"));
    }

    private static long findNumber(Pattern pattern, String text) {
        Matcher match = pattern.matcher(text);
        return match.find() ? Long.parseLong(match.group(1)) : 0;
    }

    /** Returns "" for the file of a process that has exited. */
    private static String readFile(String path) {
        try (InputStream input = new FileInputStream(path)) {
            return new String(input.readAllBytes(), ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
