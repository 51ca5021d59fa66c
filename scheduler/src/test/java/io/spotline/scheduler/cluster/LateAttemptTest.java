package io.spotline.scheduler.cluster;

import static io.spotline.plan.Positions.END;
import static io.spotline.plan.Positions.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stage's last attempt is always about to end, while the other 31 warm workers are idle. */
class LateAttemptTest {
    private static final long TASK_MICROS = 4_000_000;
    private static final long STEP_MICROS = 100_000;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private Lease original;

    @BeforeEach
    void finishOtherTask() {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.computeMicros = TASK_MICROS;
        LongStream.rangeClosed(1, 32).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.advanceTime(30_000_000);
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishTask(1);
        original = cluster.leases.getLast();
        cluster.startTask(original);
    }

    private void reportProgress(Lease lease, long remainingMicros, long stalledMicros) {
        AttemptProgress.Builder progress =
                AttemptProgress.newBuilder()
                        .setAttemptId(lease.task().getAttemptId())
                        .setRemainingMicros(remainingMicros)
                        .setStalledMicros(stalledMicros)
                        .setDivisibleCount(99)
                        .setPositionCount(100);
        cluster.reportEvent(lease.workerId(), WorkerEvent.newBuilder().setProgress(progress));
    }

    /** Returns the newest lease after {@code attempt} has been about to end for that long. */
    private Lease delayAttempt(Lease attempt, long micros) {
        for (long elapsedMicros = 0; elapsedMicros < micros; elapsedMicros += STEP_MICROS) {
            reportProgress(attempt, STEP_MICROS, 0);
            cluster.advanceTime(STEP_MICROS);
        }
        return cluster.leases.getLast();
    }

    /** Returns the started lease of the positions that {@code attempt} releases. */
    private Lease splitAttempt(Lease attempt, long position) {
        cluster.startTask(attempt);
        reportProgress(attempt, TASK_MICROS, 0);
        cluster.advanceTime(3 * STEP_MICROS);
        assertThat(cluster.splitRequests)
                .map(SplitRequest::getAttemptId)
                .contains(attempt.task().getAttemptId());
        AttemptSplit.Builder split =
                AttemptSplit.newBuilder()
                        .setAttemptId(attempt.task().getAttemptId())
                        .setKey(attempt.task().getKey());
        split.addRangesBuilder().setRange(createRange(position, END)).setEstimatedMicros(1_000_000);
        cluster.reportEvent(attempt.workerId(), WorkerEvent.newBuilder().setSplit(split));
        Lease part = cluster.leases.getLast();
        assertThat(part.task().getRange()).isEqualTo(createRange(position, END));
        cluster.startTask(part);
        return part;
    }

    private List<Long> listCancelledIds() {
        return cluster.messagesByWorkerId.values().stream()
                .flatMap(List::stream)
                .map(LeaderMessage::getCancelledAttemptIdsList)
                .flatMap(List::stream)
                .toList();
    }

    @Test
    void duplicatesItOnceTheFleetHasWaitedAsLongAsARepetitionTakes() {
        assertThat(delayAttempt(original, 600_000)).isEqualTo(original);

        Lease duplicate = delayAttempt(original, 400_000);

        assertThat(duplicate).isNotEqualTo(original);
        assertThat(duplicate.task().getKey()).isEqualTo(original.task().getKey());
    }

    @Test
    void doesNotDuplicateOneLongItem() {
        for (long micros = STEP_MICROS; micros < TASK_MICROS; micros += STEP_MICROS) {
            cluster.advanceTime(STEP_MICROS);
            reportProgress(original, STEP_MICROS, micros);
        }

        assertThat(cluster.leases).containsExactly(original);
    }

    @Test
    void letsALateHeadWinAgainstThePartsOfItsDuplicate() {
        Lease duplicate = delayAttempt(original, 1_000_000);
        Lease part = splitAttempt(duplicate, 50);
        assertThat(listCancelledIds()).isEmpty();

        cluster.finishTask(original, 1);

        assertThat(listCancelledIds())
                .containsExactlyInAnyOrder(
                        duplicate.task().getAttemptId(), part.task().getAttemptId());
        assertThat(cluster.leases).isNotEmpty().allMatch(lease -> lease.getStageIndex() == 1);
    }

    @Test
    void keepsALateRangeBesideThePartsOfItsDuplicate() {
        Lease range = splitAttempt(original, 20);
        cluster.reportEvent(
                original.workerId(),
                WorkerEvent.newBuilder()
                        .setAwaitingPiecesAttemptId(original.task().getAttemptId()));
        Lease duplicate = delayAttempt(range, 1_000_000);
        assertThat(duplicate).isNotEqualTo(range);

        splitAttempt(duplicate, 60);

        assertThat(listCancelledIds()).isEmpty();
    }
}
