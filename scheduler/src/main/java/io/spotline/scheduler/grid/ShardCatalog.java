package io.spotline.scheduler.grid;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.ShardsStored;
import io.spotline.protocol.message.StageKey;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.model.Codeword;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records which relays hold which shards, and whether a file without a holder can be decoded. */
public final class ShardCatalog {
    /** The striped stages, each with the files that may lack a holder or a shard. */
    private final Map<StageGrid, Set<Partition>> changedFilesByGrid = new LinkedHashMap<>();

    private final Lineage lineage;
    private final Attempts attempts;
    private final LocationPublisher locations;
    private final Fleet fleet;
    private final Outbox outbox;
    private boolean hasVacancy;

    public ShardCatalog(
            Fleet fleet,
            Lineage lineage,
            Attempts attempts,
            LocationPublisher locations,
            Outbox outbox) {
        this.fleet = fleet;
        this.lineage = lineage;
        this.attempts = attempts;
        this.locations = locations;
        this.outbox = outbox;
    }

    Map<StageGrid, Set<Partition>> getChangedFilesByGrid() {
        return changedFilesByGrid;
    }

    /** Returns whether a cell has lost its relay since the previous call. */
    boolean takeVacancySignal() {
        boolean result = hasVacancy;
        hasVacancy = false;
        return result;
    }

    StageGrid createGrid(StageRun stage, int columnCount) {
        StageGrid grid = new StageGrid(stage, columnCount);
        stage.copies.grid = grid;
        stage.copies.setStripeCount(columnCount);
        changedFilesByGrid.put(grid, new LinkedHashSet<>());
        return grid;
    }

    /** Deletes the shards of {@code stage}, if any. Its files without a holder are then lost. */
    public void deleteGrid(StageRun stage) {
        StageGrid grid = stage.copies.grid;
        if (grid == null) {
            return;
        }
        for (GridRow row : grid.rows) {
            List.copyOf(row.files).forEach(this::discardCodeword);
            IntStream.range(0, row.getCellCount()).forEach(index -> row.setRelay(index, null));
        }
        stage.copies.grid = null;
        changedFilesByGrid.remove(grid);
        if (!stage.job.isEnding) {
            // Former relays, and those of attempts that were never accepted, have shards too.
            fleet.getWorkers()
                    .forEach(worker -> deleteShards(worker, LocationPublisher.createKey(stage)));
        }
    }

    void deleteShards(WorkerState worker, StageKey stage) {
        outbox.getMessage(worker).addDeletedShards(stage);
        worker.removeShardUsage(stage);
    }

    /** Deletes the shards on {@code worker} of each stage in which it has no cell. */
    public void evictUnusedShards(WorkerState worker) {
        Set<StageKey> stages = new LinkedHashSet<>(worker.listShardStages());
        for (StageGrid grid : changedFilesByGrid.keySet()) {
            if (stages.remove(LocationPublisher.createKey(grid.stage))
                    && grid.countCells(worker) == 0) {
                evictRelay(worker, grid);
            }
        }
        stages.forEach(stage -> deleteShards(worker, stage));
    }

    public void removeJob(JobRun job) {
        changedFilesByGrid.keySet().stream()
                .map(grid -> grid.stage)
                .filter(stage -> stage.job == job)
                .toList()
                .forEach(this::deleteGrid);
    }

    /** Call after the holders of {@code file} have changed. */
    public void markChanged(Partition file) {
        Set<Partition> changedFiles = changedFilesByGrid.get(file.stage.copies.grid);
        if (changedFiles == null || (file instanceof Piece piece && !piece.isRun())) {
            return;
        }
        changedFiles.add(file);
        if (file.codeword != null && !file.isAvailable()) {
            // A rebuild has the same digest, but can have other bytes and so other parity.
            discardCodeword(file);
        }
    }

