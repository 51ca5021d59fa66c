package io.spotline.worker.attempt;

import io.spotline.execution.division.AttemptDivider;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.CommandUsage;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.SlotPool;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.log.StandardStreams;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues an attempt for a slot, runs the job's code there, and divides its range. Confined to the
 * worker loop, except for {@link #computeInSlot}.
 */
final class ComputePhase implements PieceExchange.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ComputePhase.class);
    private static final Duration INTERRUPT_DELAY = Duration.ofSeconds(1);
    private static final Duration SLOT_REPLACEMENT_DELAY = Duration.ofSeconds(5);

    private final AttemptContext context;
    private final TaskServices services;
    private final WorkerJob job;
    private final TaskSpec spec;
    private final FetchPhase inputs;
    private final Listener listener;
    private final CpuWaitClock cpuWaits = new CpuWaitClock();

    /** Null in a stage whose tasks are not divided. */
    private final @Nullable PieceExchange pieces;

    // Null until the attempt is queued.
    private @Nullable AttemptDivider divider;
    private @Nullable AttemptEnvironment computeEnvironment;
    private SlotPool.@Nullable Ticket ticket;

    private boolean isAwaitingPieces;

    /** 0 until the job's code has returned. */
    private long computeMicros;

    private volatile long slotStartNanos;
    private volatile ThreadTimer.Time threadTime = new ThreadTimer.Time(0, 0);
    private volatile @Nullable Thread slotThread;

    interface Listener {
        void finishComputing(Outcome<PartitionInfo> outcome);

        void abortAttempt(IOException cause);
    }

    ComputePhase(
            AttemptContext context, FetchPhase inputs, AttemptOutputs outputs, Listener listener) {
        this.context = context;
        this.inputs = inputs;
        this.listener = listener;
        services = context.services();
        job = context.job();
        spec = context.spec();
        pieces =
                context.stage().getDivision() == DivisionKind.DIVISION_KIND_NONE
                                || job.getDefinition().getVerifyDeterminism()
                        ? null
                        : new PieceExchange(
                                services,
                                job,
                                spec,
                                outputs,
                                context.outputFile(),
                                inputs.getSource(),
                                this);
    }

    void queueForSlot(LoadedJob code) {
        AttemptEnvironment environment =
                new AttemptEnvironment(
                        services,
                        job,
                        inputs.getFetches(),
                        inputs.getSideFiles(),
                        inputs.getSource(),
                        context.outputFile(),
                        context.cancellation(),
                        pieces,
                        context.log());
        if (pieces != null) {
            InputScanner scanner =
                    new InputScanner(
                            services, job, spec, code, inputs.getFetches(), inputs.getSource());
            divider =
                    new AttemptDivider(
                            scanner, spec, context.stage(), pieces.getGate(), cpuWaits::readNanos);
        }
        computeEnvironment = environment;
        Runnable work =
                () ->
                        StandardStreams.runWithLog(
                                context.log(), () -> computeInSlot(code, environment));
        ticket = services.slots().submitTask(spec, getCommandResources(), job.getThreads(), work);
    }

    private CommandResources getCommandResources() {
        CommandResources stated = context.stage().getCommandResources();
        return stated.toBuilder()
                .setMemoryBytes(Math.max(stated.getMemoryBytes(), spec.getCommandMemoryBytes()))
                .build();
    }

    private void computeInSlot(LoadedJob code, AttemptEnvironment environment) {
        slotStartNanos = System.nanoTime();
        slotThread = Thread.currentThread();
        if (pieces != null) {
            pieces.startTimer();
            cpuWaits.attachThread();
        }
        services.getLoop().postAction(this::reportStart);
        ThreadTimer timer = new ThreadTimer();
        Outcome.Step<PartitionInfo> step =
                () -> environment.runStep(() -> code.runTask(spec, environment));
        Outcome<PartitionInfo> outcome =
                context.cancellation().runInterruptibly(() -> Outcome.captureOutcome(step));
        long slotMicros = measureSlotMicros();
        threadTime = timer.measureTime(pieces == null ? 0 : pieces.getFinishedWaitNanos());
        job.postResult(
                () -> {
                    computeMicros = slotMicros;
                    job.getEndedAttempts().addSlotPeriod(spec.getKey(), slotMicros);
                    listener.finishComputing(outcome);
                });
    }

    private void reportStart() {
        job.reportEvent(WorkerEvent.newBuilder().setStartedAttemptId(spec.getAttemptId()));
        if (divider != null) {
            divider.startReports();
        }
    }

    void splitRange(SplitRequest request) {
        if (divider != null) {
            divider.splitRange(request);
        }
    }

    void fetchPieces(AttemptPieces message) {
        if (pieces != null) {
            pieces.fetchPieces(message);
        }
    }

    @Override
    public void startWaiting() {
        isAwaitingPieces = true;
        Objects.requireNonNull(divider).stopReports();
        services.slots().yieldSlot(Objects.requireNonNull(ticket));
        inputs.releaseMainInputs();
        job.reportEvent(WorkerEvent.newBuilder().setAwaitingPiecesAttemptId(spec.getAttemptId()));
    }

    @Override
    public void abortAttempt(IOException cause) {
        listener.abortAttempt(cause);
    }

    /** Returns the slot time so far that no stored piece accounts for. */
    long measureSlotMicros() {
        return slotStartNanos == 0
                ? 0
                : TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - slotStartNanos)
                        - (pieces == null ? 0 : pieces.getExcludedMicros());
    }

    long getComputeMicros() {
        return computeMicros;
    }

    /** Adds the time of the attempt, and of a head's pieces, to its {@code result}. */
    PartitionInfo addComputeTime(PartitionInfo result) {
        return result.toBuilder()
                .setComputeMicros(computeMicros + (pieces == null ? 0 : pieces.getPieceMicros()))
                .build();
    }

    TaskSucceeded.Builder describeSuccess() {
        long storeWaitMicros = inputs.getSource().getWaitMicros();
        return TaskSucceeded.newBuilder()
                .setAttemptId(spec.getAttemptId())
                .setStoreWaitMicros(storeWaitMicros)
                .setRunningMicros(threadTime.runningMicros() - storeWaitMicros)
                .setUserCpuMicros(threadTime.userCpuMicros())
                .addAllCommands(listCommandUsages())
                .addAllControlFiles(
                        computeEnvironment == null
                                ? List.of()
                                : computeEnvironment.getControlFiles());
    }

    void describeRange(RunningTask.Builder task) {
        task.setAwaitsPieces(isAwaitingPieces);
        if (pieces != null && !pieces.getOpenRange().equals(Positions.WHOLE_TASK)) {
            task.setRange(pieces.getOpenRange());
        }
    }

    List<CommandUsage> listCommandUsages() {
        return computeEnvironment == null ? List.of() : computeEnvironment.listCommandUsages();
    }

    @Nullable AttemptEnvironment getEnvironment() {
        return computeEnvironment;
    }

    boolean pollActivity() {
        return computeEnvironment != null && computeEnvironment.pollActivity();
    }

    /** Returns the slot's thread, unless it may be waiting for the store or for pieces. */
    @Nullable Thread findJobThread() {
        boolean usesStore = context.stage().hasSource() || context.stage().getWritesSegments();
        return (usesStore && !services.store().isReachable())
                        || (pieces != null && pieces.isWaitingForPieces())
                ? null
                : slotThread;
    }

    /**
     * Call after the cancellation has been requested. Returns true if the attempt has not taken a
     * slot, and never will.
     */
    boolean cancelComputation() {
        if (pieces != null) {
            pieces.cancelWait();
        }
        if (ticket == null || services.slots().removeTask(ticket)) {
            return true;
        }
        services.logs().sendTail(context.log());
        // The engine polls the flag. The later steps are for user code that blocks or loops.
        services.getLoop()
                .scheduleAction(INTERRUPT_DELAY, context.cancellation()::interruptThreads);
        // With a strong reference, the timer would make the job's class loader count as leaked.
        WeakReference<ComputePhase> phase = new WeakReference<>(this);
        services.getLoop()
                .scheduleAction(
                        SLOT_REPLACEMENT_DELAY,
                        () ->
                                Optional.ofNullable(phase.get())
                                        .ifPresent(ComputePhase::replaceSlotIfOccupied));
        return false;
    }

    private void replaceSlotIfOccupied() {
        if (ticket != null
                && services.slots().abandonTask(ticket, context.mountCalls()::hasPendingCall)) {
            LOG.warn("Task {} ignores its cancellation", context.getPartitionId());
            services.logs().closeLog(context.log(), /* isFailure= */ false);
            services.leaks().scheduleCheck();
        }
    }

    /** Call once no slot runs the attempt. Idempotent. */
    void stopDivision() {
        if (divider != null) {
            divider.stopReports();
        }
        if (pieces != null) {
            pieces.releasePieces();
        }
    }
}
