package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.plan.StageLayouts;
import io.spotline.plan.StageLayouts.InputShape;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.ShardInventory;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The true state of a stage: its partitions, its objects in the store and its committed records.
 */
final class SimulatedStage {
    final SimulatedJob job;
    final int profileIndex;

    /** The scheduler's index, which differs from {@link #profileIndex} in a job with branches. */
    int stageIndex;

    final StageProfile profile;
    final Stage plan;

    /** What the scheduler must resolve from the sizes that the workers report. */
    final StageLayout layout;

    final SimulatedPartition[] partitions;

    /** The location tables of this stage that exist on any worker. */
    final List<LocationTable> tables = new ArrayList<>();

    /** Checkpoint objects, or the part files of a sink, by object id. */
    final Map<Long, PartitionContent> objects = new LinkedHashMap<>();

    /** The copies of single files in the store, by object id. */
    final Map<Long, PartitionContent> storeCopies = new LinkedHashMap<>();

    /** The partitions and runs in the committed {@code stage_completed} record, in its order. */
    SimulatedPartition[] files;

    /** Numbers the further digests of files that have been striped or listed in a table. */
    private final Map<FileVersion, Integer> fileIds = new HashMap<>();

    private record FileVersion(SimulatedPartition file, long digest) {}

    /** The versions by their number. */
    final List<PartitionContent> contentsByFileId = new ArrayList<>();

    // A failover lists every shard of the job, and arrays save two cache misses for each.
    private long[] digestsByFileId = {};
    private int[] taskIndexesByFileId = {};

    /** The head of each worker's list of cells. Most requests to relays are for one stage. */
    WorkerShards.@Nullable Cell[] cellsByWorkerId = {};

    final Set<Long> corruptObjectIds = new HashSet<>();

    /** Whether every attempt produces another digest. */
    boolean isNondeterministic;

    /** Whether the records at the cut have no encoding, so that no attempt can store a piece. */
    boolean isIndivisible;

    @Nullable StageCompleted completion;

    /** The object ids of the saved checkpoint, with repairs applied; empty until it is saved. */
    long[] checkpointObjectIds = new long[0];

    /** Whether the current scheduler has received the {@code checkpoint_saved} record. */
    boolean isCheckpointDelivered;

    boolean isCheckpointReleased;

    SimulatedStage(SimulatedJob job, int profileIndex, StageProfile profile, Stage plan) {
        this.job = job;
        this.profileIndex = profileIndex;
        this.profile = profile;
        this.plan = plan;
        List<InputShape> inputs =
                IntStream.range(0, plan.getInputsCount())
                        .mapToObj(index -> getInputStage(index).createShape())
                        .toList();
        layout = StageLayouts.chooseLayout(plan, inputs);
        partitions = new SimulatedPartition[layout.getTaskCount()];
        files = partitions;
        double[] inputBytes =
                IntStream.range(0, partitions.length)
                        .mapToDouble(
                                index ->
                                        computeInputBytes(
                                                StageLayouts.computeInputRanges(
                                                        plan, inputs, layout, index)))
                        .toArray();
        double storedInputFraction =
                IntStream.range(0, plan.getInputsCount())
                                .filter(index -> Positions.isMainInput(plan.getInputs(index)))
                                .mapToDouble(index -> getInputStage(index).profile.storedBytes())
                                .sum()
                        / Arrays.stream(inputBytes).sum();
        // The seed is constant, so that a run and its baseline have the same tasks.
        SplittableRandom random = new SplittableRandom(profileIndex);
        double[] timeFractions = drawFractions(random, inputBytes, profile.slowestTaskFactor());
        double[] sizeFractions = drawFractions(random, inputBytes, 0);
        for (int index = 0; index < partitions.length; index++) {
            partitions[index] =
                    new SimulatedPartition(
                            this,
                            index,
                            profile.computeSeconds() * timeFractions[index],
                            profile.sourceBytes() > 0
                                    ? profile.sourceBytes() / partitions.length
                                    : inputBytes[index] * storedInputFraction,
                            (long) (profile.storedBytes() * sizeFractions[index]),
                            (long) (profile.rawBytes() * sizeFractions[index]));
        }
    }

    void applyCompletion(StageCompleted record) {
        completion = record;
        files = new SimulatedPartition[record.getDigestsCount()];
        Arrays.setAll(files, row -> findFile(record, row));
        for (int row = files.length - 1; row >= 0; row--) {
            files[row].rowIndex = row;
            partitions[files[row].partitionIndex].firstRowIndex = row;
        }
    }

