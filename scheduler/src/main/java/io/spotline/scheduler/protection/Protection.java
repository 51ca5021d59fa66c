package io.spotline.scheduler.protection;

import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.StageCopies;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;

/**
 * How one stage is stored.
 *
 * @param copyCount the holders of each whole file; 0 keeps what exists and repairs nothing
 * @param columnCount the data shards of each file; 0 for a stage without a grid
 * @param parityCount the parity shards of each file
 * @param isSaved whether the stage has or gets a checkpoint
 */
record Protection(int copyCount, int columnCount, int parityCount, boolean isSaved) {
    static Protection createCopies(int copyCount) {
        return new Protection(copyCount, 0, 0, false);
    }

    static Protection createCode(int columnCount, int parityCount) {
        return new Protection(1, columnCount, parityCount, false);
    }

    /** Returns the protection that the reconciler maintains for {@code stage}. */
    static Protection getTarget(StageRun stage) {
        StageCopies copies = stage.copies;
        return new Protection(
                copies.grid == null ? copies.targetCount : Math.min(1, copies.targetCount),
                copies.grid == null ? 0 : copies.grid.columnCount,
                copies.targetCount == 0 ? 0 : copies.parityCount,
                stage.checkpoint.state != CheckpointState.NONE
                        && stage.checkpoint.state != CheckpointState.RELEASED);
    }

    /** Returns the mean protection that the available files of {@code stage} have now. */
    static Protection measureActual(StageRun stage) {
        StageGrid grid = stage.copies.grid;
        if (!stage.isCompleted()) {
            return createCopies(1);
        }
        int fileCount =
                Math.max(1, stage.partitions.size() - stage.lineage.missingIndexes.cardinality());
        if (grid == null) {
            // A few files that await their repair do not lower the count.
            return createCopies(
                    Math.max(1, (int) (0.2 + (double) stage.copies.holderCount / fileCount)));
        }
        // The runs of an unfinished rebuild have shards, although their partitions are missing.
        fileCount = Math.max(fileCount, grid.countFiles());
        return createCode(
                grid.columnCount,
                (int) Math.round((double) grid.getStoredShardCount() / fileCount)
                        - grid.columnCount);
    }

    boolean isCoded() {
        return columnCount > 0;
    }

    int getShardCount() {
        return columnCount + parityCount;
    }

    /** Returns the bytes on workers as a multiple of the stage's size. */
    double getStoredFactor() {
        return copyCount == 0
                ? 0
                : isCoded() ? 1 + (double) getShardCount() / columnCount : copyCount;
    }

    Protection withCheckpoint(boolean saved) {
        return new Protection(copyCount, columnCount, parityCount, saved);
    }
}
