package io.spotline.worker.shuffle;

import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.disk.PartitionId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The digests and holders of one stage's partitions. Confined to the worker loop. */
public final class LocationTable {
    private final StageKey stage;
    private final List<InputFetch> activeFetches = new ArrayList<>();
    private long[] digests = {};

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

    /** Applies a full table or a delta. Call {@link #resumeFetches} after a batch of updates. */
    public void applyUpdate(LocationUpdate update) {
        boolean isFull = update.getDigestsCount() > 0;
        if (isFull) {
            digests = new long[update.getDigestsCount()];
            primaryHolders = new Peer[digests.length];
            alternateHolders = new Peer[digests.length];
            for (int index = 0; index < digests.length; index++) {
                digests[index] = update.getDigests(index);
            }
        }
        for (int index = 0; index < update.getPrimaryHoldersCount(); index++) {
            int partitionIndex = isFull ? index : update.getPartitionIndexes(index);
            if (hasPartition(partitionIndex)) {
                primaryHolders[partitionIndex] = getPeer(update, update.getPrimaryHolders(index));
                alternateHolders[partitionIndex] =
                        getPeer(update, update.getAlternateHolders(index));
            }
        }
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
        return partitionIndex < digests.length;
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