    /** Returns the file in {@code row} of {@code record}. A task with several rows has runs. */
    SimulatedPartition findFile(StageCompleted record, int row) {
        if (record.getTaskIndexesCount() == 0) {
            return partitions[row];
        }
        SimulatedPartition task = partitions[record.getTaskIndexes(row)];
        boolean hasRuns =
                record.getFirstPositions(row) > 0
                        || (row + 1 < record.getDigestsCount()
                                && record.getFirstPositions(row + 1) > 0);
        return hasRuns ? task.getRun(record.getDigests(row)) : task;
    }

    /**
     * Returns the index in {@link #files} of the first file of {@code taskIndex}, or their count.
     */
    int findFirstRow(int taskIndex) {
        return taskIndex == partitions.length ? files.length : partitions[taskIndex].firstRowIndex;
    }

    int getFileId(PartitionContent content) {
        SimulatedPartition file = content.partition();
        if (file.firstFileId < 0) {
            file.firstFileId = addFileId(content);
            file.firstDigest = content.digest();
        }
        return file.firstDigest == content.digest()
                ? file.firstFileId
                : fileIds.computeIfAbsent(
                        new FileVersion(file, content.digest()), _ -> addFileId(content));
    }

    private int addFileId(PartitionContent content) {
        contentsByFileId.add(content);
        if (contentsByFileId.size() > digestsByFileId.length) {
            digestsByFileId = Arrays.copyOf(digestsByFileId, 2 * contentsByFileId.size());
            taskIndexesByFileId = Arrays.copyOf(taskIndexesByFileId, digestsByFileId.length);
        }
        int fileId = contentsByFileId.size() - 1;
        digestsByFileId[fileId] = content.digest();
        taskIndexesByFileId[fileId] = content.partition().partitionIndex;
        return fileId;
    }

    /** Lists the shard of {@code fileId} in {@code inventory}. */
    void addShardEntry(ShardInventory.Builder inventory, int fileId) {
        inventory
                .addPartitionIndexes(taskIndexesByFileId[fileId])
                .addDigests(digestsByFileId[fileId]);
    }

    /** Returns the expected fraction of this stage's bytes that is in {@code range}. */
    double computeFraction(InputRange range) {
        return (double) (range.getEndPartition() - range.getFirstPartition())
                / partitions.length
                * (range.getEndBucket() - range.getFirstBucket())
                / layout.getBucketCount();
    }

    SimulatedStage getInputStage(int inputIndex) {
        return job.stages.get(profile.inputs().get(inputIndex).getStageIndex());
    }

    /** The task of a stage that gathers branches has only the inputs that it reads. */
    SimulatedStage getInputStage(TaskSpec task, int inputIndex) {
        return task.getStageInputsCount() == 0
                ? getInputStage(inputIndex)
                : job.getStage(task.getStageInputs(inputIndex).getStageIndex());
    }

    boolean hasSavedCheckpoint() {
        return checkpointObjectIds.length > 0 && !isCheckpointReleased;
    }

    @Override
    public String toString() {
        return "job " + job.jobId + " stage " + stageIndex;
    }

    private InputShape createShape() {
        return new InputShape(
                layout,
                Arrays.stream(partitions).mapToLong(partition -> partition.rawBytes).sum(),
                List.of());
    }

    /** Returns the raw bytes that a task reads from its narrow and shuffle inputs, at least 1. */
    private double computeInputBytes(List<InputRange> ranges) {
        double byteCount = 0;
        for (int inputIndex = 0; inputIndex < ranges.size(); inputIndex++) {
            SimulatedStage input = getInputStage(inputIndex);
            InputRange range = ranges.get(inputIndex);
            byteCount +=
                    switch (plan.getInputs(inputIndex).getKind()) {
                        case INPUT_KIND_SHUFFLE ->
                                input.profile.rawBytes() * input.computeFraction(range);
                        case INPUT_KIND_NARROW ->
                                Arrays.stream(
                                                input.partitions,
                                                range.getFirstPartition(),
                                                range.getEndPartition())
                                        .mapToDouble(partition -> partition.rawBytes)
                                        .sum();
                        default -> 0;
                    };
        }
        return Math.max(1, byteCount);
    }

    /**
     * Returns fractions that sum to 1 and follow {@code inputBytes} within the profile's spread.
     * One is raised to {@code maxFactor} times the mean, unless another is that large.
     */
    private double[] drawFractions(SplittableRandom random, double[] inputBytes, double maxFactor) {
        double[] weights =
                Arrays.stream(inputBytes)
                        .map(
                                byteCount ->
                                        byteCount
                                                * (1 + profile.spread() * random.nextDouble(-1, 1)))
                        .toArray();
        DoubleSummaryStatistics summary = Arrays.stream(weights).summaryStatistics();
        if (maxFactor * summary.getAverage() > summary.getMax()) {
            weights[random.nextInt(weights.length)] = maxFactor * summary.getAverage();
        }
        double weightSum = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / weightSum).toArray();
    }
}
