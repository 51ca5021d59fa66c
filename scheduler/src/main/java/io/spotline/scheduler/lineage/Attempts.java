package io.spotline.scheduler.lineage;

import io.spotline.plan.Positions;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.ControlFile;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.Edge;
import io.spotline.scheduler.model.FileSideOutput;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.ImmutableLists;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.OutputUploads;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.Resources;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Starts and ends attempts, and keeps the load of workers and jobs in step with them. */
public final class Attempts {
    private static final long REBUILD_PRIORITY = -(1L << 32);

    private final Fleet fleet;
    private final Lineage lineage;
    private final LocationPublisher locations;
    private final TimeLedger ledger;
    private final Outbox outbox;

    /** Stages whose attempts may have become blocked or unblocked. */
    private final Set<StageRun> affectedStages = new LinkedHashSet<>();

    /** The attempts that have yet to be told that the split before theirs is scanned. */
    private final Set<Attempt> scanWaitingAttempts = new LinkedHashSet<>();

    private final OutputUploads uploads = new OutputUploads();
    private int storeAttemptCount;

    public Attempts(
            Fleet fleet,
            Lineage lineage,
            LocationPublisher locations,
            TimeLedger ledger,
            Outbox outbox) {
        this.ledger = ledger;
        this.fleet = fleet;
        this.lineage = lineage;
        this.locations = locations;
        this.outbox = outbox;
    }

    /** Returns whether any attempt reads input from the object store or writes output to it. */
    public boolean isStoreInUse() {
        return storeAttemptCount > 0;
    }

    /** Returns whether the upload of {@code attempt} is slow, and no other request explains it. */
    public boolean isUploadOverdue(Attempt attempt) {
        return storeAttemptCount == uploads.getUploadCount()
                && uploads.isOverdue(attempt, outbox.getNowMicros());
    }

    /** The caller removes those that it tells. */
    public Set<Attempt> getScanWaitingAttempts() {
        return scanWaitingAttempts;
    }

    /** Only the {@code LeaseManager} calls this, after its eligibility check. */
    public Attempt leaseRange(Task task, WorkerState worker, Division.Gap gap) {
        StageRun stage = task.stage;
        Attempt attempt = addAttempt(outbox.createId(), task, worker, gap, false);
        attempt.isRepetition = task.isControl && !task.partition.mustBeComputed();
        TaskSpec.Builder spec =
                TaskSpec.newBuilder()
                        .setAttemptId(attempt.id)
                        .setKey(task.partition.createKey())
                        .setLayout(stage.layout)
                        .setIsolated(attempt.isIsolated)
                        .setIsRebuild(task.partition.hasResult)
                        .setCommandMemoryBytes(stage.counters.raisedMemoryBytes)
                        .setJobPriority(stage.job.getPriority())
                        .setPriority(
                                (stage.isCompleted() ? REBUILD_PRIORITY : 0)
                                        // The tasks of branches start in the order of their leases.
                                        + (stage.branch == null ? stage.getOrderRank() : 0));
        if (stage.branch != null && stage.job.branches.mayExcludeBranch(stage)) {
            Collection<ControlFile> files = stage.branch.scatter.controls.getFiles(stage);
            spec.setMayExcludeBranch(true).setReportsControlFiles(files.isEmpty());
            if (task.failures != null && task.failures.defectCount > 0) {
                spec.setDiagnosesFailure(true).addAllControlFiles(files);
                attempt.followsControl =
                        stage.branch.scatter.controls.hasControlSince(
                                stage, task.failures.firstDefectMicros);
            }
        }
        stage.inputEdges.describeInputs(task, spec);
        if (task.awaitsScan() && SourceSplits.canScanAhead(stage.plan.getSource(), task.index)) {
            spec.setScansAhead(true);
            scanWaitingAttempts.add(attempt);
        }
        spec.setPublishesRuns(attempt.publishesRuns)
                .setPositionCount(task.getPositionCount())
                .setPieceIntervalMicros(attempt.pieceIntervalMicros);
        if (task.partition.runId != 0) {
            spec.setRunRange(task.range);
        }
        Optional.ofNullable(attempt.describeRelays()).ifPresent(spec::setRelays);
        if (attempt.isPartial() || spec.hasRunRange()) {
            spec.setRange(gap.range());
            for (Piece extract : gap.extracts()) {
                LocationUpdate table = LocationPublisher.describePieces(List.of(extract));
                if (stage.plan.hasSource()) {
                    spec.setSourceExtract(table);
                } else {
                    spec.addExtracts(table);
                }
            }
        }
        if (stage.plan.hasSource()) {
            SourceSplits.addSplits(stage.plan.getSource(), task.index, spec);
        }
        if (attempt.needsInputs()) {
            locations.subscribeToInputs(worker, task);
        }
        outbox.getMessage(worker).addTasks(spec);
        return attempt;
    }

