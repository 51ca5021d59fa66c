package io.spotline.execution.task;

import io.spotline.api.MalformedRecordException;
import io.spotline.execution.Secrets;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.external.Dependencies;
import io.spotline.format.codec.UnsupportedDataException;
import io.spotline.format.partition.BucketReport;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.plan.Positions;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the operators of one task attempt share. */
public final class TaskContext {
    private static final int MAX_RECORD_TEXT_LENGTH = 500;
    private static final int MAX_MESSAGE_LENGTH = 4_000;
    private static final int MAX_STACK_TRACE_LENGTH = 32_000;

    private final Stage stage;
    private final int planVersion;
    private final TaskSpec task;
    private final TaskEnvironment environment;
    private final BroadcastCache broadcastCache;
    private final PartitionInfo.Builder result;
    private final Deque<Closeable> resources = new ArrayDeque<>();
    private ClassSpecializer specializer = ClassSpecializer.DISABLED;
    private @Nullable String sourceUri;
    private long positionCount;
    private long inputRecordCount;
    private @Nullable SignalSentinel signalSentinel;

    /** The number of commands whose output a signal can have shortened. */
    private final AtomicInteger signalSensitiveCount = new AtomicInteger();

    private final FailureEvidence failureEvidence = new FailureEvidence(this);
    private final List<Runnable> dependencyRecorders = new CopyOnWriteArrayList<>();
    private @Nullable SideOutputCollector sideOutput;
    private Supplier<Dependencies> digestFunctionReads = Dependencies::new;
    // Threads that a function starts can record a failure too.
    private volatile @Nullable TaskAbortException firstFailure;

    public TaskContext(
            Stage stage,
            int planVersion,
            TaskSpec task,
            TaskEnvironment environment,
            BroadcastCache broadcastCache) {
        this.stage = stage;
        this.planVersion = planVersion;
        this.task = task;
        this.environment = environment;
        this.broadcastCache = broadcastCache;
        this.result = PartitionInfo.newBuilder().setKey(task.getKey());
    }

    public Stage getStage() {
        return stage;
    }

    /** See {@code StageGraph.plan_version}. */
    public int getPlanVersion() {
        return planVersion;
    }

    public TaskSpec getTask() {
        return task;
    }

    public int getPartitionIndex() {
        return task.getKey().getPartitionIndex();
    }

    public TaskEnvironment getEnvironment() {
        return environment;
    }

    public ClassSpecializer getSpecializer() {
        return specializer;
    }

    /** Call before the operators are created. */
    public void setSpecializer(ClassSpecializer specializer) {
        this.specializer = specializer;
    }

    public FailureEvidence getFailureEvidence() {
        return failureEvidence;
    }

    public BroadcastCache getBroadcastCache() {
        return broadcastCache;
    }

    /** Returns the task's result, which the stage's output operator completes. */
    public PartitionInfo.Builder getResult() {
        return result;
    }

    /** Opens the output file, which is closed when the task ends. */
    public PartitionWriter openPartitionWriter() throws IOException {
        return registerResource(createPartitionWriter());
    }

    /** Opens the output file, which the caller closes. */
    public PartitionWriter createPartitionWriter() throws IOException {
        PartitionWriter writer =
                new PartitionWriter(
                        environment.getOutputFile(),
                        task.getLayout().getBucketCount(),
                        environment.getCompression());
        writer.setBucketReport(
                new BucketReport(task.getLayout().getBucketSampleStride(), getPartitionIndex()));
        return writer;
    }

    public void setResult(PartitionInfo file) {
        result.mergeFrom(file);
    }

    /**
     * Runs {@code steps}, with the counters and the rejects output that {@code graph} declares.
     *
     * @param digestFunctionReads returns what the stage's functions have read so far, for each
     *     result
     */
    public void runWithSideOutput(
            StageGraph graph, Supplier<Dependencies> digestFunctionReads, Runnable steps) {
        this.digestFunctionReads = digestFunctionReads;
        if (SideOutputs.isUsedBy(graph)) {
            sideOutput = new SideOutputCollector(this, graph);
            SideOutputCollector.runWithCollector(sideOutput, steps);
            result.setSideOutput(takeSideOutput(sideOutput));
        } else {
            steps.run();
        }
    }

    /** Returns null for a job without counters, commands and a rejects output. */
    public @Nullable SideOutputCollector getSideOutput() {
        return sideOutput;
    }

    /** Stores {@code piece}, which is not the attempt's last, with the side output so far. */
    public void storePiece(RangeEnvironment range, PartitionInfo piece) throws IOException {
        checkResult();
        range.storePiece(
                sideOutput == null
                        ? piece
                        : piece.toBuilder().setSideOutput(takeSideOutput(sideOutput)).build());
    }

    /** {@code recorder} adds a running process's dependencies to the side output of each piece. */
    public void addDependencyRecorder(Runnable recorder) {
        dependencyRecorders.add(recorder);
    }

    public void removeDependencyRecorder(Runnable recorder) {
        dependencyRecorders.remove(recorder);
    }

