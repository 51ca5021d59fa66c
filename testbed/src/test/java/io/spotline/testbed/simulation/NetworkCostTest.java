package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.StageReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source with 800 MB of output, then one task on each of 8 one-core workers. */
class NetworkCostTest {
    private static final int WORKER_COUNT = 8;
    private static final double FAST_LINK = 1e12;
    private static final double TOLERANCE_SECONDS = 0.5;

    private static Scenario createScenario(
            NetworkProfile network, int sourceTaskCount, double taskSeconds) {
        StageProfile source =
                new StageProfile(
                        "source",
                        List.of(),
                        OutputKind.OUTPUT_KIND_SHUFFLED,
                        sourceTaskCount,
                        0,
                        TaskCounts.findRawBytes(WORKER_COUNT),
                        800e6,
                        sourceTaskCount * 10,
                        0,
                        0);
        StageProfile sink =
                new StageProfile(
                        "sink",
                        List.of(JobProfile.createInput(0, InputKind.INPUT_KIND_SHUFFLE)),
                        OutputKind.OUTPUT_KIND_SINK,
                        0,
                        0,
                        0,
                        0,
                        WORKER_COUNT * taskSeconds,
                        0,
                        0);
        return Scenario.createBaseline(
                new JobProfile("shuffle", List.of(source, sink)),
                new FleetProfile(WORKER_COUNT, 1, 100e9, network, 0, 0),
                StoreProfile.SPLIT,
                ControlProfile.FULL_SIZE,
                3600);
    }

    private static void assertShuffleSeconds(
            NetworkProfile network, int sourceTaskCount, double expectedSeconds) {
        StageReport sink =
                new Simulation(createScenario(network, sourceTaskCount, 0))
                        .runJob()
                        .report()
                        .getStages(1);
        assertThat(sink.getEndSeconds() - sink.getStartSeconds())
                .isCloseTo(expectedSeconds, within(TOLERANCE_SECONDS));
    }

    @Test
    void chargesBytesRequestsAndConnectionsToReadersAndHolders() {
        // Each worker pays half of the cost for 7 peers as a reader, and again as a holder.
        assertShuffleSeconds(new NetworkProfile(FAST_LINK, FAST_LINK, 0, 80e-9, 0, 0, 1), 8, 7);
        assertShuffleSeconds(new NetworkProfile(FAST_LINK, FAST_LINK, 0, 0, 1, 0, 1), 8, 7);
        assertShuffleSeconds(new NetworkProfile(FAST_LINK, FAST_LINK, 0, 0, 0, 1, 1), 8, 7);
    }

    @Test
    void linkOfASingleHolderLimitsTheShuffle() {
        NetworkProfile network = new NetworkProfile(10e6, 10e6, 0);

        assertShuffleSeconds(network, 8, 8.75);
        assertShuffleSeconds(network, 1, 70);
    }

    @Test
    void taskTimeFollowsTheWorkersSpeed() {
        NetworkProfile network = new NetworkProfile(FAST_LINK, FAST_LINK, 0, 0, 0, 0, 2);

        JobReport report = new Simulation(createScenario(network, 8, 0)).runJob().report();

        assertThat(report.getStages(0).getMaxTaskSeconds()).isBetween(13.0, 15.0);
    }

    @Test
    void fetchesAndCopiesShareAResourceEqually() {
        SharedResource link = new SharedResource();

        assertThat(link.addCopyWork(0, 10)).isEqualTo(10);
        assertThat(link.addFetchWork(0, 2)).isEqualTo(4);
        assertThat(link.addCopyWork(4, 1)).isEqualTo(9);
        assertThat(link.getIdleSeconds(20)).isEqualTo(7);
    }

    @Test
    void progressStopsDuringNetworkWorkAndPauses() {
        Scenario scenario =
                createScenario(new NetworkProfile(FAST_LINK, FAST_LINK, 0, 0, 2, 0, 1), 8, 0);
        SimulatedCluster cluster = new SimulatedCluster(scenario, false, ClusterScheduler::new);
        cluster.submitJob(0, scenario.job(), PolicyKind.LINEAGE, 0);
        SimulatedWorker worker = cluster.getWorkerInSlot(0);
        cluster.runJobs(2);
        TaskAttempt attempt = worker.tasks.getAttempts().iterator().next();
        double startProgress = worker.tasks.computeProgress(attempt);

        worker.machine.serveFetch(0, 2);
        worker.pauseProcess(1);
        cluster.runJobs(8);

        assertThat(worker.tasks.computeProgress(attempt) - startProgress)
                .isCloseTo(0.3, within(1e-6));
        worker.tasks.endComputationAt(attempt, startProgress + 0.4);
        cluster.runJobs(9.01);
        assertThat(attempt.phase).isEqualTo(TaskAttempt.Phase.ENDED);
    }
}
