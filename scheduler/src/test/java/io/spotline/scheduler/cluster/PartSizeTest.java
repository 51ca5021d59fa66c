package io.spotline.scheduler.cluster;

import static io.spotline.plan.Positions.END;
import static io.spotline.plan.Positions.KEY_POSITION_COUNT;
import static io.spotline.plan.Positions.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One attempt of a stage with extracts reports its remaining time, beside 399 idle workers. */
class PartSizeTest {
    private static final long STALLED_MICROS = 60_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private Lease original;

    @BeforeEach
    void startOnlyTask() {
        original = cluster.startKeyedTask(400, PolicyKind.LINEAGE);
        cluster.advanceTime(400_000);
    }

    /** Returns the split request that follows the report. */
    private SplitRequest reportProgress(Lease lease, long remainingMicros, double cpuWaitFraction) {
        cluster.splitRequests.clear();
        cluster.reportProgress(
                lease,
                AttemptProgress.newBuilder()
                        .setRemainingMicros(remainingMicros)
                        .setCpuWaitFraction(cpuWaitFraction)
                        .setDivisibleCount(9999));
        cluster.advanceTime(50_000);
        assertThat(cluster.splitRequests).hasSize(1);
        return cluster.splitRequests.getFirst();
    }

    /** Returns the started lease of a part of about 0.2 s, with an overstated estimate. */
    private Lease releaseShortRange() {
        reportProgress(original, 2_000_000, 0);
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getSplitBuilder()
                .setAttemptId(original.task().getAttemptId())
                .setKey(original.task().getKey())
                .addRangesBuilder()
                .setRange(createRange(KEY_POSITION_COUNT / 2, END))
                .setEstimatedMicros(STALLED_MICROS);
        cluster.reportEvent(original.workerId(), event);
        Lease part = cluster.leases.getLast();
        cluster.startTask(part);
        return part;
    }

    @ParameterizedTest(name = "remainingMicros={0}, cpuWaitFraction={1}")
    @CsvSource({"2000000, 0, 10", "8000000, 0, 20", "30000000, 0, 39", "8000000, 0.75, 10"})
    void releasesNearlyTheWholeRangeInOneSplit(
            long remainingMicros, double cpuWaitFraction, int maxPartCount) {
        SplitRequest request = reportProgress(original, remainingMicros, cpuWaitFraction);

        assertThat(request.getPartCount()).isBetween(maxPartCount / 2, maxPartCount);
        assertThat(request.getKeptFraction()).isLessThan(0.2);
    }

    @Test
    void splitsAStalledShortRangeIntoFewParts() {
        Lease part = releaseShortRange();

        assertThat(reportProgress(part, STALLED_MICROS, 0).getPartCount()).isBetween(1, 4);
    }

    @Test
    void splitsAStalledAttemptIntoFewPartsAfterItHasKeptAShortRange() {
        releaseShortRange();

        assertThat(reportProgress(original, STALLED_MICROS, 0).getPartCount()).isBetween(1, 4);
    }

    @Test
    void splitsAShortRangeIntoMorePartsAsItsAgeGrows() {
        Lease part = releaseShortRange();
        cluster.advanceTime(2_000_000);

        assertThat(reportProgress(part, STALLED_MICROS, 0).getPartCount()).isBetween(10, 20);
    }
}
