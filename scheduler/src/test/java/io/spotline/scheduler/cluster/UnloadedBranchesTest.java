package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import io.spotline.scheduler.model.StageRun;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The plan is that of {@link BranchGraphs}. Only the cohort's task is left. */
class UnloadedBranchesTest {
    private static final int BRANCH_COUNT = 12;
    private static final int FIRST_STAGE_INDEX = BranchGraphs.COHORT_INDEX + 1;

    /** The sources and the sinks of two branches. */
    private static final int MAX_LOADED_PARTITION_COUNT = 4;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void completeBranches() {
        cluster.maxLoadedPartitionCount = MAX_LOADED_PARTITION_COUNT;
        cluster.replaceLeader();
        cluster.addWorker(1, 1);
        cluster.graphEditor =
                graph ->
                        BranchGraphs.replaceStages(
                                graph, BRANCH_COUNT, 1000, index -> "file:/input/" + index);
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        finishTasksBeforeCohort(Lease::getStageIndex);
    }

    private void finishTasksBeforeCohort(ToLongFunction<Lease> getDigest) {
        for (int step = 0; step < 200; step++) {
            cluster.computeMicros++;
            cluster.leases.stream()
                    .filter(lease -> lease.getStageIndex() != BranchGraphs.COHORT_INDEX)
                    .min(Comparator.comparingInt(Lease::getStageIndex))
                    .ifPresent(lease -> cluster.finishTask(lease, getDigest.applyAsLong(lease)));
            cluster.advanceTime(50_000);
        }
    }

    private static int getSourceIndex(int branchIndex) {
        return FIRST_STAGE_INDEX + 3 * branchIndex;
    }

    private void replaceWorker() {
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
    }

    private Registration.Builder createRegistrationWithGatheredFiles() {
        Registration.Builder registration = cluster.createRegistration(1, 1);
        for (int index = 0; index < BRANCH_COUNT; index++) {
            registration
                    .addStageInventoriesBuilder()
                    .setJobId(ScriptedCluster.JOB_ID)
                    .setStageIndex(getSourceIndex(index) + 1)
                    .addPartitionIndexes(0)
                    .addDigests(getSourceIndex(index) + 1);
        }
        return registration;
    }

    @Test
    void deletesTheIntermediateFilesOfAllButTheLatestBranches() {
        assertThat(cluster.deletedKeys)
                .extracting(PartitionKey::getStageIndex)
                .hasSize(BRANCH_COUNT - 2)
                .allMatch(index -> (index - FIRST_STAGE_INDEX) % 3 == 0);
    }

    @Test
    void loadsOnlyTheGatheredStagesInATakeover() {
        Registration registration = createRegistrationWithGatheredFiles().build();

        assertThat(cluster.replayJob(List.of(registration)).stages.stream())
                .filteredOn(stage -> stage.branch != null && stage.isLoaded())
                .hasSize(BRANCH_COUNT)
                .allMatch(StageRun::isGathered);
    }

    @Test
    void reportsTheSameFiguresAfterATakeover() {
        List<StageReport> stages = cluster.createReport().getStagesList().subList(1, 4);
        assertThat(stages)
                .allMatch(
                        stage ->
                                stage.getFinishedTaskCount() == BRANCH_COUNT
                                        && stage.getRawBytes() == 1000 * BRANCH_COUNT
                                        && stage.getMaxTaskSeconds() > 0);

        cluster.replaceLeader();
        cluster.registerWorker(createRegistrationWithGatheredFiles());

        assertThat(cluster.createReport().getStagesList().subList(1, 4))
                .map(stage -> stage.toBuilder().clearCopyCount().build())
                .isEqualTo(
                        stages.stream()
                                .map(stage -> stage.toBuilder().clearCopyCount().build())
                                .toList());
    }

    @Test
    void rebuildsUnloadedBranchesAndSavesTheirGatheredStages() {
        replaceWorker();

        finishTasksBeforeCohort(Lease::getStageIndex);
        cluster.finishTask(1);

        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasCommitDecided)
                .singleElement()
                .satisfies(
                        commit ->
                                assertThat(
                                                commit.getCommitDecided()
                                                        .getOutputs(0)
                                                        .getObjectIdsList())
                                        .hasSize(BRANCH_COUNT)
                                        .doesNotContain(0L));
        assertThat(cluster.createReport().getRebuiltPartitionCount())
                .isEqualTo(1 + 2 * BRANCH_COUNT);
        assertThat(cluster.transfersByWorkerId.get(2L))
                .anyMatch(transfer -> transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD);
    }

    @Test
    void leasesTheSplitsOfAnUnloadedSource() {
        cluster.messagesByWorkerId.clear();
        replaceWorker();

        finishTasksBeforeCohort(Lease::getStageIndex);

        assertThat(
                        cluster.messagesByWorkerId.get(2L).stream()
                                .flatMap(message -> message.getTasksList().stream()))
                .filteredOn(task -> task.getKey().getStageIndex() == getSourceIndex(0))
                .singleElement()
                .satisfies(
                        task -> assertThat(task.getSplits(0).getUri()).isEqualTo("file:/input/0"));
    }

    @Test
    void failsIfARebuildOfAnUnloadedStageHasAnotherDigest() {
        replaceWorker();

        finishTasksBeforeCohort(
                lease -> lease.getStageIndex() == getSourceIndex(0) ? -1 : lease.getStageIndex());

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("nondeterministic function", "(read) of branch b0");
    }

    @Test
    void rebuildsOnlyTheLostBranchWhileItAdoptsTheOthersInBatches() {
        cluster.replaceLeader();
        cluster.messagesByWorkerId.clear();
        cluster.registerWorker(createRegistrationWithGatheredFiles().removeStageInventories(7));

        finishTasksBeforeCohort(Lease::getStageIndex);

        assertThat(
                        cluster.messagesByWorkerId.get(1L).stream()
                                .flatMap(message -> message.getTasksList().stream()))
                .extracting(task -> task.getKey().getStageIndex())
                .containsExactlyInAnyOrder(
                        0, getSourceIndex(7), getSourceIndex(7) + 1, BranchGraphs.COHORT_INDEX);
    }
}
