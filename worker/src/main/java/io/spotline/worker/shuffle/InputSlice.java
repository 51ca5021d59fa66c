package io.spotline.worker.shuffle;

import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.worker.disk.PartitionId;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One file's range of buckets, and the state of its fetch. */
final class InputSlice {
    final int row;
    final InputRange range;
    private final LocationTable table;
    private final PartitionId id;
    private final long digest;
    FetchBuffer.@Nullable Extent extent;
    long fileId;
    long receivedBytes;
    boolean wasRedirected;
    boolean hasLeftSlowHolder;
    int relayPollCount;
    private BroadcastRelay.@Nullable Offer offer;

    /** The workers that failed to deliver it since the last retry. */
    private List<Long> failedWorkerIds = List.of();

    InputSlice(LocationTable table, InputRange range, int row) {
        this.table = table;
        this.range = range;
        this.row = row;
        id = table.getId(row);
        digest = table.getDigest(row);
    }

    PartitionId getId() {
        return id;
    }

    long getDigest() {
        return digest;
    }

    /** Returns a request that continues this slice, and lacks the list of partitions. */
    ReadRequest.Builder createRequestBuilder() {
        return ReadRequest.newBuilder()
                .setStage(table.getStage())
                .setFirstBucket(range.getFirstBucket())
                .setEndBucket(range.getEndBucket())
                .setResumeFileId(fileId)
                .setResumeOffset(receivedBytes);
    }

    boolean isMostlyReceived() {
        return extent != null && 2 * receivedBytes > extent.length();
    }

    void addFailedWorker(long workerId) {
        failedWorkerIds = new ArrayList<>(failedWorkerIds);
        failedWorkerIds.add(workerId);
    }

    boolean hasFailedOnWorker(long workerId) {
        return failedWorkerIds.contains(workerId);
    }

    boolean hasFailedWorkers() {
        return !failedWorkerIds.isEmpty();
    }

    void clearFailedWorkers() {
        failedWorkerIds = List.of();
    }

    boolean isOffered() {
        return offer != null;
    }

    /** Announces the slice to the other readers of a broadcast. Idempotent. */
    void createOffer(BroadcastRelay relay) {
        if (offer == null) {
            offer =
                    relay.createOffer(
                            new BroadcastRelay.SliceKey(
                                    getId(),
                                    getDigest(),
                                    range.getFirstBucket(),
                                    range.getEndBucket()));
        }
    }

    /** Gives the verified bytes to the offer, if there is one. A spilled slice is not relayed. */
    void fulfillOffer() {
        MemorySegment memory = Objects.requireNonNull(extent).memory();
        if (offer != null && memory != null) {
            offer.setContent(memory);
        } else {
            withdrawOffer();
        }
    }

    void withdrawOffer() {
        if (offer != null) {
            offer.withdrawOffer();
        }
    }
}
