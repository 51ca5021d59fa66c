package io.spotline.worker.attempt;

import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.RangeEnvironment;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.disk.PartitionStore;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.InputFetch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pieces or runs that one attempt writes or, for a head, fetches those that follow its
 * range. The {@link RangeEnvironment} methods run in the slot, and the others on the worker loop.
 */
final class PieceExchange implements RangeEnvironment {
    private final FetchContext context;

    private final WorkerJob job;
    private final int initialAbortCount;
    private final TaskSpec spec;
    private final AttemptOutputs outputs;
    private final Path outputFile;
    private final SourceInput source;
    private final int slotCount;
    private final PositionGate gate;
    private final Listener listener;
    private final CompletableFuture<Pieces> pieces = new CompletableFuture<>();
    private @Nullable InputFetch fetch;
    private long pieceMicros;
    private long firstInputDigest;
    private long pieceRecordCount;
    private SideOutput pieceSideOutput = SideOutput.getDefaultInstance();

    /** Where the pieces of {@link #fetch} start; -1 until it has ended. */
    private long fetchedPosition = -1;

    private boolean isWaiting;
    private long firstUnstoredPosition;

    /** Slot time that is not the final result's: of stored pieces, and of the wait for pieces. */
    private volatile long excludedNanos;

    /** The part of {@link #excludedNanos} that was a wait. Confined to the slot's thread. */
    private long finishedWaitNanos;

    private long pieceStartNanos;
    private volatile long waitStartNanos;

    /** Called on the worker loop. */
    interface Listener {
        /** The attempt no longer needs its slot or its main inputs. */
        void startWaiting();

        void abortAttempt(IOException cause);
    }

    PieceExchange(
            TaskServices services,
            WorkerJob job,
            TaskSpec spec,
            AttemptOutputs outputs,
            Path outputFile,
            SourceInput source,
            Listener listener) {
        context = services.fetchContext();

        slotCount = services.slots().getSlotCount();
        this.job = job;
        initialAbortCount = job.getAbortCount();
        this.spec = spec;
        this.outputs = outputs;
        this.outputFile = outputFile;
        this.source = source;
        this.listener = listener;
        gate = new PositionGate(spec);
    }

    @Override
    public PositionGate getGate() {
        return gate;
    }

    @Override
    public long getMaxPieceBytes() {
        return context.partitions().getBudgetBytes()
                / Positions.PIECE_DISK_BUDGET_DIVISOR
                / slotCount;
    }

    /** Call in the slot, before the task's code. */
    void startTimer() {
        pieceStartNanos = System.nanoTime();
    }

    @Override
    public void storePiece(PartitionInfo info) throws IOException {
        // A format can hide a failed read, after which the positions are not those of the task.
        source.throwFailure();
        PartitionStore partitions = context.partitions();
        Path file =
                Files.move(outputFile, partitions.allocateFile(PartitionId.fromKey(spec.getKey())));
        long nanos = System.nanoTime() - pieceStartNanos;
        pieceStartNanos += nanos;
        excludeNanos(nanos);
        PartitionInfo piece =
                info.toBuilder().setComputeMicros(TimeUnit.NANOSECONDS.toMicros(nanos)).build();
        job.postResult(() -> reportPiece(piece, file));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the slot's thread writes.
    private void excludeNanos(long nanos) {
        excludedNanos += nanos;
    }

    private void reportPiece(PartitionInfo piece, Path file) {
        if (job.getAbortCount() != initialAbortCount) {
            context.loop().runBlocking(() -> DataDirectory.deleteTree(file));
            return;
        }
        try {
            PartitionInfo stored = outputs.storeFile(piece, file);
            if (job.isEnded()) {
                context.partitions()
                        .deletePartitions(List.of(PartitionId.fromKey(stored.getKey())));
            }
            WorkerEvent.Builder event = WorkerEvent.newBuilder();
            event.getPieceStoredBuilder().setAttemptId(spec.getAttemptId()).setPiece(stored);
            outputs.publishFile(stored, event);
            firstUnstoredPosition = piece.getPieceRange().getEnd();
        } catch (IOException e) {
            listener.abortAttempt(e);
        }
    }

    /** Returns the positions that the attempt has yet to store or to finish. */
    PositionRange getOpenRange() {
        return Positions.createRange(
                Math.max(Positions.getLeasedRange(spec).getFirst(), firstUnstoredPosition),
                gate.getEndPosition());
    }

    @Override
    public Pieces awaitPieces() throws IOException {
        waitStartNanos = System.nanoTime();
        context.loop()
                .postAction(
                        () -> {
                            isWaiting = true;
                            listener.startWaiting();
                            deliverPieces();
                        });
        try {
            return pieces.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            throw new InterruptedIOException(e.toString());
        } finally {
            long waitNanos = System.nanoTime() - waitStartNanos;
            excludeNanos(waitNanos);
            finishedWaitNanos += waitNanos;
            waitStartNanos = 0;
        }
    }

    /** Updates the holders of an earlier fetch, or replaces it if its pieces differ. */
    void fetchPieces(AttemptPieces message) {
        if (pieces.isDone()
                || (fetch != null && job.tryUpdateHolders(fetch, message.getPieces()))) {
            return;
        }
        releasePieces();
        InputFetch newFetch =
                job.fetchPieces(
                        spec.getKey(),
                        message.getPieces(),
                        InputRange.newBuilder()
                                .setEndBucket(
                                        spec.getLayout().getRunStep() > 0
                                                ? spec.getLayout().getBucketCount()
                                                : 1)
                                .build());
        fetch = newFetch;
        fetchedPosition = -1;
        pieceMicros = message.getComputeMicros();
        firstInputDigest = message.getFirstInputDigest();
        pieceRecordCount = message.getRecordCount();
        pieceSideOutput = message.getSideOutput();
        newFetch.addCompletionListener(
                () -> {
                    if (newFetch.equals(fetch)) {
                        fetchedPosition = message.getFirstPosition();
                        deliverPieces();
                    }
                });
    }

    /** The end of the head's range is final only once it waits. */
    private void deliverPieces() {
        if (fetch == null || !isWaiting || fetchedPosition != gate.getEndPosition()) {
            return;
        }
        IOException failure = fetch.getFailure();
        if (failure == null) {
            pieces.complete(
                    new Pieces(
                            fetch.getSegments(),
                            firstInputDigest,
                            pieceRecordCount,
                            pieceSideOutput));
        } else {
            pieces.completeExceptionally(failure);
        }
    }

    void cancelWait() {
        pieces.completeExceptionally(new InterruptedIOException("the attempt was cancelled"));
    }

    long getFinishedWaitNanos() {
        return finishedWaitNanos;
    }

    /** Returns the part of the time since the slot's start that no result of the attempt counts. */
    long getExcludedMicros() {
        long waitNanos = waitStartNanos == 0 ? 0 : System.nanoTime() - waitStartNanos;
        return TimeUnit.NANOSECONDS.toMicros(excludedNanos + waitNanos);
    }

    boolean isWaitingForPieces() {
        return waitStartNanos != 0;
    }

    /** Returns the slot time of the fetched pieces. */
    long getPieceMicros() {
        return pieceMicros;
    }

    /** Call once the slot no longer reads the pieces. */
    void releasePieces() {
        if (fetch != null) {
            fetch.releaseFetch();
            fetch = null;
        }
    }
}