    /** Tracks the attempt {@code report} of {@code task}, which an earlier leader has leased. */
    public void adoptAttempt(Task task, WorkerState worker, RunningTask report) {
        Attempt attempt =
                addAttempt(
                        report.getAttemptId(),
                        task,
                        worker,
                        report.hasRange()
                                ? new Division.Gap(report.getRange(), 0, List.of())
                                : Division.Gap.coverTask(task),
                        report.getInputsFetched());
        attempt.isAdopted = true;
        // Whether it has a slot is unknown; assuming so keeps it from being moved.
        attempt.hasStarted = report.getInputsFetched();
        if (report.getIsScanned()) {
            markScanned(attempt);
        } else if (SourceSplits.canScanAhead(task.stage.plan.getSource(), task.index)) {
            scanWaitingAttempts.add(attempt);
        }
        attempt.progressMicros -= report.getSlotMicros();
        attempt.startMicros = attempt.progressMicros;
        if (report.getSlotMicros() == 0) {
            attempt.setSlotEnd(outbox.getNowMicros());
        }
        ledger.updatePhase(attempt);
        if (report.getAwaitsPieces()) {
            markAwaitingPieces(attempt);
        }
        if (report.hasUploadBytes()) {
            markUploading(attempt, report.getUploadBytes());
        }
    }

    private Attempt addAttempt(
            long attemptId,
            Task task,
            WorkerState worker,
            Division.Gap gap,
            boolean hasFetchedInputs) {
        StageRun stage = task.stage;
        Attempt attempt = new Attempt(attemptId, task, worker, gap, outbox.getNowMicros());
        attempt.hasFetchedInputs = hasFetchedInputs;
        attempt.isBlocked = true;
        updateBlocking(attempt);
        worker.attemptsById.put(attemptId, attempt);
        task.attempts = ImmutableLists.addElement(task.attempts, attempt);
        stage.attempts.add(attempt);
        stage.job.runningStages.add(stage);
        stage.lineage.runnableRanks.clear(task.rank);
        storeAttemptCount += stage.usesStore() ? 1 : 0;
        lineage.markChanged(task.partition);
        ledger.addAttempt(attempt);
        return attempt;
    }

    public void markRepetition(Attempt attempt) {
        attempt.isRepetition = true;
    }

    public void markFetched(Attempt attempt) {
        if (!attempt.hasFetchedInputs) {
            attempt.hasFetchedInputs = true;
            setBlocked(attempt, false);
            ledger.updatePhase(attempt);
            lineage.markChanged(attempt.task.partition);
        }
    }

    public void markScanned(Attempt attempt) {
        lineage.markScanned(attempt.task);
    }

    public void markStarted(Attempt attempt) {
        markFetched(attempt);
        attempt.hasStarted = true;
        attempt.setSlotEnd(Long.MAX_VALUE);
        attempt.startMicros = outbox.getNowMicros();
        ledger.updatePhase(attempt);
        attempt.progressMicros = outbox.getNowMicros();
    }

    /** Returns false if the range of {@code attempt} ends at {@code endPosition} already. */
    public boolean lowerEnd(Attempt attempt, long endPosition) {
        boolean isLower = endPosition < attempt.range.getEnd();
        if (isLower) {
            attempt.range = Positions.createRange(attempt.range.getFirst(), endPosition);
        }
        return isLower;
    }

