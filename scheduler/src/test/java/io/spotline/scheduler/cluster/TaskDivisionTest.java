package io.spotline.scheduler.cluster;

import static io.spotline.plan.Positions.END;
import static io.spotline.plan.Positions.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputDigests;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with one task of 100 records, split at 50 between a head and a helper. */
class TaskDivisionTest {
    private static final long PIECE_ID = -1;
    private static final long PIECE_MICROS = 5_000_000;
    private static final PositionRange HEAD_RANGE = createRange(0, 50);
    private static final PositionRange HELPER_RANGE = createRange(50, END);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private Lease head;
    private Lease helper;

    @BeforeEach
    void splitTask() {
        head = startLongTask(cluster);
        reportSplit(HELPER_RANGE);
        helper = cluster.leases.getLast();
        cluster.startTask(helper);
    }

    private void reportSplit(PositionRange releasedRange) {
        AttemptSplit.Builder split =
                AttemptSplit.newBuilder()
                        .setAttemptId(head.task().getAttemptId())
                        .setKey(head.task().getKey());
        split.addRangesBuilder().setRange(releasedRange).setEstimatedMicros(PIECE_MICROS);
        cluster.reportEvent(head.workerId(), WorkerEvent.newBuilder().setSplit(split));
    }

    private static Lease startLongTask(ScriptedCluster cluster) {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        Lease head = cluster.leases.getLast();
        cluster.startTask(head);
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.setProgress(
                AttemptProgress.newBuilder()
                        .setAttemptId(head.task().getAttemptId())
                        .setRemainingMicros(10_000_000)
                        .setDivisibleCount(99)
                        .setPositionCount(100));
        cluster.reportEvent(head.workerId(), event);
        cluster.advanceTime(300_000);
        return head;
    }

    private PartitionInfo createPiece(long pieceId, PositionRange range) {
        return PartitionInfo.newBuilder()
                .setKey(head.task().getKey().toBuilder().setPieceId(pieceId))
                .setPieceRange(range)
                .setComputeMicros(PIECE_MICROS)
                .build();
    }

    private PartitionInfo finishPiece(Lease lease, long pieceId) {
        return finishPiece(lease, pieceId, 0, 0);
    }

    private PartitionInfo finishPiece(
            Lease lease, long pieceId, long digestBeforeFirst, long digestBeforeEnd) {
        PartitionInfo piece =
                createPiece(pieceId, lease.task().getRange()).toBuilder()
                        .setInputDigests(
                                InputDigests.newBuilder()
                                        .setBeforeFirst(digestBeforeFirst)
                                        .setBeforeEnd(digestBeforeEnd))
                        .build();
        cluster.leases.remove(lease);
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskSucceededBuilder()
                .setAttemptId(lease.task().getAttemptId())
                .setPartition(piece);
        cluster.reportEvent(lease.workerId(), event);
        return piece;
    }

    private void finishHeadRange() {
        cluster.reportEvent(
                head.workerId(),
                WorkerEvent.newBuilder().setAwaitingPiecesAttemptId(head.task().getAttemptId()));
    }

    private void assertLatestPieces(Lease reader, long firstPosition, Long... expectedIds) {
        AttemptPieces message = cluster.attemptPieces.getLast();
        assertThat(message.getAttemptId()).isEqualTo(reader.task().getAttemptId());
        assertThat(message.getFirstPosition()).isEqualTo(firstPosition);
        assertThat(message.getPieces().getPieceIdsList()).containsExactly(expectedIds);
        assertThat(message.getComputeMicros()).isEqualTo(expectedIds.length * PIECE_MICROS);
    }

