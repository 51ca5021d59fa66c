package io.spotline.scheduler.model;

import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shards of one file that the relays of its row have acknowledged. */
public final class Codeword {
    public final GridRow row;
    private final long shardBytes;
    private final BitSet shardIndexes = new BitSet();

    /** The shards that relays have had and lost. */
    private final BitSet lostIndexes = new BitSet(0);

    private boolean isLatestLossAnnounced;

    /** The holder that is sending shards, if any. */
    private @Nullable WorkerState sender;

    /** The sends that have left a shard missing since the last change of a relay. */
    private int failedSendCount;

    private int failedDecodingCount;

    /** Whether no relay is left that could accept a missing shard. */
    public boolean isSendingExhausted;

    /** The shards of the latest order. */
    private BitSet orderedIndexes = new BitSet(0);

    public Codeword(GridRow row, long fileBytes) {
        this.row = row;
        shardBytes = fileBytes / row.grid.columnCount;
    }

    public boolean hasShard(int shardIndex) {
        return shardIndexes.get(shardIndex);
    }

    public boolean hasLostShard(int shardIndex) {
        return lostIndexes.get(shardIndex);
    }

    public boolean isLatestLossAnnounced() {
        return isLatestLossAnnounced;
    }

    /** Returns the number of shards beyond those that a decoding needs; negative if too few. */
    public int countSpareShards() {
        return shardIndexes.cardinality() - row.grid.columnCount;
    }

    public boolean isDecodable() {
        return shardIndexes.cardinality() >= row.grid.columnCount;
    }

    /** Returns the shards below {@code shardCount} that are missing and have a relay. */
    public BitSet findMissingShards(int shardCount) {
        BitSet missingIndexes = new BitSet();
        for (int index = shardIndexes.nextClearBit(0);
                index < shardCount;
                index = shardIndexes.nextClearBit(index + 1)) {
            missingIndexes.set(index, row.getRelay(index) != null);
        }
        return missingIndexes;
    }

    /** The cell of {@code shardIndex} must have a relay. */
    public void addShard(int shardIndex) {
        if (!hasShard(shardIndex)) {
            shardIndexes.set(shardIndex);
            countShard(shardIndex, 1);
        }
    }

    public void removeShard(int shardIndex) {
        failedSendCount = 0;
        if (hasShard(shardIndex)) {
            shardIndexes.clear(shardIndex);
            lostIndexes.set(shardIndex);
            isLatestLossAnnounced = Objects.requireNonNull(row.getRelay(shardIndex)).isDraining;
            countShard(shardIndex, -1);
        }
    }

    /** The shards stay on their relays' disks, and count there, until the cells are emptied. */
    public void removeAllShards() {
        shardIndexes.stream().forEach(shardIndex -> row.addUnusedBytes(shardIndex, shardBytes));
        row.grid.addStoredShards(-shardIndexes.cardinality());
        shardIndexes.clear();
    }

    private void countShard(int shardIndex, int change) {
        Objects.requireNonNull(row.getRelay(shardIndex)).addShardBytes(change * shardBytes);
        row.grid.addStoredShards(change);
    }

    public @Nullable WorkerState getSender() {
        return sender;
    }

    public void startSend(WorkerState holder, BitSet orderedIndexes) {
        sender = holder;
        this.orderedIndexes = orderedIndexes;
    }

    /** Call after the acknowledged shards of {@code holder} have been added. */
    public void continueSend(WorkerState holder, boolean isFinal) {
        if (isFinal && orderedIndexes.stream().anyMatch(index -> !hasShard(index))) {
            failedSendCount++;
        }
        sender = isFinal ? null : holder;
    }

    public int getFailedSendCount() {
        return failedSendCount;
    }

    /** Returns the number of decodings that have failed. */
    public int recordFailedDecoding() {
        return ++failedDecodingCount;
    }
}
