package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_STORE;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailureHandlingTest {
    private static final long ARRIVAL_TIMEOUT_MICROS = 480_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void startJob(int workerCount, int taskCount) {
        for (long workerId = 1; workerId <= workerCount; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, taskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILURE_KIND_TASK", "FAILURE_KIND_WORKER", "FAILURE_KIND_STORE"})
    void completesJobAndNamesWorkersThatFailEveryTask(FailureKind kind) {
        startJob(6, 40);

        for (int step = 0; step < 10_000 && !cluster.isCommitDecided(); step++) {
            for (Lease lease : List.copyOf(cluster.leases)) {
                if (lease.workerId() <= 3) {
                    cluster.failTask(lease, kind, "bwa: not found");
                }
            }
            // The healthy workers are much slower than the broken ones.
            cluster.advanceTime(10_000);
            if (step % 10 == 0 && cluster.leases.stream().anyMatch(l -> l.workerId() > 3)) {
                cluster.leases.stream()
                        .filter(lease -> lease.workerId() > 3)
                        .findFirst()
                        .ifPresent(lease -> cluster.finishTask(lease, 1));
            }
        }

        assertThat(cluster.isCommitDecided()).isTrue();
        assertThat(cluster.createWorkerStatuses())
                .extracting(WorkerStatus::getQuarantineReason)
                .map(reason -> reason.contains("bwa: not found"))
                .containsExactly(true, true, true, false, false, false);
    }

    @Test
    void failsJobAfterTaskFaultsOnThreeWorkers() {
        startJob(5, 1);
        List<Long> workerIds = new ArrayList<>();

        while (cluster.findFailure().isEmpty()) {
            workerIds.add(cluster.leases.getFirst().workerId());
            cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bad record");
        }

        assertThat(workerIds).hasSize(3).doesNotHaveDuplicates();
        assertThat(cluster.findFailure().orElseThrow().getMessage()).isEqualTo("bad record");
    }

    @Test
    void repeatedTaskFaultsOnOneWorkerDoNotFailTheJob() {
        startJob(3, 1);

        // The store's failures make the healthy workers as suspect as the broken one.
        for (int step = 0; step < 12; step++) {
            Lease lease = cluster.leases.getFirst();
            cluster.failTask(
                    lease,
                    lease.workerId() == 1 ? FAILURE_KIND_TASK : FailureKind.FAILURE_KIND_STORE,
                    "failure");
            cluster.advanceTime(10_000_000);
            assertThat(cluster.findFailure()).isEmpty();
        }
    }

    @Test
    void duplicatesHangingAttemptAgainAfterItsDuplicateHasFailed() {
        startJob(2, 1);
        Lease original = cluster.leases.getFirst();
        cluster.startTask(original);
        cluster.advanceTime(200_000_000);

        cluster.failTask(cluster.leases.getLast(), FailureKind.FAILURE_KIND_PREEMPTED, "full");
        cluster.advanceTime(20_000_000);

        assertThat(cluster.leases).hasSize(2).contains(original);
    }

    @Test
    void retriesOnAWorkerThatHasFailedIfTheOthersHang() {
        startJob(3, 4);
        cluster.finishTask(1);
        List<Lease> hangingLeases = List.copyOf(cluster.leases).subList(0, 2);
        hangingLeases.forEach(cluster::startTask);
        cluster.failTask(cluster.leases.getLast(), FAILURE_KIND_WORKER, "disk full");

        // The disk is full for 5 s, so the duplicates also prefer the other hanging worker.
        for (int second = 0; second < 100 && !cluster.isCommitDecided(); second++) {
            cluster.advanceTime(1_000_000);
            for (Lease lease : List.copyOf(cluster.leases)) {
                boolean hasFreeSlot =
                        hangingLeases.stream()
                                .filter(cluster.leases::contains)
                                .noneMatch(hanging -> hanging.workerId() == lease.workerId());
                if (hasFreeSlot && cluster.leases.contains(lease)) {
                    if (second < 5) {
                        cluster.failTask(lease, FAILURE_KIND_WORKER, "disk full");
                    } else {
                        cluster.finishTask(lease, 1);
                    }
                }
            }
        }

        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void retriesOnAWorkerThatHasFailedIfTheOthersHangBeforeTheFirstResult() {
        startJob(3, 3);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        Lease failedLease = cluster.leases.getLast();
        cluster.advanceTime(40_000_000);

        cluster.failTask(failedLease, FAILURE_KIND_WORKER, "disk full");
        cluster.advanceTime(1_000_000);

        assertThat(cluster.leases).map(Lease::workerId).containsExactlyInAnyOrder(1L, 2L, 3L);
    }

    @Test
    void completesJobWhoseHangingAttemptsHoldEverySlot() {
        startJob(2, 6);
        cluster.finishTask(1);
        List<Lease> hangingLeases = List.of(findFirstLease(1), findFirstLease(2));
        hangingLeases.forEach(cluster::startTask);

        for (int second = 0; second < 100 && !cluster.isCommitDecided(); second++) {
            cluster.advanceTime(1_000_000);
            for (Lease lease : List.copyOf(cluster.leases)) {
                boolean hasFreeSlot =
                        hangingLeases.stream()
                                .filter(cluster.leases::contains)
                                .noneMatch(hanging -> hanging.workerId() == lease.workerId());
                if (hasFreeSlot && cluster.leases.contains(lease)) {
                    cluster.finishTask(lease, 1);
                }
            }
        }

        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void keepsSilentAttemptsWhileNoTaskWaits() {
        assertSilentAttemptsContinue(3);
    }

    @Test
    @ExpectedToFail("A silent command sends the same events as one that hangs")
    void keepsSilentAttemptsWhileATaskWaits() {
        assertSilentAttemptsContinue(6);
    }

    private void assertSilentAttemptsContinue(int taskCount) {
        startJob(2, taskCount);
        cluster.finishTask(1);
        List<Lease> silentLeases = List.of(findFirstLease(1), findFirstLease(2));
        silentLeases.forEach(cluster::startTask);

        for (int second = 0; second < 50; second++) {
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.leases).containsAll(silentLeases);
    }

    @Test
    void replacesAHangingDuplicateAndKeepsTheOriginal() {
        startJob(2, 2);
        cluster.finishTask(1);
        Lease original = cluster.leases.getFirst();
        cluster.startTask(original);
        cluster.advanceTime(1_000_000);
        Lease duplicate = cluster.leases.getLast();
        cluster.startTask(duplicate);

        for (int second = 0; second < 33; second++) {
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.leases).hasSize(2).contains(original).doesNotContain(duplicate);
    }

    @Test
    void keepsASilentAttemptWhileItsDuplicateFetchesOnAnIdleWorker() {
        startJob(2, 2);
        cluster.finishTask(1);
        Lease original = cluster.leases.getFirst();
        cluster.startTask(original);

        for (int second = 0; second < 50; second++) {
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.leases).hasSize(2).contains(original);
    }

    @Test
    void keepsLongAttemptsThatEmitSteadily() {
        startJob(2, 6);
        cluster.finishTask(1);
        List<Lease> longLeases = List.of(findFirstLease(1), findFirstLease(2));
        longLeases.forEach(cluster::startTask);

        for (int second = 0; second < 600; second += 5) {
            cluster.advanceTime(5_000_000);
            for (Lease lease : longLeases) {
                cluster.reportEvent(
                        lease.workerId(),
                        WorkerEvent.newBuilder().setActiveAttemptId(lease.task().getAttemptId()));
            }
        }

        assertThat(cluster.leases).containsAll(longLeases);
    }

    @Test
    void keepsTheOnlyAttemptOfALongLastTask() {
        startJob(1, 2);
        cluster.finishTask(1);
        Lease longLease = findFirstLease(1);
        cluster.startTask(longLease);

        cluster.advanceTime(1_000_000_000);

        assertThat(cluster.leases).containsExactly(longLease);
    }

    private Lease findFirstLease(long workerId) {
        return cluster.leases.stream()
                .filter(lease -> lease.workerId() == workerId)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void movesAnAttemptThatCannotStartBesideAHangingOne() {
        cluster.addWorker(1, 2);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        // An isolated attempt waits like this, although its worker has a free slot.
        Lease waitingLease = cluster.leases.getLast();
        cluster.startTask(cluster.leases.getFirst());
        cluster.addWorker(2, 1);

        cluster.advanceTime(40_000_000);

        assertThat(cluster.leases).map(Lease::workerId).containsExactly(1L, 2L);
        assertThat(cluster.leases.getLast().task().getKey())
                .isEqualTo(waitingLease.task().getKey());
    }

    @Test
    void waitsForReplacementsBeforeTheLastWorkerFailsTheJob() {
        startJob(2, 1);
        cluster.removeWorker(2);

        for (int step = 0; step < 4; step++) {
            cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");
            cluster.advanceTime(1_000_000);
            assertThat(cluster.findFailure()).isEmpty();
        }
        cluster.advanceTime(ARRIVAL_TIMEOUT_MICROS);
        cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");

        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void waitsForReplacementsAfterALossThatFollowsTheFirstFaults() {
        startJob(2, 1);
        cluster.removeWorker(2);
        for (int step = 0; step < 3; step++) {
            cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");
            cluster.advanceTime(4_000_000);
        }
        cluster.addWorker(3, 1);
        cluster.advanceTime(10_000_000);

        cluster.removeWorker(3);
        cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");

        assertThat(cluster.findFailure()).isEmpty();
        cluster.advanceTime(ARRIVAL_TIMEOUT_MICROS);
        cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");
        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void countsARestartedBrokenWorkerOnce() {
        startJob(1, 1);

        for (long workerId = 2; workerId <= 5; workerId++) {
            cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");
            var registration = cluster.createRegistration(workerId, 1);
            registration.getPeerBuilder().setHost("host-1");
            cluster.registerWorker(registration);
            cluster.removeWorker(workerId - 1);
            cluster.advanceTime(1_000_000);

            assertThat(cluster.findFailure()).isEmpty();
        }
    }

    @Test
    void rebuildsTheLostInputOfAHangingAttempt() {
        startJob(1, 1);
        cluster.addWorker(2, 1);
        Lease source = cluster.leases.getFirst();
        cluster.finishTask(1);
        Lease sink = cluster.leases.getFirst();
        cluster.startTask(sink);
        cluster.reportEvent(
                source.workerId(),
                WorkerEvent.newBuilder().setCorruptPartition(source.task().getKey()));
        assertThat(cluster.leases).containsExactly(sink);

        cluster.advanceTime(200_000_000);
        cluster.advanceTime(1_000_000);
        assertThat(cluster.finishTask(1).getStageIndex()).isZero();
        cluster.advanceTime(1_000_000);

        assertThat(cluster.leases).map(Lease::getStageIndex).containsExactly(1, 1);
    }

    @Test
    void stallsThroughStoreOutage() {
        startJob(2, 1);

        cluster.failEveryLease(ScriptedCluster.createFailure(FAILURE_KIND_STORE, "timeout"), 600);

        assertThat(cluster.createReport().getState()).isEqualTo(JobStates.STALLED);
    }

    @Test
    void failsJobWhoseTaskCrashesThreeWorkers() {
        startJob(10, 1);

        for (long newWorkerId = 11; newWorkerId <= 13; newWorkerId++) {
            Lease lease = cluster.leases.getFirst();
            crashWorker(lease.workerId(), newWorkerId, List.of(lease));
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("System.exit(0)", "partition 0 of stage 0");
        assertThat(cluster.findFinalReport().orElseThrow().getRevocationCount()).isZero();
    }

    @Test
    void failsJobThatCrashesTheOnlySurvivorOnceNoReplacementIsExpected() {
        startJob(2, 1);
        cluster.removeWorker(1);

        for (long workerId = 2; workerId < 8; workerId++) {
            assertThat(cluster.findFailure()).isEmpty();
            cluster.advanceTime(ARRIVAL_TIMEOUT_MICROS / 6);
            crashWorker(workerId, workerId + 1, "host-2", List.of(cluster.leases.getFirst()));
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("System.exit(0)");
    }

    @Test
    void isolatesSuspectsOfOneCrashWithoutCountingIt() {
        cluster.addWorker(1, 2);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);

        for (long workerId = 1; workerId <= 5; workerId++) {
            crashWorker(workerId, workerId + 1, List.copyOf(cluster.leases));
        }

        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.leases).hasSize(2).allMatch(lease -> lease.task().getIsolated());
    }

    private void crashWorker(long workerId, long newWorkerId, List<Lease> suspects) {
        crashWorker(workerId, newWorkerId, "host-" + newWorkerId, suspects);
    }

    private void crashWorker(long workerId, long newWorkerId, String host, List<Lease> suspects) {
        ProcessCrash.Builder crash =
                ProcessCrash.newBuilder().setPreviousWorkerId(workerId).setCause("System.exit(0)");
        for (Lease lease : suspects) {
            cluster.startTask(lease);
            crash.addSuspects(
                    RunningTask.newBuilder()
                            .setAttemptId(lease.task().getAttemptId())
                            .setKey(lease.task().getKey()));
        }
        cluster.removeWorker(workerId);
        Registration.Builder registration =
                cluster.createRegistration(newWorkerId, suspects.size()).setCrash(crash);
        registration.getPeerBuilder().setHost(host);
        cluster.registerWorker(registration);
    }

    @Test
    void neverCountsRevocations() {
        startJob(20, 1);

        for (int count = 0; count < 10; count++) {
            cluster.startTask(cluster.leases.getFirst());
            cluster.removeWorker(cluster.leases.getFirst().workerId());
            cluster.advanceTime(4_000_000);
        }

        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.leases).hasSize(1);
    }

    @Test
    void runsEachTaskOnTwoWorkersAndNamesTheOperatorThatDiffers() {
        cluster.verifiesDeterminism = true;
        startJob(3, 1);

        Lease first = cluster.finishTask(1);
        Lease second = cluster.finishTask(1);
        cluster.finishTask(2);
        cluster.finishTask(3);

        assertThat(second.task().getKey()).isEqualTo(first.task().getKey());
        assertThat(second.workerId()).isNotEqualTo(first.workerId());
        assertThat(cluster.findFailure().orElseThrow().getOperatorName()).isEqualTo("operator1");
    }

    @Test
    void copiesPartitionWhoseHolderCannotUploadIt() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.CHECKPOINT_ALL);
        cluster.finishTask(1);

        for (int count = 0; count < 2; count++) {
            Transfer upload = cluster.transfersByWorkerId.get(1L).getLast();
            TransferFinished.Builder result =
                    TransferFinished.newBuilder()
                            .setTransferId(upload.getTransferId())
                            .setKind(upload.getKind())
                            .setOutcome(TransferOutcome.TRANSFER_OUTCOME_FAILED);
            result.getPartitionBuilder().setKey(upload.getKey());
            cluster.reportEvent(1, WorkerEvent.newBuilder().setTransferFinished(result));
            cluster.advanceTime(1_000_000);
        }

        assertThat(cluster.transfersByWorkerId.get(2L))
                .extracting(Transfer::getKind)
                .containsExactly(TransferKind.TRANSFER_KIND_COPY);
    }
}
