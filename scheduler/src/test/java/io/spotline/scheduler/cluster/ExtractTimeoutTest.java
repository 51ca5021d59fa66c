package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with one running reader of a striped stage, and idle workers. */
class ExtractTimeoutTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private Lease reader;
    private PositionRange releasedRange;

    @BeforeEach
    void startReader() {
        reader = cluster.startKeyedTask(9, PolicyKind.ADAPTIVE_GRID);
        releasedRange = Positions.createRange(Positions.KEY_POSITION_COUNT / 2, Positions.END);
    }

    private void reportSplit(boolean hasExtracts) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        ReleasedRange.Builder range =
                event.getSplitBuilder()
                        .setAttemptId(reader.task().getAttemptId())
                        .setKey(reader.task().getKey())
                        .setExtractsPending(!hasExtracts)
                        .addRangesBuilder()
                        .setRange(releasedRange)
                        .setEstimatedMicros(300_000);
        if (hasExtracts) {
            range.addExtractsBuilder()
                    .setKey(reader.task().getKey().toBuilder().setPieceId(5))
                    .setDigest(5);
        }
        cluster.reportEvent(reader.workerId(), event);
    }

    private List<Integer> listExtractCounts() {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getRange().equals(releasedRange))
                .map(lease -> lease.task().getExtractsCount())
                .toList();
    }

    @Test
    void leasesARangeWithoutExtractsThatAreNotWrittenInTime() {
        reportSplit(false);
        cluster.advanceTime(600_000);
        assertThat(listExtractCounts()).isEmpty();

        cluster.advanceTime(200_000);

        assertThat(listExtractCounts()).containsExactly(0);
    }

    @Test
    void leasesARangeAgainWhoseExtractsDoNotArriveInTime() {
        reportSplit(false);
        reportSplit(true);
        assertThat(listExtractCounts()).containsExactly(1);

        cluster.advanceTime(800_000);

        assertThat(listExtractCounts()).containsExactly(0);
    }

    @Test
    void leasesShortRangesWithoutExtractsTogether() {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getSplitBuilder()
                .setAttemptId(reader.task().getAttemptId())
                .setKey(reader.task().getKey());
        for (long index = 0; index < 4; index++) {
            long first = releasedRange.getFirst() + 1000 * index;
            event.getSplitBuilder()
                    .addRangesBuilder()
                    .setRange(
                            Positions.createRange(first, index < 3 ? first + 1000 : Positions.END))
                    .setEstimatedMicros(100_000);
        }

        cluster.reportEvent(reader.workerId(), event);

        assertThat(listExtractCounts()).containsExactly(0);
    }

    @Test
    void keepsAnAttemptThatHasFetchedItsExtracts() {
        reportSplit(false);
        reportSplit(true);
        cluster.startTask(cluster.leases.getLast());

        cluster.advanceTime(800_000);

        assertThat(listExtractCounts()).containsExactly(1);
    }
}
