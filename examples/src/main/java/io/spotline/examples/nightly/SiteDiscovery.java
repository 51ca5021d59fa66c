package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Alignment.Placement;
import io.spotline.examples.nightly.Fragments.UniqueFragment;
import io.spotline.examples.nightly.Inputs.KnownSite;
import io.spotline.examples.nightly.Inputs.Tile;
import io.spotline.examples.nightly.SiteTable.Site;
import io.spotline.examples.nightly.SiteTable.TileSites;
import java.util.Objects;

/** Stages 24 to 29: finds the loci at which reads differ from the reference by more than noise. */
final class SiteDiscovery {
    /**
     * @param cycleKey sample:11, lane:4, mate index:1, cycle:8
     * @param allele locus:40, ref:2, alt:2
     */
    record Mismatch(int cycleKey, long allele, boolean isReverse) {
        long getSampleAllele() {
            return Identifiers.appendSample(allele, getCycleSample(cycleKey));
        }
    }

    record CycleCount(long cycleKey, long rowCount) {}

    record AlleleSupport(int forwardCount, int reverseCount) {
        AlleleSupport addSupport(AlleleSupport other) {
            return new AlleleSupport(
                    forwardCount + other.forwardCount, reverseCount + other.reverseCount);
        }

        boolean isSufficient() {
            return forwardCount + reverseCount >= 3 && forwardCount > 0 && reverseCount > 0;
        }
    }

    record Allele(long allele, AlleleSupport support) {}

    private SiteDiscovery() {}

    static int getCycleSample(long cycleKey) {
        return (int) (cycleKey >> 13);
    }

    static Dataset<Mismatch> findMismatches(
            Dataset<UniqueFragment> fragments, KeyedDataset<Long, Tile> tiles, Weight weight) {
        return fragments
                .flatMapWithLookup(
                        tiles,
                        SiteDiscovery::emitReferenceTileIndexes,
                        Mismatch.class,
                        weight.wrapLookup(
                                (fragment, table, output) -> {
                                    PlacedPair reads = fragment.reads();
                                    emitMismatches(
                                            reads.pair(), 0, reads.firstMate(), table, output);
                                    emitMismatches(
                                            reads.pair(), 1, reads.secondMate(), table, output);
                                }))
                .named("24 mismatches");
    }

    static Dataset<CycleCount> findNoisyCycles(
            Dataset<Mismatch> mismatches, Dataset<KnownSite> knownSites, Weight weight) {
        KeyedDataset<Long, TileSites> knownAlts =
                SiteTable.buildTable(
                        "known_alleles",
                        knownSites,
                        site ->
                                new Site(
                                        site.getLocus(),
                                        SiteTable.ALL_SAMPLES,
                                        site.alt().getCode()),
                        weight);
        return mismatches
                .flatMapWithLookup(
                        knownAlts,
                        (mismatch, keys) -> SiteTable.emitKey(mismatch.allele() >> 4, keys),
                        Mismatch.class,
                        weight.wrapLookup(SiteDiscovery::emitIfNovel))
                .named("25 novel_mismatches")
                .keyByLong(Mismatch::cycleKey)
                .countByKey(CycleCount.class, CycleCount::new)
                .named("26 cycle_counts")
                .keyByLong(cycle -> cycle.cycleKey() >> 8)
                .groupByKey(
                        CycleCount.class,
                        weight.wrapGroup((_, cycles, output) -> emitNoisyCycles(cycles, output)))
                .named("26 noisy_cycles");
    }

    /** Returns a {@link SiteTable} whose values are the reference codes. */
    static KeyedDataset<Long, TileSites> findSites(
            Dataset<Mismatch> mismatches, Dataset<CycleCount> noisyCycles, Weight weight) {
        Dataset<Allele> alleles =
                mismatches
                        .keyByLong(Mismatch::cycleKey)
                        .antiJoin(noisyCycles.keyByLong(CycleCount::cycleKey).broadcast())
                        .named("27 clean_mismatches")
                        .keyByLong(Mismatch::getSampleAllele)
                        .aggregateByKey(
                                AlleleSupport.class,
                                row ->
                                        new AlleleSupport(
                                                row.isReverse() ? 0 : 1, row.isReverse() ? 1 : 0),
                                AlleleSupport::addSupport,
                                Allele.class,
                                (key, support) ->
                                        new Allele(Identifiers.removeSample(key), support))
                        .filter(allele -> allele.support().isSufficient())
                        .named("28 alleles");
        return SiteTable.buildTable(
                "29 sites",
                alleles,
                row -> new Site(row.allele() >> 4, SiteTable.ALL_SAMPLES, row.allele() >> 2 & 3),
                weight);
    }

    private static void emitReferenceTileIndexes(UniqueFragment fragment, Emitter<Long> output) {
        output.emit(Identifiers.getTileIndex(fragment.reads().firstMate().start()));
        output.emit(Identifiers.getTileIndex(fragment.reads().secondMate().start()));
    }

    private static void emitMismatches(
            long pair,
            int mateIndex,
            Placement read,
            Lookup<Long, Tile> tiles,
            Emitter<Mismatch> output) {
        if (read.distance() == 0) {
            return;
        }
        long[] reference =
                Objects.requireNonNull(tiles.getFirst(Identifiers.getTileIndex(read.start())))
                        .bases();
        long[] bases = read.bases();
        int offset = Identifiers.getTileOffset(read.start());
        int readKey =
                Identifiers.getSample(pair) << 13 | Identifiers.getLane(pair) << 9 | mateIndex << 8;
        for (int wordIndex = 0; wordIndex < bases.length; wordIndex++) {
            long differences = Bases.findDifferences(bases, wordIndex, reference, offset);
            for (; differences != 0; differences &= differences - 1) {
                int index =
                        Bases.BASES_PER_WORD * wordIndex
                                + Long.numberOfTrailingZeros(differences) / 4;
                int cycle = read.isReverse() ? Bases.getLength(bases) - 1 - index : index;
                int change =
                        Bases.getCode(reference, offset + index) << 2 | Bases.getCode(bases, index);
                output.emit(
                        new Mismatch(
                                readKey | cycle,
                                (read.start() + index) << 4 | change,
                                read.isReverse()));
            }
        }
    }

    private static void emitIfNovel(
            Mismatch mismatch, Lookup<Long, TileSites> knownAlts, Emitter<Mismatch> output) {
        long knownAlt =
                SiteTable.findValue(knownAlts, mismatch.allele() >> 4, SiteTable.ALL_SAMPLES);
        if (knownAlt != (mismatch.allele() & 3)) {
            output.emit(mismatch);
        }
    }

    private static void emitNoisyCycles(Iterable<CycleCount> cycles, Emitter<CycleCount> output) {
        long totalRowCount = 0;
        for (CycleCount cycle : cycles) {
            totalRowCount += cycle.rowCount();
        }
        for (CycleCount cycle : cycles) {
            if (150 * cycle.rowCount() > 4 * totalRowCount) {
                output.emit(cycle);
            }
        }
    }
}
