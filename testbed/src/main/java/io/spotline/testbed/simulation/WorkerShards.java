package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.ShardUsage;
import io.spotline.protocol.message.StageKey;
import io.spotline.protocol.message.WorkerEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The shards that one worker holds as a relay, as sets of {@link SimulatedStage#getFileId}. */
final class WorkerShards {
    /** The shards of one row and index. */
    static final class Cell {
        final SimulatedStage stage;
        final int rowIndex;
        final int columnCount;
        final int shardIndex;
        final BitSet fileIds = new BitSet();

        /** The files whose shard the worker lists, but cannot serve. */
        final BitSet corruptIds = new BitSet(0);

        long byteCount;

        /** The worker's next cell of the same stage. */
        @Nullable Cell next;

        Cell(SimulatedStage stage, Relays relays, int shardIndex) {
            this.stage = stage;
            this.shardIndex = shardIndex;
            rowIndex = relays.getRowIndex();
            columnCount = relays.getColumnCount();
        }
    }

    private static final double USAGE_REPORT_DELAY_SECONDS = 2;

    private final SimulatedWorker worker;
    private final int workerId;

    private final List<Cell> cells = new ArrayList<>();
    private boolean isUsageReportPending;

    WorkerShards(SimulatedWorker worker) {
        this.worker = worker;
        workerId = (int) worker.workerId;
    }

    /** Returns false if the worker refuses the shard. */
    boolean addShard(Cell cell, int fileId, long byteCount) {
        if (cell.fileIds.get(fileId)) {
            cell.corruptIds.clear(fileId);
        } else if (worker.disk.reserveShardBytes(byteCount)) {
            cell.byteCount += byteCount;
            cell.fileIds.set(fileId);
            scheduleUsageReport();
        } else {
            return false;
        }
        return true;
    }

    private @Nullable Cell getFirstCell(SimulatedStage stage) {
        return workerId < stage.cellsByWorkerId.length ? stage.cellsByWorkerId[workerId] : null;
    }

    /** Returns the cell, which is created if needed, or null if the job has ended. */
    @Nullable Cell openCell(SimulatedStage stage, Relays relays, int shardIndex) {
        for (Cell cell = getFirstCell(stage); cell != null; cell = cell.next) {
            if (cell.shardIndex == shardIndex
                    && cell.rowIndex == relays.getRowIndex()
                    && cell.columnCount == relays.getColumnCount()) {
                return cell;
            }
        }
        if (!worker.getJobs().contains(stage.job)) {
            return null;
        }
        Cell cell = new Cell(stage, relays, shardIndex);
        cells.add(cell);
        cell.next = getFirstCell(stage);
        if (workerId >= stage.cellsByWorkerId.length) {
            stage.cellsByWorkerId = Arrays.copyOf(stage.cellsByWorkerId, 2 * workerId);
        }
        stage.cellsByWorkerId[workerId] = cell;
        return cell;
    }

    /**
     * Removes the files from {@code fileIds} whose shard {@code shardIndex} this worker can serve,
     * from any row.
     */
    void removeServedIds(SimulatedStage stage, int shardIndex, BitSet fileIds) {
        for (Cell cell = getFirstCell(stage); cell != null; cell = cell.next) {
            if (cell.shardIndex == shardIndex) {
                BitSet servedIds = cell.fileIds;
                if (!cell.corruptIds.isEmpty()) {
                    servedIds = (BitSet) servedIds.clone();
                    servedIds.andNot(cell.corruptIds);
                }
                fileIds.andNot(servedIds);
            }
        }
    }

    boolean canServeShard(SimulatedStage stage, int shardIndex, int fileId) {
        for (Cell cell = getFirstCell(stage); cell != null; cell = cell.next) {
            if (cell.shardIndex == shardIndex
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
            if (stageFilter.test(cell.stage)) {
                worker.disk.releaseShardBytes(cell.byteCount);
                cell.stage.cellsByWorkerId[workerId] = null;
                scheduleUsageReport();
            }
        }
        cells.removeIf(cell -> stageFilter.test(cell.stage));
    }

    private void scheduleUsageReport() {
        if (!isUsageReportPending) {
            isUsageReportPending = true;
            worker.scheduleAfter(
                    USAGE_REPORT_DELAY_SECONDS,
                    () -> {
                        isUsageReportPending = false;
                        worker.reportEvent(WorkerEvent.newBuilder().setShardUsage(describeUsage()));
                    });
        }
    }

    private ShardUsage.Builder describeUsage() {
        Map<SimulatedStage, Long> bytesByStage = new LinkedHashMap<>();
        cells.forEach(cell -> bytesByStage.merge(cell.stage, cell.byteCount, Long::sum));
        ShardUsage.Builder usage = ShardUsage.newBuilder();
        bytesByStage.forEach(
                (stage, byteCount) -> usage.addStages(createKey(stage)).addByteCounts(byteCount));
        return usage;
    }

    private static StageKey.Builder createKey(SimulatedStage stage) {
        return StageKey.newBuilder().setJobId(stage.job.jobId).setStageIndex(stage.stageIndex);
    }

    void addInventories(Registration.Builder registration) {
        registration.setShardUsage(describeUsage());
        for (Cell cell : cells) {
            if (cell.fileIds.isEmpty()) {
                continue;
            }
            ShardInventory.Builder inventory =
                    registration
                            .addShardInventoriesBuilder()
                            .setStage(createKey(cell.stage))
                            .setRowIndex(cell.rowIndex)
                            .setColumnCount(cell.columnCount)
                            .setShardIndex(cell.shardIndex);
            cell.fileIds.stream().forEach(fileId -> cell.stage.addShardEntry(inventory, fileId));
        }
    }
}
