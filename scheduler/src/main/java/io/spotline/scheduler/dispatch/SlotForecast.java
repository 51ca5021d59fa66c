package io.spotline.scheduler.dispatch;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Predicts when each slot of some workers will have finished the attempts that it has now. */
public final class SlotForecast {
    /** Stands for the time of a task of which nothing is known. */
    private static final long UNKNOWN_MICROS = 1_000_000;

    /** An attempt that outlasts its estimate is expected to take this fraction of it again. */
    private static final double OVERRUN_FRACTION = 0.25;

    /** A slot of {@code worker} that is free after {@code busyMicros}. */
    public record Slot(WorkerState worker, long busyMicros) {}

    private SlotForecast() {}

    /**
     * Returns the slots of {@code workers}, the earliest first and otherwise in their order.
     *
     * <p>For a heavy {@code demand}, a slot is the room for one such attempt. Ordinary attempts do
     * not occupy it, because a worker starts no further ones while a heavy attempt waits for them.
     */
    public static List<Slot> listSlots(
            Iterable<WorkerState> workers, Resources demand, long nowMicros) {
        List<Slot> slots = new ArrayList<>();
        List<Attempt> queuedAttempts = new ArrayList<>();
        for (WorkerState worker : workers) {
            long[] busyMicros = new long[demand.countAttempts(worker.capacity)];
            queuedAttempts.clear();
            for (Attempt attempt : worker.attemptsById.values()) {
                if (attempt.isBlocked
                        || (demand.isHeavy() && !attempt.task.stage.demand.isHeavy())) {
                    continue;
                }
                if (attempt.hasStarted) {
                    addAttempt(busyMicros, demand, attempt, nowMicros);
                } else {
                    queuedAttempts.add(attempt);
                }
            }
            for (Attempt attempt : queuedAttempts) {
                addAttempt(busyMicros, demand, attempt, nowMicros);
            }
            for (long micros : busyMicros) {
                slots.add(new Slot(worker, micros));
            }
        }
        return sortSlots(slots);
    }

    private static void addAttempt(
            long[] busyMicros, Resources slot, Attempt attempt, long nowMicros) {
        long remainingMicros = estimateRemainingMicros(attempt, nowMicros);
        int slotCount =
                Math.min(
                        busyMicros.length,
                        Math.ceilDiv(attempt.task.stage.demand.coreCount(), slot.coreCount()));
        for (int count = 0; count < slotCount; count++) {
            busyMicros[findMinIndex(busyMicros)] += remainingMicros;
        }
    }

    /** Sorts primitive keys, because a large fleet's slots are sorted in most passes. */
    private static List<Slot> sortSlots(List<Slot> slots) {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(slots.size());
        long[] keys = new long[slots.size()];
        Arrays.setAll(
                keys,
                index ->
                        Math.min(slots.get(index).busyMicros, Long.MAX_VALUE >> indexBits)
                                        << indexBits
                                | index);
        Arrays.sort(keys);
        List<Slot> sortedSlots = new ArrayList<>(keys.length);
        for (long key : keys) {
            sortedSlots.add(slots.get((int) (key & ((1L << indexBits) - 1))));
        }
        return sortedSlots;
    }

    private static int findMinIndex(long[] values) {
        int minIndex = 0;
        for (int index = 1; index < values.length; index++) {
            minIndex = values[index] < values[minIndex] ? index : minIndex;
        }
        return minIndex;
    }

    /** Returns at least 1, which tells a busy slot from a free one. */
    public static long estimateRemainingMicros(Attempt attempt, long nowMicros) {
        if (attempt.isAwaitingPieces) {
            return 1 + nowMicros - attempt.progressMicros;
        }
        if (attempt.forecast.isKnown()) {
            // A worker reports an overrun at once, so a long one means that it is silent.
            return 1 + Math.abs(attempt.forecast.endMicros - nowMicros);
        }
        long expectedMicros = estimateTotalMicros(attempt);
        long elapsedMicros = attempt.hasStarted ? nowMicros - attempt.progressMicros : 0;
        return 1
                + Math.max(
                        expectedMicros - elapsedMicros,
                        (long) (OVERRUN_FRACTION * (double) elapsedMicros));
    }

    static long estimateTotalMicros(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        if (attempt.forecast.estimatedMicros > 0) {
            return attempt.forecast.estimatedMicros;
        }
        if (stage.results.count > 0) {
            return (long) stage.results.getMeanTaskMicros();
        }
        return stage.results.forecastTaskMicros > 0
                ? (long) stage.results.forecastTaskMicros
                : UNKNOWN_MICROS;
    }
}
