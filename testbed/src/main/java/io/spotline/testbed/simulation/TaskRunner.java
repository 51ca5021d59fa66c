package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.SourceRead;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.testbed.simulation.TaskAttempt.Phase;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs one worker's attempts: fetch without a slot, compute in a slot, then upload for a sink. */
final class TaskRunner {
    private static final double SUMMARY_BYTES = 1024;
    private static final double FETCH_RETRY_SECONDS = 0.5;

    /** Multiplies the time of tasks that start on this worker. */
    double slowdownFactor = 1;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final FairShareLink fetchLink;
    private final Map<Long, TaskAttempt> attempts = new LinkedHashMap<>();
    private final PriorityQueue<TaskAttempt> slotQueue =
            new PriorityQueue<>(
                    Comparator.<TaskAttempt>comparingLong(attempt -> attempt.spec.getPriority())
                            .thenComparingLong(attempt -> attempt.sequenceNumber));
    private int busySlotCount;
    private long nextSequenceNumber;
    private double remainingWarmupSeconds;

    /** The time that each slot has lost to copies since the worker's start. */
    private double copyDelaySeconds;

    TaskRunner(SimulatedCluster cluster, SimulatedWorker worker, double warmupSeconds) {
        this.cluster = cluster;
        this.worker = worker;
        double linkBytesPerSecond = cluster.fleet.linkBytesPerSecond();
        fetchLink = new FairShareLink(cluster.clock, linkBytesPerSecond, linkBytesPerSecond);
        remainingWarmupSeconds = warmupSeconds * cluster.fleet.slotCount();
    }

    Collection<TaskAttempt> getAttempts() {
        return attempts.values();
    }

    void chargeCpu(double cpuSeconds) {
        copyDelaySeconds += cpuSeconds / cluster.fleet.slotCount();
    }

    void startAttempt(TaskSpec spec, SimulatedPartition partition) {
        TaskAttempt attempt = new TaskAttempt(spec, partition, nextSequenceNumber++);
        if (attempts.put(spec.getAttemptId(), attempt) != null) {
            throw new InvariantViolationException(
                    "%s received attempt_id=%d twice".formatted(worker, spec.getAttemptId()));
        }
        double byteCount = 0;
        for (int inputIndex = 0; inputIndex < spec.getInputsCount(); inputIndex++) {
            byteCount += computeRemoteBytes(attempt, inputIndex);
        }
        attempt.fetchFlow =
                fetchLink.startFlow(
                        byteCount,
                        () -> {
                            attempt.fetchFlow = null;
                            attempt.fetchEndMicros = cluster.clock.getNowMicros();
                            worker.runWhenResponsive(() -> completeInputs(attempt));
                        });
    }

    void cancelAttempt(long attemptId) {
        TaskAttempt attempt = attempts.get(attemptId);
        if (attempt != null) {
            failAttempt(attempt, FailureKind.FAILURE_KIND_CANCELLED, "cancelled by the leader");
        }
    }

    /** Ends the attempts of the matching jobs without reporting them. */
    void discardAttempts(Predicate<SimulatedJob> jobFilter) {
        attempts.values().stream()
                .filter(attempt -> jobFilter.test(attempt.partition.stage.job))
                .toList()
                .forEach(this::endAttempt);
        fillSlots();
    }

    /** Throws {@link InvariantViolationException} if an unfinished fetch has no location table. */
    void checkLocationTables() {
        for (TaskAttempt attempt : attempts.values()) {
            if (attempt.needsInputs()) {
                IntStream.range(attempt.inputIndex, attempt.spec.getInputsCount())
                        .filter(inputIndex -> needsHolders(attempt, inputIndex))
                        .mapToObj(attempt.partition.stage::getInputStage)
                        .forEach(worker.inputs::getTable);
            }
        }
    }

    private InputKind getInputKind(TaskAttempt attempt, int inputIndex) {
        return attempt.partition.stage.profile.inputs().get(inputIndex).getKind();
    }

    private boolean needsHolders(TaskAttempt attempt, int inputIndex) {
        InputRange range = attempt.spec.getInputs(inputIndex);
        return getInputKind(attempt, inputIndex) == InputKind.INPUT_KIND_BROADCAST
                ? !worker.inputs.isBroadcastCached(
                        attempt.partition.stage.getInputStage(inputIndex))
                : range.getFirstPartition() < range.getEndPartition();
    }

