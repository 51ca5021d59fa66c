package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.TimelineSample;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.AutoscalingConfig.FleetPolicy;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import io.spotline.testbed.trace.TraceGenerator;
import io.spotline.testbed.trace.TraceProfile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A chain that takes about 9,000 s on 32 workers, with a deadline of 14,400 s. */
class FleetControllerTest {
    private static final int WORKER_COUNT = 32;
    private static final double DEADLINE_SECONDS = 14_400;

    private static SimulationResult runJob(
            Trace trace, double deadlineSeconds, AutoscalingConfig autoscaling) {
        JobProfile job =
                new JobProfile("chain", ShuffleChains.createStages(15, 512, 1e6, 1e9, 18_000, 0.1))
                        .withDeadline(deadlineSeconds);
        FleetProfile fleet =
                new FleetProfile(WORKER_COUNT, 1, 1e11, NetworkProfile.DATACENTER, 1.5, 0)
                        .withAutoscaling(autoscaling);
        Scenario scenario =
                Scenario.createBaseline(
                                job, fleet, StoreProfile.SPLIT, ControlProfile.FULL_SIZE, 40_000)
                        .withTrial(
                                PolicyKind.ADAPTIVE,
                                trace,
                                RevocationStatistics.getDefaultInstance(),
                                1);
        SimulationResult result = new Simulation(scenario).runJob();
        assertThat(result.isCompleted()).isTrue();
        return result;
    }

    private static AutoscalingConfig createConfig(int maxOnDemandCount, FleetPolicy policy) {
        return new AutoscalingConfig(
                WORKER_COUNT,
                AutoscalingConfig.DEFAULT_WORKER_STARTUP_TIME,
                maxOnDemandCount,
                policy);
    }

    private static SimulationResult runControlled(
            Trace trace, double deadlineSeconds, int maxOnDemandCount) {
        return runJob(
                trace, deadlineSeconds, createConfig(maxOnDemandCount, FleetPolicy.LEAST_COST));
    }

    private static double getBill(SimulationResult result) {
        return result.measurements().priceWeightedWorkerSeconds();
    }

    private static IntStream streamWorkerCounts(
            SimulationResult result, double startSeconds, double endSeconds) {
        return result.report().getTimelineList().stream()
                .filter(
                        sample ->
                                sample.getTimeSeconds() >= startSeconds
                                        && sample.getTimeSeconds() <= endSeconds)
                .mapToInt(TimelineSample::getWorkerCount);
    }

    private static Trace createTrace(Stream<TraceEvent> events) {
        return new Trace(
                Stream.concat(createPrices(0, 0.25), events)
                        .sorted(Comparator.comparingDouble(TraceEvent::timeSeconds))
                        .toList());
    }

    private static Stream<TraceEvent> createPrices(double timeSeconds, double price) {
        return IntStream.range(0, Trace.POOL_COUNT)
                .mapToObj(pool -> new TraceEvent(timeSeconds, Kind.PRICE, pool, price));
    }

    @Test
    void waitsOutSpikeAcrossFailoverOnlyIfTheDeadlineLeavesSlack() {
        Trace trace =
                createTrace(
                        Stream.of(
                                        createPrices(4000, 0.75),
                                        createPrices(5500, 0.25),
                                        Stream.of(new TraceEvent(4030, Kind.KILL_LEADER, 0, 0)))
                                .flatMap(events -> events));

        SimulationResult relaxed = runControlled(trace, DEADLINE_SECONDS, WORKER_COUNT);

        assertThat(streamWorkerCounts(relaxed, 4700, 5400).boxed()).containsOnly(4);
        assertThat(relaxed.report().getWallSeconds()).isLessThan(DEADLINE_SECONDS);
        assertThat(relaxed.report().getRebuiltPartitionCount()).isZero();
        assertThat(getBill(relaxed))
                .isLessThan(0.85 * getBill(runJob(trace, 0, AutoscalingConfig.OFF)));
        for (double deadlineSeconds : new double[] {0, 10_000}) {
            assertThat(runControlled(trace, deadlineSeconds, 0).report().getReleasedWorkerCount())
                    .isZero();
        }
    }

