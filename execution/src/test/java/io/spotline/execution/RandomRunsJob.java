package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.partition.PartitionFile;
import io.spotline.plan.GridColumns;
import io.spotline.plan.Positions;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Also writes each task of a stage with runs as seeded random runs, and gives consumers the stripes
 * of those runs instead of the partitions. Asserts that a rebuild of each run has its digest.
 */
public final class RandomRunsJob extends RandomlyDividedJob {
    private record TaskId(int stageIndex, int taskIndex) {}

    private record Run(PartitionInfo info, MemorySegment content) {
        MemorySegment sliceBuckets(int firstBucket, int endBucket) {
            try {
                return PartitionFile.readIndex(content)
                        .sliceBuckets(content, firstBucket, endBucket);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private record Slice(int taskIndex, MemorySegment segment) {}

    private final Map<TaskId, List<Run>> runsByTask = new ConcurrentHashMap<>();
    private final LoadedJob job;
    private final long seed;
    private final long combinerStep;
    private final int columnCount;

    /**
     * @param combinerStep replaces the step of the layout, which is 0 for small inputs
     * @param columnCount 0 runs each task undivided, without runs
     */
    public RandomRunsJob(LoadedJob job, long seed, long combinerStep, int columnCount) {
        super(job, seed);
        this.job = job;
        this.seed = seed;
        this.combinerStep = combinerStep;
        this.columnCount = columnCount;
    }

    /** Returns whether a task of a stage with {@code boundaries} has several runs with records. */
    boolean hasRuns(RunBoundaries boundaries) {
        return runsByTask.entrySet().stream()
                .filter(
                        entry ->
                                getStage(entry.getKey().stageIndex).getRunBoundaries()
                                        == boundaries)
                .map(
                        entry ->
                                entry.getValue().stream()
                                        .filter(run -> run.info.getRecordCount() > 0))
                .anyMatch(runs -> runs.count() > 1);
    }

    private Stage getStage(int stageIndex) {
        return job.getStageGraph().getStages(stageIndex);
    }

    @Override
    public PartitionInfo runTask(TaskSpec plannedTask, TaskEnvironment environment)
            throws TaskFailedException {
        Stage stage = getStage(plannedTask.getKey().getStageIndex());
        TaskSpec.Builder builder = plannedTask.toBuilder();
        if (stage.getRunBoundaries() == RunBoundaries.RUN_BOUNDARIES_STEPS) {
            builder.getLayoutBuilder().setRunStep(combinerStep);
        }
        TaskSpec task = builder.build();
        if (columnCount == 0) {
            return job.runTask(task, environment);
        }
        TaskEnvironment stripes = new StripeEnvironment(environment, task, stage);
        PartitionInfo partition = super.runTask(task, stripes);
        if (task.getLayout().getRunStep() > 0) {
            List<Run> runs = writeRuns(task, stage, stripes);
            // The consumer's layout depends on this size.
            assertThat(runs.stream().mapToLong(run -> run.info.getRawBytes()).sum())
                    .isEqualTo(partition.getRawBytes());
            assertThat(sumSideOutputs(runs)).isEqualTo(partition.getSideOutput());
            for (int index = 0; index < partition.getSampledBucketBytesCount(); index++) {
                int sampleIndex = index;
                assertThat(
                                runs.stream()
                                        .mapToLong(
                                                run -> run.info.getSampledBucketBytes(sampleIndex))
                                        .sum())
                        .isEqualTo(partition.getSampledBucketBytes(index));
            }
            runsByTask.put(
                    new TaskId(task.getKey().getStageIndex(), task.getKey().getPartitionIndex()),
                    runs);
        }
        return partition;
    }

    private static SideOutput sumSideOutputs(List<Run> runs) {
        return SideOutputs.sumParts(runs.stream().map(run -> run.info.getSideOutput()).toList());
    }

    private List<Run> writeRuns(TaskSpec task, Stage stage, TaskEnvironment environment)
            throws TaskFailedException {
        SplittableRandom random = new SplittableRandom(~seed ^ task.getKey().getPartitionIndex());
        PositionRange extent =
                stage.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY
                        ? Positions.computeKeyRange(task.getInputs(0))
                        : Positions.createRange(0, job.countPositions(task, environment));
        long step = task.getLayout().getRunStep();
        // The runs before the first position and after the last one are empty.
        TreeSet<Long> cuts =
                new TreeSet<>(
                        List.of(
                                0L,
                                extent.getFirst() & -step,
                                Positions.roundUpEnd(extent.getEnd(), step, Positions.END),
                                Positions.END));
        random.longs(3, extent.getFirst(), extent.getEnd() + 1)
                .forEach(position -> cuts.add(position & -step));
        List<Run> runs = new ArrayList<>();
        for (long first : cuts.headSet(Positions.END)) {
            TaskSpec.Builder spec =
                    task.toBuilder()
                            .setPublishesRuns(true)
                            .setRange(Positions.createRange(first, cuts.higher(first)));
            runs.addAll(new Attempt(environment, spec, random.nextInt(3), List.of()).runAttempt());
        }
        for (Run run : runs) {
            assertThat(rebuildRun(task, run.info.getPieceRange(), extent, environment).getDigest())
                    .as("digest of the rebuilt run %s", run.info.getPieceRange())
                    .isEqualTo(run.info.getDigest());
        }
        return runs;
    }

    /** A head computes the first half of {@code range}, and appends the pieces of the second. */
    private PartitionInfo rebuildRun(
            TaskSpec task, PositionRange range, PositionRange extent, TaskEnvironment environment)
            throws TaskFailedException {
        long first = range.getFirst();
        long middle =
                (Math.max(first, extent.getFirst()) + Math.min(range.getEnd(), extent.getEnd()))
                        / 2;
        long headEnd =
                Positions.roundUpEnd(
                        Math.max(first + 1, middle), task.getLayout().getRunStep(), range.getEnd());
        TaskSpec.Builder spec = task.toBuilder().setRunRange(range);
        List<Run> pieces = List.of();
        if (headEnd < range.getEnd()) {
            spec.setRange(Positions.createRange(headEnd, range.getEnd()));
            pieces = new Attempt(environment, spec, 1, pieces).runAttempt();
        }
        spec.setRange(Positions.createRange(first, headEnd));
        return new Attempt(environment, spec, 0, pieces).runAttempt().getLast().info;
    }

    private final class StripeEnvironment extends ForwardingEnvironment {
        private final TaskSpec task;
        private final Stage stage;

        StripeEnvironment(TaskEnvironment environment, TaskSpec task, Stage stage) {
            super(environment);
            this.task = task;
            this.stage = stage;
        }

        @Override
        public long getMinSpecializedRecordCount() {
            return chooseMinSpecializedRecordCount(task);
        }

        /** Returns no slices for an input without runs. */
        private List<Slice> listSlices(int inputIndex) {
            InputRange range = task.getInputs(inputIndex);
            List<Slice> slices = new ArrayList<>();
            for (int index = range.getFirstPartition(); index < range.getEndPartition(); index++) {
                TaskId producer = new TaskId(stage.getInputs(inputIndex).getStageIndex(), index);
                for (Run run : runsByTask.getOrDefault(producer, List.of())) {
                    for (int column = 0; column < columnCount; column++) {
                        int first = findFirstBucket(range, column);
                        int end = findFirstBucket(range, column + 1);
                        if (first < end) {
                            slices.add(new Slice(index, run.sliceBuckets(first, end)));
                        }
                    }
                }
            }
            return slices;
        }

        private int findFirstBucket(InputRange range, int column) {
            return Math.clamp(
                    GridColumns.computeFirstBucket(range.getBucketCount(), columnCount, column),
                    range.getFirstBucket(),
                    range.getEndBucket());
        }

        @Override
        public List<MemorySegment> getInputSegments(int inputIndex) {
            List<Slice> slices = listSlices(inputIndex);
            return slices.isEmpty()
                    ? super.getInputSegments(inputIndex)
                    : slices.stream().map(Slice::segment).toList();
        }

        @Override
        public int[] getSegmentTaskIndexes(int inputIndex) {
            List<Slice> slices = listSlices(inputIndex);
            return slices.isEmpty() ? null : slices.stream().mapToInt(Slice::taskIndex).toArray();
        }
    }

    private final class Attempt extends ForwardingEnvironment implements RangeEnvironment {
        private final TaskSpec spec;
        private final PositionGate gate;
        private final List<Run> pieces;
        private final List<Run> files = new ArrayList<>();
        private final int boundaryCount;

        Attempt(
                TaskEnvironment environment,
                TaskSpec.Builder spec,
                int boundaryCount,
                List<Run> pieces) {
            super(environment);
            this.spec = spec.build();
            this.boundaryCount = boundaryCount;
            this.pieces = pieces;
            gate = new PositionGate(this.spec);
        }

        @Override
        public long getMinSpecializedRecordCount() {
            return chooseMinSpecializedRecordCount(spec);
        }

        List<Run> runAttempt() throws TaskFailedException {
            requestBoundary();
            storePiece(job.runTask(spec, this));
            return files;
        }

        private void requestBoundary() {
            if (files.size() < boundaryCount) {
                gate.requestBoundary();
            }
        }

        @Override
        public void storePiece(PartitionInfo info) {
            try {
                files.add(
                        new Run(info, MemorySegment.ofArray(Files.readAllBytes(getOutputFile()))));
                Files.delete(getOutputFile());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            requestBoundary();
        }

        @Override
        public Pieces awaitPieces() {
            return new Pieces(
                    pieces.stream()
                            .map(piece -> piece.sliceBuckets(0, spec.getLayout().getBucketCount()))
                            .toList(),
                    pieces.getFirst().info.getInputDigests().getBeforeFirst(),
                    pieces.stream().mapToLong(piece -> piece.info.getRecordCount()).sum(),
                    sumSideOutputs(pieces));
        }

        @Override
        public Path getOutputFile() {
            return Path.of(super.getOutputFile() + ".run");
        }

        @Override
        public PositionGate getGate() {
            return gate;
        }

        @Override
        public long getMaxPieceBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public RangeEnvironment getRangeEnvironment() {
            return this;
        }
    }
}
