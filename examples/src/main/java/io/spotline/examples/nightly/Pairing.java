package io.spotline.examples.nightly;

import static io.spotline.examples.SplitMix64.mixBits;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.MalformedRecordException;
import io.spotline.examples.nightly.Trimming.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Stages 3 to 5: joins the mates and removes pairs with equal prefixes. */
final class Pairing {
    private static final int PREFIX_WORD_COUNT = 32 / Bases.BASES_PER_WORD;

    /** Both rows of stage 5. {@code quality} is the sum over both mates. */
    record ReadPair(long pair, short quality, long[] firstBases, long[] secondBases) {
        long hashPrefixes() {
            long hash = Identifiers.getSample(pair);
            for (int index = 0; index < PREFIX_WORD_COUNT; index++) {
                hash = mixBits(mixBits(hash + firstBases[index]) + secondBases[index]);
            }
            return hash;
        }

        boolean hasSamePrefixes(ReadPair other) {
            return Identifiers.getSample(pair) == Identifiers.getSample(other.pair)
                    && Arrays.equals(
                            firstBases,
                            0,
                            PREFIX_WORD_COUNT,
                            other.firstBases,
                            0,
                            PREFIX_WORD_COUNT)
                    && Arrays.equals(
                            secondBases,
                            0,
                            PREFIX_WORD_COUNT,
                            other.secondBases,
                            0,
                            PREFIX_WORD_COUNT);
        }
    }

    private Pairing() {}

    static Dataset<ReadPair> findUniquePairs(Dataset<Read> reads, Weight weight) {
        return reads.keyByLong(Read::pair)
                .groupByKey(ReadPair.class, weight.wrapGroup(Pairing::joinMates))
                .named("3 pairs")
                .keyByLong(ReadPair::hashPrefixes)
                .groupByKey(
                        ReadPair.class,
                        weight.wrapGroup((_, pairs, output) -> emitBestPairs(pairs, output)))
                .named("4-5 unique_pairs");
    }

    /** Returns whether the first pair precedes the second by (quality desc, pair). */
    static boolean isPreferred(int quality, long pair, int otherQuality, long otherPair) {
        return quality != otherQuality ? quality > otherQuality : pair < otherPair;
    }

    private static void joinMates(long pair, Iterable<Read> mates, Emitter<ReadPair> output) {
        Read first = null;
        Read second = null;
        for (Read mate : mates) {
            if ((mate.isSecondMate() ? second : first) != null) {
                throw new MalformedRecordException(
                        "sample %d, lane %d has two reads with the same tile, x, y and mate (pair 0x%x)"
                                .formatted(
                                        Identifiers.getSample(pair),
                                        Identifiers.getLane(pair),
                                        pair));
            } else if (mate.isSecondMate()) {
                second = mate;
            } else {
                first = mate;
            }
        }
        if (first != null && second != null) {
            short quality = (short) (first.quality() + second.quality());
            output.emit(new ReadPair(pair, quality, first.bases(), second.bases()));
        }
    }

    /** Emits the best pair per distinct prefixes. There are several only if hashes collide. */
    private static void emitBestPairs(Iterable<ReadPair> pairs, Emitter<ReadPair> output) {
        List<ReadPair> bestPairs = new ArrayList<>(1);
        for (ReadPair candidate : pairs) {
            int index = 0;
            while (index < bestPairs.size() && !bestPairs.get(index).hasSamePrefixes(candidate)) {
                index++;
            }
            if (index == bestPairs.size()) {
                bestPairs.add(candidate);
                continue;
            }
            ReadPair best = bestPairs.get(index);
            if (isPreferred(candidate.quality(), candidate.pair(), best.quality(), best.pair())) {
                bestPairs.set(index, candidate);
            }
        }
        bestPairs.forEach(output::emit);
    }
}
