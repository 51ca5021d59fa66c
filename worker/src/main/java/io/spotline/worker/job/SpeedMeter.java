package io.spotline.worker.job;

import com.sun.management.OperatingSystemMXBean;
import io.spotline.protocol.message.CpuSpeed;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Tells the leader how fast a slot of this worker computes: the speed of a fixed loop, times the
 * fraction of a core that a slot gets. The periodic estimate costs almost nothing, but is also low
 * while tasks wait. A probe competes for a core, and so tells the two apart. Confined to the worker
 * loop.
 */
public final class SpeedMeter {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

    /** Longer than the default period of a CPU quota. */
    private static final Duration PROBE_DURATION = Duration.ofMillis(150);

    private static final int ITERATIONS_PER_BATCH = 5000;
    private static final int BATCHES_PER_SAMPLE = 20;

    /** The loop is compiled during the first samples. */
    private static final int WARMUP_SAMPLE_COUNT = 2;

    /** An estimate is reported once it differs from the previous report by this factor. */
    private static final double MIN_REPORTED_CHANGE = 2;

    private static final double MIN_CORE_FRACTION = 0.02;

    /** A process that gets this fraction of a core per slot may be at its CPU quota. */
    private static final double MIN_QUOTA_FRACTION = 0.75;

    private static final String AFFINITY_FIELD = "Cpus_allowed:";

    private final WorkerLoop loop;
    private final EventSink events;
    private final SlotPool slots;

    private long previousSlotNanos;
    private int sampleCount;
    private double coreFraction = 1;
    private double previousSpeed;
    private double reportedSpeed;
    private boolean isProbing;

    /** Keeps the compiler from removing the loop. */
    private volatile long loopState = 1;

    private record Sample(double loopSpeed, long cpuNanos) {}

    private record Probe(double loopSpeed, double coreFraction) {}

    public SpeedMeter(WorkerLoop loop, EventSink events, SlotPool slots) {
        this.loop = loop;
        this.events = events;
        this.slots = slots;
    }

    /** Thread-safe. */
    public void startSampling() {
        loop.scheduleAction(
                SAMPLE_INTERVAL,
                () ->
                        loop.runBlocking(
                                () -> new Sample(measureLoopSpeed(), slots.takeCpuNanos()),
                                this::addSample));
    }

    /** Call after a registration, so that the next estimate is reported. */
    public void resetReports() {
        reportedSpeed = 0;
    }

    private void addSample(Sample sample) {
        long slotNanos = slots.measureTotalSlotTime().toNanos();
        if (slotNanos - previousSlotNanos > SAMPLE_INTERVAL.toNanos() / 4) {
            coreFraction =
                    clampFraction(
                            (double) sample.cpuNanos() / (double) (slotNanos - previousSlotNanos));
        }

        previousSlotNanos = slotNanos;
        double speed = sample.loopSpeed() * coreFraction;
        // One low sample can be a pause.
        double estimate = Math.max(speed, previousSpeed);
        previousSpeed = speed;
        if (++sampleCount == WARMUP_SAMPLE_COUNT) {
            // Without tasks, the estimates would not show a lack of CPU time.
            startProbe();
        } else if (sampleCount > WARMUP_SAMPLE_COUNT
                && Math.max(estimate, reportedSpeed)
                        > MIN_REPORTED_CHANGE * Math.min(estimate, reportedSpeed)) {
            reportSpeed(estimate, false);
        }
        startSampling();
    }

    /** Reports a probe after about {@link #PROBE_DURATION}. */
    public void startProbe() {
        if (!isProbing) {
            isProbing = true;
            loop.runBlocking(
                    this::runProbe,
                    probe -> {
                        isProbing = false;
                        coreFraction = probe.coreFraction();
                        previousSpeed = probe.loopSpeed() * coreFraction;
                        reportSpeed(previousSpeed, true);
                    });
        }
    }

    private Probe runProbe() {
        // A task's command can have any number of threads, with which the probe would compete.
        if (ProcessHandle.current().children().findAny().isPresent()) {
            return new Probe(measureLoopSpeed(), 1);
        }
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startThreadNanos = threads.getCurrentThreadCpuTime();
        long startProcessNanos = getProcessCpuNanos();
        long startNanos = System.nanoTime();
        double loopSpeed = 0;
        long elapsedNanos;
        do {
            loopSpeed = Math.max(loopSpeed, measureLoopSpeed());
            elapsedNanos = System.nanoTime() - startNanos;
        } while (elapsedNanos < PROBE_DURATION.toNanos());
        double threadCores =
                (double) (threads.getCurrentThreadCpuTime() - startThreadNanos)
                        / (double) elapsedNanos;
        double processCores =
                (double) (getProcessCpuNanos() - startProcessNanos) / (double) elapsedNanos;
        // The CPU time that the worker's other threads take from the probe is no fault. They take
        // none
        // while they run on further cores, unless a quota limits their sum.
        int sharedCoreCount =
                processCores >= MIN_QUOTA_FRACTION * slots.getSlotCount()
                        ? slots.getSlotCount()
                        : countAllowedCores();
        return new Probe(
                loopSpeed, clampFraction(Math.max(threadCores, processCores / sharedCoreCount)));
    }

    /** The JVM's own count is set to the number of slots. */
    private int countAllowedCores() {
        try {
            for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
                if (line.startsWith(AFFINITY_FIELD)) {
                    String mask = line.substring(AFFINITY_FIELD.length()).strip().replace(",", "");
                    return new BigInteger(mask, 16).bitCount();
                }
            }
        } catch (IOException _) {
            // Not Linux.
        }
        return slots.getSlotCount();
    }

    private static double clampFraction(double fraction) {
        return Math.clamp(fraction, MIN_CORE_FRACTION, 1);
    }

    private static long getProcessCpuNanos() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getProcessCpuTime();
    }

    /** Returns the iterations per second of the fastest batch, which nothing has interrupted. */
    private double measureLoopSpeed() {
        long minNanos = Long.MAX_VALUE;
        long state = loopState;
        for (int batchIndex = 0; batchIndex < BATCHES_PER_SAMPLE; batchIndex++) {
            long startNanos = System.nanoTime();
            state = runBatch(state);
            minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
        }
        loopState = state;
        return 1e9 * ITERATIONS_PER_BATCH / (double) Math.max(1, minNanos);
    }

    /** Has no calls or branches, so that its speed is similar after either JIT compiler. */
    private static long runBatch(long seed) {
        long first = seed;
        long second = seed + 1;
        long third = seed + 2;
        long fourth = seed + 3;
        for (int index = 0; index < ITERATIONS_PER_BATCH; index++) {
            first = (first ^ (first >>> 29)) * 0x5bd1e995 + index;
            second = (second ^ (second >>> 29)) * 0x5bd1e995 + index;
            third = (third ^ (third >>> 29)) * 0x5bd1e995 + index;
            fourth = (fourth ^ (fourth >>> 29)) * 0x5bd1e995 + index;
        }
        return first ^ second ^ third ^ fourth;
    }

    private void reportSpeed(double speed, boolean isProbe) {
        reportedSpeed = speed;
        events.reportEvent(
                WorkerEvent.newBuilder()
                        .setCpuSpeed(
                                CpuSpeed.newBuilder()
                                        .setIterationsPerSecond(speed)
                                        .setIsProbe(isProbe)));
    }
}
