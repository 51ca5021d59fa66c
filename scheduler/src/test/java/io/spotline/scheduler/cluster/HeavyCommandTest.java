package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_NARROW;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.StageReport;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leases of stages whose commands state cores or memory. */
class HeavyCommandTest {
    private static final long GIB = 1 << 30;
    private static final long OTHER_JOB_ID = 8;
    private static final long SECOND_MICROS = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void leasesOnlyAsManyTasksAsFitInMemory() {
        addWorker(1, 8, 16);
        addWorker(2, 8, 30);
        submitHeavyJob(ScriptedCluster.JOB_ID, 8, 1, 12);

        assertThat(cluster.leases)
                .extracting(Lease::workerId)
                .containsExactlyInAnyOrder(1L, 2L, 2L);
    }

    @Test
    void retriesAKilledCommandWithTwiceItsPeakAlsoUnderTheNextLeader() {
        addWorker(1, 8, 32);
        submitHeavyJob(ScriptedCluster.JOB_ID, 8, 1, 0);
        assertThat(cluster.leases).hasSize(8);

        List.copyOf(cluster.leases).forEach(lease -> killForMemory(lease, 6));

        assertThat(cluster.leases)
                .extracting(lease -> lease.task().getCommandMemoryBytes() >> 30)
                .containsExactly(12L, 12L, 12L);
        cluster.advanceTime(2 * SECOND_MICROS);
        cluster.replaceLeader();
        addWorker(2, 8, 12);
        cluster.advanceTime(10 * SECOND_MICROS);
        assertThat(cluster.leases).hasSize(2);
        StageReport stage = cluster.createReport().getStages(0);
        assertThat(stage.getCommandMemoryBytes()).isEqualTo((double) (12L << 30));
        assertThat(stage.getCommands(0).getMemoryKillCount()).isEqualTo(8);
    }

    @Test
    void failsTheJobOnceAKilledCommandHadAWholeWorker() {
        addWorker(1, 8, 32);
        submitHeavyJob(ScriptedCluster.JOB_ID, 1, 1, 0);

        List<Long> reservations = new ArrayList<>();
        for (int step = 0; step < 100 && cluster.findFailure().isEmpty(); step++) {
            for (Lease lease : List.copyOf(cluster.leases)) {
                reservations.add(lease.task().getCommandMemoryBytes() >> 30);
                killForMemory(lease, 1);
            }
            cluster.advanceTime(SECOND_MICROS);
        }

        assertThat(reservations).containsExactly(0L, 2L, 8L, 16L, 32L, 32L, 32L);
        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("killed");
    }

    private void killForMemory(Lease lease, long peakGibibytes) {
        cluster.failTask(
                lease,
                ScriptedCluster.createFailure(FailureKind.FAILURE_KIND_TASK, "killed")
                        .addCommands(
                                CommandUsage.newBuilder()
                                        .setPeakMemoryBytes((double) (peakGibibytes << 30))
                                        .setMemoryKillCount(1)));
    }

    @Test
    void leasesOnlyAsManyTasksAsFitInCores() {
        addWorker(1, 8, 0);
        addWorker(2, 2, 0);
        submitHeavyJob(ScriptedCluster.JOB_ID, 4, 3, 0);

        assertThat(cluster.leases).extracting(Lease::workerId).containsExactly(1L, 1L);
    }

    @Test
    void queuesOneTaskBehindThoseThatFit() {
        addWorker(1, 8, 16);
        submitHeavyJob(ScriptedCluster.JOB_ID, 100, 1, 12);

        assertThat(cluster.leases).hasSize(2);
    }

    @Test
    void givesRemainingSlotsToOrdinaryTasks() {
        addWorker(1, 8, 16);
        submitHeavyJob(ScriptedCluster.JOB_ID, 100, 1, 12);
        submitOrdinaryJob(OTHER_JOB_ID, 100);

        assertThat(listLeases(OTHER_JOB_ID)).hasSize(10);
    }

    @Test
    void leasesLargeCommandBesideEndlessSmallOnes() {
        addWorker(1, 8, 16);
        submitHeavyJob(OTHER_JOB_ID, 1000, 1, 2);
        submitHeavyJob(ScriptedCluster.JOB_ID, 1, 8, 16);
        cluster.finishTask(listLeases(OTHER_JOB_ID).getFirst(), 1);

        assertThat(listLeases(ScriptedCluster.JOB_ID)).hasSize(1);
        cluster.finishTask(listLeases(OTHER_JOB_ID).getFirst(), 1);
        assertThat(listLeases(OTHER_JOB_ID)).as("no small command overtakes it").hasSize(7);
    }

