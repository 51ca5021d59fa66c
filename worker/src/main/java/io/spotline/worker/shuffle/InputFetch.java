package io.spotline.worker.shuffle;

import io.netty.buffer.ByteBuf;
import io.spotline.execution.partition.CorruptPartitionException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.ReadKind;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.ReadResponse;
import io.spotline.worker.disk.FileSlice;
import io.spotline.worker.disk.PartitionId;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects and verifies one range of buckets from a range of partitions. It keeps what it has,
 * tries another holder after any error, and waits without limit for a partition that has none. Only
 * a local disk error fails it. While it waits it holds only memory, which other fetches replace
 * with spill files. Confined to the worker loop, and reference-counted.
 */
public final class InputFetch {
    private static final Logger LOG = LoggerFactory.getLogger(InputFetch.class);
    private static final int MAX_REQUESTS_IN_FLIGHT = 64;

    /**
     * A reader that asked all holders at once would have the same depth in each holder's tree, and
     * the earliest readers would relay everything. The limit grows with slices that are too small
     * to be relayed.
     */
    private static final int INITIAL_BROADCAST_REQUEST_LIMIT = 6;

    private static final long ORDER_MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** The n-th poll of a relay that lacks a slice follows n times this delay. */
    private static final Duration RELAY_POLL_DELAY = Duration.ofMillis(10);

    private static final int MAX_RELAY_POLL_COUNT = 64;

    private final FetchContext context;
    private final LocationTable table;
    private final InputRange range;
    private final boolean isBroadcast;
    private final FetchBuffer buffer;
    private final List<Slice> slices = new ArrayList<>();
    private final Map<Long, HolderQueue> queuesByWorkerId = new HashMap<>();
    private final Map<Long, HolderQueue> relayQueuesByWorkerId = new HashMap<>();
    private final Deque<HolderQueue> idleQueues = new ArrayDeque<>();

    /** Idle queues whose slices other readers may be waiting for. They ignore the request limit. */
    private final Deque<HolderQueue> offeredQueues = new ArrayDeque<>();

    private final List<Runnable> completionListeners = new ArrayList<>();
    private List<Slice> unassignedSlices = new ArrayList<>();
    private List<MemorySegment> segments = List.of();
    private @Nullable IOException failure;
    private int missingSliceCount;
    private int requestLimit;
    private int requestsInFlight;
    private int scheduledPollCount;
    private int referenceCount = 1;
    private int blockingCallCount;
    private boolean isRetryScheduled;
    private boolean isFinished;

    /** The range of buckets of one partition. */
    private static final class Slice {
        final int partitionIndex;
        FetchBuffer.@Nullable Extent extent;
        long fileId;
        long receivedBytes;
        BroadcastRelay.@Nullable Offer offer;
        boolean wasRedirected;
        int relayPollCount;

        /** The workers that failed to deliver it since the last retry. */
        List<Long> failedWorkerIds = List.of();

        Slice(int partitionIndex) {
            this.partitionIndex = partitionIndex;
        }
    }

    /** Starts the fetch. The caller owns the first reference. */
    public static InputFetch startFetch(
            FetchContext context, LocationTable table, InputRange range) {
        return new InputFetch(context, table, range, false).startRequests();
    }

    /** Starts the fetch of a range that many workers read; see {@link BroadcastRelay}. */
    public static InputFetch startBroadcastFetch(
            FetchContext context, LocationTable table, InputRange range) {
        return new InputFetch(context, table, range, true).startRequests();
    }

    private InputFetch startRequests() {
        table.addFetch(this);
        resumeFetch();
        return this;
    }

    private InputFetch(
            FetchContext context, LocationTable table, InputRange range, boolean isBroadcast) {
        this.isBroadcast = isBroadcast;
        requestLimit = isBroadcast ? INITIAL_BROADCAST_REQUEST_LIMIT : MAX_REQUESTS_IN_FLIGHT;
        this.context = context;
        this.table = table;
        this.range = range;
        buffer = new FetchBuffer(context.memory(), context.directory());
        for (int index = range.getFirstPartition(); index < range.getEndPartition(); index++) {
            slices.add(new Slice(index));
        }
        unassignedSlices.addAll(slices);
        missingSliceCount = slices.size();
    }

