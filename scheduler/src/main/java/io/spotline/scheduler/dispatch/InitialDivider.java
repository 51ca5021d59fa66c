package io.spotline.scheduler.dispatch;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.scheduler.policy.CheckpointPolicy;
import io.spotline.scheduler.progress.Divisions;
import io.spotline.scheduler.state.Fleet;
import io.spotline.scheduler.state.JobRun;
import io.spotline.scheduler.state.StageRun;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides the tasks of a stage before they start, if there are fewer than idle slots. Each range
 * then reads its own buckets from the relays, instead of waiting for another attempt to fetch and
 * split.
 */
public final class InitialDivider {
    private final Fleet fleet;
    private final LeaseManager leases;
    private final Divisions divisions;

    public InitialDivider(Fleet fleet, LeaseManager leases, Divisions divisions) {
        this.fleet = fleet;
        this.leases = leases;
        this.divisions = divisions;
    }

    public void divideStages(List<JobRun> jobs) {
        // Other runnable stages would use the idle slots.
        if (jobs.size() != 1 || jobs.getFirst().runnableStages.size() != 1) {
            return;
        }
        StageRun stage = jobs.getFirst().runnableStages.first();
        if (isUnstarted(stage) && canDivide(stage)) {
            divideTasks(stage, countIdleSlots(stage));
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
                && stage.isDivisible()
                && stage.plan.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY
                && stage.layout.getDividedRangesCount() == 0
                && stage.inputEdges.findInputGrid() != null
                && !CheckpointPolicy.isWaitingForCheckpoint(stage);
    }

    private int countIdleSlots(StageRun stage) {
        return fleet.getWorkersByLoad().stream()
                .filter(worker -> leases.acceptsStage(worker, stage))
                .mapToInt(worker -> Math.max(0, worker.slotCount - worker.load))
                .sum();
    }

    /** The widest tasks get the most ranges. */
    private void divideTasks(StageRun stage, int slotCount) {
        int taskCount = stage.partitions.size();
        if (slotCount <= taskCount) {
            return;
        }
        List<PositionRange> keyRanges =
                stage.tasksByRank.stream().map(stage.inputEdges::computeKeyRange).toList();
        int[] rangeCounts = new int[taskCount];
        Arrays.fill(rangeCounts, 1);
        // The second key spreads equally wide tasks over the columns.
        PriorityQueue<Integer> ranks =
                new PriorityQueue<>(
                        Comparator.<Integer>comparingDouble(
                                        rank ->
                                                (double)
                                                                (keyRanges.get(rank).getFirst()
                                                                        - keyRanges
                                                                                .get(rank)
                                                                                .getEnd())
                                                        / rangeCounts[rank])
                                .thenComparingInt(Integer::reverse));
        IntStream.range(0, taskCount).forEach(ranks::add);
        for (int count = taskCount; count < slotCount; count++) {
            int rank = ranks.remove();
            rangeCounts[rank]++;
            ranks.add(rank);
        }
        for (int rank = 0; rank < taskCount; rank++) {
            divisions.divideAt(
                    stage.tasksByRank.get(rank),
                    listBoundaries(
                            keyRanges.get(rank), rangeCounts[rank], stage.layout.getRunStep()));
        }
    }

    private static List<Long> listBoundaries(PositionRange keys, int rangeCount, long step) {
        return LongStream.range(1, rangeCount)
                .map(
                        index ->
                                (keys.getFirst()
                                                + (keys.getEnd() - keys.getFirst())
                                                        * index
                                                        / rangeCount
                                                + step / 2)
                                        & -step)
                .filter(position -> position > keys.getFirst() && position < keys.getEnd())
                .distinct()
                .boxed()
                .toList();
    }
}
