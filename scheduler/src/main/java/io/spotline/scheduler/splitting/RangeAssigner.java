package io.spotline.scheduler.splitting;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.protection.ProtectionReconciler;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * Starts a stage that reads stripes, and has few tasks per slot, with one interval of keys for each
 * idle slot: in its worker's column, and as wide as that worker is fast. Splits then only correct
 * the error, instead of spreading the tasks over the fleet.
 */
public final class RangeAssigner {
    /** A worker fetches all of its ranges at once. */
    private static final double MAX_TASKS_PER_SLOT = 4;

    private static final double MAX_INPUT_BYTES_PER_SLOT = 64 << 20;

    /** An interval ends with a task instead, if they differ by less than this fraction of it. */
    private static final double MIN_RANGE_FRACTION = 0.04;

    private record Interval(WorkerState worker, long end, long tolerance) {}

    private final Fleet fleet;
    private final LeaseManager leases;
    private final Divisions divisions;
    private final WorkerSpeeds speeds = new WorkerSpeeds();

    public RangeAssigner(Fleet fleet, LeaseManager leases, Divisions divisions) {
        this.fleet = fleet;
        this.leases = leases;
        this.divisions = divisions;
    }

    public void assignRanges(List<JobRun> jobs) {
        if (jobs.size() != 1) {
            return;
        }
        // Other runnable stages would need the idle slots too.
        List<StageRun> stages =
                jobs.getFirst().runnableStages.stream()
                        .filter(stage -> !stage.lineage.runnableRanks.isEmpty())
                        .limit(2)
                        .toList();
        if (stages.size() != 1
                || !isUnstarted(stages.getFirst())
                || !canDivide(stages.getFirst())) {
            return;
        }
        StageRun stage = stages.getFirst();
        List<WorkerState> slots = listIdleSlots(stage);
        if (stage.partitions.size() <= MAX_TASKS_PER_SLOT * slots.size()
                && stage.inputEdges.estimateTaskBytes(stage.tasksByRank.getFirst())
                                * stage.partitions.size()
                        <= MAX_INPUT_BYTES_PER_SLOT * slots.size()) {
            StageRun input = Objects.requireNonNull(stage.inputEdges.findInputGrid()).stage;
            speeds.addSamples(input);
            leaseIntervals(stage, createIntervals(slots), input.results.computeMicros);
            divisions.updateDivisions();
        }
    }

    private static boolean isUnstarted(StageRun stage) {
        return stage.attempts.isEmpty()
                && stage.results.count == 0
                && stage.lineage.runnableRanks.cardinality() == stage.partitions.size();
    }

    private static boolean canDivide(StageRun stage) {
        return stage.layout.getRunStep() > 0
                && !stage.demand.isHeavy()
                && stage.isDivisible()
                && stage.plan.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY
                && stage.layout.getDividedRangesCount() == 0
                && stage.inputEdges.findInputGrid() != null
                && !stage.inputEdges.blocksAllTasks()
                && !stage.isSuspended()
                && !stage.job.deferral.isDeferred(stage)
                && !ProtectionReconciler.isWaitingForCheckpoint(stage);
    }

    /** Returns each worker once per idle slot, by column. */
    private List<WorkerState> listIdleSlots(StageRun stage) {
        return fleet.getWorkersByLoad().stream()
                .filter(worker -> leases.acceptsStage(worker, stage))
                .sorted(
                        Comparator.<WorkerState>comparingDouble(
                                        worker -> worker.gridPosition.columnFraction())
                                .thenComparingInt(worker -> worker.sequenceNumber))
                .flatMap(
                        worker ->
                                Collections.nCopies(
                                        Math.max(0, worker.slotCount - worker.load), worker)
                                        .stream())
                .toList();
    }

    private Deque<Interval> createIntervals(List<WorkerState> slots) {
        double positionsPerSpeed =
                Positions.KEY_POSITION_COUNT / slots.stream().mapToDouble(speeds::getSpeed).sum();
        Deque<Interval> intervals = new ArrayDeque<>();
        double end = 0;
        for (WorkerState worker : slots) {
            double width = speeds.getSpeed(worker) * positionsPerSpeed;
            end += width;
            intervals.add(
                    new Interval(
                            worker,
                            intervals.size() + 1 < slots.size()
                                    ? (long) end
                                    : Positions.KEY_POSITION_COUNT,
                            (long) (MIN_RANGE_FRACTION * width)));
        }
        return intervals;
    }

    /** {@code stageMicros} is the expected time of all tasks. */
    private void leaseIntervals(StageRun stage, Deque<Interval> intervals, long stageMicros) {
        long step = stage.layout.getRunStep();
        for (Task task : stage.tasksByRank) {
            PositionRange keys = stage.inputEdges.computeKeyRange(task);
            for (long first = keys.getFirst(), end; first < keys.getEnd(); first = end) {
                while (intervals.size() > 1
                        && intervals.element().end()
                                <= first + Math.max(step / 2, intervals.element().tolerance())) {
                    intervals.remove();
                }
                Interval interval = intervals.element();
                end = Math.max((first & -step) + step, (interval.end() + step / 2) & -step);
                end = end + interval.tolerance() >= keys.getEnd() ? keys.getEnd() : end;
                PositionRange range =
                        Positions.createRange(
                                first == keys.getFirst() ? 0 : first,
                                end == keys.getEnd() ? Positions.END : end);
                if (!range.equals(task.range)) {
                    divisions.divideTask(task);
                }
                double micros =
                        (double) stageMicros
                                * (double) (end - first)
                                / Positions.KEY_POSITION_COUNT
                                / speeds.getSpeed(interval.worker());
                // A range that the worker may not take remains a gap.
                leases.tryLease(
                        task, interval.worker(), new Division.Gap(range, (long) micros, List.of()));
            }
        }
    }
}