    @Test
    void leasesRebuildToWorkerThatCommandAndQueueFill() {
        addWorker(1, 1, 0);
        cluster.submitChain(2, 1, INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.finishTask(1);
        addWorker(2, 4, 0);
        submitHeavyJob(OTHER_JOB_ID, 100, 4, 0);
        submitOrdinaryJob(OTHER_JOB_ID + 1, 100);
        cluster.removeWorker(1);

        assertThat(listLeases(ScriptedCluster.JOB_ID))
                .extracting(Lease::getStageIndex)
                .containsExactly(0);
    }

    @Test
    void failsJobWhoseLaterCommandFitsOnNoWorker() {
        addWorker(1, 8, 11);
        cluster.resourcesByStageIndex.put(1, createResources(4, 12));
        cluster.submitChain(2, 1, INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.advanceTime(4 * SECOND_MICROS);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains(
                        "stage 1 (s1) needs 4 cores and 12288 MiB",
                        "offer 8 cores and 11264 MiB",
                        "--command-memory");
    }

    @Test
    void stallsUntilRevokedLargeWorkerIsReplaced() {
        addWorker(1, 8, 0);
        addWorker(2, 1, 0);
        submitHeavyJob(ScriptedCluster.JOB_ID, 1, 8, 0);
        cluster.removeWorker(1);
        cluster.advanceTime(600 * SECOND_MICROS);

        assertThat(cluster.createReport().getStallReason()).contains("needs 8 cores");
        addWorker(3, 8, 0);
        cluster.finishStagesBefore(2);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void failsAfterThreeErrorsOnOnlyLargeWorker() {
        addWorker(1, 8, 0);
        addWorker(2, 1, 0);
        submitHeavyJob(ScriptedCluster.JOB_ID, 1, 8, 0);
        for (int count = 0; count < 3; count++) {
            cluster.failTask(cluster.leases.getFirst(), FailureKind.FAILURE_KIND_TASK, "status 1");
            cluster.advanceTime(SECOND_MICROS);
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage()).isEqualTo("status 1");
    }

    @Test
    void countsEveryCoreInComputeTimeAndFleetSize() {
        addWorker(1, 4, 0);
        submitHeavyJob(ScriptedCluster.JOB_ID, 10, 4, 0);
        cluster.startTask(cluster.leases.getFirst());
        cluster.advanceTime(10 * SECOND_MICROS);

        assertThat(cluster.createReport().getComputeSeconds()).isBetween(40.0, 40.1);
        assertThat(cluster.getUsableWorkerCount()).isEqualTo(10);
    }

    @Test
    void splitsTaskOnlyForRoomThatHoldsItsCommand() {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        addWorker(1, 8, 16);
        addWorker(2, 8, 16);
        addWorker(3, 8, 1);
        submitHeavyJob(ScriptedCluster.JOB_ID, 1, 1, 12);
        Lease lease = cluster.leases.getFirst();
        cluster.startTask(lease);
        cluster.advanceTime(SECOND_MICROS / 2);
        cluster.splitRequests.clear();
        AttemptProgress.Builder progress =
                AttemptProgress.newBuilder()
                        .setAttemptId(lease.task().getAttemptId())
                        .setRemainingMicros(100 * SECOND_MICROS)
                        .setDivisibleCount(99)
                        .setPositionCount(100);
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setSplit(
                                AttemptSplit.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setKey(lease.task().getKey())
                                        .setProgress(progress)));
        cluster.advanceTime(SECOND_MICROS / 2);

        assertThat(cluster.splitRequests).extracting(SplitRequest::getPartCount).containsExactly(1);
    }

    private void addWorker(long workerId, int slotCount, long commandMemoryGib) {
        cluster.registerWorker(
                cluster.createRegistration(workerId, slotCount)
                        .setCommandMemoryBytes(commandMemoryGib * GIB));
    }

    private void submitHeavyJob(long jobId, int taskCount, int coreCount, long memoryGib) {
        cluster.resourcesByStageIndex.put(0, createResources(coreCount, memoryGib));
        submitOrdinaryJob(jobId, taskCount);
        cluster.resourcesByStageIndex.clear();
    }

    private void submitOrdinaryJob(long jobId, int taskCount) {
        cluster.submitChain(jobId, 2, taskCount, INPUT_KIND_NARROW, PolicyKind.LINEAGE);
    }

    private static CommandResources createResources(int coreCount, long memoryGib) {
        return CommandResources.newBuilder()
                .setCoreCount(coreCount)
                .setMemoryBytes(memoryGib * GIB)
                .build();
    }

    private List<Lease> listLeases(long jobId) {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getKey().getJobId() == jobId)
                .toList();
    }
}
