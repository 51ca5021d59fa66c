package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.StageKey;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The shards that one worker holds as a relay, as sets of {@link SimulatedStage#getFileId}. */
final class WorkerShards {
    private record Cell(int rowIndex, int columnCount, int shardIndex) {}

    private static final class StageShards {
        final Map<Cell, BitSet> fileIdsByCell = new LinkedHashMap<>();

        /** The same sets without their rows and without corrupt shards, as requests find them. */
        final Map<Integer, BitSet> validIdsByShardIndex = new HashMap<>();

        long byteCount;
    }

    private static final BitSet NO_FILE_IDS = new BitSet();

    private final SimulatedWorker worker;
    private final Map<SimulatedStage, StageShards> shardsByStage = new LinkedHashMap<>();

    WorkerShards(SimulatedWorker worker) {
        this.worker = worker;
    }

    /** Returns false if the worker refuses the shard. */
    boolean addShard(
            SimulatedStage stage, int fileId, Relays relays, int shardIndex, long byteCount) {
        if (!worker.getJobs().contains(stage.job)) {
            return false;
        }
        if (!getFileIds(stage, shardIndex).get(fileId)
                && !worker.disk.reserveShardBytes(byteCount)) {
            return false;
        }
        StageShards shards = shardsByStage.computeIfAbsent(stage, _ -> new StageShards());
        BitSet validIds =
                shards.validIdsByShardIndex.computeIfAbsent(shardIndex, _ -> new BitSet());
        shards.byteCount += validIds.get(fileId) ? 0 : byteCount;
        validIds.set(fileId);
        shards.fileIdsByCell
                .computeIfAbsent(
                        new Cell(relays.getRowIndex(), relays.getColumnCount(), shardIndex),
                        _ -> new BitSet())
                .set(fileId);
        return true;
    }

    /** Returns the files whose shard {@code shardIndex} this worker can serve. Do not modify it. */
    BitSet getFileIds(SimulatedStage stage, int shardIndex) {
        StageShards shards = shardsByStage.get(stage);
        return shards == null
                ? NO_FILE_IDS
                : shards.validIdsByShardIndex.getOrDefault(shardIndex, NO_FILE_IDS);
    }

    /** Corrupts about half of the shards. The worker still lists them. */
    void corruptShards(RandomGenerator random) {
        for (StageShards shards : shardsByStage.values()) {
            for (BitSet validIds : shards.validIdsByShardIndex.values()) {
                validIds.stream().forEach(fileId -> validIds.set(fileId, random.nextBoolean()));
            }
        }
    }

    void deleteStages(Predicate<SimulatedStage> stageFilter) {
        for (SimulatedStage stage : shardsByStage.keySet().stream().filter(stageFilter).toList()) {
            worker.disk.releaseShardBytes(
                    Objects.requireNonNull(shardsByStage.remove(stage)).byteCount);
        }
    }

    void addInventories(Registration.Builder registration) {
        shardsByStage.forEach(
                (stage, shards) ->
                        shards.fileIdsByCell.forEach(
                                (cell, fileIds) -> {
                                    ShardInventory.Builder inventory =
                                            registration
                                                    .addShardInventoriesBuilder()
                                                    .setStage(
                                                            StageKey.newBuilder()
                                                                    .setJobId(stage.job.jobId)
                                                                    .setStageIndex(
                                                                            stage.stageIndex))
                                                    .setRowIndex(cell.rowIndex())
                                                    .setColumnCount(cell.columnCount())
                                                    .setShardIndex(cell.shardIndex());
                                    fileIds.stream()
                                            .mapToObj(stage.contentsByFileId::get)
                                            .forEach(
                                                    content ->
                                                            inventory
                                                                    .addPartitionIndexes(
                                                                            content.partition()
                                                                                    .partitionIndex)
                                                                    .addDigests(content.digest()));
                                }));
    }
}
