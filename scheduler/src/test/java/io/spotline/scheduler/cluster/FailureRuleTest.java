package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.scheduler.cluster.ScriptedCluster.JOB_ID;
import static io.spotline.scheduler.cluster.ScriptedCluster.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.protocol.message.StageInventory;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.PolicyKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job fails only on evidence against itself, and otherwise stalls with the reason. */
class FailureRuleTest {
    private static final long BUDGET_BYTES = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void addWorker(long workerId, long budgetBytes) {
        cluster.registerWorker(
                cluster.createRegistration(workerId, 1).setDiskBudgetBytes(budgetBytes));
    }

    private void startJob(int workerCount, int taskCount) {
        for (long workerId = 1; workerId <= workerCount; workerId++) {
            addWorker(workerId, BUDGET_BYTES);
        }
        cluster.submitChain(2, taskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private static TaskFailed.Builder createDiskFailure(long requiredBytes) {
        return createFailure(FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                .setExceedsDiskBudget(true)
                .setRequiredDiskBytes(requiredBytes);
    }

    private void assertStalled(String expectedReason) {
        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);
        assertThat(cluster.createReport().getStallReason()).contains(expectedReason);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000001, 2", "2, 1000001, 2", "2, 600000, 60", "1, 1000, 300"})
    void failsJobThatExceedsTheDisksOfACompleteFleet(
            int workerCount, long requiredBytes, int seconds) {
        startJob(workerCount, 1);

        cluster.failEveryLease(createDiskFailure(requiredBytes), seconds);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("no worker can run partition 0", "diskBudgetBytes");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 100})
    void failsJobThatNoWorkerCanRun(int workerCount) {
        startJob(workerCount, 1);

        cluster.failEveryLease(createFailure(FAILURE_KIND_WORKER, "File name too long"), 60);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("no worker can run partition 0", "File name too long");
    }

    @ParameterizedTest(name = "hasLostLargeWorker={0}")
    @ValueSource(booleans = {false, true})
    void failsOversizedTaskUnderRoutineRevocationsUnlessALargerDiskIsKnown(
            boolean hasLostLargeWorker) {
        addWorker(999, hasLostLargeWorker ? 100 * BUDGET_BYTES : BUDGET_BYTES);
        startJob(100, 1);
        cluster.removeWorker(999);

        for (long workerId = 1; workerId <= 10; workerId++) {
            cluster.removeWorker(workerId);
            addWorker(100 + workerId, BUDGET_BYTES);
            cluster.failEveryLease(createDiskFailure(2 * BUDGET_BYTES), 60);
        }

        assertThat(cluster.findFailure().isEmpty()).isEqualTo(hasLostLargeWorker);
    }

    @Test
    void failsThrowingJobOnItsOnlyWorker() {
        startJob(1, 1);

        cluster.failEveryLease(createFailure(FAILURE_KIND_TASK, "bwa: not found"), 1);

        assertThat(cluster.findFailure().orElseThrow().getAttemptCount()).isEqualTo(3);
    }

    @Test
    @ExpectedToFail("The only worker may be misconfigured, so the job awaits the replacement")
    void failsAtTheThirdErrorWhileAWorkerIsExpected() {
        startJob(2, 1);
        cluster.removeWorker(2);

        cluster.failEveryLease(createFailure(FAILURE_KIND_TASK, "bwa: not found"), 1);

        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void stallsOnTheFullDisksOfSurvivorsUntilReplacementsRegister() {
        startJob(2, 1);
        cluster.removeWorker(2);

        cluster.failEveryLease(createDiskFailure(1000), 3600);

        assertStalled("diskBudgetBytes");
        addWorker(3, BUDGET_BYTES);
        cluster.advanceTime(10_000_000);
        cluster.finishStagesBefore(2);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void stallsOnADiskThatHoldsTheDataOfAnotherJob() {
        cluster.minWorkerCount = 2;
        cluster.submitChain(8, 2, 4, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        addWorker(1, BUDGET_BYTES);
        addWorker(2, BUDGET_BYTES);
        cluster.finishStagesBefore(1);
        cluster.removeWorker(2);
        cluster.failEveryLease(createDiskFailure(1000), 600);
        cluster.minWorkerCount = 1;
        startJob(0, 1);

        cluster.failEveryLease(createDiskFailure(1000), 600);

        assertStalled("diskBudgetBytes");
    }

    @Test
    void runsTwoJobsInTurnWhoseDataFillsTheDiskTogether() {
        addWorker(1, BUDGET_BYTES);
        cluster.submitChain(8, 2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        startJob(0, 1);
        cluster.finishStagesBefore(1);

        for (int second = 0; second < 120 && cluster.deletedKeys.isEmpty(); second++) {
            List.copyOf(cluster.leases)
                    .forEach(lease -> cluster.failTask(lease, createDiskFailure(1000)));
            cluster.advanceTime(1_000_000);
        }
        cluster.advanceTime(10_000_000);

        assertThat(cluster.deletedKeys).map(PartitionKey::getJobId).containsExactly(JOB_ID);
        assertStalled("the disks are too small for this job beside job");
        assertThat(cluster.finishTask(1).task().getKey().getJobId()).isEqualTo(8);
        assertThat(cluster.leases).isEmpty();
        cluster.commitRecord(
                MetadataRecord.newBuilder().setJobId(8).setJobEnded(JobReport.newBuilder()));
        cluster.advanceTime(1_000_000);
        cluster.finishStagesBefore(2);
        assertThat(cluster.records)
                .anyMatch(record -> record.hasCommitDecided() && record.getJobId() == JOB_ID);
    }

    @Test
    void stallsWhileRequestedWorkersStart() {
        cluster.autoscaling = new AutoscalingConfig(6, Duration.ofMinutes(4));
        cluster.replaceLeader();
        startJob(1, 2);

        cluster.failEveryLease(createDiskFailure(600_000), 400);

        assertStalled("diskBudgetBytes");
    }

    @Test
    void waitsForTheBusyWorkerWithALargeDisk() {
        addWorker(3, 100 * BUDGET_BYTES);
        startJob(2, 2);
        ScriptedCluster.Lease longLease = cluster.leases.removeFirst();
        cluster.startTask(longLease);

        for (int second = 0; second < 1000; second++) {
            cluster.leases.removeIf(lease -> lease.workerId() == longLease.workerId());
            cluster.leases.stream()
                    .toList()
                    .forEach(lease -> cluster.failTask(lease, createDiskFailure(2 * BUDGET_BYTES)));
            cluster.advanceTime(1_000_000);
        }

        assertThat(longLease.workerId()).isEqualTo(3);
        assertThat(cluster.findFailure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void waitsForReplacementsWhileABrokenWorkerIsAlone(int leaderChangeCount) {
        addWorker(2, BUDGET_BYTES);
        addWorker(3, BUDGET_BYTES);
        cluster.removeWorker(2);
        cluster.removeWorker(3);
        for (int count = 0; count < leaderChangeCount; count++) {
            cluster.replaceLeader();
        }
        startJob(1, 1);
        TaskFailed.Builder failure = createFailure(FAILURE_KIND_TASK, "bwa: not found");

        cluster.failEveryLease(failure, 3);
        assertStalled("bwa: not found");
        cluster.failEveryLease(failure, 400);
        assertStalled("bwa: not found");

        cluster.failEveryLease(failure, 100);
        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void stallsWhileTheStoreRefusesEveryWorker() {
        startJob(3, 1);

        cluster.failEveryLease(
                createFailure(FAILURE_KIND_WORKER, "access denied").setIsExternal(true), 1000);

        assertStalled("access denied");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILURE_KIND_TASK", "FAILURE_KIND_FATAL"})
    void countsNoFaultDuringAStoreOutage(FailureKind kind) {
        startJob(3, 1);
        cluster.isStoreReachable = false;
        cluster.advanceTime(0);

        cluster.failEveryLease(createFailure(kind, "the input is absent"), 60);

        assertStalled("the object store is unreachable");
    }

    @Test
    void judgesTheSizeOfACommandOnlyAtTheMinimumOfWorkers() {
        cluster.minWorkerCount = 2;
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(2).build());
        startJob(1, 1);

        cluster.advanceTime(60_000_000);
        assertStalled("fewer than the minimum of 2");

        addWorker(2, BUDGET_BYTES);
        cluster.advanceTime(4_000_000);
        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("needs 2 cores");
    }

    @Test
    void reportsAShortageOfWorkersBeforeTheNextHousekeeping() {
        startJob(1, 1);
        cluster.advanceTime(1_000_000);

        cluster.removeWorker(1);

        assertStalled("0 workers are up");
    }

    @Test
    void retractsFaultsThatJustPrecedeANotice() {
        startJob(10, 1);

        for (int count = 0; count < 8; count++) {
            ScriptedCluster.Lease lease = cluster.leases.getFirst();
            cluster.failTask(lease, FAILURE_KIND_TASK, "exit status 143");
            cluster.reportEvent(
                    lease.workerId(),
                    WorkerEvent.newBuilder().setNotice(RevocationNotice.getDefaultInstance()));
            cluster.removeWorker(lease.workerId());

            assertThat(cluster.findFailure()).isEmpty();
        }
    }

    /** 36 results fill the nine disks that are left. */
    @ParameterizedTest(name = "taskCount={0} hasRoutineRevocations={1}")
    @CsvSource({"39, false, false", "39, true, false", "80, false, true", "80, true, true"})
    void failsDespiteAbsentWorkersOnlyIfTheirDisksWouldNotSuffice(
            int taskCount, boolean hasRoutineRevocations, boolean expectsFailure) {
        cluster.partitionBytes = BUDGET_BYTES / 4;
        addWorker(999, BUDGET_BYTES);
        startJob(9, taskCount);
        cluster.removeWorker(999);
        for (int count = 0; count < 36; count++) {
            cluster.finishTask(1);
        }

        for (long workerId = 1; workerId <= 9; workerId++) {
            assertThat(cluster.findFailure()).isEmpty();
            if (hasRoutineRevocations) {
                cluster.removeWorker(workerId);
                addWorker(100 + workerId, BUDGET_BYTES);
                cluster.finishTask(1);
            }
            cluster.failEveryLease(createDiskFailure(cluster.partitionBytes), 59);
        }

        if (expectsFailure) {
            assertThat(cluster.findFailure().orElseThrow().getMessage())
                    .contains("diskBudgetBytes");
        } else {
            cluster.failEveryLease(createDiskFailure(cluster.partitionBytes), 3600);
            assertStalled("diskBudgetBytes");
        }
    }

    @Test
    void stallsWhileAPendingCheckpointKeepsAnUnreadStageOnTheDisks() {
        addWorker(1, BUDGET_BYTES);
        cluster.submitChain(4, 1, INPUT_KIND_SHUFFLE, PolicyKind.YOUNG_DALY);
        cluster.finishStagesBefore(2);
        assertThat(cluster.createReport().getStages(0).getCheckpointState()).isEqualTo("pending");
        cluster.reportEvent(1, WorkerEvent.newBuilder().setStoreReachable(false));

        cluster.failEveryLease(createDiskFailure(600_000), 1000);

        assertStalled("the object store is unreachable from the workers");
    }

    private void assertStallsAfterResults(int resultCount) {
        cluster.partitionBytes = BUDGET_BYTES / 4;
        for (int count = 0; count < resultCount; count++) {
            cluster.finishTask(1);
        }
        cluster.failEveryLease(createDiskFailure(cluster.partitionBytes), 1000);
        assertStalled("diskBudgetBytes");
    }

    @Test
    void remembersTheDiskOfALostLargeWorkerUnderANewLeader() {
        addWorker(999, 100 * BUDGET_BYTES);
        startJob(1, 40);
        cluster.removeWorker(999);
        cluster.replaceLeader();
        addWorker(1, BUDGET_BYTES);

        assertStallsAfterResults(4);
    }

    /** Stage 2 joins two sources of 3 disk budgets each. The complete fleet has 5 disks. */
    @Test
    void failsJobWhoseStagesTogetherExceedTheDisksDespiteAnAbsentWorker() {
        cluster.graphEditor =
                graph -> {
                    graph.getStagesBuilder(2).addInputs(graph.getStages(1).getInputs(0));
                    graph.getStagesBuilder(1)
                            .clearInputs()
                            .setSource(graph.getStages(0).getSource());
                };
        cluster.partitionBytes = BUDGET_BYTES / 4;
        for (long workerId = 1; workerId <= 5; workerId++) {
            addWorker(workerId, BUDGET_BYTES);
        }
        cluster.submitChain(3, 12, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.removeWorker(5);
        for (int resultCount = 0; resultCount < 16; resultCount++) {
            cluster.finishTask(1);
        }

        cluster.failEveryLease(createDiskFailure(cluster.partitionBytes), 3600);

        assertThat(cluster.findFinalReport().orElseThrow().getState()).isEqualTo(JobStates.FAILED);
    }

    @Test
    void countsTheInputOfASelfJoinOnce() {
        cluster.graphEditor =
                graph -> graph.getStagesBuilder(1).addInputs(graph.getStages(1).getInputs(0));
        startJob(4, 10);
        cluster.removeWorker(4);

        assertStallsAfterResults(10);
    }

    @Test
    void failsOversizedJobUnderFrequentLeaderChanges() {
        cluster.partitionBytes = BUDGET_BYTES;
        startJob(2, 4);
        cluster.finishStagesBefore(1);
        cluster.removeWorker(2);

        for (int count = 0; count < 3; count++) {
            assertThat(cluster.findFailure()).isEmpty();
            cluster.replaceLeader();
            cluster.registerWorker(
                    cluster.createRegistration(1, 1)
                            .setDiskBudgetBytes(BUDGET_BYTES)
                            .addStageInventories(
                                    StageInventory.newBuilder()
                                            .setJobId(JOB_ID)
                                            .addAllPartitionIndexes(List.of(0, 1, 2, 3))
                                            .addAllDigests(List.of(1L, 1L, 1L, 1L))));
            cluster.failEveryLease(createDiskFailure(1000), 200);
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("diskBudgetBytes");
    }

    @ParameterizedTest(name = "exceedsDiskBudget={0}")
    @ValueSource(booleans = {false, true})
    void quarantinesNoWorkerForAFullDiskBudget(boolean exceedsDiskBudget) {
        startJob(2, 200);

        for (int second = 0; second < 25; second++) {
            for (ScriptedCluster.Lease lease : List.copyOf(cluster.leases)) {
                if (lease.workerId() == 1) {
                    cluster.failTask(
                            lease, createDiskFailure(1000).setExceedsDiskBudget(exceedsDiskBudget));
                } else {
                    cluster.finishTask(lease, 1);
                }
            }
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.createWorkerStatuses().getFirst().getQuarantineReason().isEmpty())
                .isEqualTo(exceedsDiskBudget);
    }

    @Test
    @ExpectedToFail("A denial can be a fault of all workers, so it is never evidence against a job")
    void failsJobWhoseInputEveryWorkerIsDenied() {
        startJob(3, 1);

        cluster.failEveryLease(
                createFailure(FAILURE_KIND_WORKER, "access to file:///input is denied")
                        .setIsExternal(true),
                3600);

        assertThat(cluster.findFailure()).isPresent();
    }

    /** The verdict on rejected records does not pass through {@code FailureRule}. */
    @Test
    void failsForRejectedRecordsOnlyOnceTheMinimumOfWorkersIsBack() {
        cluster.autoscaling = new AutoscalingConfig(8, Duration.ofSeconds(10));
        cluster.replaceLeader();
        cluster.minWorkerCount = 3;
        cluster.graphEditor = graph -> graph.getRejectsOutputBuilder().setMaxRecordCount(1);
        startJob(3, 1);
        ScriptedCluster.Lease lease = cluster.leases.remove();
        cluster.removeWorker(lease.workerId() % 3 + 1);
        WorkerEvent.Builder success = WorkerEvent.newBuilder();
        var sideOutput =
                success.getTaskSucceededBuilder()
                        .setAttemptId(lease.task().getAttemptId())
                        .getPartitionBuilder()
                        .setKey(lease.task().getKey())
                        .getSideOutputBuilder();
        sideOutput.addRejectedRecordsBuilder();
        sideOutput.addRejectedRecordsBuilder();

        cluster.reportEvent(lease.workerId(), success);
        for (int second = 0; second < 600; second++) {
            cluster.advanceTime(1_000_000);
        }

        assertStalled("fewer than the minimum of 3");
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(3);
        addWorker(4, BUDGET_BYTES);
        assertThat(cluster.findFinalReport().orElseThrow().getState()).isEqualTo(JobStates.FAILED);
        assertThat(cluster.findFinalReport().orElseThrow().getStallReason()).isEmpty();
    }
}
