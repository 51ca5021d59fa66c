package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Lookup;
import io.spotline.examples.nightly.Genotyping.Genotype;
import io.spotline.examples.nightly.Inputs.Gene;
import io.spotline.examples.nightly.Inputs.KnownSite;
import io.spotline.examples.nightly.Inputs.Sample;
import org.jspecify.annotations.Nullable;

/** Stages 41 to 43: sums the genotypes over the cohorts and annotates the variants. */
final class Variants {
    /** The range join with the genes is a lookup by {@code locus / 2^BIN_BITS}. */
    private static final int BIN_BITS = 12;

    record Variant(
            long locus,
            Base ref,
            Base alt,
            long carrierCount,
            long caseAlleles,
            long controlAlleles,
            long altDepth,
            long depth) {
        Variant addVariant(Variant other) {
            return new Variant(
                    locus,
                    ref,
                    alt,
                    carrierCount + other.carrierCount,
                    caseAlleles + other.caseAlleles,
                    controlAlleles + other.controlAlleles,
                    altDepth + other.altDepth,
                    depth + other.depth);
        }

        long getAllele() {
            return encodeAllele(locus, alt);
        }
    }

    record NamedVariant(Variant variant, @Nullable String siteName) {
        VariantRow createRow(@Nullable String gene) {
            return new VariantRow(
                    Identifiers.getContig(variant.locus()),
                    Identifiers.getPosition(variant.locus()),
                    variant.ref(),
                    variant.alt(),
                    siteName,
                    gene,
                    variant.carrierCount(),
                    variant.caseAlleles(),
                    variant.controlAlleles(),
                    variant.altDepth(),
                    variant.depth());
        }
    }

    record GeneBin(long binIndex, long start, long end, String name) {}

    record VariantRow(
            int contig,
            int position,
            Base ref,
            Base alt,
            @Nullable String siteName,
            @Nullable String gene,
            long carrierCount,
            long caseAlleles,
            long controlAlleles,
            long altDepth,
            long depth) {}

    record VariantOrder(int contig, int position, int altCode, @Nullable String gene) {}

    private Variants() {}

    static void writeVariants(
            Dataset<Genotype> genotypes,
            Inputs inputs,
            KeyedDataset<Long, Sample> samples,
            Weight weight) {
        KeyedDataset<Long, GeneBin> geneBins =
                inputs.genes()
                        .flatMap(GeneBin.class, weight.wrapFlatMap(Variants::emitBins))
                        .keyByLong(GeneBin::binIndex);
        // The site names grow with the reference, so they are shuffled rather than broadcast.
        KeyedDataset<Long, KnownSite> knownSites =
                inputs.knownSites().keyByLong(site -> encodeAllele(site.getLocus(), site.alt()));
        genotypes
                .keyByLong(Genotype::sample)
                .join(samples, Variant.class, Variants::createVariant)
                .keyByLong(Variant::getAllele)
                .reduceByKey(Variant::addVariant)
                .named("41 cohort_variants")
                .keyByLong(Variant::getAllele)
                .leftJoin(
                        knownSites,
                        NamedVariant.class,
                        (variant, site) ->
                                new NamedVariant(variant, site == null ? null : site.name()))
                .flatMapWithLookup(
                        geneBins,
                        (row, keys) -> keys.emit(row.variant().locus() >> BIN_BITS),
                        VariantRow.class,
                        weight.wrapLookup(Variants::emitRows))
                .named("42 annotated_variants")
                .sortBy(
                        VariantOrder.class,
                        row ->
                                new VariantOrder(
                                        row.contig(),
                                        row.position(),
                                        row.alt().getCode(),
                                        row.gene()))
                .named("43 variants")
                .writeTsv("variants");
    }

    private static long encodeAllele(long locus, Base alt) {
        return locus << 2 | alt.getCode();
    }

    private static Variant createVariant(Genotype genotype, Sample sample) {
        return new Variant(
                genotype.locus(),
                genotype.ref(),
                genotype.alt(),
                1,
                sample.cohort().equals("case") ? genotype.getGenotype() : 0,
                sample.cohort().equals("control") ? genotype.getGenotype() : 0,
                genotype.altDepth(),
                genotype.depth());
    }

    private static void emitBins(Gene gene, Emitter<GeneBin> output) {
        long start = Identifiers.createLocus(gene.contig(), gene.startPosition());
        long end = Identifiers.createLocus(gene.contig(), gene.endPosition());
        for (long binIndex = start >> BIN_BITS; binIndex << BIN_BITS < end; binIndex++) {
            output.emit(new GeneBin(binIndex, start, end, gene.name()));
        }
    }

    private static void emitRows(
            NamedVariant variant, Lookup<Long, GeneBin> geneBins, Emitter<VariantRow> output) {
        long locus = variant.variant().locus();
        boolean hasGene = false;
        for (GeneBin gene : geneBins.getAll(locus >> BIN_BITS)) {
            if (gene.start() <= locus && locus < gene.end()) {
                output.emit(variant.createRow(gene.name()));
                hasGene = true;
            }
        }
        if (!hasGene) {
            output.emit(variant.createRow(null));
        }
    }
}
