package io.spotline.scheduler.division;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.ReleasedRange;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.AttemptForecast;
import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageResults;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.Task;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.progress.PartitionCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tracks the ranges and pieces of divided tasks, and sends each head its pieces. */
public final class Divisions implements JobListener {
    /** The remaining time of an attempt is at most the larger of these multiples. */
    private static final double MAX_MEAN_FACTOR = 2;

    private static final double MAX_AGE_FACTOR = 4;

    private final Set<Task> dividedTasks = new LinkedHashSet<>();
    private final Map<Task, List<Division.Gap>> gapsByTask = new LinkedHashMap<>();

    /** The divided tasks that a worker has begun to write extracts for. */
    private final Map<WorkerState, Set<Task>> tasksByExtractor = new LinkedHashMap<>();

    private final PieceRetention retention = new PieceRetention();
    private final ExtractTimeouts extractTimeouts;
    private final Lineage lineage;
    private final Attempts attempts;
    private final PartitionCatalog catalog;
    private final Outbox outbox;

    public Divisions(Lineage lineage, Attempts attempts, PartitionCatalog catalog, Outbox outbox) {
        this.lineage = lineage;
        this.attempts = attempts;
        this.catalog = catalog;
        this.outbox = outbox;
        extractTimeouts = new ExtractTimeouts(outbox);
    }

    /** Returns the gaps as of the last {@link #updateDivisions}. */
    public Map<Task, List<Division.Gap>> getGapsByTask() {
        return gapsByTask;
    }

    /** Returns the division of {@code task}, which is created if needed. */
    public Division divideTask(Task task) {
        Division division = task.division;
        if (division == null) {
            division = new Division(task);
            task.division = division;
            dividedTasks.add(task);
        }
        lineage.markChanged(task.partition);
        return division;
    }

    /** Call before a lost {@code attempt} is removed. Its range keeps its estimated time. */
    public void offerLostRange(Attempt attempt) {
        long micros =
                attempt.forecast.isKnown()
                        ? attempt.forecast.endMicros - attempt.progressMicros
                        : attempt.forecast.estimatedMicros;
        if (attempt.publishesRuns
                && attempt.task.stage.isDivisible()
                && micros > 0
                && attempt.task.stage.inputEdges.findInputGrid() != null) {
            divideTask(attempt.task)
                    .addOffer(new Division.Offer(attempt.range, micros, List.of(), null));
        }
    }

    public void applyProgress(WorkerState worker, AttemptProgress progress) {
        Attempt attempt = worker.attemptsById.get(progress.getAttemptId());
        if (attempt != null) {
            long nowMicros = outbox.getNowMicros();
            AttemptProgress boundedProgress = boundRemainder(attempt, progress, nowMicros);
            attempt.forecast.recordProgress(boundedProgress, nowMicros);
            attempt.task.recordMeasurement(attempt, boundedProgress, nowMicros);
        }
    }

    /** The reply that has the extracts can follow the end of the attempt. */
    public void applySplit(Task task, WorkerState worker, AttemptSplit split) {
        Attempt attempt = worker.attemptsById.get(split.getAttemptId());
        long maxPartMicros =
                attempt == null
                                || attempt.forecast.requestedPartMicros == 0
                                || !task.stage.readsPartialInput()
                        ? Long.MAX_VALUE
                        : (long)
                                (attempt.forecast.requestedWorkFraction
                                        * (double) attempt.forecast.requestedPartMicros);
        if (attempt != null) {
            if (split.getRangesCount() > 0
                    && attempts.lowerEnd(attempt, split.getRanges(0).getRange().getFirst())) {
                attempt.forecast.recordSplit(outbox.getNowMicros());
                JobReport.Builder counters = task.stage.job.counters;
                counters.setSplitCount(counters.getSplitCount() + 1);
                attempt.listDuplicates().stream()
                        .filter(other -> !other.isLate)
                        .forEach(attempts::cancelAttempt);
                divideTask(task);
            }
            if (!split.getExtractsPending()) {
                attempt.forecast.recordReply(split.hasProgress());
            }
            if (split.hasProgress()) {
                applyProgress(worker, split.getProgress());
            }
        }
        Division division = task.division;
        if (division != null && split.getExtractsPending()) {
            Set<Task> tasks = tasksByExtractor.computeIfAbsent(worker, _ -> new LinkedHashSet<>());
            tasks.removeIf(other -> other.division == null);
            tasks.add(task);
        }
        for (ReleasedRange released : split.getRangesList()) {
            List<Piece> extracts = new ArrayList<>();
            for (PartitionInfo extract : released.getExtractsList()) {
                Piece piece = storePiece(division, extract, worker);
                if (piece != null) {
                    extracts.add(piece);
                }
            }
            if (division != null) {

                Division.Offer offer =
                        new Division.Offer(
                                released.getRange(),
                                Math.min(maxPartMicros, released.getEstimatedMicros()),
                                extracts,
                                split.getExtractsPending() ? worker : null);
                division.addOffer(offer);
                if (offer.extractor() != null) {
                    extractTimeouts.addTimeout(
                            task,
                            offer.estimatedMicros(),
                            () -> abandonPendingExtracts(division, offer));
                }
                lineage.markChanged(task.partition);
            }
        }
    }

