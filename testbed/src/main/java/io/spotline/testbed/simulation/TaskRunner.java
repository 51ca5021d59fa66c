package io.spotline.testbed.simulation;

import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.SourceRead;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.testbed.simulation.TaskAttempt.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/** Runs one worker's attempts: fetch without a slot, compute in a slot, then upload for a sink. */
final class TaskRunner {
    /** Multiplies the time of tasks that start on this worker. */
    double slowdownFactor = 1;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final InputFetcher fetcher;
    private final Map<Long, TaskAttempt> attempts = new LinkedHashMap<>();
    private final PriorityQueue<TaskAttempt> slotQueue =
            new PriorityQueue<>(
                    Comparator.<TaskAttempt>comparingLong(attempt -> attempt.spec.getPriority())
                            .thenComparingLong(attempt -> attempt.sequenceNumber));
    private int busySlotCount;
    private long nextSequenceNumber;
    private double remainingWarmupSeconds;

    TaskRunner(SimulatedCluster cluster, SimulatedWorker worker, double warmupSeconds) {
        this.cluster = cluster;
        this.worker = worker;
        fetcher = new InputFetcher(cluster, worker, this::queueForSlot);
        remainingWarmupSeconds = warmupSeconds * cluster.fleet.slotCount();
    }

    Collection<TaskAttempt> getAttempts() {
        return attempts.values();
    }

    /** Returns the fraction of {@code attempt}'s work that is done now. */
    double computeProgress(TaskAttempt attempt) {
        return attempt.computation == null
                ? 0
                : Math.min(
                        attempt.endProgress,
                        attempt.computation.computeProgress(worker.machine.getTaskClockSeconds()));
    }

    void startAttempt(TaskSpec spec, SimulatedPartition partition) {
        TaskAttempt attempt = new TaskAttempt(spec, partition, nextSequenceNumber++);
        if (attempts.put(spec.getAttemptId(), attempt) != null) {
            throw new InvariantViolationException(
                    "%s received attempt_id=%d twice".formatted(worker, spec.getAttemptId()));
        }
        fetcher.startFetches(attempt);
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
        attempts.values().forEach(fetcher::checkLocationTables);
    }

    private void queueForSlot(TaskAttempt attempt) {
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
        cluster.timeline.recordTaskStart(attempt.partition);
        worker.reportEvent(
                WorkerEvent.newBuilder().setStartedAttemptId(attempt.spec.getAttemptId()));
        double taskSeconds = attempt.workSeconds * slowdownFactor / worker.machine.speed;
        // Until its code is compiled, a worker runs at half speed.
        double warmupSeconds = Math.min(taskSeconds, remainingWarmupSeconds);
        remainingWarmupSeconds -= warmupSeconds;
        attempt.computation =
                new Computation(worker.machine.getTaskClockSeconds(), taskSeconds + warmupSeconds);
        attempt.cpuMicros = EventQueue.toMicros(taskSeconds + warmupSeconds);
        attempt.pendingStepCount = 1;
        endComputationAt(attempt, 1);
        StageProfile profile = attempt.partition.stage.profile;
        if (profile.sourceBytes() > 0) {
            attempt.pendingStepCount++;
            double sourceBytes = profile.sourceBytes() / attempt.partition.stage.partitions.length;
            startStoreRequest(
                    attempt,
                    cluster.store.inputLink,
                    sourceBytes,
                    () -> {
                        reportSourceRead(
                                attempt.partition.stage.job, takeSourceBytes(attempt, sourceBytes));
                        finishStep(attempt);
                    });
        }
    }

    /** Ends the computation when it reaches {@code endProgress}. Replaces an earlier setting. */
    void endComputationAt(TaskAttempt attempt, double endProgress) {
        attempt.endProgress = endProgress;
        int timerNumber = ++attempt.timerNumber;
        worker.machine.scheduleAtTaskClock(
                Objects.requireNonNull(attempt.computation).computeClockSeconds(endProgress),
                () -> {
                    if (attempt.timerNumber == timerNumber) {
                        finishStep(attempt);
                    }
                });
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