    /** Runs {@code listener} once the fetch has succeeded or failed, at once if it already has. */
    public void addCompletionListener(Runnable listener) {
        if (isFinished) {
            listener.run();
        } else {
            completionListeners.add(listener);
        }
    }

    public @Nullable IOException getFailure() {
        return failure;
    }

    /** Returns one segment per partition, after success and while a reference remains. */
    public List<MemorySegment> getSegments() {
        return segments;
    }

    /**
     * Returns one attempt's share of the spill file. A shared fetch also has the job's reference.
     */
    public long getSpillBytesPerAttempt() {
        return buffer.getSpillBytes() / Math.max(1, referenceCount - 1);
    }

    public InputFetch retainFetch() {
        referenceCount++;
        return this;
    }

    /** Drops a reference. The last one cancels the fetch and frees its memory and spill file. */
    public void releaseFetch() {
        if (--referenceCount == 0) {
            isFinished = true;
            table.removeFetch(this);
            slices.forEach(InputFetch::withdrawOffer);
            releaseBufferIfUnused();
        }
    }

    private static void withdrawOffer(Slice slice) {
        if (slice.offer != null) {
            slice.offer.withdrawOffer();
        }
    }

    private void releaseBufferIfUnused() {
        if (referenceCount > 0 || blockingCallCount > 0) {
            return;
        }
        Runnable release =
                () -> {
                    try {
                        buffer.releaseBuffer();
                    } catch (IOException e) {
                        LOG.warn("Cannot close a spill file", e);
                    }
                };
        if (buffer.usesFiles()) {
            context.loop().runBlocking(release);
        } else {
            release.run();
        }
    }

    /** Assigns the slices that have no holder, sends requests, and detects completion. */
    void resumeFetch() {
        if (!isFinished && !unassignedSlices.isEmpty()) {
            assignSlices();
        }
        continueFetch();
    }

    private void continueFetch() {
        while (!isFinished && !offeredQueues.isEmpty()) {
            offeredQueues.remove().sendRequest();
        }
        while (!isFinished
                && requestsInFlight + scheduledPollCount < requestLimit
                && !idleQueues.isEmpty()) {
            idleQueues.remove().sendRequest();
        }
        if (!isFinished && missingSliceCount == 0) {
            try {
                segments =
                        buffer.getSegments(
                                slices.stream()
                                        .map(slice -> Objects.requireNonNull(slice.extent))
                                        .toList());
                finishFetch(null);
            } catch (IOException e) {
                finishFetch(e);
            }
        }
    }

    private void finishFetch(@Nullable IOException cause) {
        if (!isFinished) {
            isFinished = true;
            failure = cause;
            if (cause != null) {
                slices.forEach(InputFetch::withdrawOffer);
            }
            table.removeFetch(this);
            completionListeners.forEach(Runnable::run);
            completionListeners.clear();
        }
    }

    private void assignSlices() {
        List<Slice> waitingSlices = new ArrayList<>();
        List<Slice> localSlices = new ArrayList<>();
        List<HolderQueue> newQueues = new ArrayList<>();
        for (Slice slice : unassignedSlices) {
            if (!table.hasPartition(slice.partitionIndex)) {
                waitingSlices.add(slice);
                continue;
            }
            Peer holder = selectHolder(slice);
            if (!slice.failedWorkerIds.contains(context.workerId()) && isLocal(slice)) {
                withdrawOffer(slice);
                localSlices.add(slice);
            } else if (holder != null) {
                HolderQueue queue = queuesByWorkerId.get(holder.getWorkerId());
                if (queue == null) {
                    queue = new HolderQueue(holder, false);
                    queuesByWorkerId.put(holder.getWorkerId(), queue);
                    newQueues.add(queue);
                }
                queue.queuedSlices.add(slice);
            } else {
                waitingSlices.add(slice);
                if (!slice.failedWorkerIds.isEmpty()) {
                    scheduleRetry();
                }
            }
        }
        unassignedSlices = waitingSlices;
        // The order differs between workers, so they do not start at the same holder. It is equal
        // for the fetches of one worker, so their requests and responses share packets.
        newQueues.sort(
                Comparator.comparingLong(
                        queue ->
                                (queue.holder.getWorkerId() ^ context.workerId())
                                        * ORDER_MULTIPLIER));
        newQueues.forEach(HolderQueue::markIdle);
        if (!localSlices.isEmpty()) {
            readLocalSlices(localSlices);
        }
    }

