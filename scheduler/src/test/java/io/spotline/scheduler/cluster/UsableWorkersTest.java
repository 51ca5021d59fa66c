package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.Test;

class UsableWorkersTest {
    private static final long UPDATE_MICROS = 2_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void keepsExistingWorkersAfterLastJobButRequestsNoOthers() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 1299, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(1299);

        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setJobEnded(JobReport.getDefaultInstance()));
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(2);

        // This worker was requested while the job ran.
        cluster.addWorker(3, 1);
        cluster.advanceTime(UPDATE_MICROS);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(3);

        cluster.advanceTime(AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME.toNanos() / 1000);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(1);
    }
}
