package io.spotline.worker.job;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SlotPeriods;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The latest attempts of a job whose slot time no file shows to a leader: failed ones and rebuilds.
 * Their reports can be lost with a connection or a leader, so each registration lists them. It also
 * lists when the latest attempts of any kind held their slots. Confined to the worker loop.
 */
public final class EndedAttempts {
    /** Without a leader, only the attempts that are already leased can end. */
    private static final int MAX_ATTEMPT_COUNT = 256;

    private record Entry(EndedAttempt attempt, long endNanos) {}

    private record SlotPeriod(PartitionKey key, long slotMicros, long endNanos) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final Deque<SlotPeriod> slotPeriods = new ArrayDeque<>();

    /** Call when an attempt leaves the slot that it has held for {@code slotMicros}. */
    public void addSlotPeriod(PartitionKey key, long slotMicros) {
        addLatest(slotPeriods, new SlotPeriod(key, slotMicros, System.nanoTime()));
    }

    /** {@code result} is the attempt's last event. The leader has counted one that it cancelled. */
    public void addAttempt(TaskSpec spec, WorkerEvent result) {
        EndedAttempt.Builder attempt = EndedAttempt.newBuilder();
        if (result.hasTaskSucceeded() && spec.getIsRebuild()) {
            attempt.setKey(result.getTaskSucceeded().getPartition().getKey())
                    .setComputeMicros(result.getTaskSucceeded().getPartition().getComputeMicros())
                    .setHasSucceeded(true);
        } else if (result.hasTaskFailed()
                && result.getTaskFailed().getKind() != FailureKind.FAILURE_KIND_CANCELLED) {
            attempt.setKey(spec.getKey())
                    .setComputeMicros(result.getTaskFailed().getComputeMicros());
        } else {
            return;
        }
        addLatest(
                entries,
                new Entry(attempt.setAttemptId(spec.getAttemptId()).build(), System.nanoTime()));
    }

    private static <T> void addLatest(Deque<T> elements, T element) {
        elements.add(element);
        if (elements.size() > MAX_ATTEMPT_COUNT) {
            elements.removeFirst();
        }
    }

    public void describeAttempts(Registration.Builder registration) {
        for (Entry entry : entries) {
            registration.addEndedAttempts(
                    entry.attempt().toBuilder().setAgeMicros(measureAgeMicros(entry.endNanos())));
        }
        describeSlotPeriods().ifPresent(registration::addSlotPeriods);
    }

    Optional<SlotPeriods> describeSlotPeriods() {
        SlotPeriods.Builder periods = SlotPeriods.newBuilder();
        for (SlotPeriod period : slotPeriods) {
            periods.setJobId(period.key().getJobId())
                    .addStageIndexes(period.key().getStageIndex())
                    .addSlotMicros(period.slotMicros())
                    .addAgeMicros(measureAgeMicros(period.endNanos()));
        }
        return slotPeriods.isEmpty() ? Optional.empty() : Optional.of(periods.build());
    }

    private static long measureAgeMicros(long endNanos) {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - endNanos);
    }
}
