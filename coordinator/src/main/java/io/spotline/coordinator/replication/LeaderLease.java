package io.spotline.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The object that a working leader keeps rewriting, so that no coordinator fences its group. The
 * lease expires for an observer that reads the same content for long enough, which compares no
 * clocks. No promise depends on it: a fence is safe at any time.
 *
 * <p>One thread observes, and any thread may renew.
 */
public final class LeaderLease {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderLease.class);

    // In election timeouts.
    private static final int READ_INTERVAL = 2;
    private static final int RENEWAL_INTERVAL = 10;
    private static final int DURATION = 40;
    private static final int CLEANUP_INTERVAL = 100;

    private final ObjectStore store;
    private final StoreLayout layout;
    private final long electionTimeoutNanos;
    private final LongSupplier nanoClock;
    private String observedUri = "";
    private String observedContent = "";
    private long readNanos;
    private long unchangedNanos;

    public LeaderLease(
            ObjectStore store,
            StoreLayout layout,
            Duration electionTimeout,
            LongSupplier nanoClock) {
        this.store = store;
        this.layout = layout;
        electionTimeoutNanos = electionTimeout.toNanos();
        this.nanoClock = nanoClock;
    }

    Duration getRenewalInterval() {
        return Duration.ofNanos(RENEWAL_INTERVAL * electionTimeoutNanos);
    }

    void renewLease(GroupDescriptor group) throws IOException {
        String content = UUID.randomUUID() + " " + layout.storeUri();
        store.putBytes(layout.getLeaseUri(group.getGroupEpoch()), content.getBytes(UTF_8));
    }

    /**
     * Deletes the versions that renewals leave in a versioned bucket, until the thread is
     * interrupted.
     */
    void runCleanup(GroupDescriptor group) throws InterruptedException {
        String uri = layout.getLeaseUri(group.getGroupEpoch());
        for (boolean hasWarned = false; ; ) {
            Thread.sleep(Duration.ofNanos(CLEANUP_INTERVAL * electionTimeoutNanos));
            try {
                store.deleteNoncurrentVersions(uri);
            } catch (IOException e) {
                if (!hasWarned
                        && !(e instanceof StoreUnavailableException)
                        && !Thread.currentThread().isInterrupted()) {
                    hasWarned = true;
                    LOG.warn(
                            "cannot delete the old versions of {}; allow s3:ListBucketVersions and s3:DeleteObjectVersion, or let a lifecycle rule expire them: {}",
                            uri,
                            e.getMessage());
                }
            }
        }
    }

    /** Call repeatedly. Time in which the leader may have lacked the store too does not count. */
    boolean observeExpiry(GroupDescriptor group) {
        String uri = layout.getLeaseUri(group.getGroupEpoch());
        if (uri.equals(observedUri)
                && nanoClock.getAsLong() - readNanos < READ_INTERVAL * electionTimeoutNanos) {
            return isExpired();
        }
        String content;
        try {
            content = new String(store.readBytes(uri), UTF_8);
        } catch (ObjectNotFoundException _) {
            content = "";
        } catch (IOException e) {
            LOG.debug("cannot read the lease {}", uri, e);
            observedUri = "";
            return false;
        }
        long nowNanos = nanoClock.getAsLong();
        // A long gap can be a pause of the machine, or an outage that the store client has retried.
        unchangedNanos =
                uri.equals(observedUri) && content.equals(observedContent)
                        ? unchangedNanos
                                + Math.min(nowNanos - readNanos, getRenewalInterval().toNanos())
                        : 0;
        observedUri = uri;
        observedContent = content;
        readNanos = nowNanos;
        return isExpired();
    }

    private boolean isExpired() {
        return unchangedNanos >= DURATION * electionTimeoutNanos;
    }

    /**
     * Returns false in a copy of the store. A descriptor from before release 0.5.0 has no URI, so
     * that of the lease at the last call of {@link #observeExpiry} counts instead.
     */
    boolean isOriginalStore(GroupDescriptor group) {
        return group.getStoreUri().isEmpty()
                ? observedContent.endsWith(" " + layout.storeUri())
                : group.getStoreUri().equals(layout.storeUri());
    }
}
