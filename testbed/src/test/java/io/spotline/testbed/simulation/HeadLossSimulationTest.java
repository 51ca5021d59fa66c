package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight long tasks with heads share 16 workers, and each worker in turn is lost near their end. */
class HeadLossSimulationTest {
    private static final int WORKER_COUNT = 16;
    private static final int TASK_COUNT = 8;
    private static final double TASK_SECONDS = 40;
    private static final double OUTPUT_BYTES = 400e6;

    private static JobProfile createJob(DivisionKind division, boolean isSink) {
        List<StageProfile> stages = new ArrayList<>();
        stages.add(
                new StageProfile(
                        "source",
                        List.of(),
                        OutputKind.OUTPUT_KIND_SHUFFLED,
                        WORKER_COUNT,
                        0,
                        TaskCounts.findRawBytes(TASK_COUNT),
                        10e6,
                        1,
                        0,
                        0));
        stages.add(
                createConsumer(0, isSink, OUTPUT_BYTES, TASK_COUNT * TASK_SECONDS)
                        .withDivision(DivisionProfile.createDefault(division)));
        if (!isSink) {
            stages.add(createConsumer(1, true, 1e3, 1));
        }
        return new JobProfile("heads", stages);
    }

    private static StageProfile createConsumer(
            int inputIndex, boolean isSink, double outputBytes, double computeSeconds) {
        return new StageProfile(
                "stage-" + (inputIndex + 1),
                List.of(JobProfile.createInput(inputIndex, InputKind.INPUT_KIND_SHUFFLE)),
                isSink ? OutputKind.OUTPUT_KIND_SINK : OutputKind.OUTPUT_KIND_SHUFFLED,
                0,
                0,
                outputBytes,
                outputBytes,
                computeSeconds,
                0,
                0);
    }

    private static SimulationResult runJob(JobProfile job, TraceEvent... events) {
        Scenario scenario =
                Scenario.createBaseline(
                                job,
                                new FleetProfile(
                                        WORKER_COUNT, 1, 100e9, NetworkProfile.DATACENTER, 0, 0),
                                StoreProfile.SPLIT,
                                new ControlProfile(0.01, 0, 0.5, 0.01, 0.05, 1, 5),
                                3600)
                        .withTrial(
                                PolicyKind.ADAPTIVE,
                                new Trace(List.of(events)),
                                RevocationStatistics.getDefaultInstance(),
                                1);
        SimulationResult result = new Simulation(scenario).runJob();
        assertThat(result.isCompleted()).isTrue();
        return result;
    }

    private static double computeBusySeconds(SimulationResult result) {
        return result.measurements().busySlotShare() * result.measurements().billedWorkerSeconds();
    }

    @ParameterizedTest
    @CsvSource({
        "DIVISION_KIND_BY_KEY, false",
        "DIVISION_KIND_BY_ORDINAL, false",
        "DIVISION_KIND_BY_KEY, true"
    })
    void lossNearTheEndRepeatsAFractionOfATask(DivisionKind division, boolean isSink) {
        JobProfile job = createJob(division, isSink);
        SimulationResult baseline = runJob(job);
        double endSeconds = baseline.report().getStages(1).getEndSeconds();

        for (double offsetSeconds : List.of(-0.3, 0.02)) {
            for (int slot = 0; slot < WORKER_COUNT; slot++) {
                SimulationResult result =
                        runJob(
                                job,
                                new TraceEvent(
                                        endSeconds + offsetSeconds,
                                        TraceEvent.Kind.REVOKE,
                                        slot,
                                        0));

                assertThat(
                                List.of(
                                        computeBusySeconds(result) - computeBusySeconds(baseline),
                                        result.report().getRecomputedSeconds()))
                        .as("slot=%d offsetSeconds=%s", slot, offsetSeconds)
                        .allMatch(seconds -> seconds < TASK_SECONDS / 4);
            }
        }
    }
}
