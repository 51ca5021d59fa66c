package io.spotline.scheduler.splitting;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.dispatch.SlotForecast;
import io.spotline.scheduler.dispatch.SlotForecast.Slot;
import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Leases the gaps of divided tasks, each to the slot that is free first. They go before new tasks
 * of the same priority, because a head holds memory while it waits for them.
 */
public final class GapDispatcher {
    /** A gap waits this much longer for a slot in its column. */
    private static final long MAX_COLUMN_DELAY_MICROS = 100_000;

    /** The same without extracts, where a worker of another column would connect to every row. */
    private static final long MAX_RELAY_COLUMN_DELAY_MICROS = 300_000;

    /** Each part of a lost range reads whole buckets from every row. */
    private static final long MIN_PART_MICROS = 500_000;

    private record TaskGap(Task task, Division.Gap gap) {}

    private final Fleet fleet;
    private final LeaseManager leases;
    private final Divisions divisions;
    private final Outbox outbox;

    public GapDispatcher(Fleet fleet, LeaseManager leases, Divisions divisions, Outbox outbox) {
        this.fleet = fleet;
        this.leases = leases;
        this.divisions = divisions;
        this.outbox = outbox;
    }

    /** Returns whether a gap that could run has found no worker with room. */
    public boolean leaseGaps(List<JobRun> jobs) {
        Set<JobRun> runningJobs = new HashSet<>(jobs);
        if (divisions.getGapsByTask().keySet().stream()
                .noneMatch(task -> runningJobs.contains(task.stage.job))) {
            return false;
        }
        if (fleet.getWorkersByLoad().isEmpty() || !hasRoom(fleet.getWorkersByLoad().first())) {
            return true;
        }
        List<TaskGap> gaps = new ArrayList<>();
        divisions
                .getGapsByTask()
                .forEach(
                        (task, taskGaps) -> {
                            boolean isBlocked = task.stage.inputEdges.blocksTask(task);
                            for (Division.Gap gap : mergeGaps(task, taskGaps)) {
                                if (!(isBlocked && task.needsInputs(gap.extracts()))
                                        && runningJobs.contains(task.stage.job)
                                        && !task.stage.isSuspended()) {
                                    gaps.add(new TaskGap(task, gap));
                                }
                            }
                        });
        gaps.sort(
                Comparator.<TaskGap, Boolean>comparing(entry -> !entry.task.stage.isCompleted())
                        .thenComparingLong(entry -> -entry.gap.estimatedMicros()));
        Map<Resources, List<TaskGap>> gapsByDemand =
                gaps.stream()
                        .collect(
                                Collectors.groupingBy(
                                        entry -> entry.task.stage.demand,
                                        LinkedHashMap::new,
                                        Collectors.toList()));
        boolean hasBacklog = false;
        for (Map.Entry<Resources, List<TaskGap>> entry : gapsByDemand.entrySet()) {
            hasBacklog |= leaseGaps(entry.getValue(), entry.getKey());
        }
        return hasBacklog;
    }

    private boolean leaseGaps(List<TaskGap> gaps, Resources demand) {
        List<WorkerState> workers =
                fleet.getWorkersByLoad().stream().takeWhile(GapDispatcher::hasRoom).toList();
        Deque<Slot> slots =
                new ArrayDeque<>(SlotForecast.listSlots(workers, demand, outbox.getNowMicros()));
        long spareCount =
                slots.stream().filter(slot -> slot.busyMicros() <= MAX_COLUMN_DELAY_MICROS).count()
                        - gaps.size();
        long remainingMicros = gaps.stream().mapToLong(entry -> entry.gap.estimatedMicros()).sum();
        for (TaskGap entry : gaps) {
            long maxPartCount =
                    1
                            + Math.max(0, spareCount)
                                    * entry.gap.estimatedMicros()
                                    / Math.max(1, remainingMicros);
            List<Division.Gap> parts = divideGap(entry.task, entry.gap, maxPartCount);
            spareCount -= parts.size() - 1;
            remainingMicros -= entry.gap.estimatedMicros();
            for (Division.Gap part : parts) {
                if (!leaseInColumn(entry.task, part, slots)) {
                    leaseGap(entry.task, part, slots);
                }
            }
        }
        divisions.updateDivisions();
        return slots.isEmpty();
    }

