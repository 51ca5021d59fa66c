package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chain to a large output, and a second reader of its source with an output of its own. */
class StageDeferralTest {
    private static final int WORKER_COUNT = 4;
    private static final long SECOND_MICROS = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private int sideTaskCount = WORKER_COUNT;

    /** Finishes the source after 1,000 s. The second reader has the index {@code chainLength}. */
    private void startJob(int chainLength, RunBoundaries readerBoundaries) {
        for (int workerId = 1; workerId <= WORKER_COUNT; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.graphEditor =
                graph -> {
                    addStage(graph, 0, OutputKind.OUTPUT_KIND_SHUFFLED)
                            .setDivision(DivisionKind.DIVISION_KIND_BY_ORDINAL)
                            .setRunBoundaries(readerBoundaries);
                    addStage(graph, chainLength, OutputKind.OUTPUT_KIND_SINK);
                };
        cluster.submitChain(
                chainLength, WORKER_COUNT, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.advanceTime(1000 * SECOND_MICROS);
        cluster.finishStagesBefore(1);
    }

    private Stage.Builder addStage(
            StageGraph.Builder graph, int inputIndex, OutputKind outputKind) {
        Stage.Builder stage = graph.addStagesBuilder();
        stage.addInputsBuilder().setStageIndex(inputIndex).setKind(InputKind.INPUT_KIND_SHUFFLE);
        return stage.setName("side").setOutputKind(outputKind).setFixedTaskCount(sideTaskCount);
    }

    private List<Lease> listLeases(int stageIndex) {
        return cluster.leases.stream()
                .filter(lease -> lease.getStageIndex() == stageIndex)
                .toList();
    }

    @Test
    void runsAnAggregationWhileTheLargeOutputUploads() {
        startJob(4, RunBoundaries.RUN_BOUNDARIES_NONE);
        assertThat(listLeases(4)).isEmpty();
        cluster.finishStagesBefore(2);
        assertThat(listLeases(4)).isEmpty();
        cluster.finishStagesBefore(3);

        List<Lease> uploads = listLeases(3);
        assertThat(uploads).hasSize(WORKER_COUNT);
        assertThat(listLeases(4)).as("no task can overtake a fetching one of the sink").isEmpty();
        for (Lease lease : uploads) {
            cluster.startTask(lease);
            cluster.reportEvent(
                    lease.workerId(),
                    WorkerEvent.newBuilder()
                            .setUploadStarted(
                                    UploadStarted.newBuilder()
                                            .setAttemptId(lease.task().getAttemptId())));
        }
        assertThat(listLeases(4)).hasSize(WORKER_COUNT);
        cluster.finishStagesBefore(6);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void runsItEarlierIfTheFleetStaysIdle() {
        startJob(4, RunBoundaries.RUN_BOUNDARIES_NONE);
        listLeases(1).subList(1, WORKER_COUNT).forEach(lease -> cluster.finishTask(lease, 1));
        cluster.advanceTime(41 * SECOND_MICROS);
        assertThat(listLeases(4)).isEmpty();

        cluster.advanceTime(2 * SECOND_MICROS);
        assertThat(listLeases(4)).isNotEmpty();
    }

    @Test
    void measuresTheIdleTimeFromTheStartOfANewLeader() {
        sideTaskCount = 2 * WORKER_COUNT;
        startJob(4, RunBoundaries.RUN_BOUNDARIES_NONE);
        cluster.replaceLeader();
        // The chain uses only half of these slots, so the new leader never sees a busy fleet.
        cluster.addWorker(WORKER_COUNT + 1, 2 * WORKER_COUNT);
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);
        listLeases(0).forEach(lease -> cluster.finishTask(lease, 1));
        assertThat(listLeases(1)).hasSize(WORKER_COUNT);
        assertThat(listLeases(4)).isEmpty();

        cluster.advanceTime(43 * SECOND_MICROS);
        assertThat(listLeases(4)).isNotEmpty();
    }

    @Test
    void defersNoNarrowStage() {
        sideTaskCount = 1;
        startJob(4, RunBoundaries.RUN_BOUNDARIES_NONE);
        cluster.finishTask(1);

        assertThat(listLeases(4)).isNotEmpty();
    }

    @Test
    void defersNoStageBeforeACommand() {
        StageGraph.Builder options = StageGraph.newBuilder();
        for (int index = 0; index < 6; index++) {
            options.addStageIdentitiesBuilder().setHasCommand(index == 5);
        }
        cluster.graphOptions = options.build();
        startJob(4, RunBoundaries.RUN_BOUNDARIES_NONE);

        assertThat(listLeases(4)).isNotEmpty();
    }

    @Test
    void defersNoStageWhoseOwnOutputIsAsLarge() {
        startJob(4, RunBoundaries.RUN_BOUNDARIES_ANY);

        assertThat(listLeases(4)).isNotEmpty();
    }

    @Test
    void defersNoStageThatWouldKeepItsInputInUseForLong() {
        startJob(6, RunBoundaries.RUN_BOUNDARIES_NONE);

        assertThat(listLeases(6)).isNotEmpty();
    }
}
