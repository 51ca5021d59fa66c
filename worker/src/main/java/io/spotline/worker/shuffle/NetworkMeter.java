package io.spotline.worker.shuffle;

import io.spotline.protocol.message.NetworkUsage;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Reports the traffic that this worker serves, and the CPU time that traffic in both directions
 * takes from it. Over the fleet, their ratio is the cost of a copy. Thread-safe.
 */
public final class NetworkMeter {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

    /** In an interval with less traffic, most of the measured time has other causes. */
    private static final long MIN_REPORTED_BYTES = 512 << 10;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Set<Long> networkThreadIds = ConcurrentHashMap.newKeySet();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder requestCount = new LongAdder();
    private final LongAdder storingNanos = new LongAdder();
    private long reportedThreadNanos;

    /** Starts the reports. All CPU time of {@code loop} counts, because it receives responses. */
    public void startReports(WorkerLoop loop, EventSink events, ExternalCpuMeter externalCpu) {
        loop.postAction(() -> networkThreadIds.add(Thread.currentThread().threadId()));
        loop.scheduleAction(
                REPORT_INTERVAL,
                () ->
                        loop.runBlocking(
                                () -> externalCpu.takeNanos(byteCount.sum() >= MIN_REPORTED_BYTES),
                                externalNanos -> {
                                    reportUsage(events, externalNanos);
                                    startReports(loop, events, externalCpu);
                                }));
    }

    private void reportUsage(EventSink events, long externalNanos) {
        long threadNanos = networkThreadIds.stream().mapToLong(threads::getThreadCpuTime).sum();
        long cpuNanos =
                threadNanos - reportedThreadNanos + storingNanos.sumThenReset() + externalNanos;
        reportedThreadNanos = threadNanos;
        NetworkUsage usage =
                NetworkUsage.newBuilder()
                        .setByteCount(byteCount.sumThenReset())
                        .setRequestCount(requestCount.sumThenReset())
                        .setCpuMicros(cpuNanos / 1000)
                        .build();
        if (usage.getByteCount() >= MIN_REPORTED_BYTES) {
            events.reportEvent(WorkerEvent.newBuilder().setNetworkUsage(usage));
        }
    }

    /** Call on the thread that sends the response. All CPU time of that thread counts. */
    void addResponse(int responseBytes) {
        networkThreadIds.add(Thread.currentThread().threadId());
        byteCount.add(responseBytes);
        requestCount.increment();
    }

    /** Returns the CPU time of the calling thread, for a later call on the same thread. */
    public long getThreadNanos() {
        return threads.getCurrentThreadCpuTime();
    }

    /** Counts the time since {@code startNanos} as spent on writing and verifying a copy. */
    public void addStoringTime(long startNanos) {
        storingNanos.add(getThreadNanos() - startNanos);
    }
}
