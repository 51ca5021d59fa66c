package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.Forecast;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The plan is that of {@link BranchGraphs}. Each task takes 2 s, and the cohort has one per branch.
 */
class BranchForecastTest {
    private static final int TASK_SECONDS = 2;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Map<Lease, Integer> endSecondsByLease = new LinkedHashMap<>();
    private int nowSeconds;

    private static void submitJob(ScriptedCluster cluster, int branchCount) {
        cluster.graphEditor =
                graph ->
                        BranchGraphs.replaceStages(
                                graph, branchCount, 1000, index -> "file:/input/" + index);
        cluster.computeMicros = TASK_SECONDS * 1_000_000L;
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }

    /** Runs one task at a time on each worker. */
    private void advanceOneSecond() {
        for (Lease lease : List.copyOf(cluster.leases)) {
            if (endSecondsByLease.keySet().stream()
                    .noneMatch(other -> other.workerId() == lease.workerId())) {
                endSecondsByLease.put(lease, nowSeconds + TASK_SECONDS);
                cluster.startTask(lease);
            }
        }
        nowSeconds++;
        cluster.advanceTime(1_000_000);
        for (Lease lease : List.copyOf(endSecondsByLease.keySet())) {
            if (endSecondsByLease.remove(lease, nowSeconds)) {
                cluster.finishTask(lease, 1);
            }
        }
    }

    /** Returns a report for each second. {@code references} are the reports of earlier jobs. */
    private List<JobReport> runJob(int branchCount, JobReport... references) {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        for (JobReport reference : references) {
            cluster.commitRecord(
                    MetadataRecord.newBuilder()
                            .setJobId(1)
                            .setJobEnded(reference.toBuilder().setState(JobStates.COMPLETED)));
        }
        submitJob(cluster, branchCount);
        List<JobReport> reports = new ArrayList<>();
        while (!cluster.isCommitDecided()) {
            assertThat(nowSeconds).isLessThan(2000);
            advanceOneSecond();
            reports.add(cluster.createReport());
        }
        return reports;
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "20, 60", "60, 20"})
    void forecastsTheBranchesAndTheCohortFromAnEarlierJob(int earlierBranchCount, int branchCount) {
        JobReport reference = new BranchForecastTest().runJob(earlierBranchCount).getLast();

        List<JobReport> reports = runJob(branchCount, reference);

        double wallSeconds = reports.getLast().getWallSeconds();
        assertThat(reports)
                .extracting(JobReport::getForecast)
                .extracting(Forecast::getWallSeconds)
                .allSatisfy(
                        seconds ->
                                assertThat(seconds).isCloseTo(wallSeconds, withinPercentage(12)));
    }

    @Test
    void countsNoEndedBranchInTheForecastOfAFirstRun() {
        List<JobReport> reports = runJob(40);

        assertThat(reports.getLast().getForecast().getRemainingOtherSeconds()).isZero();
        assertThat(reports)
                .filteredOn(report -> report.getStages(COHORT_INDEX).getFinishedTaskCount() > 0)
                .allSatisfy(
                        report ->
                                assertThat(report.getForecast().getWallSeconds())
                                        .isCloseTo(
                                                reports.getLast().getWallSeconds(),
                                                withinPercentage(12)));
    }

    @Test
    void countsThePendingBranchesAmongTheUsableWorkers() {
        cluster.addWorker(1, 1);
        submitJob(cluster, 500);
        assertThat(cluster.getUsableWorkerCount()).isLessThan(10);

        while (nowSeconds < 10) {
            advanceOneSecond();
        }

        assertThat(cluster.getUsableWorkerCount()).isGreaterThan(490);
    }

    @Test
    void keepsTheDearerPoolsWhileNoEarlierJobHasMeasuredTheCohort() {
        cluster.autoscaling = new AutoscalingConfig(8, Duration.ofSeconds(10));
        cluster.replaceLeader();
        FleetReport.Builder report = FleetReport.newBuilder();
        for (int workerId = 1; workerId <= 8; workerId++) {
            String pool = "pool-" + workerId;
            report.addPoolsBuilder().setPool(pool).setPrice(workerId <= 3 ? 0.25 : 0.4);
            cluster.registerWorker(cluster.createRegistration(workerId, 1).setPool(pool));
        }
        cluster.jobOptions = JobOptions.newBuilder().setDeadlineSeconds(600).build();
        submitJob(cluster, 200);

        while (nowSeconds < 100) {
            cluster.exchangeFleetReport(report.build());
            advanceOneSecond();
        }

        assertThat(cluster.messagesByWorkerId.values().stream().flatMap(List::stream))
                .noneMatch(LeaderMessage::getReleased);
    }
}
