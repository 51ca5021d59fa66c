package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;
import io.spotline.examples.nightly.Alignment.PlacedPair;
import io.spotline.examples.nightly.Contamination.ForeignKmer;
import io.spotline.examples.nightly.Fragments.SampleTotals;
import io.spotline.examples.nightly.Fragments.UniqueFragment;
import io.spotline.examples.nightly.Genotyping.Genotype;
import io.spotline.examples.nightly.Genotyping.ObservedFragment;
import io.spotline.examples.nightly.Inputs.Sample;
import io.spotline.examples.nightly.Inputs.Tile;
import io.spotline.examples.nightly.Pairing.ReadPair;
import io.spotline.examples.nightly.Phasing.HetFragment;
import io.spotline.examples.nightly.Phasing.Link;
import io.spotline.examples.nightly.Seeding.Hit;
import io.spotline.examples.nightly.SiteDiscovery.CycleCount;
import io.spotline.examples.nightly.SiteDiscovery.Mismatch;

/**
 * The 45 stages of examples/nightly-pipeline.md. The argument {@code input} is the directory or URI
 * that {@link GenerateReads} wrote or, with {@code layout=parts}, the output of {@link
 * GenerateReadsJob}. The outputs are {@code fragments}, {@code coverage}, {@code variants} and
 * {@code metrics}. The optional {@code broadcast_limit_bytes} replaces the default broadcast limit,
 * and {@code rounds} or {@code wait_us} adds a {@link Weight}.
 */
public final class NightlyPipeline implements Job {
    @Override
    public void define(Pipeline pipeline) {
        String broadcastLimit = pipeline.getArgument("broadcast_limit_bytes", "");
        if (!broadcastLimit.isEmpty()) {
            pipeline.setBroadcastLimit(
                    Arguments.parseLong("broadcast_limit_bytes", broadcastLimit));
        }

        Weight weight = Weight.readArguments(pipeline);

        // 1 to 5.
        Inputs inputs = Inputs.readInputs(pipeline);
        KeyedDataset<Long, Tile> tiles = inputs.tiles().keyByLong(Tile::getIndex);
        KeyedDataset<Long, Sample> samples = inputs.samples().keyByLong(Sample::id).broadcast();
        KeyedDataset<Long, ReadPair> pairs =
                Pairing.findUniquePairs(inputs.reads(), weight).keyByLong(ReadPair::pair);

        // 6 to 18.
        Dataset<Hit> hits = Seeding.findHits(pairs.getValues(), inputs.tiles(), weight);
        Dataset<PlacedPair> placedPairs = Alignment.placeReads(pairs, hits, tiles, weight);
        Dataset<ForeignKmer> foreignKmers = Contamination.findForeignKmers(placedPairs, weight);

        // 19 to 23.
        Dataset<SampleTotals> totals = Fragments.computeSampleTotals(placedPairs);
        KeyedDataset<Long, SampleTotals> totalsBySample = totals.keyByLong(SampleTotals::sample);
        Dataset<UniqueFragment> fragments =
                Fragments.markDuplicates(placedPairs, totalsBySample, weight);

        // 24 to 31.
        Dataset<Mismatch> mismatches = SiteDiscovery.findMismatches(fragments, tiles, weight);
        Dataset<CycleCount> noisyCycles =
                SiteDiscovery.findNoisyCycles(mismatches, inputs.knownSites(), weight);
        Dataset<ObservedFragment> observedFragments =
                Genotyping.observeSites(
                        fragments,
                        SiteDiscovery.findSites(mismatches, noisyCycles, weight),
                        weight);
        Dataset<Genotype> genotypes = Genotyping.callGenotypes(observedFragments, weight);

        // 32 to 38.
        Dataset<HetFragment> hetFragments =
                Phasing.selectHetObservations(observedFragments, genotypes, weight);
        Dataset<Link> phases = Phasing.choosePhases(hetFragments, weight);
        Phasing.writeFragments(hetFragments, phases, weight);

        // 39 to 45.
        Coverage.writeCoverage(fragments, totalsBySample, weight);
        Variants.writeVariants(genotypes, inputs, samples, weight);
        Metrics.writeMetrics(
                Metrics.computeMetrics(
                        totals, foreignKmers, noisyCycles, genotypes, phases, weight),
                samples);
    }
}
