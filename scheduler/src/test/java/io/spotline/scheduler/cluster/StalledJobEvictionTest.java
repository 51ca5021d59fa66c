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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("The scheduler assumes that an ending job releases its data soon")
    void evictsAJobWhoseCancellationIsPending() {
        startJobs(1, 1);
        cluster.deliverEvent(new SchedulerEvent.CancellationPending(HOLDING_JOB_ID));

        failLeases(Map.of(BLOCKED_JOB_ID, fullDisk), 150);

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
    @ExpectedToFail("An evicted job stays suspended while the other job runs, at any priority")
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

    private Lease getBlockedJobLease() {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getKey().getJobId() == BLOCKED_JOB_ID)
                .findFirst()
                .orElseThrow();
    }
}
