package io.spotline.testbed.simulation;

import io.spotline.execution.division.AttemptDivider;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.AttemptRelays;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PieceStored;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.SourceRead;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.UploadStarted;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.testbed.simulation.TaskAttempt.Phase;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs one worker's attempts: fetch without a slot, compute in a slot, then upload for a sink. */
final class TaskRunner {
    private static final double FAILURE_DELAY_SECONDS = 0.02;

    /** A new JVM loads the job for this fraction of its cold start, at its first lease. */
    private static final double LOAD_FRACTION = 0.25;

    /** Multiplies the time of tasks that start on this worker. */
    double slowdownFactor = 1;

    /** If not null, every attempt that starts on this worker fails with this kind. */
    @Nullable FailureKind failureKind;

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
    private double remainingLoadSeconds;
    private boolean isLoading;

    TaskRunner(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            double warmupSeconds,
            double coldStartSeconds) {
        this.cluster = cluster;
        this.worker = worker;
        fetcher = new InputFetcher(cluster, worker, this::queueForSlot);
        remainingWarmupSeconds = warmupSeconds * cluster.fleet.slotCount();
        remainingLoadSeconds = LOAD_FRACTION * coldStartSeconds;
    }

    Collection<TaskAttempt> getAttempts() {
        return attempts.values();
    }