    // If the table is wrong about this worker, the failed read reports that to the leader.
    private boolean isLocal(Slice slice) {
        Peer primary = table.getPrimaryHolder(slice.partitionIndex);
        return (primary != null && primary.getWorkerId() == context.workerId())
                || context.partitions().findPartition(getId(slice), getDigest(slice)) != null;
    }

    private @Nullable Peer selectHolder(Slice slice) {
        Peer primary = table.getPrimaryHolder(slice.partitionIndex);
        Peer alternate = table.getAlternateHolder(slice.partitionIndex);
        boolean isAlternateUsable = alternate != null && isUsable(alternate, slice);
        if (primary == null || !isUsable(primary, slice)) {
            return isAlternateUsable ? alternate : null;
        }
        if (alternate == null || !isAlternateUsable) {
            return primary;
        }
        if (context.peers().isPeerSuspect(primary)) {
            return alternate;
        }
        // After losses, a few workers are the primary holders of most partitions.
        return !context.peers().isPeerSuspect(alternate)
                        && countQueuedSlices(primary) > 2 * countQueuedSlices(alternate) + 1
                ? alternate
                : primary;
    }

    private int countQueuedSlices(Peer holder) {
        HolderQueue queue = queuesByWorkerId.get(holder.getWorkerId());
        return queue == null ? 0 : queue.queuedSlices.size();
    }

    private boolean isUsable(Peer holder, Slice slice) {
        return holder.getWorkerId() != context.workerId()
                && !context.peers().isPeerLost(holder)
                && !slice.failedWorkerIds.contains(holder.getWorkerId());
    }

    private void unassignSlice(Slice slice, long failedWorkerId) {
        slice.failedWorkerIds = new ArrayList<>(slice.failedWorkerIds);
        slice.failedWorkerIds.add(failedWorkerId);
        slice.receivedBytes = 0;
        unassignedSlices.add(slice);
    }

    private void assignToRelay(Slice slice, Peer relay) {
        slice.wasRedirected = true;
        HolderQueue queue = relayQueuesByWorkerId.get(relay.getWorkerId());
        if (queue == null) {
            queue = new HolderQueue(relay, true);
            relayQueuesByWorkerId.put(relay.getWorkerId(), queue);
            offeredQueues.add(queue);
        }
        queue.queuedSlices.add(slice);
    }

    private void pollRelayLater(Slice slice, Peer relay) {
        scheduledPollCount++;
        context.loop()
                .scheduleAction(
                        RELAY_POLL_DELAY.multipliedBy(++slice.relayPollCount),
                        () -> {
                            scheduledPollCount--;
                            assignToRelay(slice, relay);
                            continueFetch();
                        });
    }

    private void scheduleRetry() {
        if (isRetryScheduled) {
            return;
        }
        isRetryScheduled = true;
        context.loop()
                .scheduleAction(
                        RETRY_DELAY,
                        () -> {
                            isRetryScheduled = false;
                            unassignedSlices.forEach(slice -> slice.failedWorkerIds = List.of());
                            resumeFetch();
                        });
    }

    private record LocalResult(List<Slice> unreadableSlices, @Nullable IOException failure) {}

    private void readLocalSlices(List<Slice> localSlices) {
        long[] digests = localSlices.stream().mapToLong(this::getDigest).toArray();
        runBlocking(
                () -> {
                    List<Slice> unreadableSlices = new ArrayList<>();
                    try {
                        for (int index = 0; index < digests.length; index++) {
                            if (!readLocalSlice(localSlices.get(index), digests[index])) {
                                unreadableSlices.add(localSlices.get(index));
                            }
                        }
                        return new LocalResult(unreadableSlices, null);
                    } catch (IOException e) {
                        return new LocalResult(unreadableSlices, e);
                    }
                },
                result -> {
                    if (result.failure() != null) {
                        finishFetch(result.failure());
                    }
                    missingSliceCount -= localSlices.size() - result.unreadableSlices().size();
                    for (Slice slice : result.unreadableSlices()) {
                        unassignSlice(slice, context.workerId());
                    }
                });
    }

