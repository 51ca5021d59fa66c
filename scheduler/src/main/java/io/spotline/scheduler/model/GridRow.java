package io.spotline.scheduler.model;

import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.Relays;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The files of one row's producers, and the relay of each shard index. No relay has two. */
public final class GridRow {
    /** One shard index of a row. */
    public record Cell(GridRow row, int shardIndex) {}

    public final StageGrid grid;
    public final int index;
    public final Set<Partition> files = new LinkedHashSet<>();
    private final List<@Nullable WorkerState> relays = new ArrayList<>();

    /** For each cell, the shards on its relay that belong to no codeword any more. */
    private final long[] unusedBytesByShard = new long[GridColumns.MAX_SHARD_COUNT];

    GridRow(StageGrid grid, int index) {
        this.grid = grid;
        this.index = index;
    }

    public @Nullable WorkerState getRelay(int shardIndex) {
        return shardIndex < relays.size() ? relays.get(shardIndex) : null;
    }

    /** Returns one more than the highest shard index that has had a relay. */
    public int getCellCount() {
        return relays.size();
    }

    public boolean hasRelay(WorkerState worker) {
        return relays.contains(worker);
    }

    /** Call after the shards of the previous relay have been removed from their codewords. */
    public void setRelay(int shardIndex, @Nullable WorkerState relay) {
        while (relays.size() <= shardIndex) {
            relays.add(null);
        }
        Cell cell = new Cell(this, shardIndex);
        WorkerState previous = relays.set(shardIndex, relay);
        if (previous != null) {
            previous.cells.remove(cell);
            previous.addShardBytes(-unusedBytesByShard[shardIndex]);
            unusedBytesByShard[shardIndex] = 0;
        }
        if (relay != null) {
            relay.cells.add(cell);
        }
    }

    void addUnusedBytes(int shardIndex, long byteCount) {
        unusedBytesByShard[shardIndex] += byteCount;
    }

    /** Lists the relays below {@code shardCount} whose shard index passes {@code filter}. */
    public Relays describeRelays(int shardCount, IntPredicate filter) {
        Relays.Builder message =
                Relays.newBuilder().setRowIndex(index).setColumnCount(grid.columnCount);
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            WorkerState relay = getRelay(shardIndex);
            if (relay != null && filter.test(shardIndex)) {
                message.addShardIndexes(shardIndex).addPeers(relay.peer);
            }
        }
        return message.build();
    }
}
