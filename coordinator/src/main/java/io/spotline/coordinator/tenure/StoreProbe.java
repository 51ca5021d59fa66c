package io.spotline.coordinator.tenure;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether the store is reachable, without waiting for the store client's own retries. */
public final class StoreProbe {
    private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
    // Counted in intervals, so that a pause of this process is not taken for an outage.
    private static final int MAX_SILENT_INTERVAL_COUNT = 6;
    private static final int MAX_CONCURRENT_PROBE_COUNT = 16;

    private final DecisionWriter decisions;
    private final AtomicInteger silentIntervalCount = new AtomicInteger();
    private final Semaphore probePermits = new Semaphore(MAX_CONCURRENT_PROBE_COUNT);
    private volatile boolean isReachable = true;

    public StoreProbe(DecisionWriter decisions) {
        this.decisions = decisions;
    }

    public boolean isReachable() {
        return isReachable;
    }

    /** Probes overlap, so that the replies of a slow store arrive without long gaps. */
    public void runRequests(Consumer<Tenure.Task> taskStarter) throws InterruptedException {
        while (true) {
            Thread.sleep(PROBE_INTERVAL);
            probePermits.acquire();
            taskStarter.accept(this::runProbe);
        }
    }

    private void runProbe() throws FencedException {
        try {
            decisions.probeLog();
            silentIntervalCount.set(0);
        } catch (FencedException e) {
            throw e;
        } catch (IOException e) {
            LOG.debug("the store probe failed", e);
        } finally {
            probePermits.release();
        }
    }

    public void runMonitor(Consumer<Boolean> changeListener) throws InterruptedException {
        while (true) {
            Thread.sleep(PROBE_INTERVAL);
            boolean isResponding =
                    silentIntervalCount.incrementAndGet() <= MAX_SILENT_INTERVAL_COUNT
                            && !decisions.isRetrying();
            if (isResponding != isReachable) {
                LOG.warn(
                        "the object store is {}", isResponding ? "reachable again" : "unreachable");
                isReachable = isResponding;
                changeListener.accept(isResponding);
            }
        }
    }
}