    private boolean readLocalSlice(Slice slice, long digest) throws IOException {
        try (FileSlice fileSlice =
                context.partitions()
                        .openBuckets(
                                getId(slice),
                                digest,
                                range.getFirstBucket(),
                                range.getEndBucket())) {
            if (fileSlice != null) {
                slice.extent = buffer.readLocalSlice(fileSlice);
            }
            return fileSlice != null;
        } catch (CorruptPartitionException _) {
            context.partitions().startVerification(getId(slice), digest);
            return false;
        }
    }

    /** Keeps the buffer allocated while {@code work} uses it on another thread. */
    private <T> void runBlocking(Supplier<T> work, Consumer<T> resultHandler) {
        blockingCallCount++;
        context.loop()
                .runBlocking(
                        work,
                        result -> {
                            blockingCallCount--;
                            releaseBufferIfUnused();
                            if (!isFinished) {
                                resultHandler.accept(result);
                                resumeFetch();
                            }
                        });
    }

    private PartitionId getId(Slice slice) {
        return new PartitionId(
                table.getStage().getJobId(),
                table.getStage().getStageIndex(),
                slice.partitionIndex);
    }

    private long getDigest(Slice slice) {
        return table.getDigest(slice.partitionIndex);
    }

    private record Verification(@Nullable IOException failure) {}

    /** The slices that one peer is to deliver. It is idle or has one request. */
    private final class HolderQueue implements ResponseHandler {
        final Peer holder;
        final boolean isRelay;
        final Deque<Slice> queuedSlices = new ArrayDeque<>();

        HolderQueue(Peer holder, boolean isRelay) {
            this.holder = holder;
            this.isRelay = isRelay;
        }

        void markIdle() {
            (queuedSlices.element().offer != null ? offeredQueues : idleQueues).add(this);
        }

        void sendRequest() {
            requestsInFlight++;
            if (context.peers().isPeerLost(holder)) {
                context.loop().postAction(this::handleFailure);
                return;
            }
            Slice firstSlice = queuedSlices.element();
            ReadRequest.Builder request =
                    ReadRequest.newBuilder()
                            .setKind(
                                    isRelay
                                            ? ReadKind.READ_KIND_RELAYED
                                            : ReadKind.READ_KIND_BUCKETS)
                            .setStage(table.getStage())
                            .setFirstBucket(range.getFirstBucket())
                            .setEndBucket(range.getEndBucket())
                            .setResumeFileId(firstSlice.fileId)
                            .setResumeOffset(firstSlice.receivedBytes)
                            .setMaxPayloadBytes(getMaxPayloadBytes());
            for (Slice slice : queuedSlices) {
                request.addPartitionIndexes(slice.partitionIndex).addDigests(getDigest(slice));
                if (request.getDigestsCount() == ResponseEncoder.MAX_SLICE_COUNT) {
                    break;
                }
            }
            // After a failure, a slice is read from a holder, so relays cannot prevent progress.
            if (isBroadcast && queuedSlices.stream().noneMatch(slice -> slice.wasRedirected)) {
                request.setRelayingReader(context.relay().getLocalPeer());
                queuedSlices.forEach(this::offerSlice);
            }
            context.peers().sendRequest(holder, request.build(), this);
        }

        private void offerSlice(Slice slice) {
            if (slice.offer == null) {
                slice.offer =
                        context.relay()
                                .createOffer(
                                        new BroadcastRelay.SliceKey(
                                                getId(slice),
                                                getDigest(slice),
                                                range.getFirstBucket(),
                                                range.getEndBucket()));
            }
        }

        private void removeQueue() {
            (isRelay ? relayQueuesByWorkerId : queuesByWorkerId).remove(holder.getWorkerId());
        }

        private void failSlice(Slice slice) {
            if (isRelay) {
                slice.receivedBytes = 0;
                unassignedSlices.add(slice);
            } else {
                unassignSlice(slice, holder.getWorkerId());
            }
        }

