package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Genotyping.FragmentSummary;
import io.spotline.examples.nightly.Genotyping.Genotype;
import io.spotline.examples.nightly.Genotyping.ObservedFragment;
import io.spotline.examples.nightly.SiteTable.Site;
import io.spotline.examples.nightly.SiteTable.TileSites;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Stages 32 to 38: links heterozygous sites and assigns fragments to haplotypes. A row holds all
 * observations of its pair, so the joins on {@code pair} need no shuffle.
 */
final class Phasing {
    private static final long NO_TAG = Long.MAX_VALUE;

    /** A fragment with its rows of stage 32, each {@code 2 * locus + allele}. */
    record HetFragment(FragmentSummary summary, long[] alleles) {}

    /**
     * @param siteKey the locus with the sample appended
     * @param span {@code locus - anchor}, which is less than the maximum fragment length
     */
    record Link(long siteKey, short span, int score) {
        long getKey() {
            return siteKey << 11 | span;
        }

        Link addScore(Link other) {
            return new Link(siteKey, span, score + other.score);
        }

        int getSample() {
            return Identifiers.getAppendedSample(siteKey);
        }

        /** The value is {@code 2 * anchor}, plus 1 if the alleles are exchanged. */
        Site createSite() {
            long locus = Identifiers.removeSample(siteKey);
            return new Site(locus, getSample(), (locus - span) << 1 | (score < 0 ? 1 : 0));
        }
    }

    /** {@code tag} is {@code 2 * anchor + haplotype}, or {@code NO_TAG}. */
    record TaggedFragment(FragmentSummary summary, long tag) {}

    record FragmentRow(
            int contig,
            int position,
            int length,
            int sample,
            int copies,
            int distance,
            @Nullable Integer anchorPosition,
            @Nullable Integer haplotype) {}

    private Phasing() {}

    static Dataset<HetFragment> selectHetObservations(
            Dataset<ObservedFragment> fragments, Dataset<Genotype> genotypes, Weight weight) {
        KeyedDataset<Long, TileSites> hetAlts =
                SiteTable.buildTable(
                        "heterozygous_sites",
                        genotypes.filter(genotype -> genotype.getGenotype() == 1),
                        genotype ->
                                new Site(
                                        genotype.locus(),
                                        genotype.sample(),
                                        genotype.alt().getCode()),
                        weight);
        return fragments
                .flatMapWithLookup(
                        hetAlts,
                        Phasing::emitObservationKeys,
                        HetFragment.class,
                        weight.wrapLookup(Phasing::selectAlleles))
                .named("32 het_observations");
    }

    static Dataset<Link> choosePhases(Dataset<HetFragment> fragments, Weight weight) {
        // The longer span has the lower anchor.
        Comparator<Link> strongestFirst =
                Comparator.<Link>comparingInt(link -> Math.abs(link.score()))
                        .thenComparingInt(Link::span)
                        .reversed();
        return fragments
                .flatMap(Link.class, weight.wrapFlatMap(Phasing::emitSitePairs))
                .named("33 site_pairs")
                .keyByLong(Link::getKey)
                .reduceByKey(Link::addScore)
                .filter(link -> link.score() != 0)
                .named("34 links")
                .keyByLong(Link::siteKey)
                .topByKey(1, strongestFirst)
                .named("35 phases");
    }

    static void writeFragments(
            Dataset<HetFragment> fragments, Dataset<Link> phases, Weight weight) {
        fragments
                .flatMapWithLookup(
                        SiteTable.buildTable("phased_sites", phases, Link::createSite, weight),
                        Phasing::emitAlleleKeys,
                        TaggedFragment.class,
                        weight.wrapLookup(Phasing::tagFragment))
                .named("36-37 tagged_fragments")
                .sortByLong(fragment -> fragment.summary().getSortKey())
                .named("38 fragments")
                .map(FragmentRow.class, Phasing::createRow)
                .writeTsv("fragments");
    }

    private static void emitObservationKeys(ObservedFragment fragment, Emitter<Long> output) {
        for (long observation : fragment.observations()) {
            SiteTable.emitKey(observation >> 4, output);
        }
    }

    private static void emitAlleleKeys(HetFragment fragment, Emitter<Long> output) {
        for (long allele : fragment.alleles()) {
            SiteTable.emitKey(allele >> 1, output);
        }
    }

    private static void selectAlleles(
            ObservedFragment fragment,
            Lookup<Long, TileSites> hetAlts,
            Emitter<HetFragment> output) {
        long[] alleles = new long[fragment.observations().length];
        int count = 0;
        for (long observation : fragment.observations()) {
            long locus = observation >> 4;
            long ref = observation >> 2 & 3;
            long base = observation & 3;
            long alt = SiteTable.findValue(hetAlts, locus, fragment.summary().sample());
            if (alt != SiteTable.ABSENT && (base == ref || base == alt)) {
                alleles[count++] = locus << 1 | (base == alt ? 1 : 0);
            }
        }
        output.emit(new HetFragment(fragment.summary(), Arrays.copyOf(alleles, count)));
    }

    private static void emitSitePairs(HetFragment fragment, Emitter<Link> output) {
        for (long first : fragment.alleles()) {
            for (long second : fragment.alleles()) {
                long span = (second >> 1) - (first >> 1);
                if (span > 0) {
                    long siteKey =
                            Identifiers.appendSample(second >> 1, fragment.summary().sample());
                    output.emit(
                            new Link(siteKey, (short) span, (first & 1) == (second & 1) ? 1 : -1));
                }
            }
        }
    }

    private static void tagFragment(
            HetFragment fragment, Lookup<Long, TileSites> phases, Emitter<TaggedFragment> output) {
        long tag = NO_TAG;
        for (long allele : fragment.alleles()) {
            long phase = SiteTable.findValue(phases, allele >> 1, fragment.summary().sample());
            tag = Math.min(tag, phase == SiteTable.ABSENT ? allele : phase ^ (allele & 1));
        }
        output.emit(new TaggedFragment(fragment.summary(), tag));
    }

    private static FragmentRow createRow(TaggedFragment fragment) {
        FragmentSummary summary = fragment.summary();
        long tag = fragment.tag();
        return new FragmentRow(
                Identifiers.getContig(summary.start()),
                Identifiers.getPosition(summary.start()),
                summary.length(),
                summary.sample(),
                summary.copies(),
                summary.distance(),
                tag == NO_TAG ? null : Identifiers.getPosition(tag >> 1),
                tag == NO_TAG ? null : (int) (tag & 1));
    }
}