    @Test
    void meetsDeadlineIfPriceStaysHigh() {
        SimulationResult result =
                runControlled(createTrace(createPrices(2000, 0.75)), DEADLINE_SECONDS, 0);

        assertThat(result.report().getReleasedWorkerCount()).isPositive();
        assertThat(result.report().getWallSeconds()).isLessThan(DEADLINE_SECONDS);
    }

    @Test
    void avoidsDearPools() {
        Trace trace = TraceGenerator.generateTrace(TraceProfile.UNEQUAL, 1, 0);

        SimulationResult result = runControlled(trace, DEADLINE_SECONDS, 0);

        assertThat(result.report().getWallSeconds()).isLessThan(DEADLINE_SECONDS);
        assertThat(getBill(result))
                .isLessThan(0.9 * getBill(runJob(trace, 0, AutoscalingConfig.OFF)));
    }

    @Test
    void avoidsPoolThatLosesWorkersOften() {
        List<TraceEvent> events = new ArrayList<>();
        for (int timeSeconds = 100; timeSeconds < 20_000; timeSeconds += 150) {
            int slot = timeSeconds / 150 % 4 * Trace.POOL_COUNT;
            events.add(new TraceEvent(timeSeconds, Kind.REVOKE, slot, 0));
            events.add(new TraceEvent(timeSeconds + 100, Kind.RESTORE, slot, 0));
        }
        Trace trace = createTrace(events.stream());

        assertThat(runControlled(trace, DEADLINE_SECONDS, 0).report().getRevocationCount())
                .isLessThan(
                        runJob(trace, 0, AutoscalingConfig.OFF).report().getRevocationCount() / 2);
    }

    @Test
    void buysOnDemandWorkersForTheDeadlineOnlyIfAllowed() {
        Trace trace = TraceGenerator.generateTrace(TraceProfile.SHORTAGE, 1, 0);

        SimulationResult allowed = runControlled(trace, DEADLINE_SECONDS, WORKER_COUNT);
        SimulationResult uniform =
                runJob(
                        trace,
                        DEADLINE_SECONDS,
                        createConfig(WORKER_COUNT, FleetPolicy.UNIFORM_PROGRESS));
        SimulationResult limited = runControlled(trace, DEADLINE_SECONDS, 2);
        SimulationResult forbidden = runControlled(trace, DEADLINE_SECONDS, 0);

        double hindsightCost =
                HindsightPlan.computeCost(
                        trace,
                        WORKER_COUNT,
                        DEADLINE_SECONDS,
                        allowed.measurements().billedWorkerSeconds());
        assertThat(allowed.report().getWallSeconds()).isLessThan(DEADLINE_SECONDS);
        assertThat(uniform.report().getWallSeconds()).isLessThan(DEADLINE_SECONDS);
        assertThat(getBill(allowed))
                .isBetween(hindsightCost, 1.15 * hindsightCost)
                .isLessThan(getBill(uniform));
        assertThat(streamWorkerCounts(limited, 4000, 10_000).max()).hasValue(10 + 2);
        assertThat(forbidden.report().getWallSeconds()).isGreaterThan(DEADLINE_SECONDS);
        assertThat(forbidden.report().getTimelineList())
                .allMatch(sample -> sample.getMeanPrice() <= 0.25);
    }

    @Test
    void hindsightTakesTheCheapestTimeBeforeTheDeadline() {
        Trace trace =
                new Trace(
                        List.of(
                                new TraceEvent(0, Kind.PRICE, 0, 0.5),
                                new TraceEvent(10, Kind.PRICE, 0, 0.25),
                                new TraceEvent(20, Kind.REVOKE, 0, 0),
                                new TraceEvent(90, Kind.RESTORE, 0, 0),
                                new TraceEvent(200, Kind.PRICE, 0, 0.01)));

        assertThat(HindsightPlan.computeCost(trace, 1, 100, 20)).isEqualTo(20 * 0.25);
        assertThat(HindsightPlan.computeCost(trace, 1, 100, 35))
                .isEqualTo(20 * 0.25 + 10 * 0.5 + 5);
    }
}