    private SideOutput takeSideOutput(SideOutputCollector collector) {
        dependencyRecorders.forEach(Runnable::run);
        if (environment.isJobResumable()) {
            collector.addDependencies(digestFunctionReads.get());
        }
        return collector.takeSideOutput();
    }

    public boolean allowsBadRecords() {
        return sideOutput != null && sideOutput.allowsBadRecords();
    }

    /**
     * Skips {@code record}, or fails the task if it is one too many. Requires {@link
     * #allowsBadRecords}.
     */
    public void rejectRecord(
            String operatorName,
            boolean isBehindCut,
            boolean isFromCurrentFile,
            Object record,
            MalformedRecordException cause) {
        String input = isFromCurrentFile ? describeInput() : describePartition();
        Objects.requireNonNull(sideOutput)
                .addRejectedRecord(
                        RejectedRecord.newBuilder()
                                .setOperatorName(RejectedRecords.escapeField(operatorName))
                                .setInput(RejectedRecords.escapeField(input))
                                .setReason(
                                        RejectedRecords.escapeField(
                                                String.valueOf(cause.getMessage())))
                                .setRecord(
                                        RejectedRecords.escapeField(
                                                RejectedRecords.formatRecord(record)))
                                .setIsBehindCut(isBehindCut)
                                .build());
    }

    /** Sets the file that later failures name as their input. */
    public void setSourceUri(String sourceUri) {
        this.sourceUri = sourceUri;
    }

    /** Returns one reader per segment of input {@code inputIndex}. */
    public List<SegmentReader> openInput(int inputIndex) {
        List<MemorySegment> segments;
        try {
            segments = environment.getInputSegments(inputIndex);
        } catch (UncheckedIOException exception) {
            throw recordIoFailure(Objects.requireNonNull(exception.getCause()));
        }
        List<SegmentReader> readers = new ArrayList<>(segments.size());
        for (MemorySegment segment : segments) {
            readers.add(new SegmentReader(this, segment, inputIndex, readers.size()));
        }
        return readers;
    }

    public List<SegmentReader> openPieces(RangeEnvironment.Pieces pieces) {
        return pieces.segments().stream().map(piece -> new SegmentReader(this, piece)).toList();
    }

    /** Fixes the end of the attempt's range after its last item, and returns it. */
    public long closeRange(PositionGate gate) {
        if (sideOutput != null) {
            // Only the operators behind the cut run from here on.
            sideOutput.setInRange(true);
        }
        long endPosition = gate.closeRange();
        if (endPosition < 0) {
            throw recordFailure(
                    FailureKind.FAILURE_KIND_PREEMPTED,
                    Failure.newBuilder().setMessage("A split overtook the item that was running"),
                    null);
        }
        return endPosition;
    }

    /** Waits for the pieces that follow the attempt's range. */
    public RangeEnvironment.Pieces awaitPieces(RangeEnvironment range) {
        try {
            RangeEnvironment.Pieces pieces = range.awaitPieces();
            if (pieces.firstInputDigest()
                    != range.getGate().getInputDigester().finishRange().getBeforeEnd()) {
                throw recordIndivisibility(Positions.INPUT_MISMATCH_REASON);
            }
            if (sideOutput != null) {
                sideOutput.addPart(pieces.sideOutput());
            }
            return pieces;
        } catch (IOException exception) {
            checkCancellation();
            throw recordIoFailure(exception);
        }
    }

    /** Sets the number of items that reached the gate. */
    public void setPositionCount(long positionCount) {
        this.positionCount = positionCount;
    }

    public long getPositionCount() {
        return positionCount;
    }

    /** Call after reading a block of a partition, or a source. */
    public void countInputRecords(long recordCount) {
        inputRecordCount += recordCount;
    }

    /** Returns the records that the attempt has read, as far as they are counted, and written. */
    public long estimateProcessedRecordCount() {
        return inputRecordCount + result.getRecordCount();
    }

    public Path createScratchFile() throws IOException {
        return Files.createTempFile(environment.getScratchDirectory(), "spill", null);
    }

    /** Closes {@code resource} when the task ends, whatever its outcome. */
    public <R extends Closeable> R registerResource(R resource) {
        resources.push(resource);
        return resource;
    }

    /** Call before each command. The task then fails if a signal reaches all processes. */
    public void startSignalSentinel() throws IOException {
        watchSignals();
        signalSensitiveCount.incrementAndGet();
    }

    /** Call for such a command if it has provably received no signal, so that none is awaited. */
    public void recordUnsignalledCommand() {
        signalSensitiveCount.decrementAndGet();
    }

    /**
     * For a process that cannot succeed after a signal to all processes. Its failure then does not
     * count, and a result need not wait for the signal.
     */
    public synchronized void watchSignals() throws IOException {
        if (signalSentinel == null) {
            signalSentinel = new SignalSentinel(environment.getScratchDirectory());
        }
    }

