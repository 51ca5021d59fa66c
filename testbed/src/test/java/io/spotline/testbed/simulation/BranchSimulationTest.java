package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BranchSimulationTest {
    private static final int SAMPLE_COUNT = 40;
    private static final int WORKER_COUNT = 16;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsTheInvariantsInANightOfBranchesUnderCrash(long seed) {
        JobProfile job =
                BranchProfiles.createFullSize(SAMPLE_COUNT, false)
                        .scaleData(1e-5)
                        .scaleWorkTo(8000.0 * WORKER_COUNT);
        Scenario scenario =
                Scenario.createBaseline(
                                job,
                                new FleetProfile(
                                        WORKER_COUNT, 1, 100e9, NetworkProfile.DATACENTER, 1.5, 3),
                                StoreProfile.SPLIT,
                                ControlProfile.FULL_SIZE,
                                Scenario.FULL_SIZE_TIME_LIMIT_SECONDS)
                        .withTrial(
                                PolicyKind.ADAPTIVE,
                                TraceGenerator.generateTrace(TraceProfile.CRASH, seed, 0),
                                RevocationStatistics.getDefaultInstance(),
                                seed);

        SimulationResult result = new Simulation(scenario).runJob();

        assertThat(result.isCompleted()).isTrue();
        assertThat(result.report().getBranchCounts().getCompletedCount()).isEqualTo(SAMPLE_COUNT);
        assertThat(result.report().getStagesList()).hasSize(7);
        assertThat(result.report().getRevocationCount()).isPositive();
    }
}
