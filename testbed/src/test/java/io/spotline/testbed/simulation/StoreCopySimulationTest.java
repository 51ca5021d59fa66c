package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StoreCopySimulationTest {
    private static final int WORKER_COUNT = 8;
    private static final double WORK_SECONDS = 640;
    private static final double SMALL_OUTPUT_BYTES = 17e3;
    private static final double LOSS_SECONDS = 60;

    /** The form in which the expensive stage's finished work exists before that stage ends. */
    enum FileKind {
        PIECES,
        SHUFFLED_PIECES,
        RUNS,
        PARTITIONS
    }

    static JobProfile createJob(FileKind kind, double outputBytes) {
        DivisionProfile batches =
                new DivisionProfile(DivisionKind.DIVISION_KIND_BY_ORDINAL, 640, 0);
        StageProfile pipe =
                new StageProfile(
                        "pipe",
                        List.of(),
                        kind == FileKind.PIECES
                                ? OutputKind.OUTPUT_KIND_SINK
                                : OutputKind.OUTPUT_KIND_SHUFFLED,
                        kind == FileKind.PARTITIONS ? 128 : 1,
                        1e6,
                        outputBytes,
                        outputBytes,
                        WORK_SECONDS,
                        0,
                        0,
                        switch (kind) {
                            case PIECES, SHUFFLED_PIECES -> batches;
                            case RUNS -> batches.withRuns(RunBoundaries.RUN_BOUNDARIES_ANY);
                            case PARTITIONS -> DivisionProfile.NONE;
                        });
        StageProfile sink =
                new StageProfile(
                        "sink",
                        List.of(JobProfile.createInput(0, InputKind.INPUT_KIND_SHUFFLE)),
                        OutputKind.OUTPUT_KIND_SINK,
                        0,
                        0,
                        outputBytes,
                        outputBytes,
                        1,
                        0,
                        0);
        return new JobProfile(
                "pipe", kind == FileKind.PIECES ? List.of(pipe) : List.of(pipe, sink));
    }

    /** Returns the loss of all workers at once, and their replacement 10 s later. */
    private static List<TraceEvent> replaceFleet(double lossSeconds) {
        return IntStream.range(0, 2 * WORKER_COUNT)
                .mapToObj(
                        index ->
                                index < WORKER_COUNT
                                        ? new TraceEvent(lossSeconds, Kind.REVOKE, index, 0)
                                        : new TraceEvent(
                                                lossSeconds + 10,
                                                Kind.RESTORE,
                                                index - WORKER_COUNT,
                                                0))
                .toList();
    }

    static Scenario createScenario(JobProfile job, PolicyKind policy, List<TraceEvent> events) {
        return Scenario.createBaseline(
                        job,
                        new FleetProfile(WORKER_COUNT, 1, 100e9, NetworkProfile.DATACENTER, 0, 0),
                        StoreProfile.SPLIT,
                        ControlProfile.FULL_SIZE,
                        3600)
                .withTrial(policy, new Trace(events), RevocationStatistics.getDefaultInstance(), 1);
    }

    private static SimulationResult runJob(
            JobProfile job, PolicyKind policy, List<TraceEvent> events) {
        SimulationResult result = new Simulation(createScenario(job, policy, events)).runJob();
        assertThat(result.isCompleted()).isTrue();
        return result;
    }

    /** Returns the time for which tasks held slots, as a multiple of the job's work. */
    static double computeWorkFactor(SimulationResult result) {
        Measurements truth = result.measurements();
        return truth.busySlotShare() * truth.billedWorkerSeconds() / WORK_SECONDS;
    }

    @ParameterizedTest
    @EnumSource
    void expensiveSmallFilesSurviveTheReplacementOfTheFleet(FileKind kind) {
        JobProfile job = createJob(kind, SMALL_OUTPUT_BYTES);

        SimulationResult result = runJob(job, PolicyKind.ADAPTIVE, replaceFleet(LOSS_SECONDS));

        assertThat(computeWorkFactor(result)).isLessThan(1.2);
        assertThat(result.report().getRestoredPartitionCount()).isPositive();
        assertThat(result.report().getDecisionsList())
                .anyMatch(decision -> decision.containsInputs("file_work_seconds"));
        assertThat(computeWorkFactor(runJob(job, PolicyKind.COPIES_3, replaceFleet(LOSS_SECONDS))))
                .isGreaterThan(1.5);
    }

    @ParameterizedTest
    @EnumSource
    void storeCopiesSurviveTheLossOfTheFleetAndTheLeader(FileKind kind) {
        List<TraceEvent> events = new ArrayList<>(replaceFleet(LOSS_SECONDS));
        events.add(WORKER_COUNT, new TraceEvent(LOSS_SECONDS + 7, Kind.KILL_LEADER, 0, 1));

        SimulationResult result =
                runJob(createJob(kind, SMALL_OUTPUT_BYTES), PolicyKind.ADAPTIVE, events);

        assertThat(result.report().getLeaderChangeCount()).isEqualTo(1);
        assertThat(result.report().getRestoredPartitionCount()).isPositive();
        assertThat(result.report().getRestoredBytes()).isPositive();
        assertThat(computeWorkFactor(result)).isLessThan(1.2);
        assertThat(result.report().getComputeSeconds() / WORK_SECONDS)
                .isCloseTo(computeWorkFactor(result), within(0.1));
    }

    @ParameterizedTest
    @EnumSource
    void newLeaderCopiesTheFilesThatWorkersReport(FileKind kind) {
        List<TraceEvent> events = new ArrayList<>(replaceFleet(LOSS_SECONDS));
        events.addFirst(new TraceEvent(LOSS_SECONDS - 15, Kind.KILL_LEADER, 0, 1));

        SimulationResult result =
                runJob(createJob(kind, SMALL_OUTPUT_BYTES), PolicyKind.ADAPTIVE, events);

        assertThat(computeWorkFactor(result)).isLessThan(1.2);
    }

    @ParameterizedTest(name = "killsLeader={0}, delaySeconds={1}")
    @CsvSource({"false, 0.05", "true, 0.05", "false, 0.15", "true, 0.15"})
    void piecesOfAFinishedTaskSurviveUntilItsCheckpoint(boolean killsLeader, double delaySeconds) {
        JobProfile job = createJob(FileKind.SHUFFLED_PIECES, SMALL_OUTPUT_BYTES);
        double endSeconds =
                runJob(job, PolicyKind.ADAPTIVE, List.of()).report().getStages(0).getEndSeconds();
        List<TraceEvent> events = new ArrayList<>(replaceFleet(endSeconds + delaySeconds));
        if (killsLeader) {
            events.addFirst(new TraceEvent(endSeconds + delaySeconds, Kind.KILL_LEADER, 0, 1));
        }

        SimulationResult result = runJob(job, PolicyKind.ADAPTIVE, events);

        assertThat(computeWorkFactor(result)).isLessThan(1.2);
        assertThat(result.report().getComputeSeconds() / WORK_SECONDS)
                .isCloseTo(computeWorkFactor(result), within(0.1));
    }

    @Test
    void largeFilesStayOnWorkers() {
        SimulationResult result =
                runJob(createJob(FileKind.PIECES, 1e9), PolicyKind.ADAPTIVE, List.of());

        assertThat(result.report().getCopiedBytes()).isPositive();
        assertThat(result.report().getUploadedBytes()).isZero();
    }
}
