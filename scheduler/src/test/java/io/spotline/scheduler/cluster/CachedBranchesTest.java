package io.spotline.scheduler.cluster;

import static io.spotline.scheduler.cluster.BranchGraphs.COHORT_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.BranchCounts;
import io.spotline.protocol.message.BranchLookup;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.CacheMiss;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.DependencyChanges;
import io.spotline.protocol.message.DependencyCheck;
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
import io.spotline.scheduler.SchedulerCommand.CopyHits;
import io.spotline.scheduler.SchedulerCommand.DiscardEntry;
import io.spotline.scheduler.SchedulerCommand.SaveEntry;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The plan is that of {@link BranchGraphs}. An earlier job has saved all of its branches. */
class CachedBranchesTest {
    private static final int BRANCH_COUNT = 12;
    private static final int CALL_INDEX = 2;
    private static final int STAGE_COUNT = COHORT_INDEX + 1 + 3 * BRANCH_COUNT;

    private ScriptedCluster cluster = new ScriptedCluster();
    private final CacheLookup.Builder lookup = CacheLookup.newBuilder();
    private final Set<Integer> computedIndexes = new TreeSet<>();
    private final Set<Long> workerIds = new LinkedHashSet<>(List.of(1L));
    private final Set<Integer> restoredStageIndexes = new HashSet<>();
    private IntPredicate isDamaged = _ -> false;
    private long branchDigest = 1;
    private int callCoreCount = 1;
    private boolean readsSharedStage = true;
    private int cohortTaskCount;

    @BeforeEach
    void saveAllBranches() {
        lookup.clear();
        for (int index = 0; index < BRANCH_COUNT; index++) {
            lookup.addBranchesBuilder()
                    .setMissReason("new")
                    .setEntry(CacheEntry.getDefaultInstance());
        }
        submitJob();
        runUntil(cluster::isCommitDecided);
        listSaves()
                .forEach(
                        save ->
                                lookup.setBranches(
                                        save.branchIndex(),
                                        BranchLookup.newBuilder().setEntry(save.entry())));
        cluster = new ScriptedCluster();
        computedIndexes.clear();
    }

