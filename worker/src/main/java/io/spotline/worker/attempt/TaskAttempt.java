package io.spotline.worker.attempt;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.disk.DiskBudgetException;
import io.spotline.worker.job.DiskMonitor;
import io.spotline.worker.job.HangDetector;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.TaskFailures;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one attempt of a task through its phases, and reports its result. Confined to the worker
 * loop.
 */
public final class TaskAttempt
        implements DiskMonitor.FileWriter, FetchPhase.Listener, ComputePhase.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(TaskAttempt.class);

    private enum Phase {
        FETCHING,
        /** Queued for a slot, or in one. */
        COMPUTING,
        UPLOADING,
        FINISHED
    }

    private final AttemptContext context;
    private final TaskServices services;
    private final WorkerJob job;
    private final TaskSpec spec;
    private final Cancellation cancellation;
    private final Runnable finishListener;
    private final AttemptOutputs outputs;
    private final HangDetector hangDetector;
    private final FetchPhase inputs;
    private final ComputePhase computation;
    private @Nullable UploadPhase upload;
    private Phase phase = Phase.FETCHING;
    private @Nullable TaskFailedException abortCause;
    private long fetchMicros;

    public TaskAttempt(
            TaskServices services, WorkerJob job, TaskSpec spec, Runnable finishListener) {
        this.services = services;
        this.job = job;
        this.spec = spec;
        this.finishListener = finishListener;
        context = AttemptContext.createContext(services, job, spec);
        cancellation = context.cancellation();
        outputs = new AttemptOutputs(services, job, spec);
        hangDetector = job.createHangDetector(this::failAsHanging);
        inputs = new FetchPhase(context, this);
        computation = new ComputePhase(context, inputs, outputs, this);
    }

    @Override
    public WorkerJob getJob() {
        return job;
    }

    public RunningTask describeTask() {
        RunningTask.Builder task =
                RunningTask.newBuilder()
                        .setAttemptId(spec.getAttemptId())
                        .setKey(spec.getKey())
                        .setSlotMicros(computation.measureSlotMicros())
                        .setPublishesRuns(spec.getPublishesRuns());
        inputs.describeInputs(task);
        computation.describeRange(task);
        if (upload != null) {
            task.setSlotMicros(computation.getComputeMicros())
                    .setUploadBytes(upload.getByteCount());
        }
        return task.build();
    }

    public void startAttempt() {
        job.addAttempt();
        inputs.startFetches();
    }

    @Override
    public void startComputing(LoadedJob code) {
        phase = Phase.COMPUTING;
        fetchMicros = inputs.measureMicrosSinceLease();
        computation.queueForSlot(code);
    }

    @Override
    public void finishComputing(Outcome<PartitionInfo> outcome) {
        if (outcome instanceof Outcome.Failed<PartitionInfo>(TaskFailedException failure)
                && failure.getKind() == FailureKind.FAILURE_KIND_WORKER) {
            job.releaseSharedFetches();
        }
        releaseInputs();
        if (UploadPhase.isRequired(context)
                && !cancellation.isCancelled()
                && outcome instanceof Outcome.Succeeded<PartitionInfo>(PartitionInfo part)) {
            phase = Phase.UPLOADING;
            upload = new UploadPhase(context, part);
            upload.startUpload(this::finishAttempt);
        } else {
            finishAttempt(outcome);
        }
    }

    private void finishAttempt(Outcome<PartitionInfo> outcome) {
        if (cancellation.isCancelled()) {
            failAsCancelled();
            return;
        }
        switch (outcome) {
            case Outcome.Succeeded<PartitionInfo>(PartitionInfo info) ->
                    commitOutput(computation.addComputeTime(info));
            case Outcome.Failed<PartitionInfo>(TaskFailedException failure) -> failAttempt(failure);
        }
    }

    private void commitOutput(PartitionInfo result) {
        PartitionInfo info = result.toBuilder().clearOperatorDigests().build();
        try {
            if (phase == Phase.UPLOADING) {
                services.fetchContext().partitions().addSinkPart(info);
            } else {
                info = outputs.storeFile(info, context.outputFile());
            }
        } catch (IOException e) {
            failAttempt(TaskFailures.classifyException(e));
            return;
        }
        reportResult(
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                computation
                                        .describeSuccess()
                                        .addAllOperatorDigests(result.getOperatorDigestsList())
                                        .setPartition(info)));
    }

    public void setRelaysIfAbsent(Relays relays) {
        outputs.setRelaysIfAbsent(relays);
    }

    public void splitRange(SplitRequest request) {
        computation.splitRange(request);
    }

    public void fetchPieces(AttemptPieces message) {
        computation.fetchPieces(message);
    }

    public void receiveScanProgress(ScanProgress progress) {
        LeaderScanRelay relay = inputs.getSource().getScanRelay();
        if (relay != null) {
            relay.receiveProgress(progress);
        }
    }

    /**
     * Tells the leader if the task has consumed or emitted a record in the last {@code interval}.
     */
    public void checkActivity(Duration interval) {
        IOException mountFailure = context.mountCalls().checkProgress(interval);
        if (mountFailure != null) {
            // The report does not wait for the blocked thread, whose outcome is then ignored.
            TaskFailedException failure = TaskFailures.classifyException(mountFailure);
            if (phase == Phase.UPLOADING) {
                failAttempt(failure);
            } else {
                reportHang(failure.getKind(), failure.getFailure().toBuilder());
            }
        } else if (computation.pollActivity() || inputs.pollActivity()) {
            job.reportEvent(WorkerEvent.newBuilder().setActiveAttemptId(spec.getAttemptId()));
            hangDetector.resetTimeouts();
        } else if (findJobThread() == null || inputs.getSource().isWaitingForS3()) {
            hangDetector.resetTimeouts();
        } else {
            hangDetector.addInactiveTime(interval, context.log().getLineCount());
        }
    }

    /**
     * Returns the thread whose job code the attempt waits for; null while it waits for data or a
     * slot.
     */
    private @Nullable Thread findJobThread() {
        return switch (phase) {
            case FETCHING -> inputs.findJobThread();
            case COMPUTING -> computation.findJobThread();
            case UPLOADING, FINISHED -> null;
        };
    }

    private void failAsHanging(String cause) {
        Thread thread = findJobThread();
        AttemptEnvironment environment = computation.getEnvironment();
        if (thread != null) {
            services.getLoop()
                    .runBlocking(
                            () ->
                                    TaskFailures.describeHang(
                                            context.stage(),
                                            cause,
                                            thread,
                                            environment == null
                                                    ? List.of()
                                                    : environment.listCommands()),
                            failure -> reportHang(FailureKind.FAILURE_KIND_TASK, failure));
        }
    }

    /** The report does not wait for the cancellation, which the task may ignore. */
    private void reportHang(FailureKind kind, Failure.Builder failure) {
        if (phase == Phase.FINISHED) {
            return;
        }
        LOG.warn("Task {} failed: {}", context.getPartitionId(), failure.getMessage());
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskFailedBuilder()
                .setAttemptId(spec.getAttemptId())
                .setKind(kind)
                .setFailure(failure.setInput("partition " + spec.getKey().getPartitionIndex()))
                .setComputeMicros(describeTask().getSlotMicros());
        services.logs().closeLog(context.log(), /* isFailure= */ true);
        job.reportEvent(event);
        finishListener.run();
        cancelAttempt();
    }

    /** Stops the attempt, which reports its end once it no longer uses a slot or the store. */
    public void cancelAttempt() {
        if (cancellation.isCancelled()) {
            return;
        }
        cancellation.requestCancellation();
        if (phase == Phase.UPLOADING) {
            cancellation.interruptThreads();
        } else if (computation.cancelComputation()) {
            failAsCancelled();
        }
    }

    public boolean isFetching() {
        return phase == Phase.FETCHING;
    }

    @Override
    public LongSupplier createSizeProbe() {
        long spillBytes = inputs.measureSpillBytes();
        AttemptEnvironment environment = computation.getEnvironment();
        return environment == null
                ? () -> spillBytes
                : () ->
                        spillBytes
                                + context.outputFile().toFile().length()
                                + environment.measureScratchDirectory();
    }

    @Override
    public boolean isFinished() {
        return phase == Phase.FINISHED;
    }

    @Override
    public void abortAttempt(IOException cause) {
        abortWriting(
                TaskFailures.createFailure(
                        FailureKind.FAILURE_KIND_PREEMPTED, cause.toString(), cause));
    }

    @Override
    public void abortWriting(TaskFailedException cause) {
        if (!cancellation.isCancelled()) {
            abortCause = cause;
            cancelAttempt();
        }
    }

    private void failAsCancelled() {
        failAttempt(
                abortCause != null
                        ? abortCause
                        : TaskFailures.createFailure(
                                FailureKind.FAILURE_KIND_CANCELLED, "the attempt was cancelled"));
    }

    @Override
    public void failAttempt(TaskFailedException failure) {
        if (phase == Phase.FINISHED) {
            return;
        }
        if (TaskFailures.isOutOfMemory(failure)) {
            services.ownership().handleOutOfMemory();
        }
        if (failure.getKind() != FailureKind.FAILURE_KIND_CANCELLED) {
            LOG.warn(
                    "Task {} failed with {}: {}",
                    context.getPartitionId(),
                    failure.getKind(),
                    failure.getMessage());
        }
        FailureKind kind =
                failure.getKind() == FailureKind.FAILURE_KIND_TASK
                                && TaskFailures.isOutOfSpace(failure)
                                && services.fetchContext().partitions().lacksBudgetedSpace()
                        ? FailureKind.FAILURE_KIND_WORKER
                        : failure.getKind();
        cancellation.interruptThreads();
        if (phase != Phase.FETCHING) {
            services.getLoop().runBlocking(() -> DataDirectory.deleteTree(context.outputFile()));
        }
        reportResult(
                WorkerEvent.newBuilder()
                        .setTaskFailed(
                                TaskFailed.newBuilder()
                                        .setAttemptId(spec.getAttemptId())
                                        .setKind(kind)
                                        .setOutOfMemory(TaskFailures.isOutOfMemory(failure))
                                        .setIsExternal(TaskFailures.isExternal(failure))
                                        .addAllCommands(computation.listCommandUsages())
                                        .setExceedsDiskBudget(
                                                failure.getCause() instanceof DiskBudgetException)
                                        .setRequiredDiskBytes(
                                                failure.getCause() instanceof DiskBudgetException e
                                                        ? e.getRequiredBytes()
                                                        : 0)
                                        .setFailure(
                                                TaskFailures.truncateFailure(failure.getFailure())
                                                        .setStageName(context.stage().getName()))
                                        .setComputeMicros(computation.getComputeMicros())));
    }

    private void reportResult(WorkerEvent.Builder event) {
        LOG.debug(
                "Task {} ended with {}: fetchMicros={} computeMicros={} totalMicros={}",
                context.getPartitionId(),
                event.getEventCase(),
                fetchMicros,
                computation.getComputeMicros(),
                inputs.measureMicrosSinceLease());
        if (event.getTaskFailed().getOutOfMemory()) {
            job.getOutOfMemoryReports().addFailure(describeTask(), event.build());
        }
        job.getEndedAttempts().addAttempt(spec, event.build());
        phase = Phase.FINISHED;
        releaseInputs();
        services.logs()
                .closeLog(context.log(), event.hasTaskFailed() && !cancellation.isCancelled());
        finishListener.run();
        job.reportSourceRead(job.getSourceReads().takeBytes());
        if (event.hasTaskSucceeded()) {
            outputs.publishFile(event.getTaskSucceeded().getPartition(), event);
        } else {
            outputs.reportFailure(event);
        }
        job.removeAttempt();
    }

    private void releaseInputs() {
        computation.stopDivision();
        inputs.releaseInputs();
    }
}
