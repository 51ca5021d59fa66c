package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.TimelineSample;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A trial of 40 workers: 3,000 s of input at the store's cap, then 3,000 s of computation. */
class FleetSizingTest {
    private static final int WORKER_COUNT = 40;
    private static final StoreProfile STORE = new StoreProfile(100e6, 0, 0.1);
    private static final double LARGE_DISK_BYTES = 1e12;
    private static final double FAST_LINK_BYTES_PER_SECOND = 1e9;

    private record Trial(double inputCpuSeconds, double diskBytes, double linkBytesPerSecond) {
        static final Trial STORE_LIMITED =
                new Trial(10_000, LARGE_DISK_BYTES, FAST_LINK_BYTES_PER_SECOND);

        SimulationResult runJob(boolean autoscales, TraceEvent... events) {
            return runJob(WORKER_COUNT, PolicyKind.COPIES_2, autoscales, events);
        }

        SimulationResult runJob(
                int workerCount, PolicyKind policy, boolean autoscales, TraceEvent... events) {
            List<StageProfile> stages = new ArrayList<>();
            stages.add(
                    new StageProfile(
                            "read",
                            List.of(),
                            OutputKind.OUTPUT_KIND_SHUFFLED,
                            1600,
                            300e9,
                            TaskCounts.findRawBytes(1600),
                            1e9,
                            inputCpuSeconds,
                            0.3,
                            0));
            stages.add(
                    new StageProfile(
                            "write",
                            List.of(JobProfile.createInput(0, InputKind.INPUT_KIND_SHUFFLE)),
                            OutputKind.OUTPUT_KIND_SINK,
                            0,
                            0,
                            1e6,
                            1e6,
                            240_000,
                            0.3,
                            0));
            return runStages(stages, workerCount, policy, autoscales, events);
        }

        SimulationResult runStages(
                List<StageProfile> stages,
                int workerCount,
                PolicyKind policy,
                boolean autoscales,
                TraceEvent... events) {
            FleetProfile fleet =
                    new FleetProfile(
                            workerCount,
                            2,
                            diskBytes,
                            new NetworkProfile(linkBytesPerSecond, 0.5e9, 2.5e-9),
                            0,
                            0);
            if (autoscales) {
                fleet = fleet.withAutoscaling(AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME);
            }
            Scenario scenario =
                    Scenario.createBaseline(
                                    new JobProfile("trial", stages),
                                    fleet,
                                    STORE,
                                    ControlProfile.FULL_SIZE,
                                    40_000)
                            .withTrial(
                                    policy,
                                    new Trace(List.of(events)),
                                    RevocationStatistics.getDefaultInstance(),
                                    1);
            SimulationResult result = new Simulation(scenario).runJob();
            assertThat(result.isCompleted()).isTrue();
            return result;
        }
    }

