package io.spotline.worker.shuffle;

import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.disk.PartitionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The digests and holders of one stage's partitions. Confined to the worker loop. */
public final class LocationTable {
    private final StageKey stage;
    private final List<InputFetch> activeFetches = new ArrayList<>();
    private long[] digests = {};

    /** The partitions whose digest is known. Looking one up by another digest would delete it. */
    private final BitSet knownIndexes = new BitSet();

    private int digestRevision;
    private boolean hasFullTable;

    // In a table of pieces: their ids, and the index of their task.
    private List<Long> pieceIds = List.of();
    private int taskIndex;

    private @Nullable Peer[] primaryHolders = {};
    private @Nullable Peer[] alternateHolders = {};

    /** Creates an empty table, on which readers wait for the first full update. */
    public LocationTable(StageKey stage) {
        this.stage = stage;
    }

    /** Returns the table of the {@code pieces} of task {@code taskIndex}. */
    public static LocationTable createPieceTable(int taskIndex, LocationUpdate pieces) {
        LocationTable table = new LocationTable(pieces.getStage());
        table.applyUpdate(pieces);
        table.pieceIds = pieces.getPieceIdsList();
        table.taskIndex = taskIndex;
        return table;
    }

    /** Applies any kind of update. Call {@link #resumeFetches} after a batch of them. */
    public void applyUpdate(LocationUpdate update) {
        boolean isFull = update.getDigestsCount() > 0 && update.getPartitionCount() == 0;
        int partitionCount = isFull ? update.getDigestsCount() : update.getPartitionCount();
        if (partitionCount > 0 && partitionCount != digests.length) {
            digestRevision += knownIndexes.isEmpty() ? 0 : 1;
            knownIndexes.clear();
            digests = new long[partitionCount];
            primaryHolders = new Peer[partitionCount];
            alternateHolders = new Peer[partitionCount];
        }
        hasFullTable |= isFull;
        for (int row = 0; row < update.getPrimaryHoldersCount(); row++) {
            int partitionIndex = isFull ? row : update.getPartitionIndexes(row);
            if (partitionCount > 0) {
                if (hasPartition(partitionIndex)
                        && digests[partitionIndex] != update.getDigests(row)) {
                    digestRevision++;
                }
                digests[partitionIndex] = update.getDigests(row);
                knownIndexes.set(partitionIndex);
            }
            if (hasPartition(partitionIndex)) {
                primaryHolders[partitionIndex] = getPeer(update, update.getPrimaryHolders(row));
                alternateHolders[partitionIndex] = getPeer(update, update.getAlternateHolders(row));
            }
        }
    }

    /** Returns a number that changes whenever a known digest does. */
    public int getDigestRevision() {
        return digestRevision;
    }

    /**
     * Returns whether the leader has sent all committed digests, and so will release this table.
     */
    public boolean hasFullTable() {
        return hasFullTable;
    }

    private static @Nullable Peer getPeer(LocationUpdate update, int holderNumber) {
        return holderNumber == 0 ? null : update.getPeers(holderNumber - 1);
    }

    /** Lets the fetches that wait for a holder look again. */
    public void resumeFetches() {
        List.copyOf(activeFetches).forEach(InputFetch::resumeFetch);
    }

    public boolean hasActiveFetches() {
        return !activeFetches.isEmpty();
    }

    void addFetch(InputFetch fetch) {
        activeFetches.add(fetch);
    }

    void removeFetch(InputFetch fetch) {
        activeFetches.remove(fetch);
    }

    StageKey getStage() {
        return stage;
    }

    boolean hasPartition(int partitionIndex) {
        return knownIndexes.get(partitionIndex);
    }

    PartitionId getId(int index) {
        return pieceIds.isEmpty()
                ? new PartitionId(stage.getJobId(), stage.getStageIndex(), index)
                : new PartitionId(
                        stage.getJobId(), stage.getStageIndex(), taskIndex, pieceIds.get(index));
    }

    long getDigest(int partitionIndex) {
        return digests[partitionIndex];
    }

    @Nullable Peer getPrimaryHolder(int partitionIndex) {
        return primaryHolders[partitionIndex];
    }

    @Nullable Peer getAlternateHolder(int partitionIndex) {
        return alternateHolders[partitionIndex];
    }
}
