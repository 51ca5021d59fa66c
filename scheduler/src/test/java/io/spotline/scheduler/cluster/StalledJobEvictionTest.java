package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static io.spotline.scheduler.cluster.ScriptedCluster.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One job has a completed stage on the disks, and a second job does not fit beside it. */
class StalledJobEvictionTest {
    private static final long HOLDING_JOB_ID = ScriptedCluster.JOB_ID;
    private static final long BLOCKED_JOB_ID = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TaskFailed.Builder denial =
            createFailure(FAILURE_KIND_WORKER, "access denied").setIsExternal(true);
    private final TaskFailed.Builder fullDisk =
            createFailure(FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                    .setExceedsDiskBudget(true)
                    .setRequiredDiskBytes(1000);

    private void startJobs(int minWorkerCount, int blockedPriority) {
        for (long workerId = 1; workerId <= 3; workerId++) {
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 2).setDiskBudgetBytes(1_000_000));
        }
        cluster.minWorkerCount = minWorkerCount;
        cluster.submitChain(HOLDING_JOB_ID, 2, 3, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        cluster.minWorkerCount = 1;
        cluster.priority = blockedPriority;
        cluster.submitChain(BLOCKED_JOB_ID, 2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private void failLeases(Map<Long, TaskFailed.Builder> failuresByJobId, int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (Lease lease : List.copyOf(cluster.leases)) {
                TaskFailed.Builder failure = failuresByJobId.get(lease.task().getKey().getJobId());
                if (failure != null) {
                    cluster.failTask(lease, failure);
                }
            }
            cluster.advanceTime(1_000_000);
        }
    }

    @Test
    void evictsAJobWhoseOutputIsDenied() {
        startJobs(1, 0);

        failLeases(Map.of(HOLDING_JOB_ID, denial, BLOCKED_JOB_ID, fullDisk), 70);

        assertThat(cluster.deletedKeys).map(PartitionKey::getJobId).containsOnly(HOLDING_JOB_ID);
    }

    @Test
    void evictsAJobWhoseCancellationIsPending() {
        startJobs(1, 1);
        cluster.deliverEvent(new SchedulerEvent.CancellationPending(HOLDING_JOB_ID));

        failLeases(Map.of(BLOCKED_JOB_ID, fullDisk), 150);

        assertThat(cluster.deletedKeys).map(PartitionKey::getJobId).containsOnly(HOLDING_JOB_ID);
    }

    @Test
    void resumesTheEvictedJobIfTheCancellationOfTheOtherIsPending() {
        startJobs(1, 0);
        failLeases(Map.of(HOLDING_JOB_ID, fullDisk, BLOCKED_JOB_ID, fullDisk), 70);
        assertThat(cluster.leases).noneMatch(lease -> getJobId(lease) == BLOCKED_JOB_ID);
        cluster.deliverEvent(new SchedulerEvent.CancellationPending(HOLDING_JOB_ID));

        failLeases(Map.of(), 70);

        assertThat(cluster.leases).anyMatch(lease -> getJobId(lease) == BLOCKED_JOB_ID);
    }

    @Test
    void evictsAJobWhileSomeWorkerIsAlwaysExpected() {
        startJobs(1, 0);

        for (long workerId = 10; workerId < 20; workerId++) {
            assertThat(cluster.deletedKeys.isEmpty() || workerId > 18).isTrue();
            cluster.addWorker(workerId, 1);
            cluster.removeWorker(workerId);
            failLeases(Map.of(HOLDING_JOB_ID, denial, BLOCKED_JOB_ID, fullDisk), 60);
        }

        assertThat(cluster.deletedKeys).map(PartitionKey::getJobId).containsOnly(HOLDING_JOB_ID);
    }

    @Test
    void resumesTheEvictedJobIfTheOtherStallsWithoutAFullDisk() {
        startJobs(1, 0);
        failLeases(Map.of(HOLDING_JOB_ID, denial, BLOCKED_JOB_ID, fullDisk), 62);

        failLeases(Map.of(BLOCKED_JOB_ID, denial), 90);

        assertThat(cluster.leases)
                .anyMatch(
                        lease ->
                                lease.task().getKey().getJobId() == HOLDING_JOB_ID
                                        && lease.getStageIndex() == 0);
    }

    @Test
    void keepsAJobThatIsStalledOnSilentAttempts() {
        startJobs(1, 0);
        List.copyOf(cluster.leases).forEach(cluster::startTask);

        failLeases(Map.of(BLOCKED_JOB_ID, fullDisk), 2000);

        assertThat(cluster.createReport().getStallReason()).isNotEmpty();
        assertThat(cluster.deletedKeys).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void evictsAJobBelowItsMinimumOfWorkersOnlyForAHigherPriority(
            int blockedPriority, boolean keepsFiles) {
        startJobs(3, blockedPriority);
        cluster.removeWorker(3);

        failLeases(Map.of(BLOCKED_JOB_ID, fullDisk), 600);

        assertThat(cluster.deletedKeys.isEmpty()).isEqualTo(keepsFiles);
    }

    @Test
    void resumesAHigherPriorityJobAfterItsStallEnds() {
        startJobs(1, -10);
        failLeases(Map.of(HOLDING_JOB_ID, denial, BLOCKED_JOB_ID, fullDisk), 70);
        // The denial ends, and the second job continues with one long task.
        failLeases(Map.of(), 30);
        cluster.finishTask(getBlockedJobLease(), /* digest= */ 1);
        cluster.startTask(getBlockedJobLease());

        failLeases(Map.of(), 150);

        assertThat(cluster.leases)
                .map(lease -> lease.task().getKey().getJobId())
                .contains(HOLDING_JOB_ID);
    }

    @Test
    void doublesTheSuspensionOfAHigherPriorityJobWithEachEviction() {
        startJobs(1, -10);
        Map<Long, TaskFailed.Builder> failuresByJobId =
                Map.of(HOLDING_JOB_ID, denial, BLOCKED_JOB_ID, fullDisk);
        for (int expectedSeconds : new int[] {60, 120}) {
            for (int second = 0; second < 100 && !isHoldingJobSuspended(); second++) {
                failLeases(failuresByJobId, 1);
            }

            failLeases(failuresByJobId, expectedSeconds - 2);
            assertThat(isHoldingJobSuspended()).isTrue();
            failLeases(Map.of(BLOCKED_JOB_ID, fullDisk), 4);
            assertThat(isHoldingJobSuspended()).isFalse();

            cluster.leases.stream()
                    .filter(lease -> getJobId(lease) == HOLDING_JOB_ID)
                    .toList()
                    .forEach(lease -> cluster.finishTask(lease, /* digest= */ 1));
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "-10"})
    void evictsAJobThatHasHadTheDisksWithoutAResult(int blockedPriority) {
        startJobs(1, blockedPriority);
        Map<Long, TaskFailed.Builder> failuresByJobId =
                Map.of(HOLDING_JOB_ID, fullDisk, BLOCKED_JOB_ID, fullDisk);
        failLeases(failuresByJobId, 55);
        // The other job is evicted after 60 s, and resumes 60 s later.
        failLeases(Map.of(HOLDING_JOB_ID, denial), 105);
        assertThat(cluster.deletedKeys).isEmpty();

        failLeases(failuresByJobId, 100);

        assertThat(cluster.deletedKeys).map(PartitionKey::getJobId).containsOnly(HOLDING_JOB_ID);
    }

    @Test
    void resumesTheEvictedJobIfTheDisksWereFullBrieflyAfterTheEviction() {
        startJobs(1, 0);
        failLeases(Map.of(HOLDING_JOB_ID, fullDisk, BLOCKED_JOB_ID, fullDisk), 70);

        failLeases(Map.of(HOLDING_JOB_ID, denial), 600);

        assertThat(cluster.leases).anyMatch(lease -> getJobId(lease) == BLOCKED_JOB_ID);
    }

    private boolean isHoldingJobSuspended() {
        return cluster.createReport().getStallReason().contains("disks are too small");
    }

    private static long getJobId(Lease lease) {
        return lease.task().getKey().getJobId();
    }

    private Lease getBlockedJobLease() {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getKey().getJobId() == BLOCKED_JOB_ID)
                .findFirst()
                .orElseThrow();
    }
}