    /** Closes the registered resources and throws the task's first failure, if any. */
    public PartitionInfo endTask() throws TaskFailedException {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (IOException exception) {
                recordIoFailure(exception);
            }
        }
        try (var _ = signalSentinel) {
            checkResult();
        } catch (TaskAbortException abort) {
            throw abort.getFailure();
        }
        failureEvidence.recordSuccess();
        return result.build();
    }

    /**
     * Throws unless the records so far are valid. Every piece, run and final result passes here.
     */
    private void checkResult() {
        if (signalSentinel != null) {
            try {
                signalSentinel.checkNoSignal(
                        signalSensitiveCount.get() > 0 || firstFailure != null);
            } catch (IOException signal) {
                if (firstFailure == null || !environment.isCancelled()) {
                    // An earlier failure, such as a truncated record, can be the signal's effect.
                    firstFailure = null;
                    recordIoFailure(signal);
                }
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    /** Throws the task's first failure, if any. */
    public void checkFailure() {
        checkCancellation();
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    public TaskAbortException recordIndivisibility(String reason) {
        return recordFailure(
                FailureKind.FAILURE_KIND_INDIVISIBLE,
                Failure.newBuilder().setMessage(reason),
                null);
    }

    /** See {@link TaskEnvironment#recordActivity}. */
    public void recordActivity() {
        environment.recordActivity();
    }

    /** Call between batches of records. */
    public void checkCancellation() {
        recordActivity();
        if (environment.isCancelled()) {
            throw recordFailure(
                    FailureKind.FAILURE_KIND_CANCELLED,
                    Failure.newBuilder().setMessage("The task was cancelled"),
                    null);
        }
    }

    /** Records a failure of this worker's storage or of the object store. */
    public TaskAbortException recordIoFailure(IOException cause) {
        return recordFailure(
                FailureKind.FAILURE_KIND_WORKER,
                Failure.newBuilder().setMessage(cause.toString()).setInput(describeInput()),
                cause);
    }

    /**
     * Records that an operator threw {@code cause}. A failure that passes through the operator from
     * a later one keeps its attribution.
     *
     * @param record the record or key that the operator was processing, if any
     */
    public TaskAbortException recordOperatorFailure(
            String operatorName, @Nullable Object record, Throwable cause) {
        if (firstFailure != null) {
            return firstFailure;
        }
        if (isMappedFileFault(cause)) {
            return recordIoFailure(
                    new IOException("a mapped file was truncated or is unreadable", cause));
        }
        boolean isFatal =
                cause instanceof MalformedRecordException
                        || cause instanceof UnsupportedDataException;
        String input = describeInput() + (record == null ? "" : ", " + describeRecord(record));
        String message = isFatal ? String.valueOf(cause.getMessage()) : cause.toString();
        boolean isTaskDefect = TaskDefects.isTaskDefect(cause);
        Optional<String> doubt = isTaskDefect ? failureEvidence.findDoubt() : Optional.empty();
        return recordFailure(
                isFatal ? FailureKind.FAILURE_KIND_FATAL : FailureKind.FAILURE_KIND_TASK,
                Failure.newBuilder()
                        .setMessage(
                                message
                                        + doubt.map(
                                                        "\nThe branch is not excluded, because %s."
                                                                ::formatted)
                                                .orElse(""))
                        .setOperatorName(operatorName)
                        .setIsTaskDefect(isTaskDefect && doubt.isEmpty())
                        .setInput(input),
                cause);
    }

    /** Records a failure and returns the exception to throw, which is that of the first failure. */
    public synchronized TaskAbortException recordFailure(
            FailureKind kind, Failure.Builder failure, @Nullable Throwable cause) {
        if (firstFailure == null) {
            failure.setStageName(stage.getName());
            failure.setMessage(truncateText(failure.getMessage(), MAX_MESSAGE_LENGTH));
            if (cause != null) {
                StringWriter stackTrace = new StringWriter();
                cause.printStackTrace(new PrintWriter(stackTrace));
                failure.setStackTrace(truncateText(stackTrace.toString(), MAX_STACK_TRACE_LENGTH));
            }
            firstFailure =
                    new TaskAbortException(new TaskFailedException(kind, failure.build(), cause));
        }
        return firstFailure;
    }

    /** The JVM reports SIGBUS as this error, possibly some instructions after the access. */
    private static boolean isMappedFileFault(Throwable cause) {
        return cause instanceof InternalError
                && String.valueOf(cause.getMessage()).contains("unsafe memory access");
    }

    private String describeInput() {
        return sourceUri != null ? sourceUri : describePartition();
    }

    private String describePartition() {
        return "partition " + getPartitionIndex();
    }

    private static String describeRecord(Object record) {
        try {
            return "record " + truncateText(record.toString(), MAX_RECORD_TEXT_LENGTH);
        } catch (RuntimeException | VirtualMachineError _) {
            return "a record of " + record.getClass().getName() + " whose toString fails";
        }
    }

    private static String truncateText(String originalText, int maxLength) {
        String text = Secrets.redactText(originalText);
        return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
    }
}
