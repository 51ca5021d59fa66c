package io.spotline.execution.division;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.task.PositionGate;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The task is divided by offset, and has four records of 1,000 bytes. */
class AttemptDividerTest implements AttemptDivider.Host {
    private static final int RECORD_BYTES = 1000;
    private static final int RECORD_COUNT = 4;

    private final PositionGate gate = new PositionGate(Positions.WHOLE_TASK);
    private final List<AttemptSplit> splits = new ArrayList<>();

    private long cpuWaitNanos;
    private long nowNanos = System.nanoTime();

    private AttemptDivider createDivider() {
        Stage stage = Stage.newBuilder().setDivision(DivisionKind.DIVISION_KIND_BY_OFFSET).build();
        return new AttemptDivider(
                this, TaskSpec.getDefaultInstance(), stage, gate, () -> cpuWaitNanos);
    }

    private AttemptSplit splitAtRecord(int recordIndex) {
        gate.setPositionCount(RECORD_COUNT * RECORD_BYTES);
        gate.admitItem((long) recordIndex * RECORD_BYTES, RECORD_BYTES);
        createDivider()
                .splitRange(SplitRequest.newBuilder().setPartCount(RECORD_COUNT - 1).build());
        return splits.getLast();
    }

    @Test
    void givesEachPartOneOfFewLargeRecordsWithoutACount() {
        assertThat(splitAtRecord(0).getRangesList())
                .extracting(AttemptDividerTest::countRecords)
                .containsExactly(1L, 1L, 1L);
    }

    @Test
    void releasesNothingDuringTheLastRecord() {
        AttemptSplit split = splitAtRecord(RECORD_COUNT - 1);

        assertThat(split.getRangesList()).isEmpty();
        assertThat(split.hasProgress()).isTrue();
        assertThat(split.getProgress().getDivisibleCount()).isZero();
    }

    @Test
    void excludesWaitsForACpuFromTheTimeOfAReleasedRange() throws InterruptedException {
        AttemptDivider divider = createDivider();
        divider.startReports();
        gate.setPositionCount(RECORD_COUNT * RECORD_BYTES);
        gate.admitItem(0, RECORD_BYTES);
        Thread.sleep(50);
        gate.admitItem(RECORD_BYTES, RECORD_BYTES);
        long ageNanos = System.nanoTime() - nowNanos;
        nowNanos += ageNanos;
        cpuWaitNanos = ageNanos * 3 / 4;

        divider.splitRange(SplitRequest.newBuilder().setPartCount(1).build());

        AttemptSplit split = splits.getLast();
        assertThat(split.getProgress().getCpuWaitFraction()).isBetween(0.74, 0.76);
        long maxWorkMicros = (System.nanoTime() - (nowNanos - ageNanos) - cpuWaitNanos) / 1000;
        // The range has 3 records, and 1.5 have been processed.
        assertThat(split.getRanges(0).getEstimatedMicros()).isBetween(1L, 2 * maxWorkMicros);
    }

    private static long countRecords(ReleasedRange released) {
        return LongStream.range(0, RECORD_COUNT)
                .map(index -> index * RECORD_BYTES)
                .filter(offset -> offset >= released.getRange().getFirst())
                .filter(offset -> offset < released.getRange().getEnd())
                .count();
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void scheduleAction(Duration delay, Runnable action) {}

    @Override
    public void reportEvent(WorkerEvent.Builder event) {
        splits.add(event.getSplit());
    }

    @Override
    public void countPositions(Duration timeout, LongConsumer listener) {
        throw new AssertionError("offsets need no count");
    }

    @Override
    public void extractInputs(List<ReleasedRange> ranges, Consumer<List<ReleasedRange>> listener) {
        listener.accept(ranges);
    }
}
