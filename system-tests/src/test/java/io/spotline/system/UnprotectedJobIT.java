package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.system.jobs.GatedJob;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Worker faults under the policy {@code none}, the default of {@code spotline run}. Each strikes
 * while stage 2 reads stage 1, after stage 0 has been deleted.
 */
class UnprotectedJobIT extends WorkerFaultFixture {
    /** Stage 0 stores 240 MB, so it is disposable with up to 24 s of compute time. */
    private static final String PAYLOAD_BYTES = "3000";

    private String jobId;

    @BeforeEach
    void runUntilTheFirstStageIsDeleted() throws Exception {
        startCluster();
        cluster.holdStage(2);
        jobId =
                cluster.submitJob(
                        GatedJob.class, Map.of("payload_bytes", PAYLOAD_BYTES), OUTPUT_URI, "none");
        cluster.awaitStageStart(2);
        for (String workerName : TestCluster.listWorkerNames()) {
            waitUntil(workerName + " has no file of stage 0", () -> !hasStageFile(workerName, 0));
        }
        assertThat(hasStageFile(FIRST_WORKER, 1)).isTrue();
    }

    @Test
    void rebuildsTheDeletedStageAfterTheLossOfAWorker() throws Exception {
        long attemptCount = cluster.countAttempts(0);

        cluster.processes.revokeProcesses(List.of(FIRST_WORKER));
        cluster.releaseStage(2);

        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isEqualTo(1);
        assertThat(cluster.countAttempts(0))
                .isGreaterThanOrEqualTo(attemptCount + GatedJob.SEED_COUNT);
    }

    @Test
    void abandonsTheRebuildOnceANewJvmHasAdoptedTheFiles() throws Exception {
        long attemptCount = cluster.countAttempts(1);
        List<String> workerIds = listWorkerIds();
        // The rebuild that starts during the restart cannot reach stage 1.
        cluster.holdStage(0);

        getJvm(FIRST_WORKER).destroyForcibly();
        awaitReplacement(workerIds);
        cluster.releaseStage(0);
        cluster.releaseStage(2);

        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isZero();
        assertThat(cluster.countAttempts(1)).isEqualTo(attemptCount);
    }

    private boolean hasStageFile(String workerName, int stageIndex) throws Exception {
        String prefix = jobId + "-" + stageIndex + "-";
        return TestFiles.listFiles(cluster.processes.getDiskDirectory(workerName)).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith(prefix));
    }
}