    /** Call when {@code attempt} has stored a piece that ends at {@code firstPosition}. */
    public void raiseFirst(Attempt attempt, long firstPosition) {
        // A worker that registers reports the range of an attempt before the runs that it is
        // sending.
        attempt.range =
                Positions.createRange(
                        Math.max(firstPosition, attempt.range.getFirst()), attempt.range.getEnd());
        attempt.progressMicros = outbox.getNowMicros();
    }

    public void markAwaitingPieces(Attempt head) {
        head.earlierSlotMicros = head.getSlotMicros(outbox.getNowMicros());
        head.progressMicros = outbox.getNowMicros();
        head.isAwaitingPieces = true;
        updateBlocking(head);
        ledger.updatePhase(head);
        // A hanging original may occupy the slot that the remaining pieces wait for.
        head.task.attempts.stream()
                .filter(other -> other != head && other.isHead() && other.isHanging)
                .toList()
                .forEach(this::cancelAttempt);
    }

    /** Frees the slot of {@code attempt}, and cancels the duplicates that would upload later. */
    public void markUploading(Attempt attempt, long byteCount) {
        if (attempt.isUploading()) {
            return;
        }
        attempt.earlierSlotMicros = attempt.getSlotMicros(outbox.getNowMicros());
        attempt.setSlotEnd(outbox.getNowMicros());
        uploads.addUpload(attempt, byteCount);
        updateBlocking(attempt);
        attempt.listDuplicates().stream()
                .filter(other -> !other.isUploading())
                .forEach(this::cancelAttempt);
    }

    /**
     * Sends {@code pieces} to {@code head} if they or their named holders have changed. A head can
     * leave a slow holder only for one that it knows.
     */
    public void updatePieces(Attempt head, List<Piece> pieces) {
        List<List<WorkerState>> holders =
                pieces.stream().map(LocationPublisher::listNamedHolders).toList();
        if (pieces.equals(head.sentPieces) && holders.equals(head.sentHolders)) {
            return;
        }
        head.sentPieces = pieces;
        head.sentHolders = holders;
        updateBlocking(head);
        if (!pieces.isEmpty()) {
            outbox.getMessage(head.worker)
                    .addAttemptPieces(
                            describeSideOutput(pieces)
                                    .setAttemptId(head.id)
                                    .setFirstPosition(head.range.getEnd())
                                    .setFirstInputDigest(
                                            pieces.getFirst().inputDigests.getBeforeFirst())
                                    .setPieces(LocationPublisher.describePieces(pieces))
                                    .setRecordCount(
                                            pieces.stream()
                                                    .mapToLong(piece -> piece.recordCount)
                                                    .sum())
                                    .setComputeMicros(
                                            pieces.stream()
                                                    .mapToLong(piece -> piece.computeMicros)
                                                    .sum()));
        }
    }

    private static AttemptPieces.Builder describeSideOutput(List<Piece> pieces) {
        List<SideOutput> parts =
                pieces.stream()
                        .map(piece -> piece.sideOutput)
                        .filter(Objects::nonNull)
                        .map(FileSideOutput::createMessage)
                        .toList();
        AttemptPieces.Builder message = AttemptPieces.newBuilder();
        return parts.isEmpty() ? message : message.setSideOutput(SideOutputs.sumParts(parts));
    }

    /** Removes an attempt that has written its task's partition. */
    public void finishAttempt(Attempt attempt) {
        if (attempt.isUploading()) {
            uploads.recordSuccess(attempt, outbox.getNowMicros());
        }
        attempt.task.stage.progress.lastResultMicros = outbox.getNowMicros();
        removeAttempt(attempt);
    }

    public void removeAttempt(Attempt attempt) {
        Task task = attempt.task;
        StageRun stage = task.stage;
        ledger.removeAttempt(attempt);
        setBlocked(attempt, true);
        if (attempt.isUploading()) {
            uploads.removeUpload(attempt, outbox.getNowMicros());
        }
        attempt.worker.attemptsById.remove(attempt.id);
        task.attempts = ImmutableLists.removeElement(task.attempts, attempt);
        stage.attempts.remove(attempt);
        scanWaitingAttempts.remove(attempt);
        if (stage.attempts.isEmpty()) {
            stage.job.runningStages.remove(stage);
        }
        storeAttemptCount -= stage.usesStore() ? 1 : 0;
        lineage.markChanged(task.partition);
    }

