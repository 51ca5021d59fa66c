package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.plan.PartitionCounts;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final RevocationStatistics NO_HISTORY =
            RevocationStatistics.getDefaultInstance();

    /**
     * Returns a chain of shuffles whose 32 tasks of 10 s take two waves on 8 workers of 2 slots.
     */
    static Scenario createChain(int stageCount, double sourceBytes, StoreProfile store) {
        List<StageProfile> stages =
                ShuffleChains.createStages(stageCount, 32, sourceBytes, 320e6, 320, 0);
        FleetProfile fleet =
                new FleetProfile(8, 2, 100e9, new NetworkProfile(1.25e9, 0.5e9, 2.5e-9), 0, 0);
        return Scenario.createBaseline(
                new JobProfile("chain", stages), fleet, store, ControlProfile.FULL_SIZE, 3600);
    }

    static Scenario createChain(PolicyKind policy, TraceEvent... events) {
        return createChain(4, 1e9, StoreProfile.SPLIT)
                .withTrial(policy, new Trace(List.of(events)), NO_HISTORY, 1);
    }

    private static SimulationResult runJob(Scenario scenario) {
        return new Simulation(scenario).runJob();
    }

    @Test
    void failureFreeRunTakesTheSumOfItsWaves() {
        SimulationResult result = runJob(createChain(PolicyKind.LINEAGE));
        assertThat(result.isCompleted()).isTrue();
        assertThat(result.measurements().wallSeconds()).isBetween(80.0, 84.0);
        assertThat(result.report().getComputeSeconds()).isCloseTo(4 * 320, withinPercentage(1));
        assertThat(result.measurements().busySlotShare()).isBetween(0.95, 1.0);
        assertThat(result.measurements().copiedBytes()).isZero();
    }

    @Test
    void inputIsLimitedByTheCapOfItsStoreProfile() {
        Measurements shared = runJob(createChain(2, 400e9, StoreProfile.SHARED)).measurements();
        Measurements split = runJob(createChain(2, 400e9, StoreProfile.SPLIT)).measurements();
        assertThat(shared.wallSeconds()).isCloseTo(400 / 2 + 20, withinPercentage(3));
        assertThat(split.wallSeconds()).isCloseTo(400 / 20 + 20, withinPercentage(6));
    }

    @Test
    void billsLiveWorkersAtTheirPoolsPrice() {
        SimulationResult result =
                runJob(
                        createChain(
                                PolicyKind.COPIES_2,
                                new TraceEvent(0, Kind.PRICE, 1, 0.25),
                                new TraceEvent(30, Kind.REVOKE, 0, 0),
                                new TraceEvent(50, Kind.RESTORE, 0, 0)));
        Measurements truth = result.measurements();
        assertThat(truth.billedWorkerSeconds())
                .isCloseTo(8 * truth.wallSeconds() - 20, withinPercentage(0.01));
        assertThat(truth.priceWeightedWorkerSeconds())
                .isCloseTo(7.25 * truth.wallSeconds() - 20, withinPercentage(0.01));
        assertThat(result.report().getBilledWorkerSeconds())
                .isCloseTo(truth.billedWorkerSeconds(), withinPercentage(2));
        assertThat(result.report().getRevocationCount()).isEqualTo(1);
    }

    private static SimulationResult runOnFleet(FleetProfile fleet, TraceEvent... events) {
        return runJob(
                Scenario.createBaseline(
                                createChain(8, 1e9, StoreProfile.SPLIT).job(),
                                fleet,
                                StoreProfile.SPLIT,
                                ControlProfile.FULL_SIZE,
                                3600)
                        .withTrial(PolicyKind.ADAPTIVE, new Trace(List.of(events)), NO_HISTORY, 1));
    }

    @Test
    void makesFewerCopiesAfterMeasuringThatTheyAreCostly() {
        SimulationResult cheap =
                runOnFleet(
                        new FleetProfile(
                                8, 2, 100e9, new NetworkProfile(1.25e9, 0.5e9, 2e-9), 0, 0));
        SimulationResult costly =
                runOnFleet(
                        new FleetProfile(
                                8, 2, 100e9, new NetworkProfile(1.25e9, 0.5e9, 400e-9), 0, 0));
        assertThat(costly.measurements().copiedBytes())
                .isPositive()
                .isLessThan(cheap.measurements().copiedBytes() / 2);
        assertThat(costly.report().getDecisionsList())
                .anyMatch(
                        decision ->
                                decision.getInputsOrDefault("copy_cpu_seconds_per_gb", 0) > 100);
    }

    @Test
    void lossRerunsEarlierStagesOnlyWithoutCopies() {
        TraceEvent revocation = new TraceEvent(48, Kind.REVOKE, 0, 0);
        SimulationResult lineage = runJob(createChain(PolicyKind.LINEAGE, revocation));
        SimulationResult copies = runJob(createChain(PolicyKind.COPIES_2, revocation));
        assertThat(lineage.report().getStages(0).getRebuiltTaskCount()).isEqualTo(4);
        assertThat(copies.report().getRebuiltPartitionCount()).isZero();
        assertThat(copies.measurements().wallSeconds())
                .isLessThan(lineage.measurements().wallSeconds());
    }

    /** One stage of 320 MB exceeds the disks of the two survivors. */
    @Test
    void stallsOnTheFullDisksOfSurvivorsUntilTheReplacementsRegister() {
        List<TraceEvent> events = new ArrayList<>();
        IntStream.range(0, 6).forEach(slot -> events.add(new TraceEvent(5, Kind.REVOKE, slot, 0)));
        IntStream.range(0, 6)
                .forEach(slot -> events.add(new TraceEvent(900, Kind.RESTORE, slot, 0)));
        Scenario scenario =
                Scenario.createBaseline(
                                new JobProfile(
                                        "chain",
                                        ShuffleChains.createStages(3, 32, 1e9, 320e6, 320, 0)),
                                new FleetProfile(
                                        8,
                                        2,
                                        100e6,
                                        new NetworkProfile(1.25e9, 0.5e9, 2.5e-9),
                                        0,
                                        0),
                                StoreProfile.SPLIT,
                                ControlProfile.FULL_SIZE,
                                3600)
                        .withTrial(PolicyKind.LINEAGE, new Trace(events), NO_HISTORY, 1);
        Simulation simulation = new Simulation(scenario);
        List<String> lines = new ArrayList<>();
        simulation.enableTimeline(lines::add, 100);

        assertThat(simulation.runJob().isCompleted()).isTrue();
        assertThat(lines)
                .anyMatch(line -> line.contains("stalled: every attempt fails: the disk budget"));
    }

    @Test
    void reportsAStalledJobAtTheTimeLimit() {
        TraceEvent[] revocations =
                IntStream.range(0, 8)
                        .mapToObj(slot -> new TraceEvent(30, Kind.REVOKE, slot, 0))
                        .toArray(TraceEvent[]::new);
        SimulationResult result = runJob(createChain(PolicyKind.ADAPTIVE, revocations));
        assertThat(result.report().getState()).isEqualTo(JobStates.STALLED);
        assertThat(result.measurements().wallSeconds()).isEqualTo(3600);
    }

    @Test
    void sameScenarioGivesTheSameResult() {
        Trace trace = TraceGenerator.generateTrace(TraceProfile.CRASH, 3, 0).scaleTime(40);
        Scenario scenario =
                createChain(10, 1e9, StoreProfile.SHARED)
                        .withTrial(PolicyKind.ADAPTIVE, trace, NO_HISTORY, 3);
        SimulationResult result = runJob(scenario);
        assertThat(result.report().getLeaderChangeCount()).isEqualTo(2);
        assertThat(runJob(scenario)).isEqualTo(result);
    }

    @Test
    void profileOfAReportReproducesItsRunAndScales() {
        Scenario original = createChain(PolicyKind.LINEAGE);
        JobReport report = runJob(original).report();
        Function<JobProfile, JobReport> runProfile =
                job ->
                        runJob(
                                        Scenario.createBaseline(
                                                job,
                                                original.fleet(),
                                                original.store(),
                                                original.control(),
                                                3600))
                                .report();
        JobProfile profile = JobProfile.fromReport(report, original.fleet().network());
        assertThat(runProfile.apply(profile).getWallSeconds())
                .isCloseTo(report.getWallSeconds(), withinPercentage(3));
        JobReport scaledReport = runProfile.apply(profile.scaleData(4));
        assertThat(scaledReport.getStages(1).getTaskCount()).isEqualTo(64);
        assertThat(scaledReport.getWallSeconds())
                .isCloseTo(4 * report.getWallSeconds(), withinPercentage(5));
        JobReport slowReport =
                runProfile.apply(profile.scaleWorkTo(3 * report.getComputeSeconds()));
        assertThat(slowReport.getStages(1).getRawBytes())
                .isEqualTo(runProfile.apply(profile).getStages(1).getRawBytes());
        assertThat(slowReport.getComputeSeconds())
                .isCloseTo(3 * report.getComputeSeconds(), withinPercentage(5));
    }

    @Test
    void fullSizeJobHasTheEnginesTaskCountsAndAnIdealTimeOf8000Seconds() {
        SimulatedJob job =
                new SimulatedJob(
                        1, JobProfile.createFullSize(false), JobOptions.getDefaultInstance());

        assertThat(job.stages.get(1).partitions)
                .hasSize(PartitionCounts.chooseTaskCount(7_500_000_000_000L));
        assertThat(
                        job.stages.stream()
                                .flatMap(stage -> Arrays.stream(stage.partitions))
                                .mapToDouble(partition -> partition.taskSeconds)
                                .sum())
                .isCloseTo(8000 * 800 * 8, withinPercentage(0.01));
    }

    @Test
    void rejectsTheReportOfAnUnfinishedJob() {
        JobReport report = JobReport.newBuilder().setState(JobStates.RUNNING).build();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> JobProfile.fromReport(report, NetworkProfile.DATACENTER))
                .withMessageContaining("state='running'");
    }

    @Test
    void historyAccumulatesOverEarlierTrials() {
        History history = new History(NO_HISTORY, 3, null);
        RevocationStatistics statistics =
                history.computeStatistics(
                        createChain(PolicyKind.LINEAGE), new TraceSource("none", _ -> Trace.EMPTY));
        assertThat(statistics.getObservedSeconds()).isBetween(200.0, 260.0);
    }

    @Test
    void sweepComparesTrialsWithTheBaseline() {
        Trace prices =
                new Trace(
                        IntStream.range(0, Trace.POOL_COUNT)
                                .mapToObj(pool -> new TraceEvent(0, Kind.PRICE, pool, 0.25))
                                .toList());
        Sweep sweep =
                new Sweep(
                        List.of(createChain(PolicyKind.LINEAGE)),
                        List.of(new TraceSource("flat", _ -> prices)),
                        List.of(PolicyKind.LINEAGE, PolicyKind.COPIES_3),
                        List.of(1L, 2L),
                        new History(NO_HISTORY, 0, null));
        List<SweepSummary> summaries = sweep.runSweep(2, _ -> {});
        assertThat(summaries)
                .extracting(SweepSummary::policy)
                .containsExactly("lineage", "copies-3");
        assertThat(summaries.getFirst().overhead().p95()).isCloseTo(1, withinPercentage(0.01));
        assertThat(summaries.getFirst().bill().p95())
                .isCloseTo(0.25 + 3.0 / 800, withinPercentage(0.01));
        assertThat(summaries.getLast().copiedBytes().mean())
                .isCloseTo(2 * 3 * 320e6, withinPercentage(5));
    }
}
