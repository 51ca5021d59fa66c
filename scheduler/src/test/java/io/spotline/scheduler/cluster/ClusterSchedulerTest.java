package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.Test;

class ClusterSchedulerTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void rebuildsLineageTenThousandStagesDeep() {
        int stageCount = 10_000;
        cluster.addWorker(1, 1);
        cluster.submitChain(stageCount, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(stageCount - 1);

        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        cluster.finishStagesBefore(stageCount);

        assertThat(cluster.createReport().getRebuiltPartitionCount()).isEqualTo(stageCount - 1);
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.COMMITTING);
    }

    @Test
    void movesShortTasksWithLargeInputOnlyAfterTheHolderStalls() {
        cluster.partitionBytes = 100_000_000;
        cluster.addWorker(1, 1);
        cluster.submitChain(3, 8, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        cluster.finishTask(1);

        cluster.addWorker(2, 1);
        cluster.finishTask(1);
        assertThat(cluster.leases).extracting(ScriptedCluster.Lease::workerId).containsOnly(1L);

        cluster.advanceTime(500_000);
        assertThat(cluster.leases).extracting(ScriptedCluster.Lease::workerId).contains(2L);
    }

    @Test
    void billsAWorkerFromTheStartOfItsProcess() {
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.advanceTime(5_000_000);
        cluster.addWorker(1, 1, 2_000_000);
        assertThat(cluster.createReport().getBilledWorkerSeconds()).isBetween(2.0, 2.01);
    }

    @Test
    void rebuildsOnlyTheLostPartitionsThatAreStillNeeded() {
        cluster.addWorker(1, 2);
        cluster.addWorker(2, 2);
        cluster.submitChain(3, 4, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(2);
        long lostWorkerId = cluster.finishTask(1).workerId();

        cluster.removeWorker(lostWorkerId);
        cluster.finishStagesBefore(3);

        // The worker held two partitions per stage, and the sink had already written one of them.
        assertThat(cluster.createReport().getStagesList())
                .extracting(StageReport::getRebuiltTaskCount)
                .containsExactly(1, 1, 0);
    }

    @Test
    void failsJobWhenRebuildHasAnotherDigest() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishTask(1);
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);

        cluster.finishTask(2);

        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasJobEnded)
                .singleElement()
                .satisfies(
                        record -> {
                            assertThat(record.getJobEnded().getState()).isEqualTo(JobStates.FAILED);
                            assertThat(record.getJobEnded().getFailure().getOperatorName())
                                    .isEqualTo("operator0");
                        });
    }

    @Test
    void stallsWithoutWorkersAndResumesWithOne() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE);

        cluster.removeWorker(1);
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);

        cluster.addWorker(2, 1);
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.RUNNING);
        assertThat(cluster.leases).hasSize(1);
    }

    @Test
    void copiesEachProducersPartitionsToOnePeerInAnotherPool() {
        for (long workerId = 1; workerId <= 8; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, 32, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.COPIES_2);
        cluster.finishStagesBefore(1);

        assertThat(cluster.transfersByWorkerId)
                .hasSize(8)
                .allSatisfy(
                        (workerId, transfers) ->
                                assertThat(
                                                transfers.stream()
                                                        .filter(
                                                                transfer ->
                                                                        transfer.getKind()
                                                                                == TransferKind
                                                                                        .TRANSFER_KIND_COPY)
                                                        .map(
                                                                transfer ->
                                                                        transfer.getSource()
                                                                                .getWorkerId())
                                                        .distinct())
                                        .singleElement()
                                        .matches(sourceId -> sourceId % 2 != workerId % 2));
    }
}
