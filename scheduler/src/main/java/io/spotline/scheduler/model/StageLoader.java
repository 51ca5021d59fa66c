package io.spotline.scheduler.model;

import io.spotline.plan.Positions;
import io.spotline.plan.SideFileStages;
import io.spotline.protocol.PackedCompletions;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link Partition}s and {@link Task}s of one stage, and frees those of a branch's
 * completed stage. An <em>unloaded</em> stage has only its sums and its completion record, and no
 * worker holds or computes a file of it. Reading one of its partitions loads it. See
 * journal/leader-memory.md.
 */
public final class StageLoader {
    private final StageRun stage;
    private boolean isLoaded;

    /** The index of each task's first partition; null unless loaded and completed with runs. */
    private int @Nullable [] firstIndexesByTask;

    private boolean hasRuns;

    /** The packed record of a branch's completed stage. */
    private @Nullable StageCompleted completion;

    /** Null until the completed stage is first unloaded. */
    private @Nullable TaskStatistics statistics;

    private boolean lacksSourceTasks;

    StageLoader(StageRun stage) {
        this.stage = stage;
    }

    boolean isLoaded() {
        return isLoaded;
    }

    boolean hasRuns() {
        return hasRuns;
    }

    int @Nullable [] getFirstIndexesByTask() {
        loadStage();
        return firstIndexesByTask;
    }

    /** Loads only a stage that has runs. */
    int findFirstPartitionIndex(int taskIndex) {
        return hasRuns ? Objects.requireNonNull(getFirstIndexesByTask())[taskIndex] : taskIndex;
    }

    /** Returns the record of a branch's completed stage. */
    public StageCompleted readCompletion() {
        return PackedCompletions.unpackRecord(Objects.requireNonNull(completion));
    }

    /** Keeps {@code record}, packed or not, if the stage is in a branch. */
    public void saveCompletion(StageCompleted record) {
        if (stage.branch != null) {
            completion = PackedCompletions.packRecord(record);
        }
    }

    public TaskStatistics getTaskStatistics() {
        return statistics != null ? statistics : new TaskStatistics(stage.getLoadedPartitions());
    }

    /** Leaves the stage unloaded, with {@code partitionCount} partitions that are all missing. */
    void reset(int partitionCount) {
        isLoaded = false;
        firstIndexesByTask = null;
        stage.partitions = new LazyList<>(partitionCount, () -> loadStage().partitions);
        stage.tasksByRank = new LazyList<>(partitionCount, () -> loadStage().tasksByRank);
        stage.lineage.missingIndexes.clear();
        stage.lineage.missingIndexes.set(0, partitionCount);
    }

    private StageRun loadStage() {
        if (isLoaded) {
            return stage;
        }
        isLoaded = true;
        if (lacksSourceTasks) {
            stage.plan = stage.job.branches.createStagePlan(stage.index);
            lacksSourceTasks = false;
        }
        createTasks();
        if (completion != null) {
            StageCompleted record = readCompletion();
            if (hasRuns) {
                createRunPartitions(record);
            }
            stage.partitions.forEach(partition -> partition.restoreResult(record));
        }
        stage.job.branches.loaded.updateStage(stage);
        return stage;
    }

    private void createTasks() {
        stage.partitions =
                IntStream.range(0, stage.layout.getTaskCount())
                        .mapToObj(partitionIndex -> new Partition(stage, partitionIndex))
                        .toList();
        Stream<Task> tasks = stage.partitions.stream().map(partition -> partition.task);
        if (stage.plan.hasSource()) {
            // The largest tasks run first, which shortens the stage's tail.
            tasks =
                    tasks.sorted(
                            Comparator.comparingLong(
                                    task ->
                                            -stage.plan
                                                    .getSource()
                                                    .getTasks(task.index)
                                                    .getEstimatedBytes()));
        }
        stage.tasksByRank = tasks.toList();
        for (int rank = 0; rank < stage.tasksByRank.size(); rank++) {
            stage.tasksByRank.get(rank).setRank(rank);
        }
    }

    /** The stage must be loaded. */
    void createRunPartitions(StageCompleted record) {
        int rowCount = record.getTaskIndexesCount();
        List<Partition> rows = new ArrayList<>(rowCount);
        int[] firstIndexes = new int[stage.partitions.size() + 1];
        for (int row = 0; row < rowCount; row++) {
            int taskIndex = record.getTaskIndexes(row);
            boolean isLast = row + 1 == rowCount || record.getTaskIndexes(row + 1) != taskIndex;
            PositionRange range =
                    Positions.createRange(
                            record.getFirstPositions(row),
                            isLast ? Positions.END : record.getFirstPositions(row + 1));
            Partition partition =
                    range.equals(Positions.WHOLE_TASK)
                            ? stage.partitions.get(taskIndex)
                            : new Partition(stage, taskIndex, range, record.getDigests(row));
            partition.renumber(row);
            partition.task.setRank(row);
            rows.add(partition);
            firstIndexes[taskIndex + 1] = row + 1;
        }
        hasRuns = true;
        firstIndexesByTask = firstIndexes;
        stage.partitions = List.copyOf(rows);
        stage.tasksByRank = rows.stream().map(partition -> partition.task).toList();
    }

    /** Gives the unloaded stage of a branch the results of the unpacked {@code record}. */
    public void adoptResults(StageCompleted record) {
        hasRuns = record.getTaskIndexesCount() > 0;
        keepOnlyRecord(record);
        stage.results.recordResults(record);
    }

    /** Sets the checkpoint objects of the unloaded, completed stage. */
    public void adoptObjectIds(List<Long> objectIds) {
        saveCompletion(
                readCompletion().toBuilder().clearObjectIds().addAllObjectIds(objectIds).build());
    }

    /** Frees the partitions of a branch's completed stage. All must be {@link Partition#isIdle}. */
    public void unloadStage() {
        StageCompleted record = readCompletion();
        if (stage.checkpoint.state != CheckpointState.RELEASED
                && !stage.partitions.stream()
                        .allMatch(partition -> partition.hasObjectOf(record))) {
            StageCompleted.Builder changed =
                    record.toBuilder().clearObjectIds().clearVersionDigests();
            for (Partition partition : stage.partitions) {
                changed.addObjectIds(partition.objectId);
                if (stage.isSink()) {
                    changed.addVersionDigests(partition.versionDigest);
                }
            }
            saveCompletion(changed.build());
        }
        stage.partitions.forEach(Partition::markUnloaded);
        stage.trimAttempts();

        keepOnlyRecord(record);
        stage.job.branches.loaded.removeStage(stage);
    }

    private void keepOnlyRecord(StageCompleted record) {
        reset(record.getDigestsCount());
        if (stage.isSink()) {
            stage.lineage.missingIndexes.clear();
        }
        statistics = new TaskStatistics(record);
        // The lease of a reader describes the splits of its side files.
        if (stage.plan.getSource().getTasksCount() > 0
                && !SideFileStages.isSource(stage.inputEdges.createStageLookup(), stage.index)) {
            Stage.Builder plan = stage.plan.toBuilder();
            plan.getSourceBuilder().clearTasks();
            stage.plan = plan.build();
            lacksSourceTasks = true;
        }
    }
}
