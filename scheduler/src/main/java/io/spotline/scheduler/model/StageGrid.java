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
    /** The copy count that corresponds to the parity which every file gets with its stripes. */
    public static final int BASE_COPY_COUNT = 2;

    public final StageRun stage;
    public final int columnCount;
    public final List<GridRow> rows = new ArrayList<>();

    /** The workers whose disks have been too full for this stage's shards. Never iterated. */
    public final Set<WorkerState> evictedRelays = new HashSet<>();

    /** The number of shards that relays hold, of all files. */
    private long storedShardCount;

    public StageGrid(StageRun stage, int columnCount) {
        this.stage = stage;
        this.columnCount = columnCount;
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

    public int countCells(WorkerState relay) {
        return (int) relay.cells.stream().filter(cell -> cell.row().grid == this).count();
    }

    public int countDataCells(WorkerState relay) {
        return (int)
                relay.cells.stream()
                        .filter(cell -> cell.row().grid == this && cell.shardIndex() < columnCount)
                        .count();
    }

    /** Each further copy in the policy's {@code copyCount} adds half of the data as parity. */
    public int countParityShards(int copyCount) {
        return countParityShards(stage, columnCount, copyCount);
    }

    public static int countParityShards(StageRun stage, int columnCount, int copyCount) {
        return columnCount > 0 && stage.job.policy.makesCopies()
                ? Math.clamp(
                        (long) (copyCount - BASE_COPY_COUNT) * columnCount / 2,
                        countBaseParityShards(columnCount),
                        GridColumns.MAX_SHARD_COUNT - columnCount)
                : 0;
    }

    /** Two shards can be missing when a file is reported, and more are lost before their repair. */
    public static int countBaseParityShards(int columnCount) {
        return Math.min(4, 2 + columnCount / 8);
    }

    public int countShards(int copyCount) {
        return columnCount + countParityShards(copyCount);
    }

    /** Returns the copy count that corresponds to the shards that exist. */
    public int estimateCopyCount() {
        double parityCount = (double) storedShardCount / stage.partitions.size() - columnCount;
        return parityCount < 0
                ? 1
                : BASE_COPY_COUNT + (int) Math.round(2 * parityCount / columnCount);
    }

    void addStoredShards(int change) {
        storedShardCount += change;
    }
}
