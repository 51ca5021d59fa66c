package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.Forecast;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ClusterScheduler;
import io.spotline.testbed.trace.TraceEvent;
import io.spotline.testbed.trace.TraceEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForecastTest {
    /** 200 s of input at the store's cap, then nine stages of about 21 s. */
    private final Scenario scenario = SimulationTest.createChain(10, 400e9, StoreProfile.SHARED);

    private final SimulatedCluster cluster =
            new SimulatedCluster(scenario, false, ClusterScheduler::new);

    private SimulatedJob submitJob(
            double timeSeconds, JobProfile profile, JobOptions.Builder options) {
        return cluster.submitJob(timeSeconds, profile, options.setPolicy("copies-2").build());
    }

    private JobReport getReportAt(SimulatedJob job, double timeSeconds) {
        cluster.runJobs(timeSeconds);
        return job.hasEnded() ? job.finalReport : cluster.leader.createJobReport(job).orElseThrow();
    }

    @Test
    void extrapolatesWithoutCountingStoreWaitsForLaterStages() {
        // A source is assumed to take twice the CPU time of a later stage.
        List<StageProfile> stages = new ArrayList<>(scenario.job().stages());
        stages.set(0, stages.getFirst().scaleWork(2));
        SimulatedJob job =
                submitJob(
                        0,
                        new JobProfile("chain", stages),
                        JobOptions.newBuilder().setDeadlineSeconds(450));

        assertThat(getReportAt(job, 50).hasForecast()).isFalse();
        Forecast forecast = getReportAt(job, 150).getForecast();
        JobReport end = getReportAt(job, 1000);

        assertThat(forecast.getReferenceJobId()).isEmpty();
        assertThat(forecast.getDeadlineWarning()).isEmpty();
        assertThat(forecast.getWallSeconds()).isCloseTo(end.getWallSeconds(), withinPercentage(10));
        assertThat(forecast.getPriceWeightedWorkerSeconds())
                .isCloseTo(end.getPriceWeightedWorkerSeconds(), withinPercentage(10));
        assertThat(end.getForecast().getWallSeconds())
                .isCloseTo(end.getWallSeconds(), within(0.01));
    }

    @Test
    void expectsExpensiveFunctionsDespiteACheapSource() {
        List<StageProfile> stages =
                new ArrayList<>(ShuffleChains.createStages(12, 32, 1e9, 320e6, 320, 0));
        stages.set(0, stages.getFirst().scaleWork(0.05));
        SimulatedJob job = submitJob(0, new JobProfile("chain", stages), JobOptions.newBuilder());

        Forecast forecast = getReportAt(job, 18).getForecast();

        assertThat(forecast.getWallSeconds())
                .isCloseTo(getReportAt(job, 1000).getWallSeconds(), withinPercentage(20));
    }

    @Test
    void expectsLessTimeForStagesWithATenthOfTheData() {
        // The task count grows with the square root of the data. Stage 3 shrinks it.
        List<StageProfile> stages =
                new ArrayList<>(
                        ShuffleChains.createStages(12, 96, 1e9, 320e6, 320, 0).subList(0, 3));
        stages.addAll(ShuffleChains.createStages(12, 32, 1e9, 32e6, 80, 0).subList(3, 12));
        stages.set(3, stages.get(3).scaleWork(4));
        SimulatedJob job = submitJob(0, new JobProfile("chain", stages), JobOptions.newBuilder());

        Forecast forecast = getReportAt(job, 80).getForecast();

        assertThat(forecast.getWallSeconds())
                .isCloseTo(getReportAt(job, 1000).getWallSeconds(), withinPercentage(20));
    }

    /** Returns a chain of 20 stages, which end in combiners from {@code firstCombinerIndex} on. */
    private static JobProfile createCombinerChain(int firstCombinerIndex, double laterFraction) {
        List<StageProfile> stages = new ArrayList<>();
        for (StageProfile stage :
                SimulationTest.createChain(20, 0, StoreProfile.SPLIT).job().stages()) {
            int index = stages.size();
            double sizeFraction = index < firstCombinerIndex ? 1 : laterFraction;
            stages.add(
                    new StageProfile(
                            stage.name(),
                            stage.inputs(),
                            stage.outputKind(),
                            stage.sourceTaskCount(),
                            0,
                            sizeFraction * stage.rawBytes(),
                            sizeFraction * stage.storedBytes(),
                            (index <= firstCombinerIndex ? 1 : laterFraction)
                                    * stage.computeSeconds(),
                            0,
                            0,
                            DivisionProfile.createDefault(DivisionKind.DIVISION_KIND_BY_ORDINAL)
                                    .withRuns(
                                            index < firstCombinerIndex
                                                    ? RunBoundaries.RUN_BOUNDARIES_ANY
                                                    : RunBoundaries.RUN_BOUNDARIES_NONE)));
        }
        return new JobProfile("combiners", stages);
    }

    @ParameterizedTest
    @CsvSource({"4, 0.01", "0, 1", "1, 1"})
    void expectsSmallStagesAfterCombinersUnlessEarlierOnesKeptTheirSize(
            int firstCombinerIndex, double laterFraction) {
        SimulatedJob job =
                submitJob(
                        0,
                        createCombinerChain(firstCombinerIndex, laterFraction),
                        JobOptions.newBuilder());

        Forecast forecast = getReportAt(job, 45).getForecast();

        assertThat(forecast.getWallSeconds())
                .isCloseTo(getReportAt(job, 1000).getWallSeconds(), withinPercentage(20));
    }

    @Test
    void expectsNetworkTimeForShufflesBeforeAnyHasRun() {
        // The source takes 100 s at the store's cap, and each shuffle has 1 s of work per slot.
        Scenario baseline =
                Scenario.createBaseline(
                        new JobProfile(
                                "shuffles", ShuffleChains.createStages(10, 64, 200e9, 10e9, 8, 0)),
                        new FleetProfile(8, 1, 1e12, NetworkProfile.OVERLAY, 0, 0),
                        StoreProfile.SHARED,
                        ControlProfile.FULL_SIZE,
                        3600);

        Measurements result =
                new Simulation(
                                baseline.withTrial(
                                        PolicyKind.COPIES_2,
                                        baseline.trace(),
                                        baseline.statistics(),
                                        1))
                        .runJob()
                        .measurements();

        assertThat(result.forecastRatios()).allMatch(ratio -> ratio > 0.6 && ratio < 1.5);
    }

    @Test
    void newLeaderKnowsStoreWaits() {
        SimulatedJob job =
                submitJob(0, scenario.job(), JobOptions.newBuilder().setDeadlineSeconds(450));
        cluster.scheduleTraceEvent(new TraceEvent(130, Kind.KILL_LEADER, 0, 0));

        JobReport report = getReportAt(job, 150);

        assertThat(report.getStages(0).getStoreWaitShare()).isCloseTo(0.9, within(0.01));
        assertThat(report.getForecast().getDeadlineWarning()).isEmpty();
    }

    @Test
    void warnsAtOnceFromEarlierJobWithHalfTheInput() {
        SimulatedJob first = submitJob(0, scenario.job(), JobOptions.newBuilder());
        SimulatedJob second =
                submitJob(
                        500,
                        scenario.job().scaleData(2),
                        JobOptions.newBuilder().setDeadlineSeconds(600));
        cluster.scheduleTraceEvent(new TraceEvent(450, Kind.KILL_LEADER, 0, 0));

        Forecast forecast = getReportAt(second, 502).getForecast();
        JobReport end = getReportAt(second, 2000);

        assertThat(forecast.getReferenceJobId()).isEqualTo(first.finalReport.getJobId());
        assertThat(forecast.getWallSeconds()).isCloseTo(end.getWallSeconds(), withinPercentage(10));
        assertThat(forecast.getDeadlineWarning()).contains("600.0 s is at risk");
        assertThat(end.getState()).isEqualTo("completed");
        assertThat(end.getForecast().getDeadlineWarning()).contains("has passed");
    }

    @Test
    void warnsOfBillOnlyWhilePriceIsHigh() {
        List<String> lines = new ArrayList<>();
        cluster.timeline.startOutput(lines::add, 1000);
        for (int pool = 0; pool < 8; pool++) {
            cluster.scheduleTraceEvent(new TraceEvent(0, Kind.PRICE, pool, 0.25));
            cluster.scheduleTraceEvent(new TraceEvent(150, Kind.PRICE, pool, 0.6));
            cluster.scheduleTraceEvent(new TraceEvent(170, Kind.PRICE, pool, 0.25));
        }
        SimulatedJob job =
                submitJob(0, scenario.job(), JobOptions.newBuilder().setMaxBillRatio(0.33));

        assertThat(getReportAt(job, 149).getForecast().getBillRatio())
                .isCloseTo(0.25, within(0.01));
        assertThat(getReportAt(job, 152).getForecast().getBillWarning()).contains("at risk");
        assertThat(getReportAt(job, 1000).getForecast().getBillWarning()).isEmpty();
        assertThat(lines).filteredOn(line -> line.contains("bill ratio")).hasSize(2);
    }

    @Test
    void reportsBillRatioOfBadTrialWithinFivePercent() {
        SimulatedJob baseline =
                cluster.submitJob(
                        0, scenario.job(), JobOptions.newBuilder().setPolicy("lineage").build());
        SimulatedJob job =
                cluster.submitJob(
                        500, scenario.job(), JobOptions.newBuilder().setPolicy("lineage").build());
        for (int index = 0; index < 6; index++) {
            cluster.scheduleTraceEvent(new TraceEvent(740 + 50 * index, Kind.REVOKE, index, 0));
            cluster.scheduleTraceEvent(new TraceEvent(750 + 50 * index, Kind.RESTORE, index, 0));
        }

        JobReport report = getReportAt(job, 10_000);

        double trueRatio =
                report.getPriceWeightedWorkerSeconds()
                        / baseline.finalReport.getBilledWorkerSeconds();
        assertThat(trueRatio).isGreaterThan(1.3);
        assertThat(report.getForecast().getBillRatio()).isCloseTo(trueRatio, withinPercentage(5));
    }
}
