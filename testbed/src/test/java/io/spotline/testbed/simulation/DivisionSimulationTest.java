package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class DivisionSimulationTest {
    private static final double COMPUTE_SECONDS = 4 * 320;

    /** Returns stages of 32 tasks of 10 s on 24 slots, whose second wave leaves 16 slots idle. */
    static Scenario createUnevenChain(int itemCount) {
        Scenario chain = SimulationTest.createChain(PolicyKind.LINEAGE);
        List<StageProfile> stages =
                chain.job().stages().stream()
                        .map(
                                stage ->
                                        stage.withDivision(
                                                new DivisionProfile(
                                                        stage.isSource()
                                                                ? DivisionKind
                                                                        .DIVISION_KIND_BY_ORDINAL
                                                                : DivisionKind.DIVISION_KIND_BY_KEY,
                                                        itemCount,
                                                        0.05)))
                        .toList();
        return Scenario.createBaseline(
                new JobProfile("uneven", stages),
                new FleetProfile(12, 2, 100e9, NetworkProfile.DATACENTER, 0, 0),
                chain.store(),
                chain.control(),
                3600);
    }

    private static JobReport runChain(int itemCount) {
        return new Simulation(createUnevenChain(itemCount)).runJob().report();
    }

    private static List<DivisionKind> readKinds(JobReport report) {
        return JobProfile.fromReport(report, NetworkProfile.DATACENTER).stages().stream()
                .map(stage -> stage.division().kind())
                .toList();
    }

    @Test
    void divisionFillsIdleSlotsAndCountsComputeTimeOnce() {
        JobReport report = runChain(10_000);

        assertThat(report.getSplitCount()).isPositive();
        assertThat(report.getWallSeconds()).isBetween(COMPUTE_SECONDS / 24, 70.0);
        assertThat(report.getComputeSeconds()).isCloseTo(COMPUTE_SECONDS, withinPercentage(2));
        assertThat(report.getStagesList())
                .allSatisfy(
                        stage ->
                                assertThat(stage.getComputeSeconds())
                                        .isCloseTo(320, withinPercentage(2)));
    }

    @Test
    void singleItemIsNotDivided() {
        assertThat(runChain(1).getWallSeconds()).isGreaterThan(80);
    }

    @Test
    void profileTakesTheDivisionKindsFromTheReport() {
        JobReport.Builder report = runChain(10).toBuilder();
        report.getStagesBuilder(3).setDivision("none");

        assertThat(readKinds(report.build()))
                .containsExactly(
                        DivisionKind.DIVISION_KIND_BY_ORDINAL,
                        DivisionKind.DIVISION_KIND_BY_KEY,
                        DivisionKind.DIVISION_KIND_BY_KEY,
                        DivisionKind.DIVISION_KIND_NONE);
        report.getStagesBuilder(0).setDivision("key");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readKinds(report.build()))
                .withMessageContaining("stage 0 has division='key'");
    }

    @Test
    void profileDerivesTheDivisionKindsOfAnOlderReport() {
        JobReport.Builder report = JobReport.newBuilder().setState(JobStates.COMPLETED);
        report.addStagesBuilder()
                .setOutputKind("shuffled")
                .addAllOperatorNames(List.of("read", "map"));
        report.addStagesBuilder().setOutputKind("sink").addInputsBuilder().setKind("shuffle");
        report.addStagesBuilder()
                .setOutputKind("sink")
                .addAllOperatorNames(List.of("read", "write"));
        report.getStagesBuilderList().forEach(stage -> stage.setTaskCount(1));

        assertThat(readKinds(report.build()))
                .containsExactly(
                        DivisionKind.DIVISION_KIND_BY_ORDINAL,
                        DivisionKind.DIVISION_KIND_BY_KEY,
                        DivisionKind.DIVISION_KIND_NONE);
    }
}
