package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stage's only task reads one large file, such as a single zstd frame. */
class UnsplittableInputTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private Lease startTask(long inputBytes) {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.graphEditor =
                graph ->
                        graph.getStagesBuilder(0)
                                .getSourceBuilder()
                                .getTasksBuilder(0)
                                .setEstimatedBytes(inputBytes)
                                .addSplitsBuilder()
                                .setEndOffset(inputBytes / 4);
        for (long workerId = 1; workerId <= 3; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.startTask(cluster.leases.getFirst());
        return cluster.leases.getFirst();
    }

    private void reportRemainingSeconds(Lease lease, long seconds) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getSplitBuilder()
                .setAttemptId(lease.task().getAttemptId())
                .setKey(lease.task().getKey())
                .getProgressBuilder()
                .setAttemptId(lease.task().getAttemptId())
                .setRemainingMicros(seconds * SECOND_MICROS)
                .setDivisibleCount(99)
                .setPositionCount(100);
        cluster.reportEvent(lease.workerId(), event);
    }

    @Test
    void countsTheRecordsOfGigabytesWithinAMinute() {
        startTask(2_000_000_000L);

        cluster.advanceTime(60 * SECOND_MICROS);

        assertThat(cluster.splitRequests).isNotEmpty();
    }

    @Test
    void doesNotDuplicateAReaderThatMakesProgress() {
        Lease reader = startTask(100_000_000_000L);

        for (int count = 0; count < 60; count++) {
            cluster.advanceTime(5 * SECOND_MICROS);
            cluster.reportEvent(
                    reader.workerId(),
                    WorkerEvent.newBuilder().setActiveAttemptId(reader.task().getAttemptId()));
        }

        assertThat(cluster.leases).containsExactly(reader);
    }

    @Test
    void splitsTheAttemptThatIsAheadOfItsDuplicateAndCancelsTheOther() {
        Lease original = startTask(100_000_000_000L);
        cluster.advanceTime(200 * SECOND_MICROS);
        Lease duplicate = cluster.leases.getLast();
        assertThat(duplicate).isNotEqualTo(original);
        cluster.startTask(duplicate);

        reportRemainingSeconds(duplicate, 90_000);
        reportRemainingSeconds(original, 80_000);
        cluster.advanceTime(SECOND_MICROS);

        assertThat(cluster.splitRequests)
                .filteredOn(request -> request.getPartCount() > 0)
                .extracting(SplitRequest::getAttemptId)
                .containsExactly(original.task().getAttemptId());

        PositionRange released = Positions.createRange(50, Positions.END);
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getSplitBuilder()
                .setAttemptId(original.task().getAttemptId())
                .setKey(original.task().getKey())
                .addRangesBuilder()
                .setRange(released);
        cluster.reportEvent(original.workerId(), event);

        assertThat(List.copyOf(cluster.leases)).hasSize(2).startsWith(original);
        assertThat(cluster.leases.getLast().task().getRange()).isEqualTo(released);
    }
}
