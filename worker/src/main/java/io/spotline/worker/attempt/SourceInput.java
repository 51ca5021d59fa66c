package io.spotline.worker.attempt;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.spotline.format.source.InputAnnotations;
import io.spotline.format.source.SequentialSplits;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.storage.input.InputDigests;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.job.SourceReadCounter;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.MemoryPool;
import io.spotline.worker.store.StoreClient;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The input objects of one source task, with the start of its splits prefetched. It remembers the
 * first I/O failure, so that an input format cannot hide one or turn it into a user error.
 */
final class SourceInput {
    // A reader starts slightly before its split, and finishes the record that crosses the end.
    private static final int MARGIN_BYTES = 16 << 10;
    private static final int MARGIN_GROWTH_FACTOR = 16;
    // A scan reads whole blocks of the spool, and the end of a mate's range is an estimate.
    private static final int SPOOLED_MARGIN_BYTES = 128 << 10;
    private static final int SPOOLED_MARGIN_GROWTH_FACTOR = 2;
    private static final int HEADER_BYTES = 256 << 10;
    private static final int COPY_BUFFER_BYTES = 64 << 10;

    private final StoreClient store;
    private final MountCalls mountCalls;
    private final MemoryPool memory;
    private final SourceReadCounter readCounter;
    private final String checkpointUri;
    // The files that the task reads from start to end.
    private final Set<String> parsedFileUris;
    private final StoredAccessPoints accessPoints;
    private final @Nullable SourceSpool spool;
    private final @Nullable LeaderScanRelay relay;
    private final List<Prefetch> prefetches = new ArrayList<>();
    private final Queue<Prefetch> pendingPrefetches = new ConcurrentLinkedQueue<>();
    private final Queue<SourceStream> streams = new ConcurrentLinkedQueue<>();
    private volatile @Nullable IOException failure;
    private boolean isReleased;

    /** Includes the reads of a second pass. */
    private final AtomicInteger pendingS3ReadCount;

    // Guarded by this.
    private long waitNanos;
    private long lastWaitEndNanos = System.nanoTime();

    private record Prefetch(ObjectInfo object, long startOffset, MemorySegment content) {}

    /** Reserves up to {@code maxPrefetchBytes}. The kernel already reads ahead in local files. */
    SourceInput(
            TaskServices services,
            WorkerJob job,
            TaskSpec spec,
            long maxPrefetchBytes,
            MountCalls mountCalls) {
        this.mountCalls = mountCalls;
        store = services.store();
        pendingS3ReadCount = new AtomicInteger();
        memory = services.fetchContext().memory();
        readCounter = job.getSourceReads();
        checkpointUri = job.getDefinition().getCheckpointUri();
        accessPoints = new StoredAccessPoints(store, checkpointUri, spec.getKey().getStageIndex());
        relay = spec.getScansAhead() ? new LeaderScanRelay(job, spec, accessPoints) : null;
        parsedFileUris =
                spec.getSplitsList().stream()
                        .filter(split -> isWholeFile(split) && maxPrefetchBytes > 0)
                        .map(InputSplit::getUri)
                        .collect(Collectors.toSet());
        if (SequentialSplits.isSpooled(spec.getSplitsList())) {
            spool = new SourceSpool(job.allocateScratchPath(), spec.getSplitsList());
        } else {
            spool = null;
            reservePrefetches(spec.getSplitsList(), maxPrefetchBytes);
        }
    }

    /** Creates the input of a second pass, which shares what {@code original} has on disk. */
    SourceInput(SourceInput original) {
        store = original.store;
        mountCalls = original.mountCalls;
        pendingS3ReadCount = original.pendingS3ReadCount;
        memory = original.memory;
        readCounter = original.readCounter;
        checkpointUri = original.checkpointUri;
        accessPoints = original.accessPoints;
        parsedFileUris = original.parsedFileUris;
        spool = original.isReleased ? null : original.spool;
        if (spool != null) {
            spool.retainBlocks();
        }
        relay = original.relay;
    }

    private void reservePrefetches(List<InputSplit> splits, long maxPrefetchBytes) {
        long availableBytes = maxPrefetchBytes;
        for (InputSplit split : splits) {
            long startOffset = Math.max(0, split.getStartOffset() - MARGIN_BYTES);
            long endOffset = Math.min(split.getObjectLength(), split.getEndOffset() + MARGIN_BYTES);
            MemorySegment content =
                    StorageUris.isS3Uri(split.getUri())
                            ? memory.allocateMemory(
                                    Math.min(availableBytes, endOffset - startOffset))
                            : null;
            if (content != null) {
                availableBytes -= content.byteSize();
                prefetches.add(new Prefetch(getObject(split), startOffset, content));
            }
        }
        pendingPrefetches.addAll(prefetches);
    }

