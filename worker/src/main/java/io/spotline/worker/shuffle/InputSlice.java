package io.spotline.worker.shuffle;

import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.worker.disk.PartitionId;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One partition's range of buckets, and the state of its fetch. */
final class InputSlice {
    final int partitionIndex;
    final InputRange range;
    private final LocationTable table;
    FetchBuffer.@Nullable Extent extent;
    long fileId;
    long receivedBytes;
    boolean wasRedirected;
    boolean hasLeftSlowHolder;
    int relayPollCount;
    private BroadcastRelay.@Nullable Offer offer;

    /** The workers that failed to deliver it since the last retry. */
    private List<Long> failedWorkerIds = List.of();

    InputSlice(LocationTable table, InputRange range, int partitionIndex) {
        this.table = table;
        this.range = range;
        this.partitionIndex = partitionIndex;
    }

    PartitionId getId() {
        return table.getId(partitionIndex);
    }

    long getDigest() {
        return table.getDigest(partitionIndex);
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
