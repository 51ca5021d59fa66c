package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Alignment.Placement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Stages 19 to 23: selects the pairs that form a plausible fragment, and marks duplicates. */
final class Fragments {
    private static final int MAX_LENGTH = 2000;

    /** Stage 20, and the row count of stage 5. {@code fragmentCount} can be 0. */
    record SampleTotals(int sample, long readCount, long fragmentCount, long lengthSum) {
        SampleTotals addTotals(SampleTotals other) {
            return new SampleTotals(
                    sample,
                    readCount + other.readCount,
                    fragmentCount + other.fragmentCount,
                    lengthSum + other.lengthSum);
        }

        long getMeanLength() {
            return fragmentCount == 0 ? 0 : lengthSum / fragmentCount;
        }
    }

    /** A row of stage 22, which holds its two rows of stage 23. */
    record UniqueFragment(PlacedPair reads, int copies) {}

    private Fragments() {}

    static Placement getForwardRead(PlacedPair pair) {
        return pair.firstMate().isReverse() ? pair.secondMate() : pair.firstMate();
    }

    static Placement getReverseRead(PlacedPair pair) {
        return pair.firstMate().isReverse() ? pair.firstMate() : pair.secondMate();
    }

    /** 19. Returns the length of the pair's fragment, or 0 if it has none. */
    static int getLength(PlacedPair pair) {
        Placement forward = getForwardRead(pair);
        Placement reverse = getReverseRead(pair);
        if (!forward.isPlaced()
                || !reverse.isPlaced()
                || forward.isReverse() == reverse.isReverse()) {
            return 0;
        }
        long length = reverse.getEnd() - forward.start();
        return length > 0 && length <= MAX_LENGTH ? (int) length : 0;
    }

    static Dataset<SampleTotals> computeSampleTotals(Dataset<PlacedPair> pairs) {
        return pairs.map(SampleTotals.class, Fragments::createTotals)
                .named("19 fragments")
                .keyByLong(SampleTotals::sample)
                .reduceByKey(SampleTotals::addTotals)
                .named("20 insert_sizes");
    }

    /**
     * Groups by sample and tile rather than by fragment. Overlapping reads then share a partition,
     * so the aggregations by locus that follow combine most rows before their shuffles.
     */
    static Dataset<UniqueFragment> markDuplicates(
            Dataset<PlacedPair> pairs, KeyedDataset<Long, SampleTotals> totals, Weight weight) {
        return pairs.flatMapWithLookup(
                        totals, PlacedPair.class, weight.wrapLookup(Fragments::emitProperFragment))
                .named("21 proper_fragments")
                .keyByLong(Fragments::getSampleTile)
                .groupByKey(
                        UniqueFragment.class,
                        weight.wrapGroup((_, group, output) -> emitUnique(group, output)))
                .named("22-23 unique_fragments");
    }

    private static SampleTotals createTotals(PlacedPair pair) {
        int length = getLength(pair);
        return new SampleTotals(Identifiers.getSample(pair.pair()), 2, length > 0 ? 1 : 0, length);
    }

    private static void emitProperFragment(
            PlacedPair pair, Lookup<Long, SampleTotals> totals, Emitter<PlacedPair> output) {
        long length = getLength(pair);
        long meanLength =
                Objects.requireNonNull(totals.getFirst(Identifiers.getSample(pair.pair())))
                        .getMeanLength();
        if (length > 0 && meanLength <= 2 * length && 2 * length <= 3 * meanLength) {
            output.emit(pair);
        }
    }

    private static long getSampleTile(PlacedPair pair) {
        long tileIndex = Identifiers.getTileIndex(getForwardRead(pair).start());
        return Identifiers.appendSample(tileIndex, Identifiers.getSample(pair.pair()));
    }

    /** Holds one fragment per distinct start and length in the tile, however deep the group is. */
    private static void emitUnique(Iterable<PlacedPair> group, Emitter<UniqueFragment> output) {
        Map<Integer, UniqueFragment> fragments = LinkedHashMap.newLinkedHashMap(128);
        for (PlacedPair pair : group) {
            int offset = Identifiers.getTileOffset(getForwardRead(pair).start());
            fragments.merge(
                    getLength(pair) * Identifiers.TILE_STRIDE + offset,
                    new UniqueFragment(pair, 1),
                    Fragments::mergeCopies);
        }
        fragments.values().forEach(output::emit);
    }

    private static UniqueFragment mergeCopies(UniqueFragment left, UniqueFragment right) {
        PlacedPair first = left.reads();
        PlacedPair second = right.reads();
        boolean isFirstPreferred =
                Pairing.isPreferred(first.quality(), first.pair(), second.quality(), second.pair());
        return new UniqueFragment(
                isFirstPreferred ? first : second, left.copies() + right.copies());
    }
}
