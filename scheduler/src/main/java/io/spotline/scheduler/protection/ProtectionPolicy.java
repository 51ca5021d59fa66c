package io.spotline.scheduler.protection;

import io.spotline.plan.GridColumns;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.grid.GridPlacement;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import java.util.ArrayList;
import java.util.List;

/** Chooses a stage's layout, copies, parity and checkpoint: the cheapest that the budgets allow. */
final class ProtectionPolicy {
    static final int MAX_COPY_COUNT = 10;

    /**
     * The admission of branches reserves disk space for this many copies of an ungathered stage.
     */
    private static final int MAX_BRANCH_COPY_COUNT = 2;

    /** The part of the fleet's disks that all copies or shards of one stage may take. */
    private static final double MAX_DISK_FRACTION = 0.15;

    /** The gain for which a choice changes, which stops it from oscillating. */
    private static final double MIN_GAIN_FRACTION = 0.15;

    /** A smaller fleet has few connections anyway, and its codes would be short. */
    private static final int MIN_GRID_WORKER_COUNT = 40;

    private static final int MIN_FORCED_GRID_WORKER_COUNT = 3;

    /** A smaller stage has few consumer tasks, and so few requests. */
    private static final double MIN_GRID_BYTES_PER_WORKER = 256 << 10;

    /** The parity counts that are compared differ by this fraction of the columns. */
    private static final double PARITY_STEP_FRACTION = 0.15;

    private static final int MAX_PARITY_PER_COLUMN = 4;

    private ProtectionPolicy() {}

    /** {@code maySave} is whether the store has room for a new checkpoint of the stage. */
    static Protection chooseProtection(StageCosts costs, boolean maySave) {
        boolean isSaved = Protection.getTarget(costs.stage).isSaved();
        List<Protection> options =
                listOptions(costs).stream().map(option -> option.withCheckpoint(isSaved)).toList();
        Protection best = findCheapest(costs, options);
        if (isSaved || !maySave) {
            return best;
        }
        List<Protection> alternatives = new ArrayList<>(List.of(best));
        (costs.canRelyOnUpload() ? options : List.of(best))
                .forEach(option -> alternatives.add(option.withCheckpoint(true)));
        return findCheapest(costs, alternatives);
    }

    private static Protection findCheapest(StageCosts costs, List<Protection> options) {
        Protection target = Protection.getTarget(costs.stage);
        Protection best = options.getFirst();
        double bestSeconds = Double.POSITIVE_INFINITY;
        for (Protection option : options) {
            double seconds = costs.estimateCostSeconds(option);
            if (option.withCheckpoint(target.isSaved()).equals(target)
                    && costs.stage.copies.chosenCount > 0) {
                seconds -= MIN_GAIN_FRACTION * Math.abs(seconds);
            }
            if (seconds < bestSeconds) {
                best = option;
                bestSeconds = seconds;
            }
        }
        return best;
    }

    /** Lists the protections on workers that the job's policy, the fleet and the disks allow. */
    private static List<Protection> listOptions(StageCosts costs) {
        StageRun stage = costs.stage;
        PolicyKind policy = stage.job.policy;
        int columnCount = chooseColumnCount(costs);
        int workerCount = costs.model.getWorkerCount();
        double maxStoredFactor = findMaxStoredFactor(costs);
        boolean isCoded =
                stage.copies.grid != null
                        || (columnCount > 0 && policy == PolicyKind.ADAPTIVE_GRID);
        if (!policy.isAdaptive()) {
            return List.of(
                    isCoded || (columnCount > 0 && costs.computeRepaidFraction(columnCount) == 1)
                            ? new Protection(0, columnCount, 0, false)
                            : Protection.createCopies(policy.getFixedCopyCount()));
        }
        List<Protection> options = new ArrayList<>();

        if (!stage.isFrontier()) {
            options.add(new Protection(0, isCoded ? columnCount : 0, 0, false));
            // A code outlasts many single losses. After a burst, its repair takes a decoding and
            // most of its shards again, which protect more as shards of the stages in use.
            if (isCoded) {
                return options;
            }
        }
        int maxCopyCount =
                Math.clamp((long) maxStoredFactor, 1, Math.min(MAX_COPY_COUNT, workerCount));
        for (int copyCount = 1; !isCoded && copyCount <= maxCopyCount; copyCount++) {
            options.add(Protection.createCopies(copyCount));
        }
        if (columnCount > 0) {
            Protection code =
                    Protection.createCode(
                            columnCount,
                            isCoded || costs.savedReadCount > 0
                                    ? StageGrid.countBaseParityShards(columnCount)
                                    : columnCount);
            // A lost relay needs a substitute without a shard of its row.
            int maxShardCount =
                    Math.min(
                            Math.min(
                                    workerCount - Math.ceilDiv(workerCount, 10),
                                    GridColumns.MAX_SHARD_COUNT),
                            (1 + MAX_PARITY_PER_COLUMN) * columnCount);
            int parityStep = (int) Math.ceil(PARITY_STEP_FRACTION * columnCount);
            do {
                options.add(code);
                code = Protection.createCode(columnCount, code.parityCount() + parityStep);
            } while (code.getShardCount() <= maxShardCount
                    && code.getStoredFactor() <= maxStoredFactor);
        }
        return options;
    }

    private static double findMaxStoredFactor(StageCosts costs) {
        StageRun stage = costs.stage;
        if (stage.branch != null && !stage.isGathered()) {
            return MAX_BRANCH_COPY_COUNT;
        }
        double byteCount =
                stage.branch == null
                        ? costs.size.storedBytes()
                        : stage.branch.scatter.estimateGatheredBytes(stage);
        double diskFactor = MAX_DISK_FRACTION * costs.model.diskBudgetBytes() / (1 + byteCount);
        // A stage whose losses block its readers may get a second copy wherever disks have room.
        return Math.min(
                stage.copies.maxCount,
                Math.max(diskFactor, stage.risk.blockingSeconds > 0 ? 2 : 1));
    }

    /** Returns the columns of the grid that the stage has or may get; 0 if it must stay direct. */
    private static int chooseColumnCount(StageCosts costs) {
        StageRun stage = costs.stage;
        if (stage.copies.grid != null) {
            return stage.copies.grid.columnCount;
        }
        PolicyKind policy = stage.job.policy;
        int workerCount = costs.model.getWorkerCount();
        boolean isLargeEnough =
                policy == PolicyKind.ADAPTIVE_GRID
                        ? workerCount >= MIN_FORCED_GRID_WORKER_COUNT
                        : workerCount >= MIN_GRID_WORKER_COUNT
                                && costs.size.storedBytes()
                                        >= MIN_GRID_BYTES_PER_WORKER * workerCount;
        boolean isShuffle = stage.outputEdges.stream().anyMatch(Edge::isShuffle);
        boolean isShuffleHop = isShuffle && !stage.isCompleted();
        // Shards that are no hop of a shuffle can wait for the stage's measured size.
        boolean isProtectionOnly =
                policy.isAdaptive()
                        && stage.branch == null
                        && stage.results.count > 0
                        && stage.isFrontier()
                        && !isShuffle;
        boolean mayHaveGrid =
                policy != PolicyKind.ADAPTIVE_DIRECT && policy.getFixedCopyCount() == 0;
        return mayHaveGrid && isLargeEnough && (isShuffleHop || isProtectionOnly)
                ? GridPlacement.chooseColumnCount(workerCount)
                : 0;
    }
}