    private void submitJob() {
        workerIds.forEach(workerId -> cluster.addWorker(workerId, 2));
        cluster.cacheLookup = lookup.build();
        cluster.jobOptions =
                JobOptions.newBuilder().setCacheName("nightly").setMaxFailedBranchCount(1).build();
        cluster.graphEditor =
                graph -> {
                    BranchGraphs.replaceStages(
                            graph, BRANCH_COUNT, 1000, index -> "file:/input/" + index);
                    graph.setHasCommands(!cluster.dependencyStageIndexes.isEmpty())
                            .getStagesBuilder(CALL_INDEX)
                            .getCommandResourcesBuilder()
                            .setCoreCount(callCoreCount);
                    if (!readsSharedStage) {
                        graph.getBranchShapesBuilder(0).getStagesBuilder(1).removeInputs(1);
                    }
                    graph.getStagesBuilder(COHORT_INDEX).setFixedTaskCount(cohortTaskCount);
                };
        cluster.submitChain(1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }

    private List<SaveEntry> listSaves() {
        return cluster.cacheCommands.stream()
                .filter(SaveEntry.class::isInstance)
                .map(SaveEntry.class::cast)
                .toList();
    }

    private static int findBranchIndex(int stageIndex) {
        return (stageIndex % STAGE_COUNT - COHORT_INDEX - 1) / 3;
    }

    /**
     * The cohort's task finishes only once it names no damaged hit, and its hits have been
     * restored.
     */
    private boolean canFinish(Lease lease) {
        return lease.task().getStageInputsList().stream()
                .map(StageInput::getStageIndex)
                .allMatch(index -> index < STAGE_COUNT || restoredStageIndexes.contains(index));
    }

    private void runStep() {
        for (Map.Entry<Long, List<Transfer>> transfers : cluster.transfersByWorkerId.entrySet()) {
            if (workerIds.contains(transfers.getKey()) && !transfers.getValue().isEmpty()) {
                finishTransfer(transfers.getKey(), transfers.getValue().removeFirst());
                return;
            }
        }
        cluster.leases.stream()
                .filter(this::canFinish)
                .findFirst()
                .ifPresentOrElse(this::finishTask, () -> cluster.advanceTime(100_000));
    }

    private void finishTask(Lease lease) {
        if (lease.task().hasBranch()) {
            computedIndexes.add(lease.task().getBranch().getBranchIndex());
        }
        cluster.finishTask(lease, lease.task().hasBranch() ? branchDigest : 1);
    }

    private void finishTransfer(long workerId, Transfer transfer) {
        int stageIndex = transfer.getKey().getStageIndex();
        boolean isRestoreOfHit =
                transfer.getKind() == TransferKind.TRANSFER_KIND_RESTORE
                        && stageIndex >= STAGE_COUNT;
        boolean isCorrupt = isRestoreOfHit && isDamaged.test(findBranchIndex(stageIndex));
        if (isRestoreOfHit && !isCorrupt) {
            assertThat(transfer.getObjectUri()).startsWith("file:/store/caches/nightly/0/data/");
            restoredStageIndexes.add(stageIndex);
        }
        cluster.reportEvent(
                workerId,
                WorkerEvent.newBuilder()
                        .setTransferFinished(
                                TransferFinished.newBuilder()
                                        .setTransferId(transfer.getTransferId())
                                        .setKind(transfer.getKind())
                                        .setOutcome(
                                                isCorrupt
                                                        ? TransferOutcome
                                                                .TRANSFER_OUTCOME_SOURCE_INVALID
                                                        : TransferOutcome
                                                                .TRANSFER_OUTCOME_SUCCEEDED)
                                        .setPartition(
                                                PartitionInfo.newBuilder()
                                                        .setKey(transfer.getKey())
                                                        .setDigest(transfer.getDigest()))));
    }

    private void runUntil(BooleanSupplier isDone) {
        for (int step = 0; step < 5000 && !isDone.getAsBoolean(); step++) {
            runStep();
        }
        assertThat(isDone.getAsBoolean()).as(cluster.createReport().getStallReason()).isTrue();
    }

    private boolean isCohortLeased() {
        return cluster.leases.stream().anyMatch(lease -> lease.getStageIndex() == COHORT_INDEX);
    }

    private void replaceWorker(long workerId, long newWorkerId) {
        cluster.removeWorker(workerId);
        workerIds.remove(workerId);
        workerIds.add(newWorkerId);
        restoredStageIndexes.clear();
        cluster.addWorker(newWorkerId, 2);
    }

    private CommitDecided getCommit() {
        return cluster.records.stream()
                .filter(MetadataRecord::hasCommitDecided)
                .findFirst()
                .orElseThrow()
                .getCommitDecided();
    }

    private int findHitIndex() {
        return IntStream.range(0, BRANCH_COUNT)
                .filter(index -> !computedIndexes.contains(index))
                .findFirst()
                .orElseThrow();
    }

    private long getSavedPartId(int branchIndex) {
        return lookup.getBranches(branchIndex)
                .getEntry()
                .getStagesList()
                .getLast()
                .getCompletion()
                .getObjectIds(0);
    }

    @Test
    void computesOnlyTheMissesAndOneSpotCheck() {
        lookup.getBranchesBuilder(3).setMissReason("changed");
        submitJob();
        runUntil(this::isCohortLeased);
        assertThat(cluster.leases.element().task().getStageInputsList())
                .extracting(input -> findBranchIndex(input.getStageIndex()))
                .isEqualTo(IntStream.range(0, BRANCH_COUNT).boxed().toList());
        runUntil(cluster::isCommitDecided);

        assertThat(computedIndexes).hasSize(2).contains(3);
        assertThat(listSaves()).extracting(SaveEntry::branchIndex).containsExactly(3);
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(BRANCH_COUNT);
        assertThat(getCommit().getOutputs(0).getObjectIds(findHitIndex()))
                .isEqualTo(getSavedPartId(findHitIndex()));
        JobReport report = cluster.createReport();
        BranchCounts counts =
                BranchCounts.newBuilder()
                        .setCompletedCount(BRANCH_COUNT)
                        .setCachedCount(BRANCH_COUNT - 2)
                        .build();
        assertThat(report.getBranchCounts()).isEqualTo(counts);
        assertThat(report.getStages(1).getBranchCounts()).isEqualTo(counts);
        assertThat(report.getStages(1).getTaskCount()).isEqualTo(2);
    }

    @Test
    void loadsNoStandInWhenItAdoptsTheHits() {
        submitJob();
        runUntil(this::isCohortLeased);

        assertThat(cluster.replayJob(List.of()).stages.stream())
                .filteredOn(stage -> stage.index >= STAGE_COUNT)
                .hasSize(2 * (BRANCH_COUNT - 1))
                .noneMatch(StageRun::isLoaded);
    }

    @Test
    void deletesTheHitsThatTheCohortHasReadBeyondTheLimit() {
        cohortTaskCount = BRANCH_COUNT;
        cluster.maxLoadedPartitionCount = 0;
        cluster.replaceLeader();
        submitJob();
        runUntil(() -> cluster.createReport().getStages(COHORT_INDEX).getFinishedTaskCount() == 4);

        cluster.advanceTime(100_000);

        assertThat(cluster.deletedKeys)
                .filteredOn(key -> key.getStageIndex() >= STAGE_COUNT)
                .hasSizeBetween(3, 4);
        runUntil(cluster::isCommitDecided);
        assertThat(computedIndexes).hasSize(1);
    }

    private void saveBranchesWithDependencies() {
        cluster.dependencyStageIndexes = Set.of(CALL_INDEX);
        saveAllBranches();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a file has changed"})
    void checksDependenciesAfterTheSharedStagesAndOnlyOnce(String difference) {
        saveBranchesWithDependencies();
        submitJob();
        assertThat(cluster.listDependencyChecks(1)).isEmpty();

        runUntil(() -> !cluster.listDependencyChecks(1).isEmpty());
        assertThat(cluster.createReport().getStages(0).getFinishedTaskCount()).isEqualTo(1);
        assertThat(cluster.leases).isEmpty();
        cluster.answerDependencyCheck(1, difference);
        cluster.transfersByWorkerId.clear();
        cluster.replaceLeader();
        cluster.addWorker(1, 2);
        runUntil(cluster::isCommitDecided);

        assertThat(computedIndexes).hasSize(difference.isEmpty() ? 1 : BRANCH_COUNT);
    }

    @Test
    void asksOnlyAWorkerThatCouldRunTheStageOfADependency() {
        saveBranchesWithDependencies();
        callCoreCount = 4;
        submitJob();
        workerIds.add(2L);
        cluster.addWorker(2, 4);

        runUntil(() -> !cluster.listDependencyChecks(2).isEmpty());
        cluster.answerDependencyCheck(2, "the tool has changed");
        runUntil(cluster::isCommitDecided);

        assertThat(cluster.listDependencyChecks(1)).isEmpty();
        assertThat(computedIndexes).hasSize(BRANCH_COUNT);
    }

    @Test
    void asksOneWorkerPerEnvironmentInTheSecondRound() {
        saveBranchesWithDependencies();
        for (int index = 0; index < BRANCH_COUNT; index++) {
            CacheEntry.Builder entry = lookup.getBranchesBuilder(index).getEntryBuilder();
            entry.addDependencyDigests(1000 + index);
        }
        LongStream.rangeClosed(2, 20).forEach(workerIds::add);
        submitJob();
        runUntil(() -> !listAskedWorkerIds().isEmpty());
        long firstId = listAskedWorkerIds().getFirst();
        DependencyCheck check = cluster.listDependencyChecks(firstId).getFirst();
        DependencyChanges.Builder reply =
                DependencyChanges.newBuilder()
                        .setJobId(check.getJobId())
                        .setScatterIndex(check.getScatterIndex());
        for (int index : check.getSummariesByStageIndexMap().keySet()) {
            reply.putDifferencesByStageIndex(index, "a variable has changed")
                    .putEnvironmentDigestsByStageIndex(index, index);
        }
        assertThat(listAskedWorkerIds()).hasSize(1);

        cluster.reportEvent(firstId, WorkerEvent.newBuilder().setDependencyChanges(reply));

        assertThat(listAskedWorkerIds()).hasSize(1 + check.getSummariesByStageIndexCount());
    }

    private List<Long> listAskedWorkerIds() {
        return workerIds.stream()
                .filter(id -> !cluster.listDependencyChecks(id).isEmpty())
                .toList();
    }

    @Test
    void runsTheCohortDuringTheSavesAndKeepsTheirCheckpoints() {
        lookup.getBranchesBuilderList().forEach(branch -> branch.setMissReason("changed"));
        cluster.finishesSaves = false;
        submitJob();
        runUntil(() -> cluster.createReport().getStages(COHORT_INDEX).getFinishedTaskCount() == 1);
        IntStream.range(0, 50).forEach(_ -> runStep());

        assertThat(listSaves()).hasSize(BRANCH_COUNT);
        assertThat(cluster.isCommitDecided()).isFalse();
        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasCheckpointReleased)
                .noneMatch(record -> record.getCheckpointReleased().getStageIndex() > COHORT_INDEX);
        listSaves()
                .forEach(
                        save ->
                                cluster.deliverEvent(
                                        new SchedulerEvent.SaveFinished(
                                                ScriptedCluster.JOB_ID, save.branchIndex())));
        runUntil(cluster::isCommitDecided);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a file has changed"})
    void copiesTheFilesOfConfirmedEntriesDuringTheSpotCheck(String difference) {
        saveBranchesWithDependencies();
        submitJob();
        runUntil(() -> !cluster.listDependencyChecks(1).isEmpty());
        assertThat(cluster.cacheCommands).isEmpty();

        cluster.answerDependencyCheck(1, difference);

        assertThat(computedIndexes).isEmpty();
        assertThat(
                        cluster.cacheCommands.stream()
                                .flatMap(command -> ((CopyHits) command).branchIndexes().stream()))
                .hasSize(difference.isEmpty() ? BRANCH_COUNT - 1 : 0);
    }

    /** The hits could be neither confirmed nor spot-checked, so waiting would only delay this. */
    @Test
    void failsWithTheRemedyIfNoWorkerCouldRunACachedCommand() {
        saveBranchesWithDependencies();
        callCoreCount = 4;
        submitJob();

        IntStream.range(0, 100).forEach(_ -> runStep());

        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("lower withCores");
        assertThat(cluster.listDependencyChecks(1)).isEmpty();
    }

    @Test
    void savesABranchBeforeASharedStageThatItDoesNotRead() {
        lookup.getBranchesBuilderList().forEach(branch -> branch.setMissReason("changed"));
        readsSharedStage = false;
        submitJob();
        assertThat(cluster.leases.removeIf(lease -> lease.getStageIndex() == 0)).isTrue();

        for (int step = 0; step < 200; step++) {
            cluster.leases.removeIf(lease -> lease.getStageIndex() == 0);
            runStep();
        }

        assertThat(cluster.createReport().getStages(0).getFinishedTaskCount()).isZero();
        assertThat(listSaves()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failingJobAwaitsSlowUploadsButNotEndlessOnes(boolean doUploadsEnd) {
        lookup.getBranchesBuilderList().forEach(branch -> branch.setMissReason("changed"));
        submitJob();
        while (cluster.createReport().getBranchCounts().getCompletedCount() < 4) {
            finishTask(cluster.leases.element());
        }
        int completedCount = cluster.createReport().getBranchCounts().getCompletedCount();
        cluster.failTask(
                cluster.leases.element(),
                TaskFailed.newBuilder()
                        .setKind(FailureKind.FAILURE_KIND_FATAL)
                        .setFailure(Failure.newBuilder().setMessage("fatal")));

        for (int step = 0; step < 20 && cluster.findFailure().isEmpty(); step++) {
            cluster.advanceTime(45_000_000);
            List<Transfer> transfers = Objects.requireNonNull(cluster.transfersByWorkerId.get(1L));
            if (doUploadsEnd && !transfers.isEmpty()) {
                finishTransfer(1, transfers.removeFirst());
            }
        }

        assertThat(cluster.findFailure()).isPresent();
        assertThat(listSaves()).hasSize(doUploadsEnd ? completedCount : 0);
    }

    @Test
    void takesTheOnlyHitWithoutASpotCheck() {
        IntStream.range(1, BRANCH_COUNT)
                .forEach(index -> lookup.getBranchesBuilder(index).setMissReason("changed"));
        submitJob();
        runUntil(cluster::isCommitDecided);
        assertThat(computedIndexes).hasSize(BRANCH_COUNT - 1).doesNotContain(0);
    }

    @Test
    void computesAllBranchesAfterASpotCheckWithOtherRecords() {
        branchDigest = 2;
        submitJob();
        runUntil(cluster::isCommitDecided);

        assertThat(computedIndexes).hasSize(BRANCH_COUNT);
        assertThat(listSaves()).hasSize(BRANCH_COUNT);
        assertThat(cluster.createReport().getCacheMissesList())
                .filteredOn(miss -> miss.getReason().contains("stage 2 (call)"))
                .extracting(CacheMiss::getBranchCount)
                .containsExactly(BRANCH_COUNT - 1);
    }

    @Test
    void computesAllBranchesAfterAFailedSpotCheck() {
        submitJob();
        runUntil(() -> cluster.leases.stream().anyMatch(lease -> lease.task().hasBranch()));
        failDefectiveTask(cluster.leases.element());
        runUntil(cluster::isCommitDecided);
        assertThat(computedIndexes).hasSize(BRANCH_COUNT - 1);
        assertThat(getCommit().getFailedBranchesList()).hasSize(1);
    }

    private void failDefectiveTask(Lease lease) {
        cluster.failTask(
                lease,
                TaskFailed.newBuilder()
                        .setKind(FailureKind.FAILURE_KIND_FATAL)
                        .setFailure(
                                Failure.newBuilder().setMessage("defect").setIsTaskDefect(true)));
    }

    @Test
    void computesAHitWhosePartitionIsDamagedAfterTheCohortHasStarted() {
        submitJob();
        runUntil(this::isCohortLeased);
        int damagedIndex = findHitIndex();
        isDamaged = index -> index == damagedIndex;
        replaceWorker(1, 2);
        runUntil(cluster::isCommitDecided);

        assertThat(computedIndexes).hasSize(2).contains(damagedIndex);
        assertThat(cluster.createReport().getBranchCounts().getCachedCount())
                .isEqualTo(BRANCH_COUNT - 2);
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(BRANCH_COUNT);
        assertThat(listSaves()).extracting(SaveEntry::branchIndex).containsExactly(damagedIndex);
    }

    @Test
    void savesARepairedHitWhoseUploadEndsAfterTheCohort() {
        submitJob();
        runUntil(this::isCohortLeased);
        int damagedIndex = findHitIndex();
        isDamaged = index -> index == damagedIndex;
        replaceWorker(1, 2);
        List<Transfer> heldUploads = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            List<Transfer> transfers =
                    cluster.transfersByWorkerId.getOrDefault(2L, new ArrayList<>());
            transfers.stream()
                    .filter(transfer -> transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD)
                    .filter(
                            transfer ->
                                    findBranchIndex(transfer.getKey().getStageIndex())
                                            == damagedIndex)
                    .forEach(heldUploads::add);
            transfers.removeAll(heldUploads);
            runStep();
        }
        assertThat(cluster.createReport().getStages(COHORT_INDEX).getFinishedTaskCount()).isOne();

        heldUploads.forEach(upload -> finishTransfer(2, upload));
        runUntil(cluster::isCommitDecided);

        assertThat(listSaves()).extracting(SaveEntry::branchIndex).containsExactly(damagedIndex);
    }

    @Test
    void computesAHitWhoseOutputFileIsDamaged() {
        cluster.decidesCommits = false;
        submitJob();
        runUntil(() -> cluster.createReport().getStages(COHORT_INDEX).getFinishedTaskCount() == 1);
        int damagedIndex = findHitIndex();
        cluster.decidesCommits = true;
        cluster.rejectCommit("files", damagedIndex);
        runUntil(cluster::isCommitDecided);

        assertThat(computedIndexes).hasSize(2).contains(damagedIndex);
        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(BRANCH_COUNT);
    }

    @Test
    void failsIfADamagedHitGivesOtherRecordsThanTheCohortHasRead() {
        submitJob();
        runUntil(this::isCohortLeased);
        int damagedIndex = findHitIndex();
        isDamaged = index -> index == damagedIndex;
        replaceWorker(1, 2);
        runUntil(
                () ->
                        cluster.leases.stream()
                                .anyMatch(
                                        lease ->
                                                lease.task()
                                                        .getBranch()
                                                        .getName()
                                                        .equals("b" + damagedIndex)));
        int firstStageIndex = COHORT_INDEX + 1 + 3 * damagedIndex;
        for (int step = 0; step < 1000 && cluster.findFailure().isEmpty(); step++) {
            cluster.leases.stream()
                    .filter(lease -> lease.getStageIndex() == firstStageIndex + 1)
                    .findAny()
                    .ifPresentOrElse(lease -> cluster.finishTask(lease, 2), this::runStep);
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("of branch b" + damagedIndex, "submit the job again");
        assertThat(cluster.cacheCommands).filteredOn(DiscardEntry.class::isInstance).hasSize(1);
    }

    @Test
    void excludesNoDamagedHit() {
        submitJob();
        runUntil(this::isCohortLeased);
        int damagedIndex = findHitIndex();
        isDamaged = index -> index == damagedIndex;
        replaceWorker(1, 2);
        while (cluster.findFailure().isEmpty() && !cluster.isCommitDecided()) {
            cluster.leases.stream()
                    .filter(lease -> lease.task().getBranch().getName().equals("b" + damagedIndex))
                    .findAny()
                    .ifPresentOrElse(this::failDefectiveTask, this::runStep);
        }
        assertThat(cluster.findFailure().orElseThrow().getMessage()).isEqualTo("defect");
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void commitsEachBranchOnceUnderDamageAndLossesOfWorkersAndLeaders(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Set<Integer> damagedIndexes = new HashSet<>();
        isDamaged = damagedIndexes::contains;
        if (seed >= 100) {
            cohortTaskCount = 1 + seed % BRANCH_COUNT;
            cluster.maxLoadedPartitionCount = 0;
            cluster.replaceLeader();
        }
        workerIds.add(2L);
        submitJob();
        for (int step = 0; step < 150 && !cluster.isCommitDecided(); step++) {
            switch (random.nextInt(30)) {
                case 0 -> {
                    cluster.transfersByWorkerId.clear();
                    restoredStageIndexes.clear();
                    cluster.replaceLeader();
                    workerIds.forEach(workerId -> cluster.addWorker(workerId, 2));
                }
                case 1, 2 ->
                        replaceWorker(
                                new ArrayList<>(workerIds).get(random.nextInt(2)), 10L + step);
                case 3, 4, 5 -> damagedIndexes.add(random.nextInt(BRANCH_COUNT));
                default -> runStep();
            }
        }
        isDamaged = _ -> true;
        List.copyOf(workerIds).forEach(workerId -> replaceWorker(workerId, 1000 + workerId));
        runUntil(cluster::isCommitDecided);

        assertThat(getCommit().getOutputs(0).getObjectIdsList()).hasSize(BRANCH_COUNT);
        JobReport report = cluster.createReport();
        assertThat(report.getBranchCounts().getCompletedCount()).isEqualTo(BRANCH_COUNT);
        assertThat(report.getStages(2).getBranchCounts()).isEqualTo(report.getBranchCounts());
    }

    static IntStream generateSeeds() {
        return IntStream.range(0, 200);
    }
}
