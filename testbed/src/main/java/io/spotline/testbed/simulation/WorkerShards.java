package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.StageKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The shards that one worker holds as a relay, as sets of {@link SimulatedStage#getFileId}. */
final class WorkerShards {
    private static final class Cell {
        final SimulatedStage stage;
        final int rowIndex;
        final int columnCount;
        final int shardIndex;
        final BitSet fileIds = new BitSet();

        /** The files whose shard the worker lists, but cannot serve. */
        final BitSet corruptIds = new BitSet(0);

        long byteCount;

        Cell(SimulatedStage stage, Relays relays, int shardIndex) {
            this.stage = stage;
            this.shardIndex = shardIndex;
            rowIndex = relays.getRowIndex();
            columnCount = relays.getColumnCount();
        }
    }

    private final SimulatedWorker worker;

    /** A worker has a few cells per stage, and most requests are for the newest ones. */
    private final List<Cell> cells = new ArrayList<>();

    WorkerShards(SimulatedWorker worker) {
        this.worker = worker;
    }

    /** Returns false if the worker refuses the shard. */
    boolean addShard(
            SimulatedStage stage, int fileId, Relays relays, int shardIndex, long byteCount) {
        Cell cell = findCell(stage, relays, shardIndex);
        if (cell == null) {
            if (!worker.getJobs().contains(stage.job)) {
                return false;
            }
            cell = new Cell(stage, relays, shardIndex);
            cells.add(cell);
        }
        if (cell.fileIds.get(fileId)) {
            cell.corruptIds.clear(fileId);
        } else if (worker.disk.reserveShardBytes(byteCount)) {
            cell.byteCount += byteCount;
            cell.fileIds.set(fileId);
        } else {
            return false;
        }
        return true;
    }

    private @Nullable Cell findCell(SimulatedStage stage, Relays relays, int shardIndex) {
        for (int index = cells.size() - 1; index >= 0; index--) {
            Cell cell = cells.get(index);
            if (cell.stage == stage
                    && cell.shardIndex == shardIndex
                    && cell.rowIndex == relays.getRowIndex()
                    && cell.columnCount == relays.getColumnCount()) {
                return cell;
            }
        }
        return null;
    }

    /** Returns the files whose shard {@code shardIndex} this worker can serve, from any row. */
    BitSet listFileIds(SimulatedStage stage, int shardIndex) {
        BitSet fileIds = new BitSet(0);
        for (Cell cell : cells) {
            if (cell.stage == stage && cell.shardIndex == shardIndex) {
                fileIds.or(cell.fileIds);
                fileIds.andNot(cell.corruptIds);
            }
        }
        return fileIds;
    }

    boolean canServeShard(SimulatedStage stage, int shardIndex, int fileId) {
        for (Cell cell : cells) {
            if (cell.stage == stage
                    && cell.shardIndex == shardIndex
                    && cell.fileIds.get(fileId)
                    && !cell.corruptIds.get(fileId)) {
                return true;
            }
        }
        return false;
    }

    /** Corrupts about half of the shards. The worker still lists them. */
    void corruptShards(RandomGenerator random) {
        for (Cell cell : cells) {
            cell.fileIds.stream().filter(_ -> random.nextBoolean()).forEach(cell.corruptIds::set);
        }
    }

    void deleteStages(Predicate<SimulatedStage> stageFilter) {
        for (Cell cell : cells) {
            worker.disk.releaseShardBytes(stageFilter.test(cell.stage) ? cell.byteCount : 0);
        }
        cells.removeIf(cell -> stageFilter.test(cell.stage));
    }

    void addInventories(Registration.Builder registration) {
        for (Cell cell : cells) {
            if (cell.fileIds.isEmpty()) {
                continue;
            }
            ShardInventory.Builder inventory =
                    registration
                            .addShardInventoriesBuilder()
                            .setStage(
                                    StageKey.newBuilder()
                                            .setJobId(cell.stage.job.jobId)
                                            .setStageIndex(cell.stage.stageIndex))
                            .setRowIndex(cell.rowIndex)
                            .setColumnCount(cell.columnCount)
                            .setShardIndex(cell.shardIndex);
            cell.fileIds.stream()
                    .mapToObj(cell.stage.contentsByFileId::get)
                    .forEach(
                            content ->
                                    inventory
                                            .addPartitionIndexes(content.partition().partitionIndex)
                                            .addDigests(content.digest()));
        }
    }
}
