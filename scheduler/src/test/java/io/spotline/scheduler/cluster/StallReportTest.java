package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unfinished job without progress is reported as stalled, with the reason. */
class StallReportTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    private void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.advanceTime(1_000_000);
        }
    }

    private void assertStalled(String expectedReason) {
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);
        assertThat(cluster.createReport().getStallReason()).contains(expectedReason);
    }

    private void assertRunning() {
        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.RUNNING);
    }

    @Test
    void reportsALongTaskAsRunning() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.startTask(cluster.leases.getFirst());

        advanceSeconds(600);

        assertRunning();
    }

    @Test
    void reportsTheFailingRebuildOfAnOutputPart() {
        cluster.decidesCommits = false;
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(2);
        cluster.rejectCommit("", 0);

        cluster.failEveryLease(
                ScriptedCluster.createFailure(FailureKind.FAILURE_KIND_STORE, "status 500"), 30);

        assertStalled("status 500");
    }

    @Test
    void reportsTheWaitForSlotsOfAnotherJobUntilATaskRuns() {
        cluster.addWorker(1, 1);
        cluster.priority = 1;
        cluster.submitChain(8, 2, 4, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.startTask(cluster.leases.getFirst());
        cluster.priority = 0;
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);

        advanceSeconds(62);
        assertStalled("other jobs use the slots");

        cluster.finishStagesBefore(1);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        assertRunning();
    }

    @Test
    void countsNoAdoptedAttemptWithoutASlotAsProgress() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        TaskSpec task = cluster.leases.getFirst().task();
        cluster.replaceLeader();
        cluster.registerWorker(
                cluster.createRegistration(1, 1)
                        .addTasks(
                                RunningTask.newBuilder()
                                        .setAttemptId(task.getAttemptId())
                                        .setKey(task.getKey())
                                        .setInputsFetched(true)));

        advanceSeconds(65);

        assertStalled("no progress");
    }

    @Test
    void reportsThatTheOnlyLargeWorkerLacksTheStore() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 4);
        cluster.reportEvent(2, WorkerEvent.newBuilder().setStoreReachable(false));
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);

        advanceSeconds(5);
        assertStalled("do not reach the store");

        cluster.reportEvent(2, WorkerEvent.newBuilder().setStoreReachable(true));
        assertRunning();
    }

    /** A worker repeats a failing request for 45 s before it fails the attempt. */
    @Test
    void reportsFailingRequestsOfTheJobFromTheFirstFailureUntilAResult() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 20, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        advanceSeconds(45);

        for (int round = 0; round < 3; round++) {
            List.copyOf(cluster.leases)
                    .forEach(
                            lease ->
                                    cluster.failTask(
                                            lease, FailureKind.FAILURE_KIND_STORE, "status 500"));
            for (int count = 0; count < 3; count++) {
                advanceSeconds(15);
                assertStalled("status 500");
            }
        }

        cluster.finishTask(1);
        advanceSeconds(30);
        assertRunning();
    }

    @Test
    void reportsTasksWithoutARecordForTheIdleTimeout() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        ScriptedCluster.Lease lease = cluster.leases.getFirst();
        cluster.startTask(lease);

        advanceSeconds(32 * 60);
        assertStalled("consumed or emitted a record for 1800 s");

        cluster.reportEvent(
                1, WorkerEvent.newBuilder().setActiveAttemptId(lease.task().getAttemptId()));
        assertRunning();
    }

    @ParameterizedTest(name = "hasResult={0}")
    @ValueSource(booleans = {false, true})
    void staysStalledAfterFailuresUntilAResultOrALongAttempt(boolean hasResult) {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 20, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.failEveryLease(
                ScriptedCluster.createFailure(
                                FailureKind.FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                        .setExceedsDiskBudget(true),
                30);
        assertStalled("diskBudgetBytes");

        cluster.addWorker(2, 8);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        advanceSeconds(1);
        assertStalled("diskBudgetBytes");

        if (hasResult) {
            cluster.finishTask(1);
        } else {
            advanceSeconds(5);
        }
        assertRunning();
    }
}
