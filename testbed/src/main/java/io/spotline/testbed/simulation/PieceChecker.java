package io.spotline.testbed.simulation;

import static io.spotline.testbed.simulation.InvariantChecker.require;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.division.PieceRetention;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks how the scheduler uses and deletes pieces, given what the workers have told it. */
final class PieceChecker {
    /** The retention starts with the scheduler's next pass. */
    private static final long MAX_RETENTION_MICROS = PieceRetention.TIMEOUT_MICROS + 1_000_000;

    private final SimulatedCluster cluster;

    /** The reported copies that the current leader has not deleted, on its connected workers. */
    private final Map<Long, Set<SimulatedPiece>> piecesByWorkerId = new HashMap<>();

    private final Map<SimulatedPartition, Integer> copyCountsByTask = new HashMap<>();

    /** The tasks with pieces that have succeeded, and by when those pieces must be deleted. */
    private final Map<SimulatedPartition, Long> deadlinesByEndedTask = new LinkedHashMap<>();

    private double graceEndSeconds;

    /** The leader ignores the results of a worker that it has quarantined. */
    private boolean mayHaveQuarantine;

    PieceChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Checks that {@code pieces} are the output of {@code task} in {@code range}. */
    static void checkTiling(
            SimulatedPartition task, PositionRange range, List<SimulatedPiece> pieces) {
        long position = range.getFirst();
        for (SimulatedPiece piece : pieces) {
            require(
                    piece.task == task && !piece.isExtract && piece.range.getFirst() == position,
                    "%s does not continue the output of the head that reads it",
                    piece);
            position = piece.range.getEnd();
        }
        require(position == range.getEnd(), "the pieces of %s end before its last position", task);
    }

    void recordElection() {
        piecesByWorkerId.clear();
        copyCountsByTask.clear();
        deadlinesByEndedTask.clear();
        mayHaveQuarantine = false;
        graceEndSeconds =
                cluster.clock.getNowSeconds() + cluster.control.registrationGraceSeconds();
    }

    void recordEvent(SchedulerEvent event) {
        switch (event) {
            case SchedulerEvent.WorkerRegistered(var registration) -> {
                long workerId = registration.getPeer().getWorkerId();
                removeWorker(workerId);
                registration.getPartitionsList().forEach(info -> addCopy(info, workerId));
            }
            case SchedulerEvent.WorkerLost(long workerId) -> removeWorker(workerId);
            case SchedulerEvent.WorkerReported(long workerId, var report) ->
                    report.getEventsList().forEach(next -> recordWorkerEvent(workerId, next));
            default -> {}
        }
    }

    private void recordWorkerEvent(long workerId, WorkerEvent event) {
        switch (event.getEventCase()) {
            case PIECE_STORED -> addCopy(event.getPieceStored().getPiece(), workerId);
            case SPLIT ->
                    event.getSplit().getRangesList().stream()
                            .flatMap(range -> range.getExtractsList().stream())
                            .forEach(info -> addCopy(info, workerId));
            case TASK_SUCCEEDED -> {
                PartitionInfo info = event.getTaskSucceeded().getPartition();
                addCopy(info, workerId);
                SimulatedPartition partition = cluster.getPartition(info.getKey());
                if (copyCountsByTask.containsKey(partition)) {
                    deadlinesByEndedTask.put(
                            partition,
                            cluster.clock.getNowMicros()
                                    + (partition.isSinkPart() ? 0 : MAX_RETENTION_MICROS));
                }
            }
            case TRANSFER_FINISHED -> {
                if (event.getTransferFinished().getOutcome()
                                == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED
                        && event.getTransferFinished().getKind()
                                != TransferKind.TRANSFER_KIND_UPLOAD) {
                    addCopy(event.getTransferFinished().getPartition(), workerId);
                }
            }
            case CORRUPT_PARTITION -> {
                removeCopy(event.getCorruptPartition(), workerId);
                deadlinesByEndedTask.remove(cluster.getPartition(event.getCorruptPartition()));
            }
            case PEER_UNREACHABLE -> mayHaveQuarantine = true;
            default -> {}
        }
    }

    private void addCopy(PartitionInfo info, long workerId) {
        if (info.getKey().getPieceId() != 0) {
            SimulatedPiece piece = cluster.getPiece(info.getKey().getPieceId());
            piece.reportedHolderIds.add(workerId);
            if (piecesByWorkerId.computeIfAbsent(workerId, _ -> new HashSet<>()).add(piece)) {
                copyCountsByTask.merge(piece.getOutput(), 1, Integer::sum);
            }
        }
    }