    /** Returns the fraction of the task's work that precedes {@code attempt}'s current point. */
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
        if (partition.stage.profile.division().isDivisible()) {
            attempt.gate =
                    new SimulatedGate(cluster, worker, attempt, new TaskItems(partition, spec));
        }
        fetcher.startFetches(attempt);
        if (remainingLoadSeconds > 0) {
            loadJob();
        }
    }

    private void loadJob() {
        isLoading = true;
        worker.scheduleAfter(
                worker.machine.addThreadWork(remainingLoadSeconds),
                () -> {
                    isLoading = false;
                    fillSlots();
                });
        remainingLoadSeconds = 0;
    }

    void splitRange(SplitRequest request) {
        TaskAttempt attempt = attempts.get(request.getAttemptId());
        if (attempt != null && attempt.divider != null) {
            attempt.divider.splitRange(request);
        }
    }

    void setRelaysIfAbsent(AttemptRelays message) {
        TaskAttempt attempt = attempts.get(message.getAttemptId());
        if (attempt != null && !attempt.spec.hasRelays()) {
            attempt.spec = attempt.spec.toBuilder().setRelays(message.getRelays()).build();
        }
    }

    /** Replaces or updates an earlier fetch, unless the head already reads its pieces. */
    void fetchPieces(AttemptPieces message) {
        TaskAttempt head = attempts.get(message.getAttemptId());
        if (head == null || head.phase.compareTo(Phase.AWAITING_PIECES) > 0) {
            return;
        }
        AttemptPieces previous = head.pieces;
        head.pieces = message;
        if (previous != null) {
            if (head.pieceFetches.getLast().tryUpdateHolders(message.getPieces())) {
                return;
            }
            head.pieceFetches.removeLast().cancelFetch();
        }
        head.pieceFetches.add(
                new PieceFetch(
                        cluster, worker, message.getPieces(), () -> readPiecesIfFetched(head)));
        head.pieceFetches.getLast().requestPieces();
    }

    /** Stores a piece other than the attempt's last. */
    void storePiece(TaskAttempt attempt, PositionRange range) {
        long nowMicros = cluster.clock.getNowMicros();
        PartitionContent piece = writePiece(attempt, range, nowMicros - attempt.slotStartMicros);
        if (piece != null) {
            long slotStartMicros = attempt.slotStartMicros;
            attempt.slotStartMicros = nowMicros;
            attempt.storedPieceMicros += nowMicros - slotStartMicros;
            worker.shardSender.reportResult(
                    attempt,
                    piece,
                    WorkerEvent.newBuilder()
                            .setPieceStored(
                                    PieceStored.newBuilder()
                                            .setAttemptId(attempt.spec.getAttemptId())
                                            .setPiece(
                                                    createInfo(
                                                            piece, nowMicros - slotStartMicros))));
        }
    }

    /** Makes the current item of {@code attempt} run until the attempt is cancelled. */
    void hangAttempt(TaskAttempt attempt) {
        attempt.endProgress = computeProgress(attempt);
        attempt.isHanging = true;
        attempt.timerNumber++;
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
        while (!isLoading && busySlotCount < cluster.fleet.slotCount() && !slotQueue.isEmpty()) {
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
        attempt.pendingStepCount = 1;
        scheduleComputation(attempt);
        if (attempt.gate != null) {
            attempt.divider =
                    new AttemptDivider(
                            new SimulatedScanner(cluster, worker, attempt, attempt.gate),
                            attempt.spec,
                            attempt.partition.stage.plan,
                            attempt.gate,
                            this::computeCpuWaitNanos);
            attempt.divider.startReports();
        }
        FailureKind kind = failureKind;
        if (kind != null) {
            hangAttempt(attempt);
            worker.scheduleAfter(
                    FAILURE_DELAY_SECONDS,
                    () -> {
                        if (attempt.phase != Phase.ENDED) {
                            failAttempt(attempt, kind, "the worker is broken");
                        }
                    });
        }
        StageProfile profile = attempt.partition.stage.profile;
        if (profile.sourceBytes() > 0) {
            attempt.pendingStepCount++;
            double sourceBytes = profile.sourceBytes() / attempt.partition.stage.partitions.length;
            startStoreRequest(
                    attempt,
                    cluster.store.inputCap.getShard(attempt.partition.partitionIndex),
                    sourceBytes,
                    () -> {
                        reportSourceRead(
                                attempt.partition.stage.job, takeSourceBytes(attempt, sourceBytes));
                        finishStep(attempt);
                    });
        }
    }

    private long computeCpuWaitNanos() {
        return (long)
                (1e9 * (worker.getResponsiveSeconds() - worker.machine.getTaskClockSeconds()));
    }

    private void scheduleComputation(TaskAttempt attempt) {
        SimulatedPartition task = attempt.partition;
        SimulatedGate gate = attempt.gate;
        double firstProgress = gate == null ? 0 : gate.computeFirstProgress();
        double endProgress = gate == null ? 1 : gate.computeEndProgress();
        double timeFactor =
                slowdownFactor * worker.health.getSlowdownFactor() / worker.machine.speed;
        double encodingSeconds =
                attempt.isHead() || task.stage.layout.getRunStep() > 0
                        ? 0
                        : (double) task.storedBytes * DivisionProfile.CODEC_CPU_SECONDS_PER_BYTE;
        double taskSeconds = (task.taskSeconds + encodingSeconds) * timeFactor;
        // Until its code is compiled, a worker runs at half speed.
        double warmupSeconds =
                Math.min(taskSeconds * (endProgress - firstProgress), remainingWarmupSeconds);
        if (warmupSeconds > 0) {
            remainingWarmupSeconds -= warmupSeconds;
            taskSeconds += warmupSeconds / (endProgress - firstProgress);
        }
        // An attempt that starts at an ordinal first reads the records before it.
        double skipSeconds =
                Positions.hasExtracts(task.stage.plan)
                        ? 0
                        : firstProgress * task.computeScanSeconds() * timeFactor;
        attempt.slotStartClockSeconds = worker.machine.getTaskClockSeconds();
        attempt.computation =
                new Computation(
                        attempt.slotStartClockSeconds + skipSeconds - firstProgress * taskSeconds,
                        taskSeconds);
        endComputationAt(attempt, endProgress);
        if (gate != null) {
            gate.openRange(skipSeconds);
        }
    }

    /** Ends the computation when it reaches {@code endProgress}. Replaces an earlier setting. */
    void endComputationAt(TaskAttempt attempt, double endProgress) {
        attempt.endProgress = endProgress;
        int timerNumber = ++attempt.timerNumber;
        double endSeconds =
                Objects.requireNonNull(attempt.computation).computeClockSeconds(endProgress);
        attempt.cpuMicros = EventQueue.toMicros(endSeconds - attempt.slotStartClockSeconds);
        worker.machine.scheduleAtTaskClock(
                endSeconds,
                () -> {
                    if (attempt.timerNumber == timerNumber) {
                        if (attempt.gate != null) {
                            attempt.gate.closeRange();
                        }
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
        releaseSlot(attempt);
        attempt.phase = Phase.AWAITING_PIECES;
        if (attempt.partition.stage.profile.sourceBytes() > 0) {
            attempt.storeWaitMicros = Math.max(0, attempt.computeMicros - attempt.cpuMicros);
        }
        if (!injectFailure(attempt)) {
            finishRange(attempt);
        }
        fillSlots();
    }

    private boolean injectFailure(TaskAttempt attempt) {
        SimulatedPartition partition = attempt.partition;
        if (partition.remainingFailureCount == 0) {
            return false;
        }
        partition.remainingFailureCount--;
        failAttempt(attempt, partition.failureKind, "injected failure");
        return true;
    }

    private void finishRange(TaskAttempt attempt) {
        if (attempt.getOpenRange().equals(Positions.getOutputRange(attempt.spec))) {
            finishOutput(attempt);
        } else if (!attempt.isHead()) {
            PartitionContent piece =
                    writePiece(attempt, attempt.getOpenRange(), attempt.computeMicros);
            if (piece != null) {
                endAttempt(attempt);
                reportSuccess(attempt, piece, createInfo(piece, attempt.computeMicros));
            }
        } else {
            worker.reportEvent(
                    WorkerEvent.newBuilder()
                            .setAwaitingPiecesAttemptId(attempt.spec.getAttemptId()));
            readPiecesIfFetched(attempt);
        }
    }

    /** Two attempts can write the same run, in different times. */
    private static PartitionInfo createInfo(PartitionContent piece, long computeMicros) {
        return piece.createInfo(0).toBuilder().setComputeMicros(computeMicros).build();
    }

    /** Returns null if the attempt has failed instead. */
    private @Nullable PartitionContent writePiece(
            TaskAttempt attempt, PositionRange range, long computeMicros) {
        if (attempt.partition.stage.isIndivisible) {
            failAttempt(attempt, FailureKind.FAILURE_KIND_INDIVISIBLE, "a record has no encoding");
            return null;
        }
        double sizeFraction = Objects.requireNonNull(attempt.gate).items.computeSizeFraction(range);
        SimulatedPiece piece =
                attempt.spec.getPublishesRuns()
                        ? attempt.partition.createRun(
                                range, sizeFraction, attempt.spec.getAttemptId(), computeMicros)
                        : cluster.createPiece(attempt, range, false, sizeFraction, computeMicros);
        if (!worker.disk.addReplica(piece.content, 0)) {
            failForDiskBudget(attempt, piece);
            return null;
        }
        if (attempt.spec.getPublishesRuns() && !piece.hasSucceeded()) {
            piece.firstSuccessMicros = cluster.clock.getNowMicros();
        }
        return piece.content;
    }

    private void readPiecesIfFetched(TaskAttempt head) {
        long endPosition = head.getOpenRange().getEnd();
        if (head.phase != Phase.AWAITING_PIECES
                || head.pieces == null
                || head.pieces.getFirstPosition() != endPosition
                || !head.pieceFetches.getLast().isComplete()) {
            return;
        }
        List<SimulatedPiece> pieces = head.pieceFetches.getLast().pieces;
        PieceChecker.checkTiling(
                head.partition,
                Positions.createRange(endPosition, Positions.getOutputRange(head.spec).getEnd()),
                pieces);
        head.phase = Phase.READING_PIECES;
        long byteCount = pieces.stream().mapToLong(piece -> piece.storedBytes).sum();
        double readSeconds =
                worker.machine.addThreadWork(
                        (double) byteCount * DivisionProfile.CODEC_CPU_SECONDS_PER_BYTE);
        worker.scheduleAfter(
                readSeconds,
                () -> {
                    if (head.phase == Phase.READING_PIECES && !injectFailure(head)) {
                        head.computeMicros += EventQueue.toMicros(readSeconds);
                        finishOutput(head);
                    }
                });
    }

    private void finishOutput(TaskAttempt attempt) {
        if (attempt.partition.isSinkPart()) {
            attempt.phase = Phase.UPLOADING;
            worker.reportEvent(
                    WorkerEvent.newBuilder()
                            .setUploadStarted(
                                    UploadStarted.newBuilder()
                                            .setAttemptId(attempt.spec.getAttemptId())
                                            .setByteCount(attempt.partition.storedBytes)));
            startStoreRequest(
                    attempt,
                    cluster.store.mainCap.getShard(attempt.spec.getAttemptId()),
                    (double) attempt.partition.storedBytes,
                    () -> storeOutput(attempt, attempt.spec.getAttemptId()));
        } else {
            storeOutput(attempt, 0);
        }
    }

    private void storeOutput(TaskAttempt attempt, long objectId) {
        endAttempt(attempt);
        SimulatedPartition partition = cluster.getPartition(attempt.spec.getKey());
        long attemptId = attempt.spec.getAttemptId();
        PartitionContent content =
                new PartitionContent(
                        partition,
                        partition.computeDigest(attemptId),
                        attempt.computeMicros
                                + (attempt.pieces == null ? 0 : attempt.pieces.getComputeMicros()));
        if (!worker.disk.addReplica(content, objectId)) {
            failForDiskBudget(attempt, partition);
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
        reportSuccess(attempt, content, content.createInfo(objectId));
    }

    private void reportSuccess(TaskAttempt attempt, PartitionContent content, PartitionInfo info) {
        if (attempt.spec.hasRelays()) {
            worker.reportEvent(
                    WorkerEvent.newBuilder().setPublishingAttemptId(attempt.spec.getAttemptId()));
        }
        worker.shardSender.reportResult(
                attempt,
                content,
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(attempt.spec.getAttemptId())
                                        .setStoreWaitMicros(attempt.storeWaitMicros)
                                        .setRunningMicros(
                                                attempt.storedPieceMicros
                                                        + attempt.computeMicros
                                                        - attempt.storeWaitMicros)
                                        .setUserCpuMicros(attempt.cpuMicros)
                                        .setPartition(info)));
    }

    private void failForDiskBudget(TaskAttempt attempt, SimulatedPartition file) {
        failAttempt(
                attempt,
                TaskFailed.newBuilder()
                        .setKind(FailureKind.FAILURE_KIND_WORKER)
                        .setExceedsDiskBudget(true)
                        .setRequiredDiskBytes(file.storedBytes)
                        .setFailure(
                                Failure.newBuilder().setMessage("the disk budget is exceeded")));
    }

    private void failAttempt(TaskAttempt attempt, FailureKind kind, String message) {
        failAttempt(
                attempt,
                TaskFailed.newBuilder()
                        .setKind(kind)
                        .setFailure(Failure.newBuilder().setMessage(message)));
    }

    private void failAttempt(TaskAttempt attempt, TaskFailed.Builder failure) {
        endAttempt(attempt);
        worker.shardSender.flushReports(attempt);
        worker.reportEvent(
                WorkerEvent.newBuilder()
                        .setTaskFailed(
                                failure.setAttemptId(attempt.spec.getAttemptId())
                                        .setComputeMicros(attempt.computeMicros)));
        fillSlots();
    }

    private void endAttempt(TaskAttempt attempt) {
        if (attempt.phase == Phase.COMPUTING) {
            releaseSlot(attempt);
        } else if (attempt.phase == Phase.WAITING_FOR_SLOT) {
            slotQueue.remove(attempt);
        }
        if (attempt.storeRequest != null && attempt.phase == Phase.UPLOADING) {
            attempt.storeRequest.cancelUpload();
        } else if (attempt.storeRequest != null) {
            attempt.storeRequest.cancelRequest();
        }
        attempt.pieceFetches.forEach(PieceFetch::cancelFetch);
        attempt.phase = Phase.ENDED;
        attempts.remove(attempt.spec.getAttemptId());
    }

    private void releaseSlot(TaskAttempt attempt) {
        attempt.computeMicros = cluster.clock.getNowMicros() - attempt.slotStartMicros;
        if (attempt.gate != null) {
            attempt.gate.closeRange();
            Objects.requireNonNull(attempt.divider).stopReports();
        }
        busySlotCount--;
        cluster.meter.busySlots.addValue(-1);
    }
}
