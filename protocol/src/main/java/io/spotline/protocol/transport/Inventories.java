package io.spotline.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageInventory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shortens a registration by what the new leader already knows from the replicated records. */
public final class Inventories {
    /** Leaves room for the registration's other fields. */
    private static final int MAX_INVENTORY_BYTES = MessageCodec.MAX_FRAME_BYTES - (4 << 20);

    private Inventories() {}

    /** Returns the tail of {@code partitions} without which a registration fits in one message. */
    public static List<PartitionInfo> listExcessPartitions(List<PartitionInfo> partitions) {
        long inventoryBytes = 0;
        for (int index = 0; index < partitions.size(); index++) {
            inventoryBytes +=
                    CodedOutputStream.computeMessageSize(
                            Registration.PARTITIONS_FIELD_NUMBER, partitions.get(index));
            if (inventoryBytes > MAX_INVENTORY_BYTES) {
                return partitions.subList(index, partitions.size());
            }
        }
        return List.of();
    }

    /** Returns the completed stages of the jobs that have not ended, for an invitation. */
    public static List<CompletedStages> listCompletedStages(Iterable<MetadataRecord> records) {
        Map<Long, CompletedStages.Builder> stagesByJobId = new LinkedHashMap<>();
        for (MetadataRecord record : records) {
            if (record.hasStageCompleted()) {
                stagesByJobId
                        .computeIfAbsent(
                                record.getJobId(),
                                jobId -> CompletedStages.newBuilder().setJobId(jobId))
                        .addStageIndexes(record.getStageCompleted().getStageIndex());
            } else if (record.hasJobEnded()) {
                stagesByJobId.remove(record.getJobId());
            }
        }
        return stagesByJobId.values().stream().map(CompletedStages.Builder::build).toList();
    }

    /**
     * Adds {@code partitions} to {@code registration}. Those of {@code completedStages} become rows
     * of a {@link StageInventory}, unless they are pieces or runs, or have an object id, which the
     * leader may not know.
     */
    public static void addPartitions(
            Registration.Builder registration,
            Iterable<PartitionInfo> partitions,
            List<CompletedStages> completedStages) {
        Map<Long, StageInventory.@Nullable Builder[]> inventoriesByJobId = new LinkedHashMap<>();
        completedStages.forEach(
                job -> inventoriesByJobId.put(job.getJobId(), createInventories(job)));
        for (PartitionInfo info : partitions) {
            PartitionKey key = info.getKey();
            StageInventory.@Nullable Builder[] inventories = inventoriesByJobId.get(key.getJobId());
            StageInventory.Builder inventory =
                    inventories != null && key.getStageIndex() < inventories.length
                            ? inventories[key.getStageIndex()]
                            : null;
            if (inventory == null
                    || info.getObjectId() != 0
                    || key.getPieceId() != 0
                    || key.getRunId() != 0) {
                registration.addPartitions(info);
            } else {
                inventory.addPartitionIndexes(key.getPartitionIndex()).addDigests(info.getDigest());
            }
        }
        for (StageInventory.@Nullable Builder[] inventories : inventoriesByJobId.values()) {
            for (StageInventory.Builder inventory : inventories) {
                if (inventory != null && inventory.getDigestsCount() > 0) {
                    registration.addStageInventories(inventory);
                }
            }
        }
    }

    /** Returns an empty inventory at the index of each completed stage. */
    private static StageInventory.@Nullable Builder[] createInventories(CompletedStages job) {
        int stageCount = 1 + job.getStageIndexesList().stream().reduce(-1, Math::max);
        StageInventory.@Nullable Builder[] inventories = new StageInventory.Builder[stageCount];
        for (int stageIndex : job.getStageIndexesList()) {
            inventories[stageIndex] =
                    StageInventory.newBuilder().setJobId(job.getJobId()).setStageIndex(stageIndex);
        }
        return inventories;
    }
}