    /** Ends an attempt without a result, and counts its slot time as recomputed. */
    public void cancelAttempt(Attempt attempt) {
        StageRun stage = attempt.task.stage;
        long slotMicros = attempt.getSlotMicros(outbox.getNowMicros());
        if (attempt.worker.isRegistered) {
            cancelLease(attempt.worker, attempt.id, stage, slotMicros);
        } else {
            stage.addRecomputedMicros(slotMicros);
            stage.job.writeOffs.addMicros(attempt.worker.id, stage.demand.coreCount() * slotMicros);
            stage.job.writeOffs.addUnconfirmedMicros(
                    attempt.worker.id, attempt.measureUnconfirmedMicros(outbox.getNowMicros()));
        }
        removeAttempt(attempt);
    }

    /** Counts {@code slotMicros} as recomputed, until {@code worker} reports the attempt's end. */
    public void cancelLease(WorkerState worker, long attemptId, StageRun stage, long slotMicros) {
        stage.addRecomputedMicros(slotMicros);
        LeaderMessage.Builder message = outbox.getMessage(worker);
        // A worker applies a message's cancellations before its leases, so it must not get both.
        for (int index = 0; index < message.getTasksCount(); index++) {
            if (message.getTasks(index).getAttemptId() == attemptId) {
                message.removeTasks(index);
                return;
            }
        }
        message.addCancelledAttemptIds(attemptId);
        stage.job.cancelledAttemptsById.put(
                attemptId, new JobRun.CancelledAttempt(stage, slotMicros));
    }

    /** Makes the task demand its inputs again, so that a duplicate can read them. */
    public void markHanging(Attempt attempt) {
        if (!attempt.isHanging) {
            attempt.isHanging = true;
            lineage.markChanged(attempt.task.partition);
        }
    }

    /** Cancels rebuilds whose demand has ended: nothing would rebuild their inputs. */
    public void cancelUnneededAttempts(JobRun job) {
        job.runningStages.stream()
                .filter(
                        stage ->
                                stage.results.count == stage.partitions.size()
                                        || stage.isExcluded())
                .flatMap(stage -> stage.attempts.stream())
                .filter(attempt -> !attempt.isRepetition)
                .filter(
                        attempt ->
                                attempt.task.partition.isAvailable()
                                        || !attempt.task.partition.isRequired())
                .toList()
                .forEach(this::cancelAttempt);
    }

    /** Call after a partition of {@code stage} has been lost or has come back. */
    public void markAvailabilityChanged(StageRun stage) {
        if (!stage.isCompleted()) {
            return;
        }
        for (Edge edge : stage.outputEdges) {
            if (!edge.consumer.attempts.isEmpty() && edge.mayHaveChangedReadiness()) {
                affectedStages.add(edge.consumer);
            }
        }
    }

    /** Takes blocked attempts out of the load, which guarantees that a rebuild can be leased. */
    public void updateBlockedAttempts() {
        for (StageRun stage : affectedStages) {
            for (Attempt attempt : stage.attempts) {
                updateBlocking(attempt);
            }
        }
        affectedStages.clear();
    }

    private void updateBlocking(Attempt attempt) {
        setBlocked(
                attempt,
                attempt.isUploading()
                        || (attempt.isAwaitingPieces
                                ? attempt.sentPieces.isEmpty()
                                : attempt.needsInputs()
                                        && attempt.task.stage.inputEdges.blocksTask(attempt.task)));
    }

    private void setBlocked(Attempt attempt, boolean isBlocked) {
        if (attempt.isBlocked != isBlocked) {
            attempt.isBlocked = isBlocked;
            attempt.progressMicros = outbox.getNowMicros();
            Resources demand = attempt.demand;
            attempt.task.stage.job.load += isBlocked ? -demand.coreCount() : demand.coreCount();
            fleet.addLoad(attempt.worker, demand, isBlocked ? -1 : 1);
            ledger.updatePhase(attempt);
        }
    }
}
