package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.BranchTask;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The plan is that of {@link BranchGraphs}. */
class BranchSchedulingTest {

    private final ScriptedCluster cluster = new ScriptedCluster();
    private long sourceBytes = 1000;
    private IntFunction<String> getUri = index -> "file:/input/" + index;

    private void submitJob(int branchCount, int maxFailedCount, PolicyKind policy) {
        cluster.jobOptions =
                JobOptions.newBuilder().setMaxFailedBranchCount(maxFailedCount).build();
        cluster.graphEditor =
                graph -> BranchGraphs.replaceStages(graph, branchCount, sourceBytes, getUri);
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, policy);
    }

    private static boolean isInBranch(Lease lease, int branchIndex) {
        return lease.task().hasBranch() && lease.task().getBranch().getBranchIndex() == branchIndex;
    }

    private static TaskFailed.Builder createFailure(FailureKind kind, boolean isTaskDefect) {
        return TaskFailed.newBuilder()
                .setKind(kind)
                .setFailure(
                        Failure.newBuilder().setMessage("damaged").setIsTaskDefect(isTaskDefect));
    }

    /**
     * Finishes the leases for which {@code fails} is false, until the job ends or {@code isDone}
     * accepts a lease.
     */
    private void runJob(
            Predicate<Lease> fails, TaskFailed.Builder failure, Predicate<Lease> isDone) {
        for (int step = 0;
                step < 100_000 && !cluster.isCommitDecided() && cluster.findFailure().isEmpty();
                step++) {
            Lease lease = cluster.leases.peek();
            if (lease == null) {
                cluster.advanceTime(100_000);
            } else if (isDone.test(lease)) {
                return;
            } else if (fails.test(lease)) {
                cluster.failTask(lease, failure);
            } else {
                cluster.finishTask(lease, 1);
            }
        }
    }

    private void runUntil(Predicate<Lease> isDone) {
        runJob(_ -> false, TaskFailed.newBuilder(), isDone);
    }

    private CommitDecided getCommit() {
        return cluster.records.stream()
                .filter(MetadataRecord::hasCommitDecided)
                .findFirst()
                .orElseThrow()
                .getCommitDecided();
    }

    @Test
    void finishesEarlierBranchesBeforeItStartsTheRest() {
        cluster.addWorker(1, 4);
        submitJob(200, 0, PolicyKind.LINEAGE);
        runUntil(lease -> isInBranch(lease, 100));

        JobReport report = cluster.createReport();
        assertThat(report.getBranchCounts().getRunningCount()).isBetween(2, 16);
        assertThat(report.getBranchCounts().getCompletedCount()).isGreaterThan(90);
        assertThat(report.getStagesList()).hasSize(5);
        assertThat(report.getStages(3).getBranchCounts().getCompletedCount()).isGreaterThan(90);
        assertThat(cluster.leases).hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void endsATemplateStageThatNoBranchIsRunning() {
        cluster.addWorker(1, 4);
        submitJob(2, 0, PolicyKind.LINEAGE);
        Predicate<Lease> isHeld = lease -> isInBranch(lease, 1);
        for (int step = 0; step < 100; step++) {
            cluster.advanceTime(10_000);
            List.copyOf(cluster.leases).stream()
                    .filter(isHeld.negate())
                    .forEach(lease -> cluster.finishTask(lease, 1));
        }

        JobReport report = cluster.createReport();

        assertThat(report.getStages(1).getEndSeconds()).isZero();
        assertThat(report.getStages(3).getBranchCounts().getPendingCount()).isEqualTo(1);
        assertThat(report.getStages(3).getEndSeconds()).isPositive();
    }

    @Test
    void startsOnlyBranchesThatFitTheDisks() {
        sourceBytes = 1L << 30;
        cluster.registerWorker(cluster.createRegistration(1, 16).setDiskBudgetBytes(8L << 30));
        submitJob(50, 0, PolicyKind.LINEAGE);
        assertThat(cluster.createReport().getBranchCounts().getRunningCount()).isEqualTo(3);

        // The first branch shows that its stages are small.
        runUntil(lease -> isInBranch(lease, 10));
        assertThat(cluster.createReport().getBranchCounts().getRunningCount()).isGreaterThan(8);
    }

    @Test
    void deletesSharedStageOnlyAfterTheLastBranch() {
        cluster.addWorker(1, 1);
        submitJob(20, 0, PolicyKind.LINEAGE);
        runUntil(lease -> lease.getStageIndex() == COHORT_INDEX);
        assertThat(cluster.deletedKeys).noneMatch(key -> key.getStageIndex() == 0);
        assertThat(cluster.leases.element().task().getStageInputsList())
                .extracting(StageInput::getStageIndex)
                .containsExactlyElementsOf(
                        IntStream.range(0, 20).mapToObj(index -> 6 + 3 * index).toList());
    }

    @Test
    void rebuildsOnlyLineageOfLostBranch() {
        cluster.addWorker(1, 1);
        submitJob(20, 0, PolicyKind.LINEAGE);
        runUntil(lease -> isInBranch(lease, 10));
        cluster.addWorker(2, 1);
        Lease lost =
                cluster.leases.stream()
                        .filter(lease -> lease.workerId() == 2)
                        .findFirst()
                        .orElseThrow();
        cluster.finishTask(lost, 1);
        cluster.removeWorker(2);
        runUntil(_ -> false);
        assertThat(cluster.createReport().getRebuiltPartitionCount()).isEqualTo(1);
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(20);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILURE_KIND_FATAL", "FAILURE_KIND_TASK"})
    void commitsWithoutFailedBranch(FailureKind kind) {
        cluster.addWorker(1, 2);
        submitJob(5, 1, PolicyKind.LINEAGE);
        Predicate<Lease> fails =
                lease -> isInBranch(lease, 1) && lease.task().getBranch().getTemplateIndex() == 2;
        runJob(fails, createFailure(kind, true), lease -> lease.getStageIndex() == COHORT_INDEX);
        assertThat(cluster.leases.element().task().getStageInputsList())
                .extracting(StageInput::getStageIndex)
                .containsExactly(6, 12, 15, 18);
        assertThat(cluster.deletedKeys).anyMatch(key -> key.getStageIndex() == 8);
        runUntil(_ -> false);
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(4);
        assertThat(getCommit().getFailedBranchesList())
                .extracting(Failure::getBranchName)
                .containsExactly("b1");
    }

    @Test
    void omitsTheCountsOfASharedStageThatOnlyAFailedBranchReads() {
        cluster.addWorker(1, 2);
        cluster.jobOptions = JobOptions.newBuilder().setMaxFailedBranchCount(2).build();
        cluster.graphEditor =
                graph -> {
                    BranchGraphs.replaceStages(graph, 2, sourceBytes, getUri);
                    graph.addCounterNames("rows");
                    graph.addBranchShapesBuilder()
                            .mergeFrom(graph.getBranchShapes(0))
                            .getStagesBuilder(1)
                            .removeInputs(1);
                    graph.getBranchesBuilder(0).setShapeIndex(1);
                    graph.getScattersBuilder(0).addFailedDefinitionsBuilder().setName("first");
                };
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        for (int step = 0; step < 1000 && !cluster.isCommitDecided(); step++) {
            Lease lease = cluster.leases.poll();
            if (lease == null) {
                cluster.advanceTime(100_000);
            } else if (isInBranch(lease, 1) && lease.task().getBranch().getTemplateIndex() == 2) {
                cluster.failTask(lease, createFailure(FailureKind.FAILURE_KIND_FATAL, true));
            } else {
                WorkerEvent.Builder event = WorkerEvent.newBuilder();
                event.getTaskSucceededBuilder()
                        .setAttemptId(lease.task().getAttemptId())
                        .getPartitionBuilder()
                        .setKey(lease.task().getKey())
                        .setObjectId(1)
                        .getSideOutputBuilder()
                        .putCounters("rows", lease.getStageIndex() == 0 ? 1 : 0);
                cluster.reportEvent(1, event);
            }
        }

        assertThat(getCommit().getTotals().getCountersMap()).containsEntry("rows", 0L);
        assertThat(getCommit().getFailedBranchesList())
                .extracting(Failure::getBranchName)
                .containsExactly("first", "b1");
        JobReport report = cluster.createReport();
        assertThat(report.getCountersMap()).containsEntry("rows", 0L);
        assertThat(report.getBranchCounts())
                .isEqualTo(
                        BranchCounts.newBuilder().setCompletedCount(1).setFailedCount(2).build());
    }

    private String findFailureMessage(
            int branchCount,
            int maxFailedCount,
            Predicate<Lease> fails,
            TaskFailed.Builder failure) {
        cluster.addWorker(1, 2);
        submitJob(branchCount, maxFailedCount, PolicyKind.LINEAGE);
        runJob(fails, failure, _ -> false);
        return cluster.findFailure().orElseThrow().getMessage();
    }

    @Test
    void failsJobBeyondTheLimit() {
        assertThat(
                        findFailureMessage(
                                5,
                                1,
                                lease -> isInBranch(lease, 1) || isInBranch(lease, 3),
                                createFailure(FailureKind.FAILURE_KIND_FATAL, true)))
                .contains("--max-failed-branches 1", "damaged");
        assertThat(cluster.findFinalReport().orElseThrow().getFailedBranchesList()).hasSize(1);
    }

    @Test
    void failsJobIfAllBranchesFail() {
        assertThat(
                        findFailureMessage(
                                3,
                                10,
                                lease -> lease.task().hasBranch(),
                                createFailure(FailureKind.FAILURE_KIND_FATAL, true)))
                .contains("all branches");
    }

    @Test
    void failsJobForFailureThatDependsOnMachine() {
        assertThat(
                        findFailureMessage(
                                3,
                                1,
                                lease -> isInBranch(lease, 1),
                                createFailure(FailureKind.FAILURE_KIND_TASK, false)))
                .isEqualTo("damaged");
        assertThat(cluster.findFailure().orElseThrow().getBranchName()).isEqualTo("b1");
    }

    @Test
    void failsJobForDamagedFileOfSeveralBranches() {
        getUri = index -> "file:/input/" + index / 2;
        assertThat(
                        findFailureMessage(
                                4,
                                2,
                                lease -> isInBranch(lease, 0) || isInBranch(lease, 1),
                                createFailure(FailureKind.FAILURE_KIND_FATAL, true)))
                .isEqualTo("damaged");
    }

    @Test
    void failsJobForDamagedFileThatTheFormatOfABranchReads() {
        TaskFailed.Builder failure = createFailure(FailureKind.FAILURE_KIND_FATAL, true);
        failure.getFailureBuilder()
                .setMessage("file:/input/1: the reference file:/genome.fa differs");

        assertThat(findFailureMessage(4, 2, lease -> isInBranch(lease, 1), failure))
                .endsWith("differs");
    }

    @Test
    void excludesBranchWhoseFailureNamesOnlyItsFileAndItsIndex() {
        getUri = index -> "file:/input/" + index + ".bam";
        TaskFailed.Builder failure = createFailure(FailureKind.FAILURE_KIND_FATAL, true);
        failure.getFailureBuilder()
                .setMessage("file:/input/1.bam: the index file:/input/1.bai has \"s3://x/y\"");
        cluster.addWorker(1, 2);
        submitJob(4, 1, PolicyKind.LINEAGE);

        runJob(
                lease -> isInBranch(lease, 1) && lease.task().getSplitsCount() > 0,
                failure,
                _ -> false);

        assertThat(getCommit().getFailedBranchesList()).hasSize(1);
    }

    /** The first branches fail until one of the later ones starts. */
    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void excludesNoBranchBeforeTheStageHasSucceeded(int failingCount) {
        cluster.addWorker(1, 1);
        submitJob(failingCount + 2, failingCount, PolicyKind.LINEAGE);
        runJob(
                lease -> lease.task().hasBranch(),
                createFailure(FailureKind.FAILURE_KIND_TASK, true),
                lease -> isInBranch(lease, failingCount));
        runUntil(_ -> false);

        assertThat(getCommit().getFailedBranchesList()).isEmpty();
    }

    /** The outage begins after the other branches have completed, and affects one stage. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void failsJobIfAStageThatHasSucceededFailsAgainInItsControl(int templateIndex) {
        cluster.addWorker(1, 1);
        submitJob(20, 3, PolicyKind.LINEAGE);
        Predicate<Lease> isInStage =
                lease -> lease.task().getBranch().getTemplateIndex() == templateIndex;
        runUntil(isInStage.and(lease -> isInBranch(lease, 18)));

        runJob(isInStage, createFailure(FailureKind.FAILURE_KIND_TASK, true), _ -> false);

        assertThat(cluster.records).noneMatch(MetadataRecord::hasBranchFailed);
        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("has succeeded before");
    }

    @Test
    @ExpectedToFail("No task that a checkpoint or a finished sink covers may run again")
    void excludesNoBranchForAnOutageIfFinishedSinksCoverItsStageInTheOthers() {
        cluster.addWorker(1, 1);
        cluster.jobOptions = JobOptions.newBuilder().setMaxFailedBranchCount(1).build();
        cluster.graphEditor =
                graph -> {
                    BranchGraphs.replaceStages(graph, 3, sourceBytes, getUri);
                    // Only the branch's sink reads the first stage.
                    graph.getBranchShapesBuilder(0).getStagesBuilder(1).removeInputs(0);
                };
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        Predicate<Lease> isInStage = lease -> lease.task().getBranch().getTemplateIndex() == 1;
        Set<Integer> branchIndexes = new HashSet<>();

        runJob(
                isInStage.and(
                        lease ->
                                !branchIndexes.add(lease.task().getBranch().getBranchIndex())
                                        || isInBranch(lease, 2)),
                createFailure(FailureKind.FAILURE_KIND_TASK, true),
                _ -> false);

        assertThat(cluster.records).noneMatch(MetadataRecord::hasBranchFailed);
    }

    @Test
    void excludesNoBranchForAnOutageThatEndsWhileOthersArePending() {
        cluster.addWorker(1, 1);
        submitJob(100, 50, PolicyKind.LINEAGE);
        runUntil(lease -> isInBranch(lease, 10));
        runJob(
                lease -> lease.task().getBranch().getTemplateIndex() == 2,
                createFailure(FailureKind.FAILURE_KIND_TASK, true),
                lease -> isInBranch(lease, 40));
        runUntil(_ -> false);

        assertThat(getCommit().getFailedBranchesList()).isEmpty();
    }

    @Test
    void failsJobIfAStageFailsInAllBranches() {
        assertThat(
                        findFailureMessage(
                                3,
                                10,
                                lease -> lease.task().hasBranch(),
                                createFailure(FailureKind.FAILURE_KIND_TASK, true)))
                .contains("no branch");
        assertThat(cluster.records).noneMatch(MetadataRecord::hasBranchFailed);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILURE_KIND_FATAL", "FAILURE_KIND_TASK"})
    void excludesConsecutiveBranchesWithoutABackoffOfTheWorker(FailureKind kind) {
        cluster.addWorker(1, 1);
        submitJob(62, 60, PolicyKind.LINEAGE);
        runJob(
                lease -> lease.task().hasBranch() && lease.task().getBranch().getBranchIndex() < 60,
                createFailure(kind, true),
                _ -> false);

        assertThat(getCommit().getFailedBranchesList()).hasSize(60);
        assertThat(cluster.createReport().getWallSeconds()).isLessThan(60);
    }

    @Test
    void failsJobForFailedRebuild() {
        cluster.addWorker(1, 1);
        submitJob(5, 5, PolicyKind.LINEAGE);
        runUntil(lease -> lease.getStageIndex() == COHORT_INDEX);
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        runJob(
                lease -> isInBranch(lease, 1),
                createFailure(FailureKind.FAILURE_KIND_FATAL, true),
                _ -> false);
        assertThat(cluster.findFailure()).isPresent();
        assertThat(cluster.records).noneMatch(MetadataRecord::hasBranchFailed);
    }

    @Test
    void savesGatheredStageOfExpensiveBranchAndDeletesItsInputs() {
        cluster.addWorker(1, 1);
        submitJob(1000, 0, PolicyKind.ADAPTIVE);
        cluster.computeMicros = 60_000_000;
        cluster.advanceTime(60_000_000);
        runUntil(lease -> isInBranch(lease, 3));
        Transfer upload =
                cluster.transfersByWorkerId.getOrDefault(1L, List.of()).stream()
                        .filter(
                                transfer ->
                                        transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD
                                                && !transfer.getStoreCopy()
                                                && transfer.getKey().getStageIndex() > 0)
                        .findFirst()
                        .orElseThrow();
        assertThat(upload.getKey().getStageIndex()).isEqualTo(6);

        cluster.reportEvent(
                1,
                WorkerEvent.newBuilder()
                        .setTransferFinished(
                                TransferFinished.newBuilder()
                                        .setTransferId(upload.getTransferId())
                                        .setKind(upload.getKind())
                                        .setOutcome(TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED)
                                        .setPartition(
                                                PartitionInfo.newBuilder()
                                                        .setKey(upload.getKey())
                                                        .setDigest(1)
                                                        .setObjectId(upload.getTransferId()))));
        assertThat(cluster.deletedKeys).anyMatch(key -> key.getStageIndex() == 5);
        assertThat(cluster.createReport().getDecisionsList())
                .allMatch(decision -> decision.getStageIndexes(0) <= COHORT_INDEX);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void excludesOnlyDamagedBranchesUnderLossesOfWorkersAndLeaders(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Set<Long> workerIds = new LinkedHashSet<>(List.of(1L, 2L, 3L));
        workerIds.forEach(workerId -> cluster.addWorker(workerId, 2));
        submitJob(30, 3, random.nextBoolean() ? PolicyKind.LINEAGE : PolicyKind.ADAPTIVE);
        for (int step = 0; step < 20_000 && !cluster.isCommitDecided(); step++) {
            if (step < 150 && random.nextInt(25) == 0) {
                if (random.nextBoolean()) {
                    cluster.replaceLeader();
                    workerIds.forEach(workerId -> cluster.addWorker(workerId, 2));
                } else {
                    cluster.removeWorker(workerIds.iterator().next());
                    workerIds.remove(workerIds.iterator().next());
                    workerIds.add(10L + step);
                    cluster.addWorker(10L + step, 2);
                }
            } else if (cluster.leases.isEmpty()) {
                cluster.advanceTime(100_000);
            } else {
                Lease lease =
                        List.copyOf(cluster.leases).get(random.nextInt(cluster.leases.size()));
                BranchTask branch = lease.task().getBranch();
                if (branch.getBranchIndex() % 10 == 5
                        && branch.getShapeStageIndex() == branch.getBranchIndex() / 10) {
                    cluster.failTask(lease, createFailure(FailureKind.FAILURE_KIND_TASK, true));
                } else {
                    cluster.finishTask(lease, 1);
                }
            }
        }
        assertThat(getCommit().getFailedBranchesList())
                .extracting(Failure::getBranchName)
                .containsExactly("b5", "b15", "b25");
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(27);
        assertThat(cluster.createReport().getStages(1).getBranchCounts())
                .isEqualTo(
                        BranchCounts.newBuilder().setCompletedCount(27).setFailedCount(3).build());
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, 50);
    }
}
