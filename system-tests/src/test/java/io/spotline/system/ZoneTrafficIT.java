package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.DollarBill;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.system.jobs.GatedJob;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneTrafficIT {
    private static final int SLOT_COUNT = 4;

    @TempDir private Path directory;

    @Test
    void billsOnlyTrafficBetweenZones() throws Exception {
        try (TestCluster cluster =
                new TestCluster(directory, "zones", 2, 1, "--memory=512m", "--zone=a")) {
            assertThat(
                            cluster.awaitCorrectOutput(cluster.submitGatedJob("copies-2"))
                                    .hasDollarBill())
                    .isFalse();
            Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());
            cluster.getStoreVariables().forEach(launcher::setVariable);
            Process worker =
                    launcher.startCommand(
                                    "worker",
                                    "--zone=b",
                                    "--cores=2",
                                    "--memory=512m",
                                    "--data-directory=" + directory.resolve("disk"),
                                    "--coordinators="
                                            + cluster.processes.formatCoordinatorAddresses(),
                                    "--credentials="
                                            + cluster.processes
                                                    .getDirectory()
                                                    .resolve("credentials"))
                            .process();
            try {
                waitUntil(
                        "the worker registers",
                        () -> cluster.client.getClusterStatus().getWorkersCount() == 3);
                String outputUri = TestCluster.OUTPUT_URI + "-2";

                JobReport report = runJobOnEverySlot(cluster, outputUri);

                assertThat(cluster.readOutput(outputUri))
                        .isEqualTo(GatedJob.computeExpectedOutput());
                DollarBill bill = report.getDollarBill();
                double storedBytes =
                        report.getStagesList().stream()
                                .mapToDouble(StageReport::getStoredBytes)
                                .sum();
                assertThat(bill.getCrossZoneBytes()).isBetween(0.02 * storedBytes, 2 * storedBytes);
                assertThat(bill.getCrossZoneDollars())
                        .isCloseTo(bill.getCrossZoneBytes() * 0.02 / 1e9, within(1e-9));
                assertThat(launcher.checkCommand("report").output())
                        .contains("traffic between zones");
            } finally {
                worker.destroy();
                worker.waitFor();
            }
        }
    }

    /**
     * Without the holds, the two warm workers can finish the job before the new one reads a byte.
     */
    private static JobReport runJobOnEverySlot(TestCluster cluster, String outputUri)
            throws Exception {
        long[] earlierCounts = {cluster.countAttempts(0), cluster.countAttempts(1)};
        cluster.holdStage(0);
        cluster.holdStage(1);
        String jobId = cluster.submitJob(GatedJob.class, Map.of(), outputUri);
        for (int stageIndex : new int[] {0, 1}) {
            waitUntil(
                    "every slot runs stage " + stageIndex,
                    () ->
                            cluster.countAttempts(stageIndex)
                                    >= earlierCounts[stageIndex] + SLOT_COUNT);
            cluster.releaseStage(stageIndex);
        }
        return cluster.awaitState(jobId, JobStates.COMPLETED);
    }
}