    @Test
    void dividesATaskWhileAnotherJobRunsInADedicatedJvm() {
        long dedicatedJobId = 99;
        ScriptedCluster mixedCluster = new ScriptedCluster();
        mixedCluster.submitChain(
                dedicatedJobId, 2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        // With an idle worker of its own, the dedicated job takes no further one.
        for (long workerId = 3; workerId <= 4; workerId++) {
            mixedCluster.registerWorker(
                    mixedCluster.createRegistration(workerId, 1).setJvmOwnerJobId(dedicatedJobId));
        }
        mixedCluster.startTask(mixedCluster.leases.getFirst());

        startLongTask(mixedCluster);

        assertThat(mixedCluster.splitRequests).anyMatch(request -> request.getPartCount() > 0);
    }

    @Test
    void sharesTaskWithIdleSlotAndDeletesPiecesAfterwards() {
        SplitRequest request = cluster.splitRequests.getFirst();
        assertThat(request.getAttemptId()).isEqualTo(head.task().getAttemptId());
        assertThat(request.getKeptFraction()).isBetween(0.4, 0.6);
        assertThat(helper.workerId()).isNotEqualTo(head.workerId());
        assertThat(helper.task().getRange()).isEqualTo(HELPER_RANGE);
        assertThat(helper.task().getPositionCount()).isEqualTo(100);

        PartitionInfo piece = finishPiece(helper, PIECE_ID);
        finishHeadRange();
        assertLatestPieces(head, 50, PIECE_ID);
        assertThat(cluster.deletedKeys).isEmpty();
        cluster.finishTask(head, 1);

        assertThat(cluster.deletedKeys).containsExactly(piece.getKey());
        assertThat(cluster.leases).map(Lease::getStageIndex).containsExactly(1);
        assertThat(cluster.createReport().getSplitCount()).isEqualTo(1);
        assertThat(cluster.createReport().getRecomputedSeconds()).isZero();
    }

    @Test
    void replacesPiecesAfterALaterSplit() {
        finishPiece(helper, PIECE_ID);

        reportSplit(createRange(30, 50));
        finishPiece(cluster.leases.getLast(), -2);

        assertLatestPieces(head, 30, -2L, PIECE_ID);
    }

    @Test
    void namesALaterCopyOfAPieceToTheHead() {
        PartitionInfo piece = finishPiece(helper, PIECE_ID);
        finishHeadRange();

        cluster.registerWorker(cluster.createRegistration(3, 1).addPartitions(piece));

        assertLatestPieces(head, 50, PIECE_ID);
        assertThat(cluster.attemptPieces.getLast().getPieces().getPeersList())
                .extracting(Peer::getWorkerId)
                .containsExactly(helper.workerId(), 3L);
    }

    @Test
    void repeatsOnlyTheUnstoredRangeOfALostHelper() {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getPieceStoredBuilder()
                .setAttemptId(helper.task().getAttemptId())
                .setPiece(createPiece(PIECE_ID, createRange(50, 70)));
        cluster.reportEvent(helper.workerId(), event);
        event.getTransferFinishedBuilder().setPartition(createPiece(PIECE_ID, createRange(50, 70)));
        cluster.reportEvent(head.workerId(), event);
        finishHeadRange();

        cluster.removeWorker(helper.workerId());

        Lease retry = cluster.leases.getLast();
        assertThat(cluster.leases).containsExactly(head, retry);
        assertThat(retry.task().getRange()).isEqualTo(createRange(70, END));
        finishPiece(retry, -2);
        assertLatestPieces(head, 50, PIECE_ID, -2L);
    }

    @Test
    void recomputesAPieceThatWasLostWithItsHolder() {
        finishPiece(helper, PIECE_ID);
        finishHeadRange();

        cluster.removeWorker(helper.workerId());

        assertThat(cluster.leases.getLast().task().getRange()).isEqualTo(HELPER_RANGE);
        finishPiece(cluster.leases.getLast(), -2);
        assertLatestPieces(head, 50, -2L);
    }

    @Test
    void newHeadReadsThePiecesOfALostHead() {
        finishPiece(helper, PIECE_ID);

        cluster.removeWorker(head.workerId());

        assertThat(cluster.leases)
                .map(lease -> lease.task().getRange())
                .containsExactly(HEAD_RANGE);
        assertLatestPieces(cluster.leases.getFirst(), 50, PIECE_ID);
    }

    @Test
    void newLeaderAdoptsPiecesAndAWaitingHead() {
        PartitionInfo piece = finishPiece(helper, PIECE_ID);
        cluster.replaceLeader();
        cluster.attemptPieces.clear();

        Registration.Builder registration = cluster.createRegistration(head.workerId(), 1);
        registration
                .addTasksBuilder()
                .setAttemptId(head.task().getAttemptId())
                .setKey(head.task().getKey())
                .setInputsFetched(true)
                .setRange(HEAD_RANGE)
                .setAwaitsPieces(true);
        cluster.registerWorker(registration);
        cluster.registerWorker(
                cluster.createRegistration(helper.workerId(), 1).addPartitions(piece));
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.leases).isEmpty();
        assertLatestPieces(head, 50, PIECE_ID);
    }

    @Test
    void runsAnIndivisibleTaskAsOneAttempt() {
        cluster.failTask(helper, FailureKind.FAILURE_KIND_INDIVISIBLE, "no encoding");

        assertThat(cluster.leases)
                .doesNotContain(head)
                .map(lease -> lease.task().hasRange())
                .containsExactly(false);
    }

    @Test
    void sendsTheHeadTheInputDigestOfAgreeingPieces() {
        finishPiece(helper, PIECE_ID, 50, 100);
        reportSplit(createRange(30, 50));
        finishPiece(cluster.leases.getLast(), -2, 30, 50);

        assertLatestPieces(head, 30, -2L, PIECE_ID);
        assertThat(cluster.attemptPieces.getLast().getFirstInputDigest()).isEqualTo(30);
    }