    private static ObjectInfo getObject(InputSplit split) {
        return new ObjectInfo(split.getUri(), split.getObjectLength(), split.getEtag());
    }

    MountCalls getMountCalls() {
        return mountCalls;
    }

    InputAnnotations getAnnotations() {
        return new StoredAnnotations(store, checkpointUri);
    }

    StoredAccessPoints getAccessPoints() {
        return accessPoints;
    }

    @Nullable LeaderScanRelay getScanRelay() {
        return relay;
    }

    @Nullable SourceSpool getSpool() {
        return spool;
    }

    long getSpoolBytes() {
        return spool == null ? 0 : spool.getByteCount();
    }

    int getPrefetchCount() {
        return prefetches.size();
    }

    /** Reads pending ranges until none is left, through outages. Several threads may call it. */
    int prefetchRanges() throws IOException {
        byte[] copyBuffer = new byte[COPY_BUFFER_BYTES];
        int rangeCount = 0;
        for (Prefetch next; (next = pendingPrefetches.poll()) != null; rangeCount++) {
            Prefetch prefetch = next;
            long endOffset = prefetch.startOffset() + prefetch.content().byteSize();
            store.callUntilAvailable(
                    objects -> {
                        try (InputStream input =
                                objects.openRange(
                                        prefetch.object(), prefetch.startOffset(), endOffset)) {
                            return fillSegment(input, prefetch.content(), copyBuffer);
                        }
                    });
        }
        return rangeCount;
    }

    private MemorySegment fillSegment(InputStream input, MemorySegment target, byte[] copyBuffer)
            throws IOException {
        long offset = 0;
        for (int byteCount; (byteCount = input.read(copyBuffer)) >= 0; offset += byteCount) {
            MemorySegment.copy(copyBuffer, 0, target, JAVA_BYTE, offset, byteCount);
            readCounter.addBytes(byteCount);
        }
        if (offset != target.byteSize()) {
            throw new EOFException(
                    "read %d bytes of a range of %d".formatted(offset, target.byteSize()));
        }
        return target;
    }

    InputStream openSource(InputSplit split, long offset) {
        if (spool == null) {
            return openStream(
                    split, offset, isReadForHeader(split) ? HEADER_BYTES : split.getEndOffset());
        }
        // The reader of a whole file needs only its header.
        long endOffset = split.getRangeBytes() > 0 ? split.getEndOffset() : 0;
        return spool.openStream(split, offset, start -> openStream(split, start, endOffset));
    }

    /** A whole file that is not the task's to parse is usually closed after its first bytes. */
    private boolean isReadForHeader(InputSplit split) {
        return isWholeFile(split) && !parsedFileUris.contains(split.getUri());
    }

    private static boolean isWholeFile(InputSplit split) {
        return split.getStartOffset() == 0 && split.getEndOffset() == split.getObjectLength();
    }

    private InputStream openStream(InputSplit split, long offset, long expectedEndOffset) {
        ObjectInfo object = getObject(split);
        MemorySegment prefix = MemorySegment.NULL;
        for (Prefetch prefetch : prefetches) {
            long contentOffset = offset - prefetch.startOffset();
            if (prefetch.object().equals(object)
                    && contentOffset >= 0
                    && prefetch.content().byteSize() - contentOffset > prefix.byteSize()) {
                prefix = prefetch.content().asSlice(contentOffset);
            }
        }
        SourceStream stream =
                new SourceStream(object, offset, Math.max(offset, expectedEndOffset), prefix);
        streams.add(stream);
        return stream;
    }

    /** Such a read ends at the client's own timeout, unlike one on a blocked mount. */
    boolean isWaitingForS3() {
        return pendingS3ReadCount.get() > 0;
    }

    /** Returns the time that the task has spent in reads beyond the prefetched ranges. */
    synchronized long getWaitMicros() {
        return TimeUnit.NANOSECONDS.toMicros(waitNanos);
    }

    /** Concurrent reads count once, so that the sum does not exceed the task's running time. */
    private synchronized void recordWait(long startNanos) {
        long endNanos = System.nanoTime();
        waitNanos += Math.min(endNanos - startNanos, endNanos - lastWaitEndNanos);
        lastWaitEndNanos = endNanos;
    }

