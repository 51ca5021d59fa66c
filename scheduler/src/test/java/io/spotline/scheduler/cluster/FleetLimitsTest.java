package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job with a deadline of 1,000 s, whose driver offers only on-demand machines. */
class FleetLimitsTest {
    private static List<LaunchOrder> collectLaunches(double maxBillRatio) {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.autoscaling =
                new AutoscalingConfig(
                        8, Duration.ofSeconds(10), 8, AutoscalingConfig.FleetPolicy.LEAST_COST);
        cluster.replaceLeader();
        cluster.jobOptions =
                JobOptions.newBuilder()
                        .setDeadlineSeconds(1000)
                        .setMaxBillRatio(maxBillRatio)
                        .build();
        cluster.submitChain(1, 100, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        FleetReport.Builder report = FleetReport.newBuilder();
        report.addPoolsBuilder().setPool("on-demand").setOnDemand(true).setPrice(1);
        List<LaunchOrder> launches = new ArrayList<>();
        for (int second = 0; second < 200; second++) {
            launches.addAll(cluster.exchangeFleetReport(report.build()).getLaunchesList());
            cluster.advanceTime(1_000_000);
        }
        return launches;
    }

    @Test
    void ordersOnDemandMachinesForTheDeadline() {
        assertThat(collectLaunches(0)).isNotEmpty();
    }

    @Test
    @ExpectedToFail("The fleet controller does not read max_bill_ratio")
    void ordersNoMachineThatExceedsTheBillRatio() {
        assertThat(collectLaunches(0.33)).isEmpty();
    }

    /** The job needs 1,200 s on the limit of three spot workers. */
    @ParameterizedTest
    @CsvSource({"1000, true", "2000, false"})
    void addsOnDemandMachinesToAFullSpotFleetOnlyForTheDeadline(
            int deadlineSeconds, boolean isOrdered) {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.autoscaling =
                new AutoscalingConfig(
                        3, Duration.ofSeconds(10), 3, AutoscalingConfig.FleetPolicy.LEAST_COST);
        cluster.replaceLeader();
        FleetReport.Builder report = FleetReport.newBuilder();
        report.addPoolsBuilder().setPool("spot").setPrice(0.25);
        report.addPoolsBuilder().setPool("on-demand").setOnDemand(true).setPrice(1);
        for (int workerId = 1; workerId <= 3; workerId++) {
            report.addMachinesBuilder().setMachineId("machine-" + workerId).setPool("spot");
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 1)
                            .setPool("spot")
                            .setMachineId("machine-" + workerId));
        }
        cluster.jobOptions = JobOptions.newBuilder().setDeadlineSeconds(deadlineSeconds).build();
        cluster.computeMicros = 3_000_000;
        cluster.submitChain(1, 1200, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        List<LaunchOrder> launches = new ArrayList<>();

        for (int second = 0; second < 200; second++) {
            launches.addAll(cluster.exchangeFleetReport(report.build()).getLaunchesList());
            cluster.advanceTime(1_000_000);
            cluster.finishTask(1);
        }

        assertThat(launches.stream().map(LaunchOrder::getPool).distinct())
                .isEqualTo(isOrdered ? List.of("on-demand") : List.of());
    }
}
