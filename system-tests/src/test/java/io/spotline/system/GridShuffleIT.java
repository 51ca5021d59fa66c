package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.system.jobs.OrderSensitiveJob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Six workers form a grid of three rows and two columns. Each fault comes while one key holds up
 * stage 1, so the next stage reads files whose producers or relays are gone.
 */
class GridShuffleIT extends WorkerFaultFixture {
    private static final int WORKER_COUNT = 6;
    private static final String DIRECT_OUTPUT_URI = TestCluster.OUTPUT_URI + "-direct";
    private static final Duration SHARD_IDLE_TIME = Duration.ofMillis(300);

    private String jobId;

    @BeforeEach
    void startStripedJob() throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), WORKER_COUNT, 1);
        awaitWorkerCount(WORKER_COUNT);
        cluster.holdStage(1);
        jobId =
                cluster.submitJob(
                        OrderSensitiveJob.class, Map.of(), TestCluster.OUTPUT_URI, "adaptive-grid");
        cluster.awaitStageStart(1);
        // A worker has a partition of stage 1 only once an attempt has finished its range.
        waitUntil(
                "several workers have runs of stage 1",
                () ->
                        listStageFiles(1).stream().map(Path::getParent).distinct().count()
                                >= WORKER_COUNT / 2);
        waitUntil("every worker has shards", () -> listWorkersWithShards().size() == WORKER_COUNT);
        waitUntil(
                "all shards have been sent",
                () -> {
                    long shardBytes = sumShardBytes();
                    Thread.sleep(SHARD_IDLE_TIME);
                    return sumShardBytes() == shardBytes;
                });
    }

    private List<Path> listWorkersWithShards() throws IOException {
        return listFiles(".shards").stream()
                .filter(file -> file.toFile().length() > 0)
                .map(Path::getParent)
                .distinct()
                .toList();
    }

    private long sumShardBytes() throws IOException {
        return listFiles(".shards").stream().mapToLong(file -> file.toFile().length()).sum();
    }

    private List<Path> listFiles(String suffix) throws IOException {
        while (true) {
            try {
                return TestFiles.listFiles(cluster.processes.getDirectory().resolve("disks"))
                        .stream()
                        .filter(file -> file.toString().endsWith(suffix))
                        .toList();
            } catch (UncheckedIOException | NoSuchFileException _) {
                // A worker deleted a file during the walk.
            }
        }
    }

    private List<Path> listStageFiles(int stageIndex) throws IOException {
        return listFiles(".partition").stream()
                .filter(
                        file ->
                                file.getFileName()
                                                .toString()
                                                .startsWith(jobId + "-" + stageIndex + "-")
                                        && file.toFile().length() > 0)
                .toList();
    }

    private static List<String> listWorkerNames(int count) {
        return IntStream.range(0, count).mapToObj(LocalCluster::getWorkerName).toList();
    }

    /** Lets the job finish, and compares its output with that of the same job without a grid. */
    private JobReport awaitIdenticalOutput() throws Exception {
        cluster.releaseStage(1);
        JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
        String directJobId =
                cluster.submitJob(
                        OrderSensitiveJob.class, Map.of(), DIRECT_OUTPUT_URI, "adaptive-direct");
        JobReport directReport = cluster.awaitState(directJobId, JobStates.COMPLETED);

        assertThat(directReport.getStagesList()).allMatch(stage -> stage.getStripeCount() == 0);
        assertThat(cluster.readOutput())
                .hasLineCount(OrderSensitiveJob.ROW_COUNT)
                .isEqualTo(cluster.readOutput(DIRECT_OUTPUT_URI));
        return report;
    }

    @Test
    void stripesAndRunsChangeNoByte() throws Exception {
        assertThat(listFiles(".shards")).isNotEmpty();

        StageReport stage = awaitIdenticalOutput().getStages(1);

        assertThat(stage.getStripeCount()).isEqualTo(2);
        assertThat(stage.getRunCount()).isGreaterThan(stage.getTaskCount());
        waitUntil("the shards are deleted", () -> listFiles(".shards").isEmpty());
    }

    @Test
    void lossOfAProducerAndRelayRebuildsNothing() throws Exception {
        Path file = listStageFiles(0).getFirst();
        cluster.processes.revokeProcesses(
                listWorkerNames(WORKER_COUNT).stream()
                        .filter(name -> file.startsWith(cluster.processes.getDiskDirectory(name)))
                        .toList());

        JobReport report = awaitIdenticalOutput();

        assertThat(report.getRevocationCount()).isPositive();
        assertThat(report.getStages(0).getRebuiltTaskCount()).isZero();
    }

    @Test
    void survivesAPausedRelay() throws Exception {
        cluster.processes.getProcesses().pauseProcess(FIRST_WORKER);
        awaitIdenticalOutput();
    }

    @Test
    void survivesTheLossOfAWholeRow() throws Exception {
        // Any four workers include one of the three rows.
        cluster.processes.revokeProcesses(listWorkerNames(4));
        awaitIdenticalOutput();
    }

    @Test
    void survivesCorruptShardsOnEveryRelayAndTheLossOfAProducer() throws Exception {
        assertThat(listWorkersWithShards()).hasSize(WORKER_COUNT);
        for (Path file : listFiles(".shards")) {
            Files.write(file, new byte[(int) Files.size(file) / 2], StandardOpenOption.WRITE);
        }
        cluster.processes.revokeProcesses(List.of(FIRST_WORKER));
        awaitIdenticalOutput();
    }

    @Test
    void newLeaderContinuesWithTheShardsAfterTheLossOfAWorker() throws Exception {
        cluster.revokeLeader(List.of(FIRST_WORKER));

        assertThat(awaitIdenticalOutput().getLeaderChangeCount()).isPositive();
    }
}
