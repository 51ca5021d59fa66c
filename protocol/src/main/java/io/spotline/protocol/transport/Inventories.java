package io.spotline.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageInventory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Shortens a registration by what the new leader already knows from the replicated records. */
public final class Inventories {
    /** Leaves room for the registration's other fields. */
    private static final int MAX_INVENTORY_BYTES = MessageCodec.MAX_FRAME_BYTES - (4 << 20);

    /** The size of a {@link StageInventory} with one row. */
    private static final int MAX_ROW_BYTES = 40;

    private Inventories() {}

    /** Returns the tail of {@code partitions} without which a registration fits in one message. */
    public static List<PartitionInfo> listExcessPartitions(
            List<PartitionInfo> partitions, List<CompletedStages> completedStages) {
        Predicate<PartitionInfo> isRecorded =
                createStageTest(completedStages, CompletedStages::getStageIndexesList);
        Predicate<PartitionInfo> isSaved =
                createStageTest(completedStages, CompletedStages::getSavedStageIndexesList);
        long inventoryBytes = 0;
        for (int index = 0; index < partitions.size(); index++) {
            PartitionInfo info = partitions.get(index);
            inventoryBytes +=
                    !isRecorded.test(info)
                            ? measureInfo(info)
                            : isRow(info, isSaved)
                                    ? MAX_ROW_BYTES
                                    : measureInfo(removeSideOutput(info));
            if (inventoryBytes > MAX_INVENTORY_BYTES) {
                return partitions.subList(index, partitions.size());
            }
        }
        return List.of();
    }

    private static int measureInfo(PartitionInfo info) {
        return CodedOutputStream.computeMessageSize(Registration.PARTITIONS_FIELD_NUMBER, info);
    }

    /** Returns the completed stages of the jobs that have not ended, for an invitation. */
    public static List<CompletedStages> listCompletedStages(Iterable<MetadataRecord> records) {
        CompletedStageIndexes indexes = new CompletedStageIndexes();
        records.forEach(indexes::addRecord);
        return indexes.listStages();
    }

    /**
     * Adds {@code partitions} to {@code registration}. Those of {@code completedStages}, other than
     * pieces, become rows of a {@link StageInventory}. Runs, and files with an object id that the
     * leader may not know, lose only their side output.
     */
    public static void addPartitions(
            Registration.Builder registration,
            Iterable<PartitionInfo> partitions,
            List<CompletedStages> completedStages) {
        Predicate<PartitionInfo> isRecorded =
                createStageTest(completedStages, CompletedStages::getStageIndexesList);
        Predicate<PartitionInfo> isSaved =
                createStageTest(completedStages, CompletedStages::getSavedStageIndexesList);
        Map<Long, Map<Integer, StageInventory.Builder>> inventoriesByJobId = new LinkedHashMap<>();
        for (PartitionInfo info : partitions) {
            PartitionKey key = info.getKey();
            if (!isRecorded.test(info)) {
                registration.addPartitions(info);
            } else if (!isRow(info, isSaved)) {
                registration.addPartitions(removeSideOutput(info));
            } else {
                inventoriesByJobId
                        .computeIfAbsent(key.getJobId(), _ -> new TreeMap<>())
                        .computeIfAbsent(
                                key.getStageIndex(),
                                index ->
                                        StageInventory.newBuilder()
                                                .setJobId(key.getJobId())
                                                .setStageIndex(index))
                        .addPartitionIndexes(key.getPartitionIndex())
                        .addDigests(info.getDigest());
            }
        }
        inventoriesByJobId
                .values()
                .forEach(
                        inventories ->
                                inventories.values().forEach(registration::addStageInventories));
    }

    /** The test holds for the files of the selected stages, other than pieces. */
    private static Predicate<PartitionInfo> createStageTest(
            List<CompletedStages> completedStages,
            Function<CompletedStages, List<Integer>> getIndexes) {
        Map<Long, BitSet> indexesByJobId = new HashMap<>();
        for (CompletedStages job : completedStages) {
            getIndexes
                    .apply(job)
                    .forEach(
                            indexesByJobId.computeIfAbsent(job.getJobId(), _ -> new BitSet())::set);
        }
        return info -> {
            BitSet indexes = indexesByJobId.get(info.getKey().getJobId());
            return indexes != null
                    && indexes.get(info.getKey().getStageIndex())
                    && info.getKey().getPieceId() == 0;
        };
    }

    private static boolean isRow(PartitionInfo info, Predicate<PartitionInfo> isSaved) {
        return (info.getObjectId() == 0 || isSaved.test(info)) && info.getKey().getRunId() == 0;
    }

    private static PartitionInfo removeSideOutput(PartitionInfo info) {
        return info.hasSideOutput() ? info.toBuilder().clearSideOutput().build() : info;
    }
}
