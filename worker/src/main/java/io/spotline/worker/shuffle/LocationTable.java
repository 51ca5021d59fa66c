package io.spotline.worker.shuffle;

import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.StageKey;
import io.spotline.worker.disk.PartitionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The digests, holders and relays of one stage's files. A row is a partition or a run. Confined to
 * the worker loop.
 */
public final class LocationTable {
    private final StageKey stage;
    private final List<InputFetch> activeFetches = new ArrayList<>();
    private long[] digests = {};

    /** Empty unless the stage has runs. */
    private int[] taskIndexes = {};

    // In a table of pieces: their ids, and their task.
    private List<Long> pieceIds = List.of();
    private PartitionKey pieceTask = PartitionKey.getDefaultInstance();

    private @Nullable Peer[] primaryHolders = {};
    private @Nullable Peer[] alternateHolders = {};

    /** 0 unless the stage is striped. */
    private int columnCount;

    /** By row, as in {@code LocationUpdate.grid_rows}. */
    private int[] gridRowNumbers = {};

    private final Map<Integer, @Nullable Peer> relaysByCell = new HashMap<>();

    private List<Peer> broadcastRelays = List.of();

    /** Creates an empty table, on which readers wait for the first full update. */
    public LocationTable(StageKey stage) {
        this.stage = stage;
    }

    /** Returns the table of the {@code pieces} of {@code task}. */
    public static LocationTable createPieceTable(PartitionKey task, LocationUpdate pieces) {
        LocationTable table = new LocationTable(pieces.getStage());
        table.applyUpdate(pieces);
        table.pieceIds = pieces.getPieceIdsList();
        table.pieceTask = task;
        return table;
    }

    /** Applies {@code pieces} and resumes the fetches, if it lists the pieces of this table. */
    public boolean tryUpdatePieceHolders(LocationUpdate pieces) {
        boolean hasSamePieces = pieces.getPieceIdsList().equals(pieceIds);
        if (hasSamePieces) {
            applyUpdate(pieces);
            resumeFetches();
        }
        return hasSamePieces;
    }

    /** Applies a full table or a delta. Call {@link #resumeFetches} after a batch of them. */
    public void applyUpdate(LocationUpdate update) {
        boolean isFull = update.getDigestsCount() > 0;
        if (isFull) {
            replaceRows(update);
        }
        if (!hasRows()) {
            return;
        }
        for (int index = 0; index < update.getPrimaryHoldersCount(); index++) {
            int row = isFull ? index : update.getPartitionIndexes(index);
            primaryHolders[row] = getPeer(update, update.getPrimaryHolders(index));
            alternateHolders[row] = getPeer(update, update.getAlternateHolders(index));
            if (update.getGridRowsCount() > 0) {
                gridRowNumbers[row] = update.getGridRows(index);
            }
        }
        if (isFull || (update.getColumnCount() > 0 && update.getColumnCount() != columnCount)) {
            columnCount = update.getColumnCount();
            relaysByCell.clear();
        }
        for (int index = 0; index < update.getCellIndexesCount(); index++) {
            relaysByCell.put(
                    update.getCellIndexes(index), getPeer(update, update.getCellRelays(index)));
        }
    }

    private void replaceRows(LocationUpdate update) {
        long[] newDigests = new long[update.getDigestsCount()];
        Arrays.setAll(newDigests, update::getDigests);
        int[] newTaskIndexes = new int[update.getTaskIndexesCount()];
        Arrays.setAll(newTaskIndexes, update::getTaskIndexes);
        boolean isChanged =
                hasRows()
                        && !(Arrays.equals(digests, newDigests)
                                && Arrays.equals(taskIndexes, newTaskIndexes));
        digests = newDigests;
        taskIndexes = newTaskIndexes;
        primaryHolders = new Peer[digests.length];
        alternateHolders = new Peer[digests.length];
        gridRowNumbers = new int[digests.length];
        if (isChanged) {
            List.copyOf(activeFetches).forEach(InputFetch::failAsOutdated);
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

    boolean hasTask(int taskIndex) {
        return findFirstRow(taskIndex) < digests.length;
    }

    private boolean hasRows() {
        return digests.length > 0;
    }

    /** Returns the first row of {@code taskIndex}, which can equal the number of tasks. */
    int findFirstRow(int taskIndex) {
        if (taskIndexes.length == 0) {
            return taskIndex;
        }
        int low = 0;
        for (int high = taskIndexes.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (taskIndexes[middle] < taskIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int getTaskIndex(int row) {
        return taskIndexes.length == 0 ? row : taskIndexes[row];
    }

    PartitionId getId(int row) {
        return pieceIds.isEmpty()
                ? new PartitionId(
                        stage.getJobId(),
                        stage.getStageIndex(),
                        getTaskIndex(row),
                        isRun(row) ? digests[row] : 0,
                        0)
                : new PartitionId(
                        stage.getJobId(),
                        stage.getStageIndex(),
                        pieceTask.getPartitionIndex(),
                        pieceTask.getRunId(),
                        pieceIds.get(row));
    }

    private boolean isRun(int row) {
        return taskIndexes.length > 0
                && ((row > 0 && taskIndexes[row - 1] == taskIndexes[row])
                        || (row + 1 < taskIndexes.length
                                && taskIndexes[row + 1] == taskIndexes[row]));
    }

    long getDigest(int row) {
        return digests[row];
    }

    @Nullable Peer getPrimaryHolder(int row) {
        return primaryHolders[row];
    }

    @Nullable Peer getAlternateHolder(int row) {
        return alternateHolders[row];
    }

    /** See {@code BroadcastRelays}. */
    public void setBroadcastRelays(List<Peer> relays) {
        broadcastRelays = relays;
    }

    @Nullable Peer findBroadcastRelay(int row) {
        return broadcastRelays.isEmpty() ? null : broadcastRelays.get(row % broadcastRelays.size());
    }

    int getColumnCount() {
        return columnCount;
    }

    /**
     * Returns whether the file of {@code slice} has stripes, and one of them has all its buckets.
     */
    boolean hasStripe(InputSlice slice) {
        return slice.column.columnCount() == columnCount
                && columnCount > 0
                && gridRowNumbers[slice.row] > 0;
    }

    /** Requires {@link #hasStripe}. */
    @Nullable Peer getRelay(InputSlice slice) {
        return relaysByCell.get(
                (gridRowNumbers[slice.row] - 1) * columnCount + slice.column.index());
    }
}