    private static int getWorkerCountAt(JobReport report, double timeSeconds) {
        return report.getTimelineList().stream()
                .filter(sample -> sample.getTimeSeconds() >= timeSeconds)
                .mapToInt(TimelineSample::getWorkerCount)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void releasesWorkersThatWaitForStoreAndRegrowsBeforeNextStage() {
        SimulationResult fixed = Trial.STORE_LIMITED.runJob(false);
        SimulationResult scaled = Trial.STORE_LIMITED.runJob(true);

        JobReport report = scaled.report();
        assertThat(fixed.report().getReleasedWorkerCount()).isZero();
        assertThat(scaled.measurements().billedWorkerSeconds())
                .isLessThan(0.7 * fixed.measurements().billedWorkerSeconds());
        assertThat(report.getWallSeconds()).isLessThan(1.01 * fixed.report().getWallSeconds());
        assertThat(getWorkerCountAt(report, report.getStages(1).getStartSeconds()))
                .isEqualTo(WORKER_COUNT);
        assertThat(report.getReleasedWorkerCount()).isGreaterThan(WORKER_COUNT / 2);
        assertThat(report.getRevocationCount()).isZero();
        assertThat(report.getRebuiltPartitionCount()).isZero();
        assertThat(scaled.statistics().getAnnouncedBurstCount()).isZero();
        assertThat(report.getDecisionsList()).extracting(PolicyDecision::getKind).contains("fleet");
    }

    /** Eight parts of different sizes take 3,000 s at the cap. */
    private static SimulationResult writeLargeOutput(boolean autoscales, TraceEvent... events) {
        List<StageProfile> stages =
                List.of(
                        new StageProfile(
                                "generate",
                                List.of(),
                                OutputKind.OUTPUT_KIND_SHUFFLED,
                                400,
                                0,
                                TaskCounts.findRawBytes(8),
                                1e6,
                                8000,
                                0.3,
                                0),
                        new StageProfile(
                                "write",
                                List.of(JobProfile.createInput(0, InputKind.INPUT_KIND_SHUFFLE)),
                                OutputKind.OUTPUT_KIND_SINK,
                                0,
                                0,
                                300e9,
                                300e9,
                                80,
                                0.6,
                                0));
        return Trial.STORE_LIMITED.runStages(
                stages, WORKER_COUNT, PolicyKind.COPIES_2, autoscales, events);
    }

    @Test
    void releasesWorkersThatTheLastUploadsCannotUse() {
        SimulationResult fixed = writeLargeOutput(false);
        SimulationResult scaled =
                writeLargeOutput(true, new TraceEvent(2900, TraceEvent.Kind.KILL_LEADER, 0, 0));

        assertThat(getWorkerCountAt(scaled.report(), 1000)).isBetween(8, 10);
        assertThat(scaled.measurements().billedWorkerSeconds())
                .isLessThan(0.4 * fixed.measurements().billedWorkerSeconds());
        assertThat(scaled.report().getLeaderChangeCount()).isEqualTo(1);
        assertThat(scaled.report().getRecomputedSeconds())
                .isLessThan(fixed.report().getRecomputedSeconds() + 1);
        assertThat(scaled.report().getWallSeconds())
                .isLessThan(1.01 * fixed.report().getWallSeconds());
    }

    @Test
    void keepsWorkersWhileCpuLimitsInput() {
        Trial trial = new Trial(300_000, LARGE_DISK_BYTES, FAST_LINK_BYTES_PER_SECOND);

        assertThat(trial.runJob(true).report().getReleasedWorkerCount()).isZero();
    }

    @Test
    void regrowsIfEachRequestHasItsOwnLimit() {
        Trial trial = new Trial(10_000, LARGE_DISK_BYTES, 1e6);
        JobReport report = trial.runJob(true).report();

        assertThat(report.getReleasedWorkerCount()).isPositive();
        assertThat(getWorkerCountAt(report, 1200)).isEqualTo(WORKER_COUNT);
        assertThat(report.getWallSeconds())
                .isLessThan(trial.runJob(false).report().getWallSeconds() + 400);
    }

    @Test
    void shrinksAgainAfterShortDropInThroughput() {
        TraceEvent[] pauses =
                IntStream.range(0, WORKER_COUNT)
                        .mapToObj(slot -> new TraceEvent(1200, TraceEvent.Kind.PAUSE, slot, 30))
                        .toArray(TraceEvent[]::new);
        JobReport report = Trial.STORE_LIMITED.runJob(true, pauses).report();

        assertThat(report.getDecisionsList())
                .extracting(PolicyDecision::getDescription)
                .anyMatch(text -> text.contains("has fallen"));
        assertThat(getWorkerCountAt(report, 2200)).isLessThan(WORKER_COUNT / 4);
    }

    @Test
    void keepsEnoughDisksForData() {
        SimulationResult result = new Trial(10_000, 400e6, FAST_LINK_BYTES_PER_SECOND).runJob(true);

        assertThat(getWorkerCountAt(result.report(), 2000)).isBetween(17, 25);
        assertThat(result.measurements().diskFullCount()).isZero();
    }

    @Test
    void keepsOneWorkerPerCopyAndReleasesTheOthers() {
        Trial trial = new Trial(1000, LARGE_DISK_BYTES, FAST_LINK_BYTES_PER_SECOND);
        JobReport report = trial.runJob(8, PolicyKind.COPIES_3, true).report();

        assertThat(getWorkerCountAt(report, 2000)).isBetween(3, 4);
    }

    @Test
    void newLeaderKeepsSmallFleet() {
        JobReport report =
                Trial.STORE_LIMITED
                        .runJob(true, new TraceEvent(1200, TraceEvent.Kind.KILL_LEADER, 0, 0))
                        .report();

        assertThat(report.getLeaderChangeCount()).isEqualTo(1);
        assertThat(getWorkerCountAt(report, 1500)).isLessThan(WORKER_COUNT / 4);
        assertThat(getWorkerCountAt(report, 3100)).isEqualTo(WORKER_COUNT);
    }
}