    /** Throws the first failure of a read, if any. */
    void throwFailure() throws IOException {
        IOException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    /** Closes the streams that the task left open. */
    void closeStreams() {
        List.copyOf(streams).forEach(SourceStream::close);
    }

    void releaseContent() {
        prefetches.forEach(prefetch -> memory.freeMemory(prefetch.content()));
        prefetches.clear();
        if (spool != null && !isReleased) {
            spool.releaseBlocks();
        }
        isReleased = true;
    }

    /** Serves the prefetched prefix, and opens the object only if the task reads beyond it. */
    private final class SourceStream extends InputStream {
        private final long startOffset;
        private final long splitEndOffset;
        private final MemorySegment prefix;
        private ObjectInfo object;
        private long prefixOffset;
        private long remainderBytes;
        private long remainderEndOffset;
        private @Nullable InputStream remainder;
        private boolean isClosed;

        SourceStream(
                ObjectInfo object, long startOffset, long splitEndOffset, MemorySegment prefix) {
            this.object = object;
            this.startOffset = startOffset;
            this.splitEndOffset = splitEndOffset;
            this.prefix = prefix;
        }

        @Override
        public int read() throws IOException {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            Objects.checkFromIndexSize(offset, length, target.length);
            if (isClosed) {
                throw new IOException("the stream of " + object.uri() + " is closed");
            }
            if (prefixOffset < prefix.byteSize()) {
                int byteCount = (int) Math.min(length, prefix.byteSize() - prefixOffset);
                MemorySegment.copy(prefix, JAVA_BYTE, prefixOffset, target, offset, byteCount);
                prefixOffset += byteCount;
                return byteCount;
            }
            long remainderOffset = startOffset + prefix.byteSize();
            if (prefix.byteSize() > 0 && remainderOffset == object.length()) {
                return length == 0 ? 0 : -1;
            }
            long startNanos = System.nanoTime();
            int requestCount = StorageUris.isS3Uri(object.uri()) ? 1 : 0;
            pendingS3ReadCount.addAndGet(requestCount);
            try (var _ = mountCalls.beginCall(object.uri(), MountCalls.UNKNOWN_BYTE_COUNT)) {
                int byteCount =
                        store.readPinned(objects -> readRemainder(objects, target, offset, length));
                recordWait(startNanos);
                readCounter.addBytes(byteCount);
                return byteCount;
            } catch (IOException e) {
                if (failure == null) {
                    failure = e;
                }
                throw e;
            } finally {
                pendingS3ReadCount.addAndGet(-requestCount);
            }
        }

        private int readRemainder(ObjectStore objects, byte[] target, int offset, int length)
                throws IOException {
            long objectOffset = startOffset + prefix.byteSize() + remainderBytes;
            try {
                if (remainder != null
                        && objectOffset == remainderEndOffset
                        && objectOffset < object.length()) {
                    remainder.close();
                    remainder = null;
                }
                if (remainder == null) {
                    // The store sends megabytes of an unbounded range before the reader closes it.
                    long excessBytes = objectOffset - splitEndOffset;
                    long marginBytes =
                            spool == null
                                    ? Math.max(MARGIN_BYTES, excessBytes * MARGIN_GROWTH_FACTOR)
                                    : Math.max(
                                            SPOOLED_MARGIN_BYTES,
                                            excessBytes * SPOOLED_MARGIN_GROWTH_FACTOR);
                    remainderEndOffset = Math.min(object.length(), splitEndOffset + marginBytes);
                    remainder = objects.openRange(object, objectOffset, remainderEndOffset);
                }
                int byteCount = remainder.read(target, offset, length);
                remainderBytes += Math.max(byteCount, 0);
                return byteCount;
            } catch (ObjectChangedException e) {
                // A digest distinguishes an edit of a local file from chmod or a hard link.
                object =
                        new InputDigests(objects, checkpointUri)
                                .findDigestedInput(object)
                                .orElseThrow(() -> e);
                if (remainder != null) {
                    remainder.close();
                    remainder = null;
                }
                return readRemainder(objects, target, offset, length);
            }
        }

        @Override
        public void close() {
            isClosed = true;
            streams.remove(this);
            try {
                if (remainder != null) {
                    remainder.close();
                }
            } catch (IOException _) {
                // The bytes that were read remain valid.
            }
        }
    }
}