    @Test
    void discardsAdjacentPiecesWithDifferentInputDigests() {
        PartitionInfo lastPiece = finishPiece(helper, PIECE_ID, 50, 100);
        reportSplit(createRange(30, 50));
        cluster.attemptPieces.clear();
        PartitionInfo middlePiece = finishPiece(cluster.leases.getLast(), -2, 30, 51);

        assertThat(cluster.attemptPieces).isEmpty();
        assertThat(cluster.deletedKeys)
                .containsExactlyInAnyOrder(lastPiece.getKey(), middlePiece.getKey());
        assertThat(cluster.leases)
                .doesNotContain(head)
                .map(lease -> lease.task().hasRange())
                .containsExactly(false);
    }

    @Test
    void runsUndividedAfterTheHeadReportsAnInputMismatch() {
        PartitionInfo piece = finishPiece(helper, PIECE_ID, 50, 100);
        cluster.failTask(head, FailureKind.FAILURE_KIND_INDIVISIBLE, "");

        assertThat(cluster.deletedKeys).containsExactly(piece.getKey());
        assertThat(cluster.leases).map(lease -> lease.task().hasRange()).containsExactly(false);
    }

    @Test
    void keepsTheFirstOfTwoResultsWithDifferentDigests() {
        finishPiece(helper, PIECE_ID);
        cluster.advanceTime(200_000_000);
        Lease duplicate = cluster.leases.getLast();
        cluster.finishTask(head, 1);
        cluster.deletedKeys.clear();

        cluster.finishTask(duplicate, 2);

        assertThat(duplicate.workerId()).isNotEqualTo(head.workerId());
        assertThat(cluster.deletedKeys).containsExactly(head.task().getKey());
        assertThat(cluster.leases).map(Lease::getStageIndex).containsExactly(1);
    }

    @Test
    void runsUndividedOnceThePiecesNeedTooMuchDiskSpace() {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        PartitionInfo piece =
                createPiece(PIECE_ID, createRange(50, 70)).toBuilder()
                        .setStoredBytes(Long.MAX_VALUE / 2)
                        .build();
        event.getPieceStoredBuilder().setAttemptId(helper.task().getAttemptId()).setPiece(piece);
        cluster.reportEvent(helper.workerId(), event);

        assertThat(cluster.deletedKeys).containsExactly(piece.getKey());
        assertThat(cluster.leases).map(lease -> lease.task().hasRange()).containsExactly(false);
    }

    @Test
    void runsUndividedBeforeAFullDiskFailsTheJob() {
        PartitionInfo piece = finishPiece(helper, PIECE_ID);
        TaskFailed.Builder failure =
                ScriptedCluster.createFailure(
                                FailureKind.FAILURE_KIND_WORKER, "exceeds diskBudgetBytes")
                        .setExceedsDiskBudget(true);

        for (int second = 0; second < 300 && cluster.deletedKeys.isEmpty(); second++) {
            cluster.failEveryLease(failure, 1);
        }
        cluster.advanceTime(10_000_000);

        assertThat(cluster.findFailure()).isEmpty();
        assertThat(cluster.deletedKeys).containsExactly(piece.getKey());
        assertThat(cluster.leases).map(lease -> lease.task().hasRange()).containsExactly(false);
        cluster.failEveryLease(failure, 300);
        assertThat(cluster.findFailure()).isPresent();
    }

    @Test
    void runsUndividedAfterAnAttemptRunsOutOfHeap() {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskFailedBuilder()
                .setAttemptId(helper.task().getAttemptId())
                .setOutOfMemory(true);
        cluster.leases.remove(helper);
        cluster.reportEvent(helper.workerId(), event);

        assertThat(cluster.leases).map(lease -> lease.task().hasRange()).containsExactly(false);
    }

    @Test
    void cancelsAHangingHeadOnceItsDuplicateWaitsForPieces() {
        finishPiece(helper, PIECE_ID);
        cluster.advanceTime(200_000_000);
        Lease original = head;
        head = cluster.leases.getLast();
        assertThat(cluster.leases).containsExactly(original, head);

        finishHeadRange();

        assertThat(cluster.leases).containsExactly(head);
    }

    @Test
    void freesASlotWhenTheRangesOfAStagesFirstTaskHangInAllSlots() {
        cluster.submitChain(
                ScriptedCluster.JOB_ID + 1, 2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);

        cluster.advanceTime(100_000_000);
        assertThat(cluster.leases).contains(head, helper);
        cluster.advanceTime(30_000_000);

        assertThat(cluster.leases).contains(head).doesNotContain(helper);
    }

    @Test
    void keepsInactiveRangesOfAStagesFirstTaskWhileNoTaskWaits() {
        cluster.advanceTime(200_000_000);
        cluster.advanceTime(200_000_000);

        assertThat(cluster.leases).containsExactly(head, helper);
    }

    @Test
    void duplicatesAHangingHelperOfTheOnlyTask() {
        finishHeadRange();

        cluster.advanceTime(200_000_000);

        assertThat(cluster.leases)
                .filteredOn(lease -> lease.task().getRange().equals(HELPER_RANGE))
                .map(Lease::workerId)
                .containsExactlyInAnyOrder(1L, 2L);
    }
}
