package io.spotline.examples.nightly;

import static io.spotline.examples.nightly.Identifiers.SAMPLE_BITS;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A map from (locus, sample) to a value, for lookups. It has one row per tile and takes 8 bytes per
 * site, so millions of sites fit in every worker's heap.
 */
final class SiteTable {
    static final long ABSENT = -1;

    /** The sample of a site that applies to all samples. */
    static final int ALL_SAMPLES = 0;

    private static final int VALUE_BITS = 42;
    private static final long VALUE_MASK = (1L << VALUE_BITS) - 1;

    /** {@code value} is non-negative and has at most 42 bits. */
    record Site(long locus, int sample, long value) {}

    /** {@code entries} is sorted; each is tile offset:10, sample:11, value:42. */
    record TileSites(long tileIndex, long[] entries) {}

    @FunctionalInterface
    interface SiteVisitor {
        void visitSite(long locus, long value);
    }

    private SiteTable() {}

    static <T> KeyedDataset<Long, TileSites> buildTable(
            String name, Dataset<T> rows, Function<T, Site> createSite, Weight weight) {
        return rows.map(Site.class, createSite)
                .keyByLong(site -> Identifiers.getTileIndex(site.locus()))
                .groupByKey(TileSites.class, weight.wrapGroup(SiteTable::emitTile))
                .named(name)
                .keyByLong(TileSites::tileIndex);
    }

    /** Emits the key that {@link #findValue} looks up. */
    static void emitKey(long locus, Emitter<Long> output) {
        output.emit(Identifiers.getTileIndex(locus));
    }

    /** Emits the keys that {@link #visitSites} looks up. */
    static void emitKeys(long start, long end, Emitter<Long> output) {
        for (long tileIndex = Identifiers.getTileIndex(start);
                tileIndex <= Identifiers.getTileIndex(end - 1);
                tileIndex++) {
            output.emit(tileIndex);
        }
    }

    /** Returns the value of a site, or {@link #ABSENT}. */
    static long findValue(Lookup<Long, TileSites> table, long locus, int sample) {
        TileSites tile = table.getFirst(Identifiers.getTileIndex(locus));
        if (tile == null) {
            return ABSENT;
        }
        long key = encodeKey(locus, sample);
        int index = findLowerBound(tile.entries(), key);
        boolean isFound =
                index < tile.entries().length && (tile.entries()[index] & ~VALUE_MASK) == key;
        return isFound ? tile.entries()[index] & VALUE_MASK : ABSENT;
    }

    /** Visits the sites with a locus from {@code start} to before {@code end}, in locus order. */
    static void visitSites(
            Lookup<Long, TileSites> table, long start, long end, SiteVisitor visitor) {
        for (long tileIndex = Identifiers.getTileIndex(start);
                tileIndex <= Identifiers.getTileIndex(end - 1);
                tileIndex++) {
            TileSites tile = table.getFirst(tileIndex);
            if (tile == null) {
                continue;
            }
            long tileLocus = tileIndex * Identifiers.TILE_STRIDE;
            long[] entries = tile.entries();
            int index = findLowerBound(entries, encodeKey(Math.max(start, tileLocus), 0));
            for (; index < entries.length; index++) {
                long locus = tileLocus + (entries[index] >> (VALUE_BITS + SAMPLE_BITS));
                if (locus >= end) {
                    return;
                }
                visitor.visitSite(locus, entries[index] & VALUE_MASK);
            }
        }
    }

    private static void emitTile(long tileIndex, Iterable<Site> sites, Emitter<TileSites> output) {
        LongStream.Builder entries = LongStream.builder();
        for (Site site : sites) {
            entries.add(encodeKey(site.locus(), site.sample()) | site.value());
        }
        output.emit(new TileSites(tileIndex, entries.build().sorted().distinct().toArray()));
    }

    private static long encodeKey(long locus, int sample) {
        return Identifiers.appendSample(Identifiers.getTileOffset(locus), sample) << VALUE_BITS;
    }

    private static int findLowerBound(long[] entries, long key) {
        int index = Arrays.binarySearch(entries, key);
        return index >= 0 ? index : -index - 1;
    }
}