    private void abandonPendingExtracts(Division division, Division.Offer offer) {
        if (division.task.division == division
                && division.hasOffer(offer)
                && !division.task.stage.inputEdges.blocksTask(division.task)) {
            division.addOffer(
                    new Division.Offer(offer.range(), offer.estimatedMicros(), List.of(), null));
            lineage.markChanged(division.task.partition);
        }
    }

    /**
     * Call after {@code gap} has been leased. If its extracts arrive too late, it is leased again.
     */
    public void watchExtracts(Task task, Division.Gap gap) {
        if (!gap.extracts().isEmpty()) {
            extractTimeouts.addTimeout(
                    task,
                    gap.estimatedMicros(),
                    () -> discardUnfetchedExtracts(task, gap.extracts()));
        }
    }

    private void discardUnfetchedExtracts(Task task, List<Piece> extracts) {
        if (task.division != null
                && !task.stage.inputEdges.blocksTask(task)
                && task.attempts.stream()
                        .anyMatch(
                                attempt ->
                                        !attempt.hasFetchedInputs
                                                && attempt.extracts.equals(extracts))) {
            extracts.forEach(this::discardPiece);
            lineage.markChanged(task.partition);
        }
    }

    /** Accepts an output piece that {@code worker} has computed or received, if it is of use. */
    public void acceptPiece(Task task, PartitionInfo info, WorkerState worker) {
        boolean isUseful =
                info.hasPieceRange()
                        && (info.getKey().getPieceId() == 0) == task.publishesRuns()
                        && !task.isIndivisible
                        && !task.partition.isAvailable()
                        && !task.partition.isRestorable();
        if (isUseful
                && !divideTask(task)
                        .recordInputDigests(info.getPieceRange(), info.getInputDigests())) {
            forbidDivision(task, Positions.INPUT_MISMATCH_REASON);
        }
        Division division = isUseful ? task.division : null;
        storePiece(division, info, worker);
        if (division != null && !task.publishesRuns() && exceedsDiskBudget(division, worker)) {
            forbidDivision(task, "its pieces need over a quarter of a worker's disk budget");
        }
    }

    /**
     * Pieces hold records before a combiner, so they can be many times the size of the output. A
     * head fetches all of its task's, and {@code worker} may hold those of many tasks.
     */
    private boolean exceedsDiskBudget(Division division, WorkerState worker) {
        long maxBytes = worker.diskBudgetBytes / Positions.PIECE_DISK_BUDGET_DIVISOR;
        return sumOutputBytes(division.getPieces().stream()) > maxBytes
                || (worker.outputPieceBytes > maxBytes
                        && sumOutputBytes(
                                        dividedTasks.stream()
                                                .filter(task -> task.stage == division.task.stage)
                                                .map(task -> Objects.requireNonNull(task.division))
                                                .flatMap(other -> other.getPieces().stream())
                                                .filter(piece -> piece.holders.contains(worker)))
                                > maxBytes);
    }

    private static long sumOutputBytes(Stream<Piece> pieces) {
        return pieces.filter(Piece::isOutputForHead).mapToLong(piece -> piece.storedBytes).sum();
    }

    private @Nullable Piece storePiece(
            @Nullable Division division, PartitionInfo info, WorkerState worker) {
        Piece piece = null;
        if (division != null && !worker.isUnreachable()) {
            piece = division.findPiece(Piece.getId(info.getKey()));
            if (piece == null && (piece = division.addPiece(info)) != null) {
                piece.stage.addPieceMicros(piece.computeMicros);
                piece.stage.results.addSpilledBytes(piece.isRun() ? info.getSpilledBytes() : 0);
            }
        }
        if (piece == null) {
            outbox.getMessage(worker).addDeletedPartitions(info.getKey());
        } else {
            catalog.addHolder(piece, worker);
        }
        return piece;
    }

