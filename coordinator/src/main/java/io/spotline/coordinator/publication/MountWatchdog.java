package io.spotline.coordinator.publication;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a blocked mount from a long step of a publication: it looks up the output while the step
 * runs, and only on a blocked mount does that lookup hang too. Thread-safe.
 */
final class MountWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(MountWatchdog.class);
    private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);

    @FunctionalInterface
    interface Lookup {
        void runLookup() throws IOException;
    }

    private final PublishingTenure leader;
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

    MountWatchdog(PublishingTenure leader) {
        this.leader = leader;
    }

    /** Repeats {@code lookup} until the result is closed. */
    Watch startWatch(long jobId, Lookup lookup) {
        Watch watch = new Watch(jobId);
        watches.add(watch);
        leader.startTask(() -> watch.runLookups(lookup));
        return watch;
    }

    boolean isBlocked(long jobId) {
        return watches.stream().anyMatch(watch -> watch.jobId == jobId && watch.isOverdue());
    }

    final class Watch implements AutoCloseable {
        private final long jobId;
        private final CountDownLatch closeSignal = new CountDownLatch(1);
        private volatile long replyNanos = System.nanoTime();

        private Watch(long jobId) {
            this.jobId = jobId;
        }

        private void runLookups(Lookup lookup) throws InterruptedException {
            while (!closeSignal.await(LOOKUP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                try {
                    lookup.runLookup();
                } catch (IOException e) {
                    LOG.debug("the lookup of an output failed; its step reports such errors", e);
                }
                replyNanos = System.nanoTime();
            }
        }

        private boolean isOverdue() {
            return System.nanoTime() - replyNanos > LOOKUP_INTERVAL.plus(LOOKUP_TIMEOUT).toNanos();
        }

        @Override
        public void close() {
            watches.remove(this);
            closeSignal.countDown();
        }
    }
}
