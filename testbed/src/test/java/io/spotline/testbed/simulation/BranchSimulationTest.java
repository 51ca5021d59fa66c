package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BranchSimulationTest {
    private static final int SAMPLE_COUNT = 40;
    private static final int WORKER_COUNT = 16;

    private static SimulationResult simulateNight(long seed, int sampleCount, double diskBytes) {
        JobProfile job =
                BranchProfiles.createFullSize(sampleCount, false)
                        .scaleData(1e-5)
                        .scaleWorkTo(8000.0 * WORKER_COUNT);
        Scenario scenario =
                Scenario.createBaseline(
                                job,
                                new FleetProfile(
                                        WORKER_COUNT,
                                        1,
                                        diskBytes,
                                        NetworkProfile.DATACENTER,
                                        1.5,
                                        3),
                                StoreProfile.SPLIT,
                                ControlProfile.FULL_SIZE,
                                Scenario.FULL_SIZE_TIME_LIMIT_SECONDS)
                        .withTrial(
                                PolicyKind.ADAPTIVE,
                                TraceGenerator.generateTrace(TraceProfile.CRASH, seed, 0),
                                RevocationStatistics.getDefaultInstance(),
                                seed);

        return new Simulation(scenario).runJob();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsTheInvariantsInANightOfBranchesUnderCrash(long seed) {
        SimulationResult result = simulateNight(seed, SAMPLE_COUNT, 100e9);

        assertThat(result.isCompleted()).isTrue();
        assertThat(result.report().getBranchCounts().getCompletedCount()).isEqualTo(SAMPLE_COUNT);
        assertThat(result.report().getStagesList()).hasSize(7);
        assertThat(result.report().getRevocationCount()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"4, 100e9, true", "4, 40e6, false", "400, 100e9, false"})
    void makesOverTwoCopiesOnlyOfFewBranchesOnLargeDisks(
            int sampleCount, double diskBytes, boolean expected) {
        StageReport alignment =
                simulateNight(1, sampleCount, diskBytes).report().getStagesList().stream()
                        .filter(stage -> stage.getName().equals("align"))
                        .findFirst()
                        .orElseThrow();

        assertThat(alignment.getFinishedTaskCount()).isEqualTo(alignment.getTaskCount());
        assertThat(alignment.getCopyCount() > 2).isEqualTo(expected);
    }
}
