package io.spotline.worker.shuffle;

import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.ReadRequest;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.ShardStore;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One file's range of buckets, and the state of its fetch. */
final class InputSlice {
    final int row;
    final InputRange range;
    final Column column;
    private final LocationTable table;
    private final PartitionId id;
    private final long digest;
    FetchBuffer.@Nullable Extent extent;
    long fileId;
    long receivedBytes;
    boolean wasRedirected;

    /** Whether the leader has named the relay, which may receive its own lease later. */
    boolean mayPrecedeOffer;

    boolean hasLeftSlowHolder;
    int relayPollCount;

    /** Whether the current read is from the stripe on a relay of the grid. */
    boolean readsStripe;

    /** See {@link RelaySelector#setStripeMissing}. */
    boolean isStripeMissing;

    private long failedRelayId;

    private BroadcastRelay.@Nullable Offer offer;

    /** The workers that failed to deliver it since the last retry. */
    private List<Long> failedWorkerIds = List.of();

    /** The column that has all buckets of a slice, unless {@code columnCount} is 0. */
    record Column(int index, int columnCount) {}

    InputSlice(LocationTable table, InputRange range, Column column, int row) {
        this.column = column;
        this.table = table;
        this.range = range;
        this.row = row;
        id = table.getId(row);
        digest = table.getDigest(row);
    }

    PartitionId getId() {
        return id;
    }

    StageKey getStage() {
        return table.getStage();
    }

    ShardStore.ShardId getStripeId() {
        return new ShardStore.ShardId(id.partitionIndex(), digest, column.index());
    }

    /** Lists this slice in {@code request}. */
    void addToRequest(ReadRequest.Builder request) {
        PeerClient.addFile(request, id, digest);
        if (column.columnCount() > 0) {
            request.addShardIndexes(readsStripe ? column.index() : -1)
                    .addFirstBuckets(range.getFirstBucket())
                    .addEndBuckets(range.getEndBucket());
        }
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

    /** Records the failure of the current read. */
    void addFailedWorker(long workerId) {
        if (readsStripe) {
            failedRelayId = workerId;
            return;
        }
        failedWorkerIds = new ArrayList<>(failedWorkerIds);
        failedWorkerIds.add(workerId);
    }

    boolean hasFailedOnWorker(long workerId) {
        return failedWorkerIds.contains(workerId);
    }

    boolean hasFailedOnRelay(long workerId) {
        return failedRelayId == workerId;
    }

    boolean hasFailedWorkers() {
        return failedRelayId != 0 || !failedWorkerIds.isEmpty();
    }

    void clearFailedWorkers() {
        failedRelayId = 0;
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
