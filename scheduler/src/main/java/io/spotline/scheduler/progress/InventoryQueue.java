package io.spotline.scheduler.progress;

import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.StageInventory;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the workers' copies of completed stages, and adds them to the catalog stage by stage.
 * One stage's partitions fit in the CPU cache, whereas worker by worker, each of millions of copies
 * would miss it.
 */
public final class InventoryQueue {
    private record Entry(WorkerState worker, StageInventory inventory) {}

    private record StageId(long jobId, int stageIndex) {}

    private final Map<StageId, List<Entry>> entriesByStage = new LinkedHashMap<>();
    private final Map<Long, JobRun> jobsById;
    private final PartitionCatalog catalog;
    private final Lineage lineage;
    private final Outbox outbox;

    public InventoryQueue(
            Map<Long, JobRun> jobsById, PartitionCatalog catalog, Lineage lineage, Outbox outbox) {
        this.jobsById = jobsById;
        this.catalog = catalog;
        this.lineage = lineage;
        this.outbox = outbox;
    }

    public void addInventories(WorkerState worker, List<StageInventory> inventories) {
        for (StageInventory inventory : inventories) {
            entriesByStage
                    .computeIfAbsent(
                            new StageId(inventory.getJobId(), inventory.getStageIndex()),
                            _ -> new ArrayList<>())
                    .add(new Entry(worker, inventory));
        }
    }

    /** Adopts the copies of all stages other than those of postponed branches. */
    public void adoptUrgentCopies() {
        entriesByStage
                .entrySet()
                .removeIf(
                        entry -> {
                            JobRun job = jobsById.get(entry.getKey().jobId());
                            StageRun stage =
                                    job == null ? null : job.findStage(entry.getKey().stageIndex());
                            boolean isUrgent =
                                    stage == null
                                            || stage.branch == null
                                            || !stage.branch.isPostponed;
                            if (isUrgent) {
                                adoptStage(entry.getKey(), entry.getValue());
                            }
                            return isUrgent;
                        });
    }

    public void adoptCopies(StageRun stage) {
        StageId stageId = new StageId(stage.job.id, stage.index);
        List<Entry> entries = entriesByStage.remove(stageId);
        if (entries != null) {
            adoptStage(stageId, entries);
        }
    }

    /** Call before any event that removes a holder. */
    public void adoptCopies() {
        entriesByStage.forEach(this::adoptStage);
        entriesByStage.clear();
    }

    private void adoptStage(StageId stageId, List<Entry> entries) {
        JobRun job = jobsById.get(stageId.jobId());
        if (job == null) {
            return;
        }
        List<@Nullable Partition> partitions = findCompletedPartitions(job, stageId.stageIndex());
        // This sequential read also loads the partitions into the cache for the random ones below.
        long[] digests =
                partitions.stream()
                        .mapToLong(partition -> partition == null ? 0 : partition.digest)
                        .toArray();
        for (Entry entry : entries) {
            // A later registration can have replaced this one.
            if (entry.worker().isRegistered) {
                adoptEntry(entry, partitions, digests);
            }
        }
        lineage.propagateChanges();
    }

    /**
     * Returns each task's partition, or null if it has runs. Returns none unless the stage has
     * replicated digests and workers can hold it.
     */
    private static List<@Nullable Partition> findCompletedPartitions(JobRun job, int stageIndex) {
        StageRun stage = job.findStage(stageIndex);
        List<@Nullable Partition> partitions = new ArrayList<>();
        if (stage != null && stage.isCompleted() && !stage.isSink()) {
            for (int index = 0; index < stage.layout.getTaskCount(); index++) {
                partitions.add(stage.findPartition(index, 0));
            }
        }
        return partitions;
    }

    private void adoptEntry(Entry entry, List<@Nullable Partition> partitions, long[] digests) {
        StageInventory inventory = entry.inventory();
        int rowCount = Math.min(inventory.getPartitionIndexesCount(), inventory.getDigestsCount());
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int index = inventory.getPartitionIndexes(rowIndex);
            long digest = inventory.getDigests(rowIndex);
            Partition partition =
                    index >= 0 && index < digests.length ? partitions.get(index) : null;
            if (partition == null) {
                outbox.getMessage(entry.worker())
                        .addDeletedPartitions(
                                PartitionKey.newBuilder()
                                        .setJobId(inventory.getJobId())
                                        .setStageIndex(inventory.getStageIndex())
                                        .setPartitionIndex(index));
            } else if (digests[index] == digest) {
                catalog.acceptCopy(partition, entry.worker());
            } else {
                catalog.rejectCopy(partition, digest, entry.worker());
            }
        }
    }
}
