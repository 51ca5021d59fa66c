package io.spotline.coordinator.tenure;

import io.spotline.coordinator.replication.ProbePermits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

    private final DecisionWriter decisions;
    private final AtomicInteger silentIntervalCount = new AtomicInteger();
    private final ProbePermits probePermits = new ProbePermits(System::nanoTime);
    private final Set<ProbePermits.Permit> pendingProbes = ConcurrentHashMap.newKeySet();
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
            ProbePermits.Permit permit = probePermits.tryAcquirePermit();
            if (permit != null) {
                taskStarter.accept(() -> runProbe(permit));
            }
        }
    }

    private void runProbe(ProbePermits.Permit permit) throws IOException, InterruptedException {
        pendingProbes.add(permit);
        try (permit) {
            decisions.probeLog();
            silentIntervalCount.set(0);
        } catch (FencedException e) {
            throw e;
        } catch (IOException e) {
            LOG.debug("the store probe failed", e);
            return;
        } finally {
            pendingProbes.remove(permit);
        }
        if (permit.isExtra() && decisions.usesDirectoryStore()) {
            requireEndOfBlockedProbes();
        }
    }

    /**
     * Calls on a mount that resumes return together. If it has been replaced instead, the writer of
     * the decision log may be blocked for ever too, and only a new tenure has new threads.
     */
    private void requireEndOfBlockedProbes() throws IOException, InterruptedException {
        List<ProbePermits.Permit> blockedProbes = List.copyOf(pendingProbes);
        Thread.sleep(PROBE_INTERVAL.multipliedBy(MAX_SILENT_INTERVAL_COUNT));
        if (blockedProbes.stream().anyMatch(pendingProbes::contains)) {
            throw new IOException(
                    "the store answers again, but earlier calls are still blocked on its former mount");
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