    private double computeRemoteBytes(TaskAttempt attempt, int inputIndex) {
        if (!needsHolders(attempt, inputIndex)) {
            return 0;
        }
        SimulatedStage inputStage = attempt.partition.stage.getInputStage(inputIndex);
        // Throws unless the table has arrived before the task.
        worker.inputs.getTable(inputStage);
        InputRange range = attempt.spec.getInputs(inputIndex);
        return switch (getInputKind(attempt, inputIndex)) {
            case INPUT_KIND_SHUFFLE ->
                    inputStage.profile.storedBytes() / attempt.partition.stage.partitions.length;
            case INPUT_KIND_BROADCAST -> inputStage.profile.storedBytes();
            case INPUT_KIND_SUMMARY -> SUMMARY_BYTES * inputStage.partitions.length;
            case INPUT_KIND_NARROW, UNRECOGNIZED ->
                    Arrays.stream(
                                    inputStage.partitions,
                                    range.getFirstPartition(),
                                    range.getEndPartition())
                            .filter(partition -> worker.disk.findReplica(partition) == null)
                            .mapToDouble(partition -> partition.storedBytes)
                            .sum();
        };
    }

    private void completeInputs(TaskAttempt attempt) {
        if (!attempt.needsInputs()) {
            return;
        }
        for (; attempt.inputIndex < attempt.spec.getInputsCount(); attempt.inputIndex++) {
            if (!needsHolders(attempt, attempt.inputIndex)) {
                continue;
            }
            SimulatedStage inputStage = attempt.partition.stage.getInputStage(attempt.inputIndex);
            InputRange range = attempt.spec.getInputs(attempt.inputIndex);
            LocationTable table = worker.inputs.getTable(inputStage);
            if (cluster.hasPrivateTables) {
                worker.inputs.probeHolders(inputStage, range);
            }
            if (table.isBlocked(range, attempt.fetchEndMicros)) {
                attempt.phase = Phase.BLOCKED;
                Runnable retry = () -> completeInputs(attempt);
                if (cluster.hasPrivateTables) {
                    worker.scheduleAfter(FETCH_RETRY_SECONDS, retry);
                } else {
                    table.addWaiter(
                            range, attempt.fetchEndMicros, () -> worker.runWhenResponsive(retry));
                }
                return;
            }
            if (getInputKind(attempt, attempt.inputIndex) == InputKind.INPUT_KIND_BROADCAST) {
                worker.inputs.cacheBroadcast(inputStage);
            }
        }
        attempt.phase = Phase.WAITING_FOR_SLOT;
        worker.reportEvent(
                WorkerEvent.newBuilder().setInputsFetchedAttemptId(attempt.spec.getAttemptId()));
        slotQueue.add(attempt);
        fillSlots();
    }

    private void fillSlots() {
        while (busySlotCount < cluster.fleet.slotCount() && !slotQueue.isEmpty()) {
            startComputation(slotQueue.remove());
        }
    }

    private void startComputation(TaskAttempt attempt) {
        attempt.phase = Phase.COMPUTING;
        attempt.slotStartMicros = cluster.clock.getNowMicros();
        busySlotCount++;
        cluster.meter.busySlots.addValue(1);
        cluster.timeline.noteTaskStart(attempt.partition);
        worker.reportEvent(
                WorkerEvent.newBuilder().setStartedAttemptId(attempt.spec.getAttemptId()));
        double taskSeconds = attempt.partition.taskSeconds * slowdownFactor;
        // Until its code is compiled, a worker runs at half speed.
        double warmupSeconds = Math.min(taskSeconds, remainingWarmupSeconds);
        remainingWarmupSeconds -= warmupSeconds;
        double startCopyDelaySeconds = copyDelaySeconds;
        attempt.cpuMicros = EventQueue.toMicros(taskSeconds + warmupSeconds);
        attempt.pendingStepCount = 1;
        worker.scheduleAfter(
                taskSeconds + warmupSeconds,
                () -> {
                    if (copyDelaySeconds > startCopyDelaySeconds) {
                        worker.scheduleAfter(
                                copyDelaySeconds - startCopyDelaySeconds,
                                () -> finishStep(attempt));
                    } else {
                        finishStep(attempt);
                    }
                });
        StageProfile profile = attempt.partition.stage.profile;
        if (profile.sourceBytes() > 0) {
            attempt.pendingStepCount++;
            startStoreRequest(
                    attempt,
                    cluster.store.inputLink,
                    profile.sourceBytes() / profile.taskCount(),
                    () -> {
                        reportSourceRead(
                                attempt.partition.stage.job,
                                takeSourceBytes(
                                        attempt, profile.sourceBytes() / profile.taskCount()));
                        finishStep(attempt);
                    });
        }
    }

    void reportSourceReads() {
        Map<SimulatedJob, Long> bytesByJob = new LinkedHashMap<>();
        for (TaskAttempt attempt : attempts.values()) {
            if (attempt.phase == Phase.COMPUTING && attempt.storeRequest != null) {
                bytesByJob.merge(
                        attempt.partition.stage.job,
                        takeSourceBytes(attempt, attempt.storeRequest.getTransferredBytes()),
                        Long::sum);
            }
        }
        bytesByJob.forEach(this::reportSourceRead);
    }