    private void removeCopy(PartitionKey key, long workerId) {
        if (key.getPieceId() != 0) {
            SimulatedPiece piece = cluster.getPiece(key.getPieceId());
            Set<SimulatedPiece> pieces = piecesByWorkerId.get(workerId);
            if (pieces != null && pieces.remove(piece)) {
                uncountCopy(piece);
            }
        }
    }

    private void uncountCopy(SimulatedPiece piece) {
        copyCountsByTask.computeIfPresent(
                piece.getOutput(), (_, count) -> count == 1 ? null : count - 1);
    }

    private void removeWorker(long workerId) {
        deadlinesByEndedTask.clear();
        Set<SimulatedPiece> pieces = piecesByWorkerId.remove(workerId);
        if (pieces != null) {
            pieces.forEach(this::uncountCopy);
        }
    }

    void checkMessage(long workerId, LeaderMessage message) {
        message.getDeletedPartitionsList().forEach(key -> removeCopy(key, workerId));
        message.getDeletedPartitionsList()
                .forEach(key -> deadlinesByEndedTask.remove(cluster.getPartition(key)));
        message.getTasksList().forEach(this::checkExtracts);
        for (AttemptPieces order : message.getAttemptPiecesList()) {
            List<SimulatedPiece> pieces = checkHolders(order.getPieces());
            SimulatedPartition task = pieces.getFirst().task;
            long runId = pieces.getFirst().runId;
            checkTiling(
                    task,
                    Positions.createRange(
                            order.getFirstPosition(),
                            runId == 0 ? Positions.END : task.getRun(runId).range.getEnd()),
                    pieces);
            require(
                    order.getComputeMicros()
                            == pieces.stream()
                                    .mapToLong(piece -> piece.content.computeMicros())
                                    .sum(),
                    "compute_micros of the pieces of %s does not count each piece once",
                    task);
        }
    }

    private void checkExtracts(TaskSpec spec) {
        for (LocationUpdate table : spec.getExtractsList()) {
            SimulatedPiece extract = checkHolders(table).getFirst();
            require(
                    extract.isExtract
                            && extract.getOutput() == cluster.getPartition(spec.getKey())
                            && spec.getExtractsCount()
                                    == Positions.countExtractedInputs(extract.stage.plan)
                            && extract.range.getFirst() <= spec.getRange().getFirst()
                            && extract.range.getEnd() >= spec.getRange().getEnd(),
                    "%s does not hold the input of the attempt that reads it",
                    extract);
        }
    }

    /** Returns the pieces of {@code table}. */
    private List<SimulatedPiece> checkHolders(LocationUpdate table) {
        List<SimulatedPiece> pieces =
                table.getPieceIdsList().stream().map(cluster::getPiece).toList();
        for (int row = 0; row < pieces.size(); row++) {
            SimulatedPiece piece = pieces.get(row);
            require(
                    table.getDigests(row) == piece.content.digest(),
                    "a table lists %s with another digest",
                    piece);
            for (int peerNumber :
                    List.of(table.getPrimaryHolders(row), table.getAlternateHolders(row))) {
                require(
                        peerNumber == 0
                                || piece.reportedHolderIds.contains(
                                        table.getPeers(peerNumber - 1).getWorkerId()),
                        "a table lists %s on a worker that has never held it",
                        piece);
            }
        }
        return pieces;
    }

    /** Call after the messages of each of the scheduler's passes. */
    void checkDeletions() {
        List<SimulatedPartition> endedTasks =
                deadlinesByEndedTask.entrySet().stream()
                        .filter(entry -> entry.getValue() <= cluster.clock.getNowMicros())
                        .map(Map.Entry::getKey)
                        .toList();
        if (!mayHaveQuarantine && cluster.clock.getNowSeconds() > graceEndSeconds) {
            for (SimulatedPartition task : endedTasks) {
                SimulatedJob job = task.stage.job;
                require(
                        !copyCountsByTask.containsKey(task)
                                || job.hasEnded()
                                || job.hasFailureCause,
                        "a piece or an extract stays on a worker after %s has been computed",
                        task);
            }
        }
        endedTasks.forEach(deadlinesByEndedTask::remove);
    }
}
