package io.spotline.worker.store;

import io.spotline.protocol.message.StoreIdentity;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.concurrent.WorkerLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The object store, and the report of whether it is reachable. Thread-safe. */
public final class StoreClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreClient.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration DEFAULT_MOUNT_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration MAX_PROBE_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_FAILURE_COUNT = 3;
    private static final String CREDENTIALS_PACKAGE = "software.amazon.awssdk.auth.credentials.";

    private final WorkerLoop loop;
    private final EventSink events;
    private final ObjectStore store;
    private final Duration mountTimeout;
    private final AtomicReference<@Nullable String> clusterUri = new AtomicReference<>();
    private volatile boolean isReachable = true;
    private volatile @Nullable StoreIdentityCheck identityCheck;

    @FunctionalInterface
    public interface StoreCall<T> {
        T callStore(ObjectStore store) throws IOException;
    }

    @FunctionalInterface
    public interface StoreCheck {
        void checkStore() throws IOException;
    }

    public StoreClient(WorkerLoop loop, EventSink events) {
        this(loop, events, ObjectStores.createDefault(), DEFAULT_MOUNT_TIMEOUT);
    }

    StoreClient(WorkerLoop loop, EventSink events, ObjectStore store, Duration mountTimeout) {
        this.loop = loop;
        this.events = events;
        this.store = store;
        this.mountTimeout = mountTimeout;
    }

    /** From now on, a store without {@code identity} is unavailable. */
    public void setIdentity(StoreIdentity identity) {
        StoreIdentityCheck check = identityCheck;
        if (check == null || !check.hasIdentity(identity)) {
            check = new StoreIdentityCheck(identity);
            identityCheck = check;
            if (!StorageUris.isS3Uri(identity.getUri())) {
                scheduleMountCheck(identity.getUri(), check);
            }
        }
    }

    /** Repeats until {@code check} is replaced. During an outage, only the probes use the store. */
    private void scheduleMountCheck(String uri, StoreIdentityCheck check) {
        loop.scheduleAction(
                mountTimeout.dividedBy(4),
                () -> {
                    if (check != identityCheck) {
                        return;
                    }
                    if (isReachable) {
                        checkMount(uri, () -> scheduleMountCheck(uri, check));
                    } else {
                        scheduleMountCheck(uri, check);
                    }
                });
    }

    /**
     * A call on a blocked mount neither returns nor fails, and a transfer may take any time. So a
     * lookup of {@code uri} that exceeds {@link #mountTimeout} starts the outage.
     */
    private void checkMount(String uri, Runnable endListener) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        loop.runBlocking(
                () -> {
                    try {
                        store.findObject(uri);
                    } catch (IOException e) {
                        LOG.debug("The lookup of {} failed, so the mount does not block", uri, e);
                    }
                    if (!hasEnded.getAndSet(true)) {
                        loop.postAction(endListener);
                    }
                });
        loop.scheduleAction(
                mountTimeout,
                () -> {
                    if (!hasEnded.getAndSet(true)) {
                        beginOutage(uri, "The store's mount blocks the lookup of " + uri);
                        endListener.run();
                    }
                });
    }

    private void verifyIdentity() throws IOException {
        StoreIdentityCheck check = identityCheck;
        if (check != null) {
            check.verifyStore(store);
        }
    }

    /**
     * Runs {@code check} on both sides of {@code call}, because a directory can be unmounted during
     * it. A failed check replaces the outcome of the call.
     */
    public static <T> T callChecked(ObjectStore store, StoreCheck check, StoreCall<T> call)
            throws IOException {
        check.checkStore();
        T result;
        try {
            result = call.callStore(store);
        } catch (IOException e) {
            check.checkStore();
            throw e;
        }
        check.checkStore();
        return result;
    }

    public boolean isReachable() {
        return isReachable;
    }

    /**
     * Checks the access to the cluster's store, which has {@code uri}, once. That also loads the S3
     * SDK.
     */
    public void checkAccess(String uri) {
        if (clusterUri.compareAndSet(null, uri)) {
            detectOutage(uri, CHECK_TIMEOUT, "The store does not answer a request for " + uri);
        }
    }

    /** Looks up {@code uri} in the background, and reports an outage unless it succeeds in time. */
    private void detectOutage(String uri, Duration timeout, String message) {
        AtomicBoolean hasAnswered = new AtomicBoolean();
        Runnable reportSilence =
                () -> {
                    if (!hasAnswered.get()) {
                        beginOutage(uri, message);
                    }
                };
        loop.runBlocking(
                () -> {
                    hasAnswered.set(probeStore(uri));
                    loop.postAction(reportSilence);
                });
        loop.scheduleAction(timeout, reportSilence);
    }

    private void reviewFailure(StoreUnavailableException failure) {
        String uri = getProbeUri(failure);
        String message = String.valueOf(failure.getMessage());
        // One endpoint serves all S3 URIs, and may answer a probe while it throttles writes.
        if (StorageUris.isS3Uri(uri) && StorageUris.isS3Uri(failure.getUri())) {
            beginOutage(uri, message);
        } else if (isReachable) {
            detectOutage(uri, RETRY_DELAY, message);
        }
    }

    /** One job's input or output can fail while the cluster's store is available to all others. */
    private String getProbeUri(StoreUnavailableException failure) {
        return Objects.requireNonNullElse(clusterUri.get(), failure.getUri());
    }

    /** Runs {@code call}. If it fails, checks for an outage of the cluster's store. */
    public <T> T callOnce(StoreCall<T> call) throws IOException {
        return runCall(_ -> callChecked(store, this::verifyIdentity, call));
    }

    /** Like {@link #callOnce}, for a read of a pinned version, which no other store can satisfy. */
    public <T> T readPinned(StoreCall<T> call) throws IOException {
        return runCall(
                _ -> {
                    try {
                        return call.callStore(store);
                    } catch (StorageException e) {
                        verifyIdentity();
                        throw e;
                    }
                });
    }

    private <T> T runCall(StoreCall<T> call) throws IOException {
        // A thread that the S3 client starts must not inherit a job's class loader.
        Thread thread = Thread.currentThread();
        ClassLoader callerLoader = thread.getContextClassLoader();
        thread.setContextClassLoader(StoreClient.class.getClassLoader());
        try {
            return call.callStore(store);
        } catch (StoreUnavailableException e) {
            if (!isOutage(e)) {
                throw new StoreAccessDeniedException(e.getUri(), e.getCause());
            }
            loop.postAction(() -> reviewFailure(e));
            throw e;
        } finally {
            thread.setContextClassLoader(callerLoader);
        }
    }

    /**
     * A credentials endpoint that fails is this worker's fault and not the store's. The SDK has no
     * exception class for that, so the stack trace identifies it.
     */
    private static boolean isOutage(Exception failure) {
        return failure instanceof StoreUnavailableException
                && Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                        .flatMap(cause -> Stream.of(cause.getStackTrace()))
                        .noneMatch(frame -> frame.getClassName().startsWith(CREDENTIALS_PACKAGE));
    }

    /**
     * Repeats {@code call} during an outage of the cluster's store, until it ends or the thread is
     * interrupted. While that store answers, it throws after {@link #MAX_FAILURE_COUNT} failures,
     * because the caller's lease keeps other jobs from running.
     */
    public <T> T callUntilAvailable(StoreCall<T> call) throws IOException {
        int failureCount = 0;
        while (true) {
            try {
                return callOnce(call);
            } catch (StoreUnavailableException e) {
                if (probeStore(getProbeUri(e)) && ++failureCount == MAX_FAILURE_COUNT) {
                    throw e;
                }
                sleepBeforeRetry(String.valueOf(e.getMessage()));
            }
        }
    }

    public static void sleepBeforeRetry(String activity) throws InterruptedIOException {
        try {
            Thread.sleep(RETRY_DELAY);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("cancelled while " + activity);
        }
    }

    private void beginOutage(String uri, String message) {
        if (isReachable) {
            LOG.warn("{}", message);
            setReachable(false);
            scheduleProbe(uri, mountTimeout);
        }
    }

    // The leader may send no more work that uses the store, so only a probe ends the outage.
    private void scheduleProbe(String uri, Duration timeout) {
        loop.scheduleAction(
                RETRY_DELAY,
                () -> {
                    if (!isReachable) {
                        startProbe(uri, timeout);
                    }
                });
    }

    /**
     * A probe can block for ever on a mount that has since been replaced, so another follows it.
     */
    private void startProbe(String uri, Duration timeout) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        loop.runBlocking(
                () -> probeStore(uri),
                hasAnswered -> {
                    if (hasAnswered && !isReachable) {
                        LOG.info("The store is reachable again");
                        setReachable(true);
                    }
                    if (!hasEnded.getAndSet(true) && !hasAnswered) {
                        scheduleProbe(uri, timeout);
                    }
                });
        loop.scheduleAction(
                timeout,
                () -> {
                    if (!hasEnded.getAndSet(true)) {
                        scheduleProbe(
                                uri,
                                Collections.min(
                                        List.of(timeout.multipliedBy(2), MAX_PROBE_TIMEOUT)));
                    }
                });
    }

    private boolean probeStore(String uri) {
        try {
            verifyIdentity();
            store.findObject(uri);
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return !isOutage(e);
        }
    }

    private void setReachable(boolean isNowReachable) {
        isReachable = isNowReachable;
        events.reportEvent(WorkerEvent.newBuilder().setStoreReachable(isNowReachable));
    }

    @Override
    public void close() {
        store.close();
    }
}