    /** Returns the part of {@code totalBytes} that has not been reported. */
    private static long takeSourceBytes(TaskAttempt attempt, double totalBytes) {
        long byteCount = (long) totalBytes - attempt.reportedSourceBytes;
        attempt.reportedSourceBytes += byteCount;
        return byteCount;
    }

    private void reportSourceRead(SimulatedJob job, long byteCount) {
        worker.reportEvent(
                WorkerEvent.newBuilder()
                        .setSourceRead(
                                SourceRead.newBuilder()
                                        .setJobId(job.jobId)
                                        .setByteCount(byteCount)));
    }

    private void startStoreRequest(
            TaskAttempt attempt, FairShareLink link, double byteCount, Runnable onSuccess) {
        attempt.storeRequest =
                cluster.store.startRequest(
                        worker,
                        link,
                        byteCount,
                        isSuccess -> {
                            attempt.storeRequest = null;
                            if (isSuccess) {
                                onSuccess.run();
                            } else {
                                failAttempt(
                                        attempt,
                                        FailureKind.FAILURE_KIND_STORE,
                                        "the object store is unreachable");
                            }
                        });
    }

    private void finishStep(TaskAttempt attempt) {
        if (attempt.phase != Phase.COMPUTING || --attempt.pendingStepCount > 0) {
            return;
        }
        SimulatedPartition partition = attempt.partition;
        if (partition.remainingFailureCount > 0) {
            partition.remainingFailureCount--;
            failAttempt(attempt, partition.failureKind, "injected failure");
        } else if (partition.stage.profile.isSink()) {
            releaseSlot(attempt);
            attempt.phase = Phase.UPLOADING;
            startStoreRequest(
                    attempt,
                    cluster.store.mainLink,
                    (double) partition.storedBytes,
                    () -> storeOutput(attempt, attempt.spec.getAttemptId()));
        } else {
            storeOutput(attempt, 0);
        }
        fillSlots();
    }

    private void storeOutput(TaskAttempt attempt, long objectId) {
        endAttempt(attempt);
        SimulatedPartition partition = attempt.partition;
        long attemptId = attempt.spec.getAttemptId();
        PartitionContent content =
                new PartitionContent(
                        partition, partition.computeDigest(attemptId), attempt.computeMicros);
        if (!worker.disk.addReplica(content, objectId)) {
            failAttempt(attempt, FailureKind.FAILURE_KIND_PREEMPTED, "the disk budget is exceeded");
            return;
        }
        if (objectId != 0) {
            partition.stage.objects.put(objectId, content);
        }
        if (partition.hasSucceeded()) {
            cluster.meter.repeatedTaskCount++;
            partition.stage.job.hasFailureCause |= partition.stage.isNondeterministic;
        } else {
            partition.firstSuccessMicros = cluster.clock.getNowMicros();
        }
        worker.reportEvent(
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(attemptId)
                                        .setStoreWaitMicros(
                                                partition.stage.profile.sourceBytes() > 0
                                                        ? attempt.computeMicros - attempt.cpuMicros
                                                        : 0)
                                        .setPartition(content.createInfo(objectId))));
    }

    private void failAttempt(TaskAttempt attempt, FailureKind kind, String message) {
        endAttempt(attempt);
        worker.reportEvent(
                WorkerEvent.newBuilder()
                        .setTaskFailed(
                                TaskFailed.newBuilder()
                                        .setAttemptId(attempt.spec.getAttemptId())
                                        .setKind(kind)
                                        .setFailure(Failure.newBuilder().setMessage(message))
                                        .setComputeMicros(attempt.computeMicros)));
        fillSlots();
    }

    private void endAttempt(TaskAttempt attempt) {
        if (attempt.phase == Phase.COMPUTING) {
            releaseSlot(attempt);
        } else if (attempt.phase == Phase.WAITING_FOR_SLOT) {
            slotQueue.remove(attempt);
        }
        if (attempt.fetchFlow != null) {
            fetchLink.cancelFlow(attempt.fetchFlow);
        }
        if (attempt.storeRequest != null) {
            attempt.storeRequest.cancelRequest();
        }
        attempt.phase = Phase.ENDED;
        attempts.remove(attempt.spec.getAttemptId());
    }

    private void releaseSlot(TaskAttempt attempt) {
        attempt.computeMicros = cluster.clock.getNowMicros() - attempt.slotStartMicros;
        busySlotCount--;
        cluster.meter.busySlots.addValue(-1);
    }
}
