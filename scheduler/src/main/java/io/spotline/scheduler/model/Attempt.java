package io.spotline.scheduler.model;

import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.Relays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lease of a task to a worker. */
public final class Attempt {
    public final long id;
    public final Task task;
    public final WorkerState worker;

    /** The demand of the stage at the lease. */
    public final Resources demand;

    public final long leaseMicros;

    /** When the attempt was leased, was unblocked, or took a slot, whichever is latest. */
    public long progressMicros;

    /**
     * When the attempt took its slot. Unlike {@link #progressMicros}, its runs do not change that.
     */
    public long startMicros;

    /** When the worker last reported that the attempt consumes or emits records; 0 if never. */
    public long activityMicros;

    public boolean hasFetchedInputs;
    public boolean hasStarted;

    /**
     * Whether the attempt waits for a lost partition, for pieces or for its upload. A blocked
     * attempt does not count as load.
     */
    public boolean isBlocked;

    /** The size of the sink part that the attempt uploads; negative before that. */
    long uploadBytes = -1;

    /** The positions that the attempt has yet to store. */
    public PositionRange range;

    /** What the attempt reads instead of the stage's shuffle inputs, if not empty. */
    public final List<Piece> extracts;

    /** The time between the attempt's pieces; 0 if it writes at most one. */
    public final long pieceIntervalMicros;

    /** See {@code TaskSpec.publishes_runs}. */
    public final boolean publishesRuns;

    public final AttemptForecast forecast;

    /** Whether this head has finished its own range. */
    public boolean isAwaitingPieces;

    /** The pieces that this head has been told to read. */
    public List<Piece> sentPieces = List.of();

    /** The holders that were named for each of {@link #sentPieces}. */
    public List<List<WorkerState>> sentHolders = List.of();

    /** The slot time before {@link #progressMicros} that no stored piece accounts for. */
    public long earlierSlotMicros;

    /**
     * When the attempt ceased to hold a slot, as for an upload; the maximum while it may hold one.
     */
    public long slotEndMicros = Long.MAX_VALUE;

    public boolean wasDuplicated;

    /**
     * Whether the attempt got a duplicate because an idle fleet waited for it. That one is split
     * instead, and this one continues beside its parts.
     */
    public boolean isLate;

    /** Whether an earlier leader has leased the attempt. */
    public boolean isAdopted;

    /** Whether the attempt repeats a task whose result exists. Its own result is not used. */
    public boolean isRepetition;

    /** Whether the stage has succeeded again between the task's first defect and this lease. */
    public boolean followsControl;

    /** Whether the task no longer counts on this attempt to finish. */
    public boolean isHanging;

    /** Whether the attempt has run so much longer than expected that it may never free its slot. */
    public boolean isOverdue;

    /** Whether the attempt runs only while no other does on its worker. */
    public final boolean isIsolated;

    public Attempt(long id, Task task, WorkerState worker, Division.Gap gap, long nowMicros) {
        this.id = id;
        this.task = task;
        this.worker = worker;
        demand = task.stage.demand;
        leaseMicros = nowMicros;
        progressMicros = nowMicros;
        range = gap.range();
        isIsolated = task.needsIsolation();
        extracts = gap.extracts();
        publishesRuns = task.publishesRuns();
        pieceIntervalMicros =
                Math.max(
                        publishesRuns && task.stage.isDivisible()
                                ? task.stage.copies.runIntervalMicros
                                : 0,
                        task.division == null || isHead()
                                ? 0
                                : task.division.getPieceIntervalMicros());
        forecast = new AttemptForecast(gap.estimatedMicros());
    }

    /** Returns whether the attempt writes the task's partition, rather than pieces. */
    public boolean isHead() {
        return !publishesRuns && range.getFirst() == task.range.getFirst();
    }

    /** Returns the relays for the files that the attempt writes, or null if it has none. */
    public @Nullable Relays describeRelays() {
        StageGrid grid = task.stage.copies.grid;
        return grid != null && grid.isShuffle && (publishesRuns || isHead())
                ? grid.findRow(worker).describeRelays(grid.countBaseShards(), _ -> true)
                : null;
    }

    public boolean isUploading() {
        return uploadBytes >= 0;
    }

    /** Returns whether the attempt probably spends much of its time in requests to the store. */
    public boolean isLimitedByStore() {
        return task.stage.isLimitedByStore() || (task.stage.sourceBytes > 0 && !hasStarted);
    }

    /** Returns whether the attempt computes or uploads. */
    public boolean isRunning() {
        return isUploading() || (hasStarted && !isBlocked);
    }

    /** Unlike {@link #hasStarted}, false for an adopted attempt that still waits for a slot. */
    public boolean hasHeldSlot() {
        return hasStarted && slotEndMicros > startMicros;
    }

    public boolean isPartial() {
        return range.getFirst() != task.range.getFirst() || range.getEnd() != task.range.getEnd();
    }

    /** Returns whether the attempt has yet to fetch partitions of earlier stages. */
    public boolean needsInputs() {
        return !hasFetchedInputs && task.needsInputs(extracts);
    }

    /** Returns the range for a duplicate, with the extracts if other workers hold all of them. */
    public Division.Gap createDuplicateGap() {
        boolean hasExtracts =
                extracts.stream()
                        .allMatch(piece -> piece.isCurrent() && !piece.holders.contains(worker));
        return new Division.Gap(
                range, forecast.estimatedMicros, hasExtracts ? extracts : List.of());
    }

    /**
     * Returns whether the attempt has read its buckets from the relays, and waits for a slot.
     * Moving it would repeat that, whereas the attempts before it can release extracts.
     */
    public boolean isQueuedWithStripes() {
        return hasFetchedInputs
                && !hasStarted
                && extracts.isEmpty()
                && task.stage.inputEdges.findInputGrid() != null;
    }

    public boolean hasDuplicate() {
        return !listDuplicates().isEmpty();
    }

    public long countEarlierDuplicates() {
        return listDuplicates().stream().filter(other -> other.id < id).count();
    }

    /** Returns the other attempts that start at the same position. */
    public List<Attempt> listDuplicates() {
        return wasDuplicated
                ? task.attempts.stream()
                        .filter(
                                other ->
                                        other != this && other.range.getFirst() == range.getFirst())
                        .toList()
                : List.of();
    }

    public long getSlotMicros(long nowMicros) {
        return earlierSlotMicros
                + (hasStarted && !isBlocked
                        ? Math.max(0, Math.min(nowMicros, slotEndMicros) - progressMicros)
                        : 0);
    }

    /** Returns the part of the slot time since the worker's last response, times the cores. */
    public long measureUnconfirmedMicros(long nowMicros) {
        long confirmedMicros = getSlotMicros(Math.min(nowMicros, worker.confirmedUntilMicros));
        return task.stage.demand.coreCount() * (getSlotMicros(nowMicros) - confirmedMicros);
    }

    /** Returns the time since the attempt last started, consumed a record or emitted one. */
    public long measureInactiveMicros(long nowMicros) {
        return nowMicros
                - Math.max(Math.max(progressMicros, activityMicros), forecast.itemStartMicros);
    }

    public void setSlotEnd(long micros) {
        slotEndMicros = micros;
    }
}
