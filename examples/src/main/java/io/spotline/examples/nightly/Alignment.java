package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Inputs.Tile;
import io.spotline.examples.nightly.Pairing.ReadPair;
import io.spotline.examples.nightly.Seeding.Hit;
import java.util.Arrays;
import java.util.List;

/** Stages 11 to 15: aligns each read. One partitioning by pair serves all of them. */
final class Alignment {
    private static final int MAX_DISTANCE = 8;
    private static final long NO_CANDIDATE = Long.MAX_VALUE;

    /** The two candidates of a read, each {@code 2 * start + strand} or {@code NO_CANDIDATE}. */
    record Candidates(long first, long second) {}

    record CandidatePair(ReadPair reads, Candidates firstMate, Candidates secondMate) {}

    /** A read, with its bases in reference orientation if it is placed. */
    record Placement(long start, boolean isReverse, byte distance, long[] bases) {
        boolean isPlaced() {
            return distance <= MAX_DISTANCE;
        }

        long getEnd() {
            return start + Bases.getLength(bases);
        }

        /** Compares by (distance, start, strand). */
        boolean isBetterThan(Placement other) {
            if (distance != other.distance) {
                return distance < other.distance;
            }
            return start != other.start ? start < other.start : !isReverse;
        }
    }

    record PlacedPair(long pair, short quality, Placement firstMate, Placement secondMate) {}

    private Alignment() {}

    static Dataset<PlacedPair> placeReads(
            KeyedDataset<Long, ReadPair> pairs,
            Dataset<Hit> hits,
            KeyedDataset<Long, Tile> tiles,
            Weight weight) {
        return pairs.coGroup(
                        hits.keyByLong(Hit::pair),
                        CandidatePair.class,
                        weight.wrapCoGroup(
                                (_, reads, pairHits, output) ->
                                        chooseCandidates(reads, pairHits, output)))
                .named("11-13 candidate_reads")
                .flatMapWithLookup(
                        tiles,
                        Alignment::emitTileIndexes,
                        PlacedPair.class,
                        weight.wrapLookup(Alignment::placePair))
                .named("14-15 placements");
    }

    private static void chooseCandidates(
            Iterable<ReadPair> pairs, Iterable<Hit> hits, Emitter<CandidatePair> output) {
        long[] sortedHits = new long[10];
        int hitCount = 0;
        for (Hit hit : hits) {
            if (hitCount == sortedHits.length) {
                sortedHits = Arrays.copyOf(sortedHits, 2 * hitCount);
            }
            sortedHits[hitCount++] = hit.bits();
        }
        Arrays.sort(sortedHits, 0, hitCount);
        for (ReadPair pair : pairs) {
            output.emit(
                    new CandidatePair(
                            pair,
                            countVotes(sortedHits, hitCount, 0),
                            countVotes(sortedHits, hitCount, 1)));
        }
    }

    /** 11 and 12. Equal hits are adjacent and ascending, so the earlier candidate wins a tie. */
    private static Candidates countVotes(long[] sortedHits, int hitCount, int mateIndex) {
        long first = NO_CANDIDATE;
        long second = NO_CANDIDATE;
        int firstVoteCount = 0;
        int secondVoteCount = 0;
        int end = 0;
        while (end < hitCount) {
            int start = end;
            long hit = sortedHits[start];
            while (end < hitCount && sortedHits[end] == hit) {
                end++;
            }
            int voteCount = (hit & 1) == mateIndex ? end - start : 0;
            if (voteCount > firstVoteCount) {
                second = first;
                secondVoteCount = firstVoteCount;
                first = hit >> 1;
                firstVoteCount = voteCount;
            } else if (voteCount > secondVoteCount) {
                second = hit >> 1;
                secondVoteCount = voteCount;
            }
        }
        return new Candidates(first, second);
    }

    private static void emitTileIndexes(CandidatePair pair, Emitter<Long> output) {
        for (Candidates mate : List.of(pair.firstMate(), pair.secondMate())) {
            for (long candidate : new long[] {mate.first(), mate.second()}) {
                if (candidate != NO_CANDIDATE) {
                    output.emit(Identifiers.getTileIndex(candidate >> 1));
                }
            }
        }
    }

    private static void placePair(
            CandidatePair candidates, Lookup<Long, Tile> tiles, Emitter<PlacedPair> output) {
        ReadPair reads = candidates.reads();
        output.emit(
                new PlacedPair(
                        reads.pair(),
                        reads.quality(),
                        placeRead(reads.firstBases(), candidates.firstMate(), tiles),
                        placeRead(reads.secondBases(), candidates.secondMate(), tiles)));
    }

    /** 15. */
    private static Placement placeRead(
            long[] bases, Candidates candidates, Lookup<Long, Tile> tiles) {
        Placement first = alignRead(bases, candidates.first(), tiles);
        Placement second = alignRead(bases, candidates.second(), tiles);
        return second.isBetterThan(first) ? second : first;
    }

    /** 13 and 14. */
    private static Placement alignRead(long[] bases, long candidate, Lookup<Long, Tile> tiles) {
        long start = candidate >> 1;
        Tile tile =
                candidate == NO_CANDIDATE ? null : tiles.getFirst(Identifiers.getTileIndex(start));
        int offset = Identifiers.getTileOffset(start);
        if (tile != null && offset + Bases.getLength(bases) <= Bases.getLength(tile.bases())) {
            boolean isReverse = (candidate & 1) == 1;
            long[] orientedBases = isReverse ? Bases.reverseComplement(bases) : bases;
            int distance = Bases.countDifferences(orientedBases, tile.bases(), offset);
            if (distance <= MAX_DISTANCE) {
                return new Placement(start, isReverse, (byte) distance, orientedBases);
            }
        }
        return new Placement(0, false, Byte.MAX_VALUE, bases);
    }
}