    /** Joins the short adjacent gaps that would each read the same buckets from the relays. */
    private static List<Division.Gap> mergeGaps(Task task, List<Division.Gap> gaps) {
        if (gaps.size() < 2 || task.stage.inputEdges.findInputGrid() == null) {
            return gaps;
        }
        List<Division.Gap> mergedGaps = new ArrayList<>();
        for (Division.Gap gap : gaps) {
            Division.Gap previous = mergedGaps.isEmpty() ? null : mergedGaps.getLast();
            if (previous != null
                    && previous.range().getEnd() == gap.range().getFirst()
                    && previous.extracts().isEmpty()
                    && gap.extracts().isEmpty()
                    && previous.estimatedMicros() < MIN_PART_MICROS) {
                mergedGaps.set(
                        mergedGaps.size() - 1,
                        new Division.Gap(
                                Positions.createRange(
                                        previous.range().getFirst(), gap.range().getEnd()),
                                previous.estimatedMicros() + gap.estimatedMicros(),
                                List.of()));
            } else {
                mergedGaps.add(gap);
            }
        }
        return mergedGaps;
    }

    /** Idle slots share a lost range at once if each can read its own buckets from the relays. */
    private static List<Division.Gap> divideGap(Task task, Division.Gap gap, long maxPartCount) {
        StageGrid grid = task.stage.inputEdges.findInputGrid();
        // Only the workers of one column have connections to its relays.
        long partCount =
                grid == null
                        ? 1
                        : Math.min(
                                Math.min(maxPartCount, grid.rows.size()),
                                gap.estimatedMicros() / MIN_PART_MICROS);
        if (partCount < 2
                || !gap.extracts().isEmpty()
                || task.stage.plan.getDivision() != DivisionKind.DIVISION_KIND_BY_KEY
                || !task.stage.readsOnlyExtracts()
                || !task.stage.isDivisible()) {
            return List.of(gap);
        }
        PositionRange keys = task.clipKeyRange(gap.range());
        long step = Positions.getStep(task.stage.layout);
        List<Division.Gap> parts = new ArrayList<>();
        long first = gap.range().getFirst();
        for (long index = 1; index <= partCount; index++) {
            long end =
                    index == partCount
                            ? gap.range().getEnd()
                            : (keys.getFirst()
                                            + (keys.getEnd() - keys.getFirst()) * index / partCount)
                                    & -step;
            if (end > Math.max(first, keys.getFirst())) {
                parts.add(
                        new Division.Gap(
                                Positions.createRange(first, end),
                                gap.estimatedMicros() / partCount,
                                List.of()));
                first = end;
            }
        }
        return parts.isEmpty() ? List.of(gap) : parts;
    }

    /** Prefers a worker that has connections to the relays, and to the holder of the extracts. */
    private boolean leaseInColumn(Task task, Division.Gap gap, Deque<Slot> slots) {
        StageGrid grid = task.stage.inputEdges.findInputGrid();
        if (grid == null || slots.isEmpty()) {
            return false;
        }
        PositionRange keys = task.clipKeyRange(gap.range());
        long maxBusyMicros =
                slots.getFirst().busyMicros()
                        + (gap.extracts().isEmpty()
                                ? MAX_RELAY_COLUMN_DELAY_MICROS
                                : MAX_COLUMN_DELAY_MICROS);
        Slot choice = null;
        double minDistance = Double.MAX_VALUE;
        for (Slot slot : slots) {
            if (slot.busyMicros() > maxBusyMicros || minDistance <= 0.5) {
                break;
            }
            double distance = slot.worker().gridPosition.measureDistance(keys, grid);
            if (distance < minDistance && hasRoom(slot.worker(), task)) {
                choice = slot;
                minDistance = distance;
            }
        }
        return choice != null && tryLease(task, choice.worker(), gap) && slots.remove(choice);
    }

    private void leaseGap(Task task, Division.Gap gap, Deque<Slot> slots) {
        for (Iterator<Slot> candidates = slots.iterator(); candidates.hasNext(); ) {
            WorkerState worker = candidates.next().worker();
            if (!hasRoom(worker, task)) {
                candidates.remove();
            } else if (tryLease(task, worker, gap)) {
                candidates.remove();
                return;
            }
        }
    }

    private boolean tryLease(Task task, WorkerState worker, Division.Gap gap) {
        boolean isLeased = leases.tryLease(task, worker, gap);
        if (isLeased) {
            divisions.watchExtracts(task, gap);
        }
        return isLeased;
    }

    private static boolean hasRoom(WorkerState worker) {
        return worker.load < TaskDispatcher.getCapacity(worker, true);
    }

    private static boolean hasRoom(WorkerState worker, Task task) {
        return hasRoom(worker) && worker.heavyLoad.hasRoom(task.stage.demand, true);
    }
}