    /**
     * Call when {@code head} has succeeded. Its result includes the time of its pieces.
     *
     * @return the time of those pieces that an earlier result has included too
     */
    public long consumePieces(Attempt head) {
        long reusedMicros = 0;
        for (Piece piece : head.sentPieces) {
            if (piece.isConsumed) {
                reusedMicros += piece.computeMicros;
            }
            consumePiece(piece);
        }
        return reusedMicros;
    }

    /** Records that a result of its task includes the time of {@code piece}. Idempotent. */
    public void consumePiece(Piece piece) {
        if (!piece.isConsumed && piece.isCurrent()) {
            piece.isConsumed = true;
            piece.stage.addPieceMicros(-piece.computeMicros);
        }
    }

    /**
     * Repeats {@code task} as one attempt. Its stage's other tasks run the same code, so they
     * follow.
     */
    public void forbidDivision(Task task, String reason) {
        StageRun stage = task.stage;
        outbox.logMessage(
                stage.job.id,
                "%s runs undivided: %s (partition %d)".formatted(stage, reason, task.index));
        stage.isDivisionForbidden = true;
        restartUndivided(task);
        dividedTasks.stream()
                .filter(other -> other.stage == stage)
                .toList()
                .forEach(this::restartUndivided);
    }

    private void restartUndivided(Task task) {
        task.isIndivisible = true;
        task.attempts.forEach(attempts::cancelAttempt);
        endDivision(task);
    }

    /**
     * Call when {@code attempt} has run out of heap. A count of positions and a waiting head keep
     * state without a slot, which undivided tasks do not.
     *
     * @return whether a division has ended, so that a retry may succeed and the failure does not
     *     count
     */
    public boolean handleOutOfMemory(Attempt attempt) {
        List<Task> suspects =
                Stream.concat(
                                Stream.of(attempt),
                                attempt.worker.attemptsById.values().stream()
                                        .filter(other -> other.isAwaitingPieces))
                        .map(suspect -> suspect.task)
                        .toList();
        boolean hasEndedDivision = false;
        for (Task task : suspects) {
            if (task.stage.isDivisible()) {
                forbidDivision(task, attempt.worker + " ran out of heap");
                hasEndedDivision = true;
            }
        }
        return hasEndedDivision;
    }

    /**
     * Ends the division of each stage of {@code job} that has extracts or pieces for a head, which
     * undivided tasks do not store. Returns whether there was one.
     */
    public boolean freeDiskSpace(JobRun job) {
        boolean hasEndedDivision = false;
        for (Task task : List.copyOf(dividedTasks)) {
            Division division = task.division;
            if (task.stage.job == job
                    && division != null
                    && !division.getPieces().stream().allMatch(Piece::isRun)) {
                forbidDivision(task, "the disks are full");
                hasEndedDivision = true;
            }
        }
        return hasEndedDivision;
    }

    /** Brings gaps, demands and heads up to date. Also propagates the lineage's changes. */
    public void updateDivisions() {
        extractTimeouts.runDueActions();
        retention.listExpiredTasks(outbox.getNowMicros()).forEach(this::endDivision);
        lineage.propagateChanges();
        for (Task task; (task = lineage.takeChangedDivision()) != null; ) {
            updateDivision(task);
            lineage.propagateChanges();
        }
    }

    private void updateDivision(Task task) {
        Division division = task.division;
        if (division == null) {
            return;
        }
        if (!task.partition.mustBeComputed() || task.stage.job.isEnding) {
            task.attempts.stream()
                    .filter(Attempt::isPartial)
                    .toList()
                    .forEach(attempts::cancelAttempt);
            if (retention.retainPieces(division, outbox.getNowMicros())) {
                List.copyOf(division.getPieces()).stream()
                        .filter(piece -> !piece.isConsumed)
                        .forEach(this::discardPiece);
                gapsByTask.remove(task);
                lineage.updateDemand(task, false);
            } else {
                endDivision(task);
            }
            return;
        }
        retention.endRetention(division);
        task.stage.results.withdrawRuns(task);
        List.copyOf(division.getPieces()).forEach(this::reviewPiece);
        task.attempts.stream()
                .filter(attempt -> !attempt.hasFetchedInputs)
                .filter(attempt -> !attempt.extracts.stream().allMatch(Piece::isCurrent))
                .toList()
                .forEach(attempts::cancelAttempt);
        Division.Coverage coverage = division.computeCoverage();
        coverage.unusedAttempts().forEach(attempts::cancelAttempt);
        task.stage.results.recordRuns(task, coverage.runs());
        for (Attempt attempt : task.attempts) {
            attempts.updatePieces(
                    attempt, coverage.piecesByHead().getOrDefault(attempt, List.of()));
        }
        if (coverage.gaps().isEmpty()) {
            gapsByTask.remove(task);
        } else {
            gapsByTask.put(task, coverage.gaps());
        }
        lineage.updateDemand(
                task,
                coverage.gaps().stream().anyMatch(gap -> task.needsInputs(gap.extracts()))
                        || task.attempts.stream()
                                .anyMatch(attempt -> attempt.needsInputs() || attempt.isHanging));
    }

