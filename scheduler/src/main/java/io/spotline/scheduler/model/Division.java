package io.spotline.scheduler.model;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.InputDigests;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A task that several attempts compute together. Its head covers the positions from 0 and writes
 * the partition. Every later position needs a stored piece, or an attempt that will store one. A
 * task that publishes runs has no head.
 */
public final class Division {
    /**
     * A range that an attempt has released.
     *
     * @param extracts the range's entries of each shuffle input; empty if there are none
     * @param extractor the worker that is still writing the extracts, if any
     */
    public record Offer(
            PositionRange range,
            long estimatedMicros,
            List<Piece> extracts,
            @Nullable WorkerState extractor) {}

    /** Positions without a piece or an attempt. The gap at position 0 needs a head. */
    public record Gap(PositionRange range, long estimatedMicros, List<Piece> extracts) {
        public static Gap coverTask(Task task) {
            return new Gap(task.range, 0, List.of());
        }
    }

    /**
     * What a task still needs.
     *
     * @param runs the runs of all positions, or none
     * @param piecesByHead for each head whose later positions all have pieces on workers, those
     *     pieces
     * @param unusedAttempts attempts whose pieces no head would read
     */
    public record Coverage(
            List<Gap> gaps,
            List<Piece> runs,
            Map<Attempt, List<Piece>> piecesByHead,
            List<Attempt> unusedAttempts) {}

    public final Task task;

    /** Whether the task has its result, and the pieces only guard against the loss of that. */
    public boolean isRetained;

    private final Map<Long, Piece> piecesById = new LinkedHashMap<>();
    private final TreeMap<Long, Piece> outputsByFirst = new TreeMap<>();
    private final TreeMap<Long, Offer> offersByFirst = new TreeMap<>();
    private final Map<Long, Long> inputDigestsByPosition = new HashMap<>();
    private int copyCount;
    private long pieceIntervalMicros;

    public Division(Task task) {
        this.task = task;
    }

    public @Nullable Piece findPiece(long pieceId) {
        return piecesById.get(pieceId);
    }

    public Collection<Piece> getPieces() {
        return piecesById.values();
    }

    /** Returns false if an earlier range has another digest at either end of {@code range}. */
    public boolean recordInputDigests(PositionRange range, InputDigests digests) {
        return recordInputDigest(range.getFirst(), digests.getBeforeFirst())
                && recordInputDigest(range.getEnd(), digests.getBeforeEnd());
    }

    private boolean recordInputDigest(long position, long digest) {
        return inputDigestsByPosition.computeIfAbsent(position, _ -> digest) == digest;
    }

    /** Returns the new piece, or null if another one starts at the same position. */
    public @Nullable Piece addPiece(PartitionInfo info) {
        Piece piece = new Piece(this, info);
        if (piece.range != null
                && outputsByFirst.putIfAbsent(piece.range.getFirst(), piece) != null) {
            return null;
        }
        piecesById.put(piece.id, piece);
        return piece;
    }

    public void removePiece(Piece piece) {
        piecesById.remove(piece.id);
        piece.markRemoved();
        if (piece.range != null) {
            outputsByFirst.remove(piece.range.getFirst(), piece);
        }
    }

    public boolean hasOffer(Offer offer) {
        return offer.equals(offersByFirst.get(offer.range().getFirst()));
    }

    public void addOffer(Offer offer) {
        offersByFirst.put(offer.range().getFirst(), offer);
    }

    /** Makes attempts store a piece every {@code intervalMicros}, on {@code count} workers. */
    public void protectPieces(int count, long intervalMicros) {
        copyCount = count;
        pieceIntervalMicros = intervalMicros;
    }

    public int getCopyCount() {
        return copyCount;
    }

    /** Returns 0 if each attempt stores one piece. */
    public long getPieceIntervalMicros() {
        return pieceIntervalMicros;
    }

    /** Follows the positions from the end of each head. Attempts and pieces can overlap. */
    public Coverage computeCoverage() {
        TreeMap<Long, List<Attempt>> writersByFirst = new TreeMap<>();
        List<Attempt> heads = new ArrayList<>();
        for (Attempt attempt : task.attempts) {
            if (attempt.isHead()) {
                heads.add(attempt);
            } else {
                writersByFirst
                        .computeIfAbsent(attempt.range.getFirst(), _ -> new ArrayList<>())
                        .add(attempt);
            }
        }
        Walk walk = new Walk(writersByFirst);
        List<Piece> runs = heads.isEmpty() ? walk.followPositions(task.range.getFirst()) : null;
        Map<Attempt, List<Piece>> piecesByHead = new HashMap<>();
        for (Attempt head : heads) {
            List<Piece> pieces = walk.followPositions(head.range.getEnd());
            if (pieces != null
                    && !pieces.isEmpty()
                    && pieces.stream().allMatch(Piece::isAvailable)) {
                piecesByHead.put(head, pieces);
            }
        }
        List<Attempt> unusedAttempts = new ArrayList<>();
        writersByFirst.forEach(
                (first, writers) -> {
                    if (!walk.reachedPositions.contains(first)) {
                        unusedAttempts.addAll(writers);
                    }
                });
        return new Coverage(
                List.copyOf(walk.gapsByFirst.values()),
                runs != null && task.publishesRuns() ? runs : List.of(),
                piecesByHead,
                unusedAttempts);
    }

    private final class Walk {
        final NavigableMap<Long, List<Attempt>> writersByFirst;
        final TreeMap<Long, Gap> gapsByFirst = new TreeMap<>();
        final Set<Long> reachedPositions = new HashSet<>();

        Walk(NavigableMap<Long, List<Attempt>> writersByFirst) {
            this.writersByFirst = writersByFirst;
        }

        /** Returns the pieces from {@code position} to the end, or null if some are missing. */
        @Nullable List<Piece> followPositions(long firstPosition) {
            List<Piece> pieces = new ArrayList<>();
            boolean isComplete = true;
            for (long position = firstPosition; position < task.range.getEnd(); ) {
                Piece piece = outputsByFirst.get(position);
                if (piece != null && piece.range != null) {
                    pieces.add(piece);
                    position = piece.range.getEnd();
                    continue;
                }
                isComplete = false;
                reachedPositions.add(position);
                List<Attempt> writers = writersByFirst.get(position);
                // A duplicate that has been split ends before its late original.
                position =
                        writers != null
                                ? writers.stream()
                                        .mapToLong(writer -> writer.range.getEnd())
                                        .min()
                                        .orElseThrow()
                                : addGap(position);
            }
            return isComplete ? pieces : null;
        }

        private long addGap(long first) {
            long end = task.range.getEnd();
            for (NavigableMap<Long, ?> starts :
                    List.of(outputsByFirst, writersByFirst, offersByFirst)) {
                Long start = starts.higherKey(first);
                end = start == null ? end : Math.min(end, start);
            }
            PositionRange range = Positions.createRange(first, end);
            Map.Entry<Long, Offer> entry = offersByFirst.floorEntry(first);
            Offer offer = entry == null ? null : entry.getValue();
            if (offer == null || offer.range().getEnd() < end) {
                gapsByFirst.put(first, new Gap(range, 0, List.of()));
            } else if (offer.extractor() == null || !offer.extractor().isRegistered) {
                boolean hasExtracts = offer.extracts().stream().allMatch(Piece::isCurrent);
                gapsByFirst.put(
                        first,
                        new Gap(
                                range,
                                offer.estimatedMicros(),
                                hasExtracts ? offer.extracts() : List.of()));
            }
            return end;
        }
    }
}
