package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.system.jobs.SlowPipeJob;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every worker is lost with its disk, while the job's only stage has pieces in the store. */
class StoreCopyIT extends WorkerFaultFixture {
    private static final int NUMBER_COUNT = 200;

    /**
     * Exceeds the lag of a report's wall time, 2 s, plus the interval between records of store
     * copies, 0.5 s.
     */
    private static final double RECORD_DELAY_SECONDS = 3;

    private String jobId;
    private List<String> earlyNumbers;

    @BeforeEach
    void revokeWorkersDuringTheStage() throws Exception {
        startCluster();
        awaitWorkerCount(TestCluster.WORKER_COUNT);
        jobId =
                cluster.submitJob(
                        SlowPipeJob.class,
                        Map.of("count", String.valueOf(NUMBER_COUNT)),
                        TestCluster.OUTPUT_URI,
                        "adaptive");
        cluster.awaitReport(jobId, "a piece is in the store", job -> job.getUploadedBytes() > 0);
        cluster.revokeWorkers();
        awaitWorkerCount(0);
        earlyNumbers = readFinishedNumbers();
        Files.createFile(getControlFile("fast"));
    }

    private List<String> readFinishedNumbers() throws Exception {
        return Files.readAllLines(getControlFile("finished"));
    }

    private List<ObjectInfo> listStoreCopies() throws Exception {
        return cluster.store.listObjects("s3://" + LocalCluster.BUCKET_NAME + "/").stream()
                .filter(object -> object.uri().contains("/checkpoints/" + jobId + "/0/copy-"))
                .toList();
    }

    /**
     * Waits until the record of the finished uploads is committed. Records are committed in order,
     * so a later accounting record implies it.
     */
    private void awaitReplicatedCopyRecord() throws Exception {
        double minWallSeconds =
                cluster.client.getJob(jobId).getWallSeconds() + RECORD_DELAY_SECONDS;
        cluster.awaitReport(
                jobId,
                "accounted_wall_seconds exceeds " + minWallSeconds,
                job -> job.getAccountedWallSeconds() > minWallSeconds);
    }

    private JobReport finishOnNewWorkers() throws Exception {
        cluster.startWorkers();
        JobReport report = awaitNumbers(jobId, NUMBER_COUNT);
        waitUntil("the store copies are deleted", () -> listStoreCopies().isEmpty());
        return report;
    }

    @Test
    void newWorkersDoNotRepeatTheCopiedPieces() throws Exception {
        assertThat(listStoreCopies()).isNotEmpty();

        JobReport report = finishOnNewWorkers();

        assertThat(report.getRestoredPartitionCount()).isPositive();
        List<String> numbers = readFinishedNumbers();
        assertThat(earlyNumbers).anyMatch(number -> Collections.frequency(numbers, number) == 1);
    }

    @Test
    void corruptCopiesAreRecomputed() throws Exception {
        for (ObjectInfo copy : listStoreCopies()) {
            cluster.store.putBytes(copy.uri(), new byte[(int) copy.length()]);
        }

        finishOnNewWorkers();

        assertThat(readJobLog(jobId)).anyMatch(line -> line.startsWith("a store copy of"));
    }

    @Test
    void newLeaderCompletesTheJobAndDeletesCopiesThatMayBeUnrecorded() throws Exception {
        cluster.revokeLeader(List.of());

        assertThat(finishOnNewWorkers().getLeaderChangeCount()).isPositive();
    }

    @Test
    void newLeaderRestoresTheCopies() throws Exception {
        awaitReplicatedCopyRecord();
        cluster.revokeLeader(List.of());

        JobReport report = finishOnNewWorkers();

        assertThat(report.getLeaderChangeCount()).isPositive();
        assertThat(report.getRestoredPartitionCount()).isPositive();
        List<String> numbers = readFinishedNumbers();
        assertThat(earlyNumbers).anyMatch(number -> Collections.frequency(numbers, number) == 1);
    }
}
