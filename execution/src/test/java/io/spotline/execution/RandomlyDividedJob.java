package io.spotline.execution;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.partition.PartitionFile;
import io.spotline.plan.Positions;
import io.spotline.plan.TaskStages;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputDigests;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs each task of a divisible stage as a head and several other attempts, with seeded random
 * ranges, piece boundaries and use of extracts.
 */
public class RandomlyDividedJob implements LoadedJob {
    private final LoadedJob job;
    private final long seed;
    private final AtomicInteger pieceCount = new AtomicInteger();

    private record Input(TaskSpec spec, List<MemorySegment> extracts) {}

    private record StoredPiece(
            MemorySegment blocks, InputDigests digests, long recordCount, SideOutput sideOutput) {}

    public RandomlyDividedJob(LoadedJob job, long seed) {
        this.job = job;
        this.seed = seed;
    }

    /** Returns the number of pieces that held records. */
    public int getPieceCount() {
        return pieceCount.get();
    }

    @Override
    public PartitionInfo runTask(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        Stage stage =
                TaskStages.bindInputs(
                        job.getStageGraph().getStages(TaskStages.getPlanIndex(task)), task);
        if (stage.getDivision() == DivisionKind.DIVISION_KIND_NONE) {
            return job.runTask(task, environment);
        }
        try {
            return divideTask(task, stage, environment);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private PartitionInfo divideTask(TaskSpec task, Stage stage, TaskEnvironment environment)
            throws TaskFailedException, IOException {
        SplittableRandom random = new SplittableRandom(seed ^ task.getKey().getPartitionIndex());
        boolean isKeyed = stage.getDivision() == DivisionKind.DIVISION_KIND_BY_KEY;
        PositionRange extent =
                isKeyed
                        ? Positions.computeKeyRange(task.getInputs(0))
                        : Positions.createRange(0, job.countPositions(task, environment));
        TreeSet<Long> cuts = new TreeSet<>(List.of(Positions.END));
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            long position = random.nextLong(extent.getFirst(), Math.max(1, extent.getEnd())) + 1;
            cuts.add(
                    Positions.roundUpEnd(
                            position, Positions.getStep(task.getLayout()), Positions.END));
        }
        List<PositionRange> ranges =
                cuts.headSet(Positions.END).stream()
                        .map(first -> Positions.createRange(first, cuts.higher(first)))
                        .toList();
        List<Input> inputs = Collections.nCopies(ranges.size(), new Input(task, List.of()));
        if (Positions.hasExtracts(stage) && random.nextBoolean() && !ranges.isEmpty()) {
            Input source = inputs.getFirst();
            if (random.nextBoolean()) {
                // An attempt that reads extracts is divided again.
                List<PositionRange> rest =
                        List.of(Positions.createRange(cuts.first(), Positions.END));
                source = extractInputs(source, stage, rest, environment).getFirst();
            }
            inputs = extractInputs(source, stage, ranges, environment);
        }
        List<StoredPiece> pieces = new ArrayList<>();
        for (int index = 0; index < ranges.size(); index++) {
            TaskSpec spec = inputs.get(index).spec.toBuilder().setRange(ranges.get(index)).build();
            Attempt attempt = new Attempt(environment, createFile(environment), spec, pieces);
            attempt.extracts = inputs.get(index).extracts;
            attempt.boundaryCount = random.nextInt(4);
            attempt.requestBoundary();
            attempt.storePiece(job.runTask(spec, attempt));
        }
        for (int index = 1; index < pieces.size(); index++) {
            if (pieces.get(index - 1).digests.getBeforeEnd()
                    != pieces.get(index).digests.getBeforeFirst()) {
                throw new TaskFailedException(
                        FailureKind.FAILURE_KIND_INDIVISIBLE,
                        Failure.newBuilder().setMessage(Positions.INPUT_MISMATCH_REASON).build(),
                        null);
            }
        }
        Attempt head = new Attempt(environment, environment.getOutputFile(), task, pieces);
        head.gate.lowerEnd(cuts.first());
        return job.runTask(task, head);
    }

    /** Returns the input of each of {@code ranges}, which is {@code source} without extracts. */
    private List<Input> extractInputs(
            Input source, Stage stage, List<PositionRange> ranges, TaskEnvironment environment)
            throws TaskFailedException, IOException {
        List<Path> files = new ArrayList<>();
        while (files.size() < Positions.countExtractedInputs(stage) * ranges.size()) {
            files.add(createFile(environment));
        }
        Attempt extractor =
                new Attempt(environment, environment.getOutputFile(), source.spec, List.of());
        extractor.extracts = source.extracts;
        if (job.extractInputs(source.spec, extractor, ranges, files).isEmpty()) {
            return Collections.nCopies(ranges.size(), source);
        }
        List<Input> inputs = new ArrayList<>();
        for (PositionRange range : ranges) {
            TaskSpec.Builder spec = source.spec.toBuilder().setRange(range).clearExtracts();
            List<MemorySegment> extracts = new ArrayList<>();
            for (int index = inputs.size(); index < files.size(); index += ranges.size()) {
                extracts.add(readBlocks(files.get(index)));
                spec.addExtracts(LocationUpdate.getDefaultInstance());
            }
            inputs.add(new Input(Positions.restrictInputs(spec.build(), stage), extracts));
        }
        return inputs;
    }

    private static Path createFile(TaskEnvironment environment) throws IOException {
        return Files.createTempFile(environment.getScratchDirectory(), "piece", null);
    }

    private static MemorySegment readBlocks(Path file) throws IOException {
        MemorySegment content = MemorySegment.ofArray(Files.readAllBytes(file));
        Files.delete(file);
        PartitionFile index = PartitionFile.readIndex(content);
        return index.sliceBuckets(content, 0, index.getBucketCount());
    }

    private final class Attempt extends ForwardingEnvironment implements RangeEnvironment {
        final TaskSpec spec;
        final Path outputFile;
        final PositionGate gate;
        final List<StoredPiece> pieces;
        List<MemorySegment> extracts = List.of();
        int boundaryCount;

        Attempt(
                TaskEnvironment environment,
                Path outputFile,
                TaskSpec spec,
                List<StoredPiece> pieces) {
            super(environment);
            this.outputFile = outputFile;
            this.pieces = pieces;
            this.spec = spec;
            gate = new PositionGate(spec);
        }

        @Override
        public long getMinSpecializedRecordCount() {
            return chooseMinSpecializedRecordCount(spec);
        }

        void requestBoundary() {
            if (boundaryCount-- > 0) {
                gate.requestBoundary();
            }
        }

        @Override
        public void storePiece(PartitionInfo info) throws IOException {
            pieces.add(
                    new StoredPiece(
                            readBlocks(outputFile),
                            info.getInputDigests(),
                            info.getRecordCount(),
                            info.getSideOutput()));
            pieceCount.addAndGet(info.getRecordCount() > 0 ? 1 : 0);
            requestBoundary();
        }

        @Override
        public long getMaxPieceBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public PositionGate getGate() {
            return gate;
        }

        @Override
        public Pieces awaitPieces() {
            return new Pieces(
                    pieces.stream().map(StoredPiece::blocks).toList(),
                    pieces.getFirst().digests.getBeforeFirst(),
                    pieces.stream().mapToLong(StoredPiece::recordCount).sum(),
                    SideOutputs.sumParts(pieces.stream().map(StoredPiece::sideOutput).toList()));
        }

        @Override
        public RangeEnvironment getRangeEnvironment() {
            return this;
        }

        @Override
        public List<MemorySegment> getInputSegments(int inputIndex) {
            return inputIndex < extracts.size()
                    ? List.of(extracts.get(inputIndex))
                    : super.getInputSegments(inputIndex);
        }

        @Override
        public int[] getSegmentTaskIndexes(int inputIndex) {
            return inputIndex < extracts.size() ? null : super.getSegmentTaskIndexes(inputIndex);
        }

        @Override
        public Path getOutputFile() {
            return outputFile;
        }
    }

    @Override
    public StageGraph getStageGraph() {
        return job.getStageGraph();
    }

    @Override
    public void scanSource(TaskSpec task, TaskEnvironment environment) throws TaskFailedException {
        job.scanSource(task, environment);
    }

    @Override
    public long countPositions(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        return job.countPositions(task, environment);
    }

    @Override
    public List<PartitionInfo> extractInputs(
            TaskSpec task,
            TaskEnvironment environment,
            List<PositionRange> ranges,
            List<Path> files)
            throws TaskFailedException {
        return job.extractInputs(task, environment, ranges, files);
    }

    @Override
    public ClassLoader getClassLoader() {
        return job.getClassLoader();
    }

    @Override
    public void releaseBroadcast(int stageIndex) {
        job.releaseBroadcast(stageIndex);
    }

    @Override
    public void close() {
        job.close();
    }
}
