package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A chain of stages, which starts after a long calm period and then keeps losing all workers. */
class RepeatedFleetLossTest {
    private static final int WORKER_COUNT = 4;
    private static final int STAGE_COUNT = 16;
    private static final double STAGE_SECONDS = 60;
    private static final double FIRST_LOSS_SECONDS = 9.5 * STAGE_SECONDS;
    private static final double REPLACEMENT_SECONDS = 10;
    private static final double TIME_LIMIT_SECONDS = 70 * STAGE_SECONDS;

    @ParameterizedTest(name = "uptimeSeconds={0}, stageBytes={1}")
    @CsvSource({"100, 1e9", "150, 1e9", "250, 20e9"})
    void savesTheRebuiltStages(double uptimeSeconds, double stageBytes) {
        assertCompletes(uptimeSeconds, stageBytes);
    }

    @Test
    void finishesIfAStageFitsBetweenLossesOnlyWithoutItsCopies() {
        assertCompletes(150, 20e9);
    }

    private static void assertCompletes(double uptimeSeconds, double stageBytes) {
        Scenario baseline =
                Scenario.createBaseline(
                        new JobProfile(
                                "chain",
                                ShuffleChains.createStages(
                                        STAGE_COUNT,
                                        16,
                                        1e6,
                                        stageBytes,
                                        WORKER_COUNT * STAGE_SECONDS,
                                        0)),
                        new FleetProfile(WORKER_COUNT, 1, 1e12, NetworkProfile.DATACENTER, 0, 0),
                        StoreProfile.SPLIT,
                        ControlProfile.FULL_SIZE,
                        TIME_LIMIT_SECONDS);
        RevocationStatistics statistics = RevocationStatistics.getDefaultInstance();
        for (int count = 0; count < 6; count++) {
            statistics =
                    runJob(baseline, PolicyKind.ADAPTIVE, Trace.EMPTY, statistics).statistics();
        }
        Trace trace = createTrace(uptimeSeconds);

        SimulationResult result = runJob(baseline, PolicyKind.ADAPTIVE, trace, statistics);

        SimulationResult control = runJob(baseline, PolicyKind.CHECKPOINT_ALL, trace, statistics);
        assertThat(result.isCompleted()).isTrue();
        // The work before the first loss is repeated, and copies slow each stage.
        assertThat(result.measurements().wallSeconds())
                .isLessThan((stageBytes > 1e9 ? 2.5 : 1.5) * control.measurements().wallSeconds());
    }

    private static SimulationResult runJob(
            Scenario baseline, PolicyKind policy, Trace trace, RevocationStatistics statistics) {
        return new Simulation(baseline.withTrial(policy, trace, statistics, 1)).runJob();
    }

    private static Trace createTrace(double uptimeSeconds) {
        List<TraceEvent> events = new ArrayList<>();
        for (double seconds = FIRST_LOSS_SECONDS;
                seconds < TIME_LIMIT_SECONDS;
                seconds += REPLACEMENT_SECONDS + uptimeSeconds) {
            for (int slot = 0; slot < WORKER_COUNT; slot++) {
                events.add(new TraceEvent(seconds, Kind.REVOKE, slot, 0));
            }
            for (int slot = 0; slot < WORKER_COUNT; slot++) {
                events.add(new TraceEvent(seconds + REPLACEMENT_SECONDS, Kind.RESTORE, slot, 0));
            }
        }
        return new Trace(events);
    }
}
