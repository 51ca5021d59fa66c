package io.spotline.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CheckpointSaved;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageInventory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InventoriesTest {
    private static final CompletedStages COMPLETED_STAGES =
            CompletedStages.newBuilder().setJobId(7).addStageIndexes(1).build();

    @Test
    void fitsRegistrationInOneMessageWithoutTheExcessPartitions() {
        PartitionInfo partition =
                PartitionInfo.newBuilder()
                        .setKey(PartitionKey.newBuilder().setJobId(7).setPartitionIndex(1000))
                        .setDigest(-1)
                        .setStoredBytes(1 << 20)
                        .build();
        List<PartitionInfo> partitions = Collections.nCopies(4_000_000, partition);

        int keptCount =
                partitions.size() - Inventories.listExcessPartitions(partitions, List.of()).size();

        Registration.Builder registration = Registration.newBuilder();
        Inventories.addPartitions(registration, partitions.subList(0, keptCount), List.of());
        assertThat(registration.build().getSerializedSize())
                .isBetween(MessageCodec.MAX_FRAME_BYTES / 10 * 9, MessageCodec.MAX_FRAME_BYTES);
        assertThat(Inventories.listExcessPartitions(partitions.subList(0, keptCount), List.of()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 9})
    void keepsThePartitionsOfCompletedStagesWhateverTheirCounters(long objectId) {
        PartitionInfo.Builder partition = createInfo(7, 1, objectId).toBuilder();
        for (int index = 0; index < 1000; index++) {
            partition.getSideOutputBuilder().putCounters("reads_with_length_" + index, 1);
        }
        List<PartitionInfo> partitions = Collections.nCopies(100_000, partition.build());
        Registration.Builder registration = Registration.newBuilder();

        Inventories.addPartitions(registration, partitions, List.of(COMPLETED_STAGES));

        assertThat(Inventories.listExcessPartitions(partitions, List.of(COMPLETED_STAGES)).size())
                .isZero();
        assertThat(registration.build().getSerializedSize()).isLessThan(40 * partitions.size());
    }

    @Test
    void omitsStagesOfEndedJobs() {
        MetadataRecord.Builder completion =
                MetadataRecord.newBuilder()
                        .setStageCompleted(StageCompleted.newBuilder().setStageIndex(1));
        List<MetadataRecord> records =
                List.of(
                        completion.setJobId(7).build(),
                        completion.setJobId(8).build(),
                        MetadataRecord.newBuilder()
                                .setJobId(8)
                                .setJobEnded(JobReport.getDefaultInstance())
                                .build());

        assertThat(Inventories.listCompletedStages(records)).containsExactly(COMPLETED_STAGES);
    }

    @Test
    void shortensOnlyPartitionsOfCompletedStagesWithoutObjectId() {
        List<PartitionInfo> expectedPartitions =
                List.of(
                        createInfo(7, 0, 0),
                        createInfo(7, 2, 0),
                        createInfo(8, 1, 0),
                        createInfo(7, 1, 9));
        List<PartitionInfo> partitions = new ArrayList<>(expectedPartitions);
        partitions.add(createInfo(7, 1, 0));
        Registration.Builder registration = Registration.newBuilder();

        Inventories.addPartitions(registration, partitions, List.of(COMPLETED_STAGES));

        assertThat(registration.getPartitionsList()).isEqualTo(expectedPartitions);
        assertThat(registration.getStageInventoriesList())
                .containsExactly(
                        StageInventory.newBuilder()
                                .setJobId(7)
                                .setStageIndex(1)
                                .addPartitionIndexes(3)
                                .addDigests(4)
                                .build());
    }

    @Test
    void shortensAFileWithAnObjectIdOnceItsCheckpointIsSaved() {
        MetadataRecord.Builder record = MetadataRecord.newBuilder().setJobId(7);
        List<MetadataRecord> records =
                List.of(
                        record.setStageCompleted(StageCompleted.newBuilder().setStageIndex(1))
                                .build(),
                        record.setCheckpointSaved(CheckpointSaved.newBuilder().setStageIndex(1))
                                .build());
        Registration.Builder registration = Registration.newBuilder();

        Inventories.addPartitions(
                registration,
                List.of(createInfo(7, 1, 9)),
                Inventories.listCompletedStages(records));

        assertThat(registration.getPartitionsList()).isEmpty();
        assertThat(registration.getStageInventories(0).getDigestsList()).containsExactly(4L);
    }

    @Test
    void listsPiecesOfCompletedStagesInFull() {
        PartitionInfo.Builder piece = createInfo(7, 1, 0).toBuilder();
        piece.getKeyBuilder().setPieceId(-5);
        Registration.Builder registration = Registration.newBuilder();

        Inventories.addPartitions(registration, List.of(piece.build()), List.of(COMPLETED_STAGES));

        assertThat(registration.getPartitionsList()).containsExactly(piece.build());
        assertThat(registration.getStageInventoriesList()).isEmpty();
    }

    private static PartitionInfo createInfo(long jobId, int stageIndex, long objectId) {
        return PartitionInfo.newBuilder()
                .setKey(
                        PartitionKey.newBuilder()
                                .setJobId(jobId)
                                .setStageIndex(stageIndex)
                                .setPartitionIndex(3))
                .setDigest(4)
                .setObjectId(objectId)
                .build();
    }
}