        // Responses in flight are outside the pool, so they scale with its budget.
        private int getMaxPayloadBytes() {
            return Math.clamp(
                    context.memory().getBudgetBytes() / (2 * MAX_REQUESTS_IN_FLIGHT),
                    ResponseEncoder.MIN_PAYLOAD_BYTES,
                    ResponseEncoder.MAX_PAYLOAD_BYTES);
        }

        @Override
        public void handleResponse(ReadResponse response, ByteBuf payload) {
            requestsInFlight--;
            if (isFinished) {
                return;
            }
            int unassignedCount = unassignedSlices.size();
            Iterator<Peer> relays = response.getRelaysList().iterator();
            try {
                for (int index = 0; index < response.getSliceBytesCount(); index++) {
                    Slice slice = queuedSlices.remove();
                    slice.fileId = index == 0 ? response.getFileId() : 0;
                    slice.receivedBytes = index == 0 ? response.getStartOffset() : 0;
                    long sliceBytes = response.getSliceBytes(index);
                    if (sliceBytes == ResponseEncoder.REDIRECTED && !slice.wasRedirected) {
                        assignToRelay(slice, relays.next());
                    } else if (sliceBytes == ResponseEncoder.PENDING
                            && slice.relayPollCount < MAX_RELAY_POLL_COUNT) {
                        pollRelayLater(slice, holder);
                    } else {
                        receiveSlice(slice, sliceBytes, payload);
                    }
                }
            } catch (IOException e) {
                finishFetch(e);
            }
            if (queuedSlices.isEmpty()) {
                removeQueue();
            } else {
                markIdle();
            }
            if (unassignedSlices.size() > unassignedCount) {
                resumeFetch();
            } else {
                continueFetch();
            }
        }

        private void receiveSlice(Slice slice, long sliceBytes, ByteBuf payload)
                throws IOException {
            if (sliceBytes < 0) {
                failSlice(slice);
                return;
            }
            if (sliceBytes < BroadcastRelay.MIN_RELAYED_BYTES) {
                requestLimit = Math.min(MAX_REQUESTS_IN_FLIGHT, requestLimit + 2);
            }
            if (slice.extent == null || slice.extent.length() != sliceBytes) {
                slice.extent = buffer.allocateExtent(sliceBytes);
            }
            FetchBuffer.Extent extent = slice.extent;
            int chunkBytes =
                    (int) Math.min(sliceBytes - slice.receivedBytes, payload.readableBytes());
            if (chunkBytes > 0) {
                buffer.writeBytes(extent, slice.receivedBytes, payload, chunkBytes);
            }
            slice.receivedBytes += chunkBytes;
            if (slice.receivedBytes < sliceBytes) {
                queuedSlices.addFirst(slice);
            } else if (sliceBytes <= ResponseEncoder.MAX_PAYLOAD_BYTES) {
                completeSlice(slice, verifyExtent(extent));
            } else {
                runBlocking(() -> verifyExtent(extent), result -> completeSlice(slice, result));
            }
        }

        private Verification verifyExtent(FetchBuffer.Extent extent) {
            try {
                buffer.verifyExtent(extent);
                return new Verification(null);
            } catch (IOException e) {
                return new Verification(e);
            }
        }

        private void completeSlice(Slice slice, Verification verification) {
            if (verification.failure() == null) {
                missingSliceCount--;
                MemorySegment memory = Objects.requireNonNull(slice.extent).memory();
                if (slice.offer != null && memory != null) {
                    slice.offer.setContent(memory);
                } else {
                    withdrawOffer(slice);
                }
                return;
            }
            LOG.warn(
                    "Partition {} from peer {} failed verification: {}",
                    getId(slice),
                    Identifiers.formatId(holder.getWorkerId()),
                    verification.failure().getMessage());
            if (!isRelay) {
                context.peers().requestVerification(holder, getId(slice), getDigest(slice));
            }
            failSlice(slice);
        }

        @Override
        public void handleFailure() {
            requestsInFlight--;
            removeQueue();
            queuedSlices.forEach(this::failSlice);
            resumeFetch();
        }
    }
}
