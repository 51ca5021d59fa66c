package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Alignment.Placement;
import io.spotline.examples.nightly.Fragments.SampleTotals;
import io.spotline.examples.nightly.Fragments.UniqueFragment;

/** Stages 39 and 40: counts the read bases per window and sample. */
final class Coverage {
    private static final int WINDOW_LENGTH = 256;

    /** {@code key} is the window's locus with the sample appended. */
    record WindowCoverage(long key, long baseCount) {
        WindowCoverage addCoverage(WindowCoverage other) {
            return new WindowCoverage(key, baseCount + other.baseCount);
        }
    }

    record CoverageRow(
            int contig, int position, int sample, long baseCount, long basesPerMillionFragments) {
        long getSortKey() {
            return Identifiers.appendSample(Identifiers.createLocus(contig, position), sample);
        }
    }

    private Coverage() {}

    static void writeCoverage(
            Dataset<UniqueFragment> fragments,
            KeyedDataset<Long, SampleTotals> totals,
            Weight weight) {
        fragments
                .flatMap(
                        WindowCoverage.class,
                        weight.wrapFlatMap(
                                (fragment, output) -> {
                                    PlacedPair reads = fragment.reads();
                                    emitWindows(reads.pair(), reads.firstMate(), output);
                                    emitWindows(reads.pair(), reads.secondMate(), output);
                                }))
                .named("39 read_windows")
                .keyByLong(WindowCoverage::key)
                .reduceByKey(WindowCoverage::addCoverage)
                .named("39 window_coverage")
                .keyByLong(window -> Identifiers.getAppendedSample(window.key()))
                .join(totals.broadcast(), CoverageRow.class, Coverage::createRow)
                .sortByLong(CoverageRow::getSortKey)
                .named("40 coverage")
                .writeTsv("coverage");
    }

    private static void emitWindows(long pair, Placement read, Emitter<WindowCoverage> output) {
        long end = read.getEnd();
        for (long window = read.start() & -WINDOW_LENGTH; window < end; window += WINDOW_LENGTH) {
            long baseCount = Math.min(end, window + WINDOW_LENGTH) - Math.max(read.start(), window);
            output.emit(
                    new WindowCoverage(
                            Identifiers.appendSample(window, Identifiers.getSample(pair)),
                            baseCount));
        }
    }

    private static CoverageRow createRow(WindowCoverage window, SampleTotals totals) {
        long locus = Identifiers.removeSample(window.key());
        return new CoverageRow(
                Identifiers.getContig(locus),
                Identifiers.getPosition(locus),
                totals.sample(),
                window.baseCount(),
                window.baseCount() * 1_000_000 / totals.fragmentCount());
    }
}