    private void reviewPiece(Piece piece) {
        // Runs are of no use once a duplicate has given the task a digest, even if its file is
        // lost.
        if ((piece.isRun() && !piece.task.publishesRuns())
                || !(piece.isAvailable() || piece.hasStoreCopy())) {
            discardPiece(piece);
        } else if (!piece.isAvailable()) {
            lineage.requestStoreCopy(piece);
        }
    }

    /** Makes the runs in the completion {@code record} of {@code stage} its partitions. */
    public void promoteRuns(StageRun stage, StageCompleted record) {
        List<Task> tasks = stage.partitions.stream().map(partition -> partition.task).toList();
        Map<Task, List<Piece>> runsByTask = new HashMap<>();
        tasks.forEach(task -> runsByTask.put(task, stage.results.withdrawRuns(task)));
        stage.createRunPartitions(record);
        for (Task task : tasks) {
            Division division = task.division;
            List<Piece> runs = Objects.requireNonNull(runsByTask.get(task));
            if (division == null || runs.isEmpty()) {
                continue;
            }
            for (Piece run : runs) {
                Partition partition =
                        Objects.requireNonNull(stage.findPartition(task.index, run.id));
                stage.results.recordResult(
                        partition, JobProgress.describeResult(record, partition));
                stage.addPieceMicros(-run.computeMicros);
                division.removePiece(run);
                catalog.replaceRun(run, partition);
            }
            endDivision(task);
        }
        stage.partitions.forEach(lineage::markChanged);
    }

    private void endDivision(Task task) {
        Division division = task.division;
        if (division != null) {
            task.stage.results.withdrawRuns(task);
            List.copyOf(division.getPieces()).forEach(this::discardPiece);
            retention.endRetention(division);
            task.division = null;
            dividedTasks.remove(task);
            gapsByTask.remove(task);
            lineage.markChanged(task.partition);
        }
    }

    private void discardPiece(Piece piece) {
        Division division = piece.task.division;
        if (division != null && piece.isCurrent()) {
            division.removePiece(piece);
            catalog.deleteFile(piece);
            if (!piece.isConsumed) {
                piece.stage.addPieceMicros(-piece.computeMicros);
                piece.stage.addRecomputedMicros(piece.computeMicros);
            }
        }
    }

    /** Call after a worker is gone: ranges whose extracts it was writing become gaps. */
    public void reviewDivisions() {
        for (WorkerState worker : List.copyOf(tasksByExtractor.keySet())) {
            if (!worker.isRegistered) {
                Objects.requireNonNull(tasksByExtractor.remove(worker))
                        .forEach(task -> lineage.markChanged(task.partition));
            }
        }
    }

    @Override
    public void removeJob(JobRun job) {
        // A queued update would discard pieces that the workers' totals no longer include.
        dividedTasks.stream()
                .filter(task -> task.stage.job == job)
                .forEach(task -> task.division = null);
        dividedTasks.removeIf(task -> task.stage.job == job);
        retention.removeJob(job);
        gapsByTask.keySet().removeIf(task -> task.stage.job == job);
        tasksByExtractor.values().forEach(tasks -> tasks.removeIf(task -> task.stage.job == job));
    }

    /**
     * A young attempt's estimate can be many times too long, because it shares a core with fetches.
     * Beyond the mean of the stage's finished tasks, its age therefore bounds it.
     */
    private static AttemptProgress boundRemainder(
            Attempt attempt, AttemptProgress progress, long nowMicros) {
        StageResults results = attempt.task.stage.results;
        if (results.count == 0) {
            return progress;
        }
        // A short range of a striped input first scans whole buckets, which is not its speed.
        boolean isShortRange =
                attempt.forecast.estimatedMicros > 0
                        && attempt.forecast.estimatedMicros < AttemptForecast.MAX_SHORT_RANGE_MICROS
                        && attempt.task.stage.inputEdges.findInputGrid() != null;
        double maxMicros =
                Math.max(
                        Math.max(
                                isShortRange ? 0 : MAX_MEAN_FACTOR * results.getMeanTaskMicros(),
                                (double) attempt.forecast.estimatedMicros),
                        MAX_AGE_FACTOR * attempt.getSlotMicros(nowMicros));
        return progress.toBuilder()
                .setRemainingMicros(Math.min(progress.getRemainingMicros(), (long) maxMicros))
                .build();
    }
}