    public void applyShards(StageRun stage, WorkerState sender, ShardsStored event) {
        StageGrid grid = stage.copies.grid;
        Partition file = stage.findFile(event.getKey().getPartitionIndex(), event.getDigest());
        if (grid == null || file == null || !file.holders.contains(sender)) {
            return;
        }
        Codeword codeword =
                file.codeword != null
                        ? file.codeword
                        : createCodeword(file, grid.getRow(event.getRowIndex()));
        if (codeword.row.index != event.getRowIndex()) {
            return;
        }
        for (int index = 0; index < event.getShardIndexesCount(); index++) {
            WorkerState relay = codeword.row.getRelay(event.getShardIndexes(index));
            if (relay != null && relay.id == event.getRelayIds(index)) {
                codeword.addShard(event.getShardIndexes(index));
            }
        }
        codeword.continueSend(sender, event.getIsFinal());
        markChanged(file);
    }

    Codeword createCodeword(Partition file, GridRow row) {
        JobReport.Builder counters = file.stage.job.counters;
        counters.setRelayedBytes(
                counters.getRelayedBytes()
                        + file.stage.copies.repaidStripeFraction * (double) file.storedBytes);
        Codeword codeword = new Codeword(row, file.storedBytes);
        adoptCodeword(file, codeword);
        return codeword;
    }

    void adoptCodeword(Partition file, @Nullable Codeword codeword) {
        changeFile(file, () -> setCodeword(file, codeword));
    }

    /**
     * Forgets the shards of {@code file}, which stay on the relays until their stage is deleted.
     */
    public void discardCodeword(Partition file) {
        Codeword codeword = file.codeword;
        if (codeword != null) {
            changeFile(file, () -> setCodeword(file, null));
            codeword.removeAllShards();
        }
    }

    /** Call when {@code partition} replaces {@code run}. */
    public void moveCodeword(Piece run, Partition partition) {
        Codeword codeword = run.codeword;
        setCodeword(run, null);
        adoptCodeword(partition, codeword);
    }

    private void setCodeword(Partition file, @Nullable Codeword codeword) {
        if (file.codeword != null) {
            file.codeword.row.files.remove(file);
        }
        file.codeword = codeword;
        if (codeword != null) {
            codeword.row.files.add(file);
        }
        if (!(file instanceof Piece)) {
            locations.updateRow(file);
        }
    }

    void setRelay(GridRow.Cell cell, WorkerState relay) {
        cell.row().setRelay(cell.shardIndex(), relay);
        locations.updateRelay(cell);
        cell.row().files.forEach(this::markChanged);
    }

    /** Deletes the shards of {@code grid} on {@code worker}, whose cells go to other workers. */
    public void evictRelay(WorkerState worker, StageGrid grid) {
        grid.evictedRelays.add(worker);
        withdrawCells(worker.cells.stream().filter(cell -> cell.row().grid == grid).toList());
        deleteShards(worker, LocationPublisher.createKey(grid.stage));
    }

    void withdrawRelay(WorkerState worker) {
        withdrawCells(List.copyOf(worker.cells));
    }

    private void withdrawCells(List<GridRow.Cell> cells) {
        for (GridRow.Cell cell : cells) {
            for (Partition file : List.copyOf(cell.row().files)) {
                Codeword codeword = Objects.requireNonNull(file.codeword);
                if (file.holders.isEmpty()) {
                    changeFile(file, () -> codeword.removeShard(cell.shardIndex()));
                } else {
                    // The file stays available, and the cell's next relay marks it as changed.
                    codeword.removeShard(cell.shardIndex());
                    if (!codeword.isDecodable()) {
                        markChanged(file);
                    }
                }
            }
            cell.row().setRelay(cell.shardIndex(), null);
            locations.updateRelay(cell);
        }
        hasVacancy = true;
    }

    /** Runs {@code change} on the codeword of {@code file}, and announces its loss or return. */
    private void changeFile(Partition file, Runnable change) {
        boolean wasAvailable = file.isAvailable();
        change.run();
        if (file.isAvailable() != wasAvailable) {
            lineage.markChanged(file.task.partition);
            if (!(file instanceof Piece)) {
                attempts.markAvailabilityChanged(file.stage);
            }
        }
        markChanged(file);
    }
}
