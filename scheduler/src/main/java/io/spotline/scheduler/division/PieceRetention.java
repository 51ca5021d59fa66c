package io.spotline.scheduler.division;

import io.spotline.scheduler.model.Division;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.Task;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the pieces of a finished task while its head's worker has the only copy of the result. The
 * loss of that worker then repeats the head's range, and not the whole task. Pieces with store
 * copies are kept until the result is in the store too.
 */
public final class PieceRetention {
    /** Pieces cannot be evicted, so they must not wait for a copy that finds no disk space. */
    public static final long TIMEOUT_MICROS = 10_000_000;

    private final Map<Task, Long> deadlinesByTask = new LinkedHashMap<>();

    /** Returns whether {@code division}, whose task needs no attempt, keeps its pieces. */
    boolean retainPieces(Division division, long nowMicros) {
        Task task = division.task;
        Partition result = task.partition;
        boolean isSingleCopy =
                result.holders.size() == 1
                        && !result.isRestorable()
                        && (result.codeword == null || !result.codeword.isDecodable());
        // The policy chooses a stage's copy count only after its first result.
        boolean expectsCopy =
                result.getTargetCopyCount() > 1
                        || division.getCopyCount() > 1
                        || (task.stage.job.policy.makesCopies()
                                && task.stage.copies.chosenCount == 0);
        boolean awaitsUpload =
                !task.stage.isSink()
                        && !result.isRestorable()
                        && division.getPieces().stream().anyMatch(Piece::hasStoreCopy);
        division.isRetained =
                ((isSingleCopy && expectsCopy) || awaitsUpload)
                        && !task.stage.job.isEnding
                        && division.getPieces().stream()
                                .anyMatch(
                                        piece ->
                                                piece.isConsumed
                                                        && (piece.isAvailable()
                                                                || piece.hasStoreCopy()))
                        && nowMicros
                                < deadlinesByTask.computeIfAbsent(
                                        task, _ -> nowMicros + TIMEOUT_MICROS);
        return division.isRetained;
    }

    /** Call when {@code division} ends, or needs a new head. */
    void endRetention(Division division) {
        division.isRetained = false;
        deadlinesByTask.remove(division.task);
    }

    List<Task> listExpiredTasks(long nowMicros) {
        return deadlinesByTask.entrySet().stream()
                .takeWhile(entry -> entry.getValue() <= nowMicros)
                .map(Map.Entry::getKey)
                .toList();
    }

    void removeJob(JobRun job) {
        deadlinesByTask.keySet().removeIf(task -> task.stage.job == job);
    }
}
