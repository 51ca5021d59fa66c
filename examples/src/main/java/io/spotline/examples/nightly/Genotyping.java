package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Alignment.Placement;
import io.spotline.examples.nightly.Fragments.UniqueFragment;
import io.spotline.examples.nightly.SiteTable.TileSites;
import java.util.Arrays;
import java.util.List;

/** Stages 30 and 31: counts the bases that each sample has at each site. */
final class Genotyping {
    private static final long[] NO_OBSERVATIONS = {};

    /** The columns of stage 22 that the output {@code fragments} needs. */
    record FragmentSummary(long start, short length, short sample, int copies, byte distance) {
        /** Returns a key that orders by (start, end, sample). */
        long getSortKey() {
            return Identifiers.appendSample(start << 11 | length, sample);
        }
    }

    /** A fragment with its rows of stage 30, each locus:40, ref:2, base:2. */
    record ObservedFragment(FragmentSummary summary, long[] observations) {}

    /** {@code siteKey} is {@code 4 * locus + ref} with the sample appended. */
    record Observation(long siteKey, byte base) {}

    record Pileup(int countA, int countC, int countG, int countT) {
        static Pileup createPileup(Observation observation) {
            int bit = 1 << observation.base();
            return new Pileup(bit & 1, bit >> 1 & 1, bit >> 2 & 1, bit >> 3);
        }

        Pileup addPileup(Pileup other) {
            return new Pileup(
                    countA + other.countA,
                    countC + other.countC,
                    countG + other.countG,
                    countT + other.countT);
        }
    }

    record Genotype(long locus, short sample, Base ref, Base alt, int depth, int altDepth) {
        int getGenotype() {
            if (5L * altDepth < depth) {
                return 0;
            }
            return 5L * altDepth > 4L * depth ? 2 : 1;
        }
    }

    private Genotyping() {}

    static Dataset<ObservedFragment> observeSites(
            Dataset<UniqueFragment> fragments, KeyedDataset<Long, TileSites> sites, Weight weight) {
        return fragments
                .flatMapWithLookup(
                        sites,
                        Genotyping::emitSiteKeys,
                        ObservedFragment.class,
                        weight.wrapLookup(Genotyping::observeFragment))
                .named("30 observations");
    }

    /** Omits genotype 0, which no later stage uses. */
    static Dataset<Genotype> callGenotypes(Dataset<ObservedFragment> fragments, Weight weight) {
        return fragments
                .flatMap(Observation.class, weight.wrapFlatMap(Genotyping::emitObservations))
                .named("31 pileups")
                .keyByLong(Observation::siteKey)
                .aggregateByKey(
                        Pileup.class,
                        Pileup::createPileup,
                        Pileup::addPileup,
                        Genotype.class,
                        Genotyping::callGenotype)
                .filter(genotype -> genotype.depth() >= 6 && genotype.getGenotype() > 0)
                .named("31 genotypes");
    }

    private static void emitSiteKeys(UniqueFragment fragment, Emitter<Long> output) {
        for (Placement read :
                List.of(fragment.reads().firstMate(), fragment.reads().secondMate())) {
            SiteTable.emitKeys(read.start(), read.getEnd(), output);
        }
    }

    private static void observeFragment(
            UniqueFragment fragment,
            Lookup<Long, TileSites> sites,
            Emitter<ObservedFragment> output) {
        PlacedPair reads = fragment.reads();
        ObservationSet observations = new ObservationSet();
        observations.addRead(reads.firstMate(), sites);
        observations.addRead(reads.secondMate(), sites);
        FragmentSummary summary =
                new FragmentSummary(
                        Fragments.getForwardRead(reads).start(),
                        (short) Fragments.getLength(reads),
                        (short) Identifiers.getSample(reads.pair()),
                        fragment.copies(),
                        (byte) (reads.firstMate().distance() + reads.secondMate().distance()));
        output.emit(new ObservedFragment(summary, observations.toArray()));
    }

    private static void emitObservations(ObservedFragment fragment, Emitter<Observation> output) {
        for (long observation : fragment.observations()) {
            long siteKey = Identifiers.appendSample(observation >> 2, fragment.summary().sample());
            output.emit(new Observation(siteKey, (byte) (observation & 3)));
        }
    }

    private static Genotype callGenotype(long siteKey, Pileup pileup) {
        int[] counts = {pileup.countA(), pileup.countC(), pileup.countG(), pileup.countT()};
        long site = Identifiers.removeSample(siteKey);
        int ref = (int) site & 3;
        int alt = ref == 0 ? 1 : 0;
        int depth = 0;
        for (int base = 0; base < counts.length; base++) {
            depth += counts[base];
            if (base != ref && counts[base] > counts[alt]) {
                alt = base;
            }
        }
        short sample = (short) Identifiers.getAppendedSample(siteKey);
        return new Genotype(
                site >> 2, sample, Base.fromCode(ref), Base.fromCode(alt), depth, counts[alt]);
    }

    /** The distinct observations of the two reads of a fragment. */
    private static final class ObservationSet {
        private long[] observations = NO_OBSERVATIONS;
        private int count;

        void addRead(Placement read, Lookup<Long, TileSites> sites) {
            // Each read's observations are ascending and distinct, and there are two reads.
            int otherReadCount = count;
            SiteTable.visitSites(
                    sites,
                    read.start(),
                    read.getEnd(),
                    (locus, ref) -> {
                        int base = Bases.getCode(read.bases(), (int) (locus - read.start()));
                        long observation = locus << 4 | ref << 2 | base;
                        if (base != Bases.UNKNOWN
                                && Arrays.binarySearch(observations, 0, otherReadCount, observation)
                                        < 0) {
                            appendObservation(observation);
                        }
                    });
        }

        private void appendObservation(long observation) {
            if (count == observations.length) {
                observations = Arrays.copyOf(observations, Math.max(8, 2 * count));
            }
            observations[count++] = observation;
        }

        long[] toArray() {
            return Arrays.copyOf(observations, count);
        }
    }
}
