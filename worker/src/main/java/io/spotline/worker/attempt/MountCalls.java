package io.spotline.worker.attempt;

import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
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

    MountCalls(Executor lookupExecutor) {
        this.lookupExecutor = lookupExecutor;
    }

    /** Call on the thread that uses {@code uri}, and may have to sync {@code byteCount} bytes. */
    Call beginCall(String uri, long byteCount) {
        Call call = new Call(uri, byteCount);
        if (!StorageUris.isS3Uri(uri)) {
            pendingCalls.add(call);
        }
        return call;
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
                                    var _ = Files.exists(StorageUris.getPath(call.uri));
                                    completionAction.run();
                                }));
    }
}
