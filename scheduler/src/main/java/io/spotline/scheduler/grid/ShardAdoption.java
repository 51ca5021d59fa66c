package io.spotline.scheduler.grid;

import io.spotline.protocol.message.ShardInventory;
import io.spotline.scheduler.model.Codeword;
import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rebuilds the grids of an earlier leader from the shards that registering workers report. */
public final class ShardAdoption {
    private record Entry(WorkerState worker, ShardInventory inventory) {}

    /** A file that was rebuilt has shards in several rows. */
    private record Candidate(Partition file, GridRow row) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, JobRun> jobsById;
    private final ShardCatalog catalog;
    private final GridPlacement placement;

    public ShardAdoption(
            Map<Long, JobRun> jobsById, ShardCatalog catalog, GridPlacement placement) {
        this.jobsById = jobsById;
        this.catalog = catalog;
        this.placement = placement;
    }

    public void addInventories(WorkerState worker, List<ShardInventory> inventories) {
        inventories.forEach(inventory -> entries.add(new Entry(worker, inventory)));
    }

    /**
     * Call after the workers' files have been adopted.
     *
     * @param isTakeover whether this leader has yet to schedule. Later, a stage without a grid has
     *     had its shards deleted.
     */
    public void adoptShards(boolean isTakeover) {
        // Of two relays of one cell, the later one has been refilled with more shards.
        entries.sort(Comparator.comparingInt(entry -> -entry.inventory().getDigestsCount()));
        Map<Candidate, BitSet> shardsByCandidate = new LinkedHashMap<>();
        StageGrid newestGrid = null;
        for (Entry entry : entries) {
            GridRow row = adoptCell(entry.worker(), entry.inventory(), isTakeover);
            if (row != null) {
                addCandidates(row, entry.inventory(), shardsByCandidate);
                newestGrid =
                        newestGrid == null || isNewer(row.grid, newestGrid) ? row.grid : newestGrid;
            }
        }
        entries.clear();
        shardsByCandidate.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().cardinality()))
                .forEachOrdered(entry -> adoptCodeword(entry.getKey(), entry.getValue()));
        if (newestGrid != null) {
            placement.inheritPositions(newestGrid);
        }
    }

    private static boolean isNewer(StageGrid grid, StageGrid other) {
        return grid.stage.progress.startMicros > other.stage.progress.startMicros;
    }

    /** Returns the row in which {@code worker} has become a relay, if any. */
    private @Nullable GridRow adoptCell(
            WorkerState worker, ShardInventory inventory, boolean isTakeover) {
        JobRun job = jobsById.get(inventory.getStage().getJobId());
        StageRun stage = job == null ? null : job.findStage(inventory.getStage().getStageIndex());
        if (stage == null || !worker.isRegistered || worker.isDraining || !worker.isHealthy()) {
            return null;
        }
        StageGrid grid = stage.copies.grid;
        if (grid == null && !(isTakeover && stage.isResolved() && stage.isRetained())) {
            catalog.deleteShards(worker, inventory.getStage());
            return null;
        }
        grid = grid != null ? grid : catalog.createGrid(stage, inventory.getColumnCount());
        GridRow row = grid.getRow(inventory.getRowIndex());
        if (grid.columnCount != inventory.getColumnCount()
                || row.getRelay(inventory.getShardIndex()) != null
                || row.hasRelay(worker)) {
            return null;
        }
        catalog.setRelay(new GridRow.Cell(row, inventory.getShardIndex()), worker);
        return row;
    }

    private static void addCandidates(
            GridRow row, ShardInventory inventory, Map<Candidate, BitSet> shardsByCandidate) {
        for (int index = 0; index < inventory.getDigestsCount(); index++) {
            Partition file =
                    row.grid.stage.findFile(
                            inventory.getPartitionIndexes(index), inventory.getDigests(index));
            if (file != null) {
                shardsByCandidate
                        .computeIfAbsent(new Candidate(file, row), _ -> new BitSet())
                        .set(inventory.getShardIndex());
            }
        }
    }

    private void adoptCodeword(Candidate candidate, BitSet shardIndexes) {
        Partition file = candidate.file();
        if (file.codeword == null) {
            Codeword codeword = new Codeword(candidate.row(), file.storedBytes);
            shardIndexes.stream().forEach(codeword::addShard);
            catalog.adoptCodeword(file, codeword);
        } else if (file.codeword.row == candidate.row()) {
            shardIndexes.stream().forEach(file.codeword::addShard);
        }
    }
}
