package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CheckpointReleased;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.Test;

class ReportedFiguresTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    private void runTwoAttemptsForTenSeconds() {
        cluster.addWorker(1, 2);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.leases.stream().toList().forEach(cluster::startTask);
        cluster.advanceTime(10_000_000);
    }

    @Test
    void countsRunningAttemptsAsComputeTime() {
        runTwoAttemptsForTenSeconds();

        assertThat(cluster.createReport().getComputeSeconds()).isBetween(20.0, 20.1);
    }

    @Test
    void advisesABatchSizeWhileALongPipeTaskRuns() {
        cluster.hasDefaultPipeBatches = true;
        runTwoAttemptsForTenSeconds();

        assertThat(cluster.createReport().getStages(0).getAdvice()).contains("withBatchBytes");
        assertThat(cluster.createReport().getStages(1).getAdvice()).isEmpty();
    }

    @Test
    void givesNoAdviceForOtherLongTasks() {
        runTwoAttemptsForTenSeconds();

        assertThat(cluster.createReport().getStages(0).getAdvice()).isEmpty();
    }

    @Test
    void keepsComputeTimeThatIsLostTogetherWithTheLeader() {
        runTwoAttemptsForTenSeconds();

        cluster.replaceLeader();
        cluster.addWorker(2, 2);
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.createReport().getComputeSeconds()).isBetween(20.0, 20.1);
        assertThat(cluster.createReport().getRecomputedSeconds()).isBetween(20.0, 20.1);
    }

    @Test
    void countsARebuildWhoseResultCrossesItsCancellation() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishTask(1);
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        ScriptedCluster.Lease rebuild = cluster.leases.getFirst();
        cluster.addWorker(3, 1);
        WorkerEvent.Builder notice = WorkerEvent.newBuilder();
        notice.getNoticeBuilder().setRemainingMicros(1);
        cluster.reportEvent(2, notice);
        assertThat(cluster.leases).doesNotContain(rebuild);

        cluster.finishTask(rebuild, 1);

        assertThat(cluster.createReport().getStages(0).getRebuiltTaskCount()).isEqualTo(1);
    }

    @Test
    void reportsNoCheckpointThatWasReleasedBeforeItWasSaved() {
        cluster.addWorker(1, 1);
        cluster.submitChain(3, 1, INPUT_KIND_SHUFFLE, PolicyKind.CHECKPOINT_ALL);
        cluster.finishTask(1);

        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setCheckpointReleased(CheckpointReleased.getDefaultInstance()));

        assertThat(cluster.createReport().getStages(0).getCheckpointState()).isEqualTo("none");
    }

    @Test
    void storesBoundedBandwidthEstimateAfterManyJobs() {
        cluster.addWorker(1, 1);
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setStatistics(
                                RevocationStatistics.newBuilder().setStoreBytesPerSecond(1e13)));

        for (int count = 0; count < 100; count++) {
            cluster.submitChain(1, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
            cluster.commitRecord(
                    MetadataRecord.newBuilder()
                            .setJobId(ScriptedCluster.JOB_ID)
                            .setJobEnded(cluster.createReport()));
        }

        assertThat(cluster.records.getLast().getStatistics().getStoreBytesPerSecond())
                .isEqualTo(25e9);
    }
}
