package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.SchedulerCommand.SaveEntry;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The plan has the scatter of {@link BranchGraphs} twice, each with one branch. */
class ScatterAdmissionTest {
    private static final long SOURCE_BYTES = 1L << 30;
    private static final int LOOKUP_INDEX = 2 * COHORT_INDEX + 1;

    private static final BranchLookup MISS =
            BranchLookup.newBuilder()
                    .setMissReason("new")
                    .setEntry(CacheEntry.getDefaultInstance())
                    .build();

    private ScriptedCluster cluster = new ScriptedCluster();
    private int restoreCount;

    /** Whether a last stage gathers the first scatter, with a table from the second. */
    private boolean hasLookup;

    private void setCacheLookup(BranchLookup... branches) {
        cluster.cacheLookup = CacheLookup.newBuilder().addAllBranches(List.of(branches)).build();
        cluster.jobOptions = JobOptions.newBuilder().setCacheName("nightly").build();
    }

    private void submitJob(long diskBudgetBytes) {
        cluster.registerWorker(
                cluster.createRegistration(1, 16).setDiskBudgetBytes(diskBudgetBytes));
        cluster.graphEditor = this::replaceStages;
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }

    private void replaceStages(StageGraph.Builder graph) {
        BranchGraphs.replaceStages(graph, 1, SOURCE_BYTES, _ -> "file:/input");
        for (int index = 1; index <= COHORT_INDEX; index++) {
            graph.addStages(graph.getStages(index));
        }
        graph.getStagesBuilder(2 * COHORT_INDEX).getGatherBuilder().setScatterIndex(1);
        graph.addScatters(graph.getScatters(0).toBuilder().setFirstTemplateIndex(COHORT_INDEX + 1));
        BranchShape.Builder shape = graph.getBranchShapes(0).toBuilder();
        shape.getStagesBuilderList()
                .forEach(stage -> stage.setTemplateIndex(COHORT_INDEX + stage.getTemplateIndex()));
        graph.addBranchShapes(shape).addBranches(graph.getBranches(0).toBuilder().setShapeIndex(1));
        if (hasLookup) {
            graph.getStagesBuilder(LOOKUP_INDEX - 1).clearOutputKind().clearOutputName();
            graph.addStages(graph.getStages(COHORT_INDEX))
                    .getStagesBuilder(LOOKUP_INDEX)
                    .addInputsBuilder()
                    .setStageIndex(LOOKUP_INDEX - 1)
                    .setKind(InputKind.INPUT_KIND_BROADCAST);
        }
    }

    /** Finishes all transfers, and the leases that {@code isFinished} accepts. */
    private void runJob(Predicate<Lease> isFinished) {
        for (int step = 0; step < 200; step++) {
            List<Transfer> transfers =
                    cluster.transfersByWorkerId.getOrDefault(1L, new ArrayList<>());
            while (!transfers.isEmpty()) {
                finishTransfer(transfers.removeFirst());
            }
            cluster.leases.stream()
                    .filter(isFinished)
                    .toList()
                    .forEach(lease -> cluster.finishTask(lease, 1));
            cluster.advanceTime(100_000);
        }
    }

    private void finishTransfer(Transfer transfer) {
        restoreCount += transfer.getKind() == TransferKind.TRANSFER_KIND_RESTORE ? 1 : 0;
        cluster.reportEvent(1, ScriptedCluster.createSuccess(transfer));
    }

    private int getPendingCount() {
        return cluster.createReport().getBranchCounts().getPendingCount();
    }

    @Test
    void startsBothScattersIfTheyFitTheDisks() {
        submitJob(100 * SOURCE_BYTES);
        runJob(lease -> lease.getStageIndex() == 0);

        assertThat(getPendingCount()).isZero();
    }

    @Test
    void startsABranchThatDoesNotFitAfterTheEarlierScatterIsGathered() {
        submitJob(SOURCE_BYTES);
        runJob(lease -> lease.getStageIndex() == 0);
        assertThat(getPendingCount()).isEqualTo(1);

        runJob(lease -> lease.getStageIndex() != COHORT_INDEX);
        assertThat(getPendingCount()).isEqualTo(1);

        runJob(_ -> true);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void startsABranchThatDoesNotFitAfterTheEarlierScatterIsSaved() {
        setCacheLookup(MISS, MISS);
        cluster.finishesSaves = false;
        submitJob(SOURCE_BYTES);
        runJob(_ -> true);
        assertThat(getPendingCount()).isEqualTo(1);

        cluster.finishesSaves = true;
        cluster.deliverEvent(new SchedulerEvent.SaveFinished(ScriptedCluster.JOB_ID, 0));
        runJob(_ -> true);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    /** Continues with a new cluster, for whose job the second scatter's branch is a hit. */
    private void saveSecondScatter() {
        setCacheLookup(MISS, MISS);
        submitJob(SOURCE_BYTES);
        runJob(_ -> true);
        SaveEntry save = (SaveEntry) cluster.cacheCommands.getLast();
        assertThat(save.branchIndex()).isEqualTo(1);
        cluster = new ScriptedCluster();
        setCacheLookup(MISS, BranchLookup.newBuilder().setEntry(save.entry()).build());
    }

    @Test
    void restoresHitsAfterTheEarlierScatterIsGathered() {
        saveSecondScatter();
        submitJob(SOURCE_BYTES);
        runJob(lease -> lease.getStageIndex() != COHORT_INDEX);
        assertThat(cluster.createReport().getBranchCounts().getCachedCount()).isEqualTo(1);
        assertThat(restoreCount).isZero();

        runJob(_ -> true);
        assertThat(restoreCount).isEqualTo(1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void startsABranchThatDoesNotFitIfTheEarlierGatherReadsItsResult() {
        hasLookup = true;
        submitJob(SOURCE_BYTES);
        runJob(_ -> true);

        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void restoresHitsForTheLostTableOfAnEarlierGather() {
        saveSecondScatter();
        hasLookup = true;
        submitJob(SOURCE_BYTES);
        runJob(lease -> lease.getStageIndex() != LOOKUP_INDEX);
        assertThat(cluster.leases).extracting(Lease::getStageIndex).containsExactly(LOOKUP_INDEX);

        cluster.removeWorker(1);
        cluster.replaceLeader();
        cluster.addWorker(1, 16);
        runJob(_ -> true);

        assertThat(cluster.isCommitDecided()).isTrue();
    }
}
