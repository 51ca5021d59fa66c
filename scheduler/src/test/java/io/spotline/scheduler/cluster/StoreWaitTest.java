package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Attempts that wait for the store's cap. */
class StoreWaitTest {
    private static final long PART_BYTES = 4_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitChain(int workerCount, int taskCount) {
        for (int workerId = 1; workerId <= workerCount; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, taskCount, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private List<Lease> startSinkTasks(int workerCount, int taskCount) {
        submitChain(workerCount, taskCount);
        cluster.finishStagesBefore(1);
        List<Lease> leases = List.copyOf(cluster.leases);
        leases.forEach(cluster::startTask);
        return leases;
    }

    private void startUpload(Lease lease) {
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setUploadStarted(
                                UploadStarted.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setByteCount(PART_BYTES)));
    }

    private void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.advanceTime(1_000_000);
        }
    }

    @Test
    void duplicatesNoUploadThatSharesTheCap() {
        List<Lease> leases = startSinkTasks(16, 8);
        leases.forEach(this::startUpload);
        advanceSeconds(8);
        cluster.finishTask(leases.getFirst(), 1);
        advanceSeconds(200);

        assertThat(cluster.leases).containsExactlyElementsOf(leases.subList(1, 8));
        assertThat(cluster.createReport().getStallReason()).isEmpty();
    }

    @Test
    void duplicatesAnUploadThatTheCapCannotExplain() {
        List<Lease> leases = startSinkTasks(4, 2);
        leases.forEach(this::startUpload);
        cluster.finishTask(leases.getFirst(), 1);
        advanceSeconds(10);
        assertThat(cluster.leases).hasSize(1);

        advanceSeconds(5);
        assertThat(cluster.leases).hasSize(2);
        Lease duplicate = cluster.leases.getLast();
        cluster.startTask(duplicate);
        startUpload(duplicate);
        assertThat(cluster.leases).hasSize(2);
        cluster.finishTask(duplicate, 1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void cancelsTheDuplicateOfAnAttemptThatStartsItsUpload() {
        List<Lease> leases = startSinkTasks(4, 2);
        cluster.finishTask(leases.getFirst(), 1);
        advanceSeconds(3);
        assertThat(cluster.leases).hasSize(2);

        startUpload(leases.getLast());

        assertThat(cluster.leases).containsExactly(leases.getLast());
    }

    @Test
    void givesTheSlotOfAnUploadToOtherWorkButNotToFurtherUploads() {
        startSinkTasks(1, 8).forEach(this::startUpload);
        List.copyOf(cluster.leases).forEach(this::startUpload);
        assertThat(cluster.leases).hasSize(3);

        cluster.submitChain(8, 2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);

        assertThat(cluster.leases)
                .filteredOn(lease -> lease.task().getKey().getJobId() == 8)
                .hasSize(2);
    }

    @Test
    void reportsAStallWhileTheOnlyUploadingWorkerLacksTheStore() {
        Lease lease = startSinkTasks(2, 1).getFirst();
        startUpload(lease);

        cluster.reportEvent(lease.workerId(), WorkerEvent.newBuilder().setStoreReachable(false));
        advanceSeconds(1);

        assertThat(cluster.createReport().getStallReason()).contains("unreachable");
    }

    @Test
    void adoptsAnUploadWithoutDuplicatingIt() {
        List<Lease> leases = startSinkTasks(2, 1);
        Lease lease = leases.getFirst();
        cluster.replaceLeader();
        Registration.Builder registration =
                cluster.createRegistration(lease.workerId(), 1)
                        .addTasks(
                                RunningTask.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setKey(lease.task().getKey())
                                        .setInputsFetched(true)
                                        .setSlotMicros(1000)
                                        .setUploadBytes(PART_BYTES));
        cluster.registerWorker(registration);
        cluster.addWorker(3 - lease.workerId(), 1);
        advanceSeconds(150);

        assertThat(cluster.leases).isEmpty();
        cluster.finishTask(lease, 1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void duplicatesNoPrefetchThatSharesTheCap() {
        cluster.setS3Source(PART_BYTES);
        submitChain(16, 8);
        List<Lease> leases = List.copyOf(cluster.leases);
        cluster.finishTask(leases.getFirst(), 1);
        advanceSeconds(25);
        assertThat(cluster.leases).containsExactlyElementsOf(leases.subList(1, 8));

        leases.subList(1, 7).forEach(lease -> cluster.finishTask(lease, 1));
        advanceSeconds(2);
        assertThat(cluster.leases).as("the last reader has the cap to itself").hasSize(2);
    }
}
