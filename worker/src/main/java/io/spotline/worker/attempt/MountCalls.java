package io.spotline.worker.attempt;

import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.output.MountSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The pending calls of one attempt on the volumes of its inputs and its output. Requests to S3 have
 * timeouts of their own.
 */
final class MountCalls {
    /** Allows a call one hour while its volume answers, because a read can wait for a tape. */
    static final long UNKNOWN_BYTE_COUNT = 360_000_000;

    /** Each call has its own identity. */
    final class Call implements AutoCloseable {
        private final Thread thread = Thread.currentThread();
        private final String uri;
        private final long byteCount;

        private Call(String uri, long byteCount) {
            this.uri = uri;
            this.byteCount = byteCount;
        }

        @Override
        public void close() {
            pendingCalls.remove(this);
        }
    }

    private final Set<Call> pendingCalls = ConcurrentHashMap.newKeySet();
    private final Map<Call, UploadWatchdog> watchdogsByCall = new HashMap<>();
    private final Executor lookupExecutor;
    private final Path mountInfoFile;

    /** Precedes the first call, because a later one can use a file that an earlier one opened. */
    private volatile @Nullable MountSnapshot initialMounts;

    MountCalls(Executor lookupExecutor) {
        this(lookupExecutor, MountSnapshot.SYSTEM_FILE);
    }

    MountCalls(Executor lookupExecutor, Path mountInfoFile) {
        this.lookupExecutor = lookupExecutor;
        this.mountInfoFile = mountInfoFile;
    }

    /** Call on the thread that uses {@code uri}, and may have to sync {@code byteCount} bytes. */
    Call beginCall(String uri, long byteCount) throws IOException {
        Call call = new Call(uri, byteCount);
        if (!StorageUris.isS3Uri(uri)) {
            if (initialMounts == null) {
                initialMounts = new MountSnapshot(mountInfoFile);
            }
            pendingCalls.add(call);
        }
        return call;
    }

    boolean hasPendingCall() {
        return !pendingCalls.isEmpty();
    }

    /**
     * Call on the worker loop, once per {@code interval}. Returns the failure of a blocked call.
     */
    @Nullable IOException checkProgress(Duration interval) {
        watchdogsByCall.keySet().retainAll(pendingCalls);
        for (Call call : pendingCalls) {
            if (watchdogsByCall
                    .computeIfAbsent(call, this::createWatchdog)
                    .checkProgress(interval)) {
                return new StoreUnavailableException(
                        call.uri,
                        new IOException(
                                "its volume has not answered for %d s; check the mount"
                                        .formatted(UploadWatchdog.TIMEOUT.toSeconds())));
            }
        }
        return null;
    }

    /** The CPU time advances with every system call that returns. */
    private UploadWatchdog createWatchdog(Call call) {
        return new UploadWatchdog(
                call.byteCount,
                () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(call.thread.threadId()),
                completionAction ->
                        lookupExecutor.execute(
                                () -> {
                                    if (reachesInitialVolume(call.uri)) {
                                        completionAction.run();
                                    }
                                }));
    }

    /** Looks up {@code uri}. The reply of a later mount says nothing about the call's volume. */
    private boolean reachesInitialVolume(String uri) {
        try {
            return !Objects.requireNonNull(initialMounts).hasMountChanged(StorageUris.getPath(uri));
        } catch (IOException _) {
            // An error is a reply too.
            return true;
        }
    }
}
