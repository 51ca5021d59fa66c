package io.spotline.scheduler.model;

import io.spotline.plan.GridColumns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The relays of one striped stage. Its columns are fixed, and rows are added as the fleet grows.
 */
public final class StageGrid {
    public final StageRun stage;
    public final int columnCount;

    /** Whether consumers read the data shards. Otherwise the shards only protect the files. */
    public final boolean isShuffle;

    public final List<GridRow> rows = new ArrayList<>();

    /** The workers whose disks have been too full for this stage's shards. Never iterated. */
    public final Set<WorkerState> evictedRelays = new HashSet<>();

    /** The number of shards that relays hold, of all files. */
    private long storedShardCount;

    public StageGrid(StageRun stage, int columnCount) {
        this.stage = stage;
        this.columnCount = columnCount;
        isShuffle = stage.outputEdges.stream().anyMatch(Edge::isShuffle);
    }

    /** Returns row {@code rowIndex}, and adds the rows up to it if needed. */
    public GridRow getRow(int rowIndex) {
        while (rows.size() <= rowIndex) {
            rows.add(new GridRow(this, rows.size()));
        }
        return rows.get(rowIndex);
    }

    /** Returns the row to which {@code producer} sends its shards: the one after its own. */
    public GridRow findRow(WorkerState producer) {
        return getRow(producer.gridPosition.relayRowIndex());
    }

    /** Returns the number of partitions and runs that have a codeword. */
    public int countFiles() {
        return rows.stream().mapToInt(row -> row.files.size()).sum();
    }

    public int countCells(WorkerState relay) {
        return (int) relay.cells.stream().filter(cell -> cell.row().grid == this).count();
    }

    public int countDataCells(WorkerState relay) {
        return (int)
                relay.cells.stream()
                        .filter(cell -> cell.row().grid == this && cell.shardIndex() < columnCount)
                        .count();
    }

    /** Two shards can be missing when a file is reported, and more are lost before their repair. */
    public static int countBaseParityShards(int columnCount) {
        return Math.min(4, 2 + columnCount / 8);
    }

    /** Returns the number of shards that a file has before its result counts. */
    public int countBaseShards() {
        return columnCount
                + (stage.job.policy.makesCopies() ? countBaseParityShards(columnCount) : 0);
    }

    public int countTargetShards() {
        return Math.clamp(
                columnCount + stage.copies.parityCount,
                countBaseShards(),
                GridColumns.MAX_SHARD_COUNT);
    }

    public long getStoredShardCount() {
        return storedShardCount;
    }

    void addStoredShards(int change) {
        storedShardCount += change;
    }
}
