package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.StageInventory;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Worker 1 has registered partition 0 of a completed stage, and the new leader awaits worker 2. */
class InventoryQueueTest {
    private static final long DIGEST = 1;
    private static final PartitionKey FIRST_KEY =
            PartitionKey.newBuilder().setJobId(ScriptedCluster.JOB_ID).build();

    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void replaceLeader() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        cluster.replaceLeader();
        registerCopy(1, 0, 0, DIGEST);
    }

    @Test
    void repeatsNoFinishedTask() {
        registerCopy(2, 0, 1, DIGEST);

        assertThat(cluster.leases)
                .extracting(ScriptedCluster.Lease::getStageIndex)
                .containsExactly(1, 1);
    }

    @Test
    void adoptsCopiesOfWorkerThatRegistersAfterGracePeriod() {
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        registerCopy(2, 0, 1, DIGEST);

        assertThat(cluster.leases)
                .extracting(ScriptedCluster.Lease::getStageIndex)
                .containsExactly(1, 1);
    }

    @Test
    void failsJobBeforeAnyLeaseWhenCopyHasAnotherDigest() {
        registerCopy(2, 0, 1, DIGEST + 1);

        assertThat(cluster.leases).isEmpty();
        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasJobEnded)
                .extracting(record -> record.getJobEnded().getState())
                .containsExactly(JobStates.FAILED);
    }

    @Test
    void deletesCopyOfIncompleteStage() {
        registerCopy(2, 1, 0, 0);

        assertThat(cluster.deletedKeys)
                .containsExactly(FIRST_KEY.toBuilder().setStageIndex(1).build());
    }

    @Test
    void rebuildsCopyOfWorkerLostDuringGracePeriod() {
        cluster.removeWorker(1);

        assertFirstPartitionIsRebuilt();
    }

    @Test
    void rebuildsCopyReportedCorruptDuringGracePeriod() {
        cluster.reportEvent(1, WorkerEvent.newBuilder().setCorruptPartition(FIRST_KEY));

        assertFirstPartitionIsRebuilt();
    }

    @Test
    void rebuildsCopyThatALaterRegistrationOmits() {
        cluster.addWorker(1, 1);

        assertFirstPartitionIsRebuilt();
    }

    private void assertFirstPartitionIsRebuilt() {
        registerCopy(2, 0, 1, DIGEST);
        assertThat(cluster.leases)
                .extracting(lease -> lease.task().getKey())
                .containsExactly(FIRST_KEY);
    }

    private void registerCopy(long workerId, int stageIndex, int partitionIndex, long digest) {
        cluster.registerWorker(
                cluster.createRegistration(workerId, 1)
                        .addStageInventories(
                                StageInventory.newBuilder()
                                        .setJobId(ScriptedCluster.JOB_ID)
                                        .setStageIndex(stageIndex)
                                        .addPartitionIndexes(partitionIndex)
                                        .addDigests(digest)));
    }
}
