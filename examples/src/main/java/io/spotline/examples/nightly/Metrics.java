package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.examples.nightly.Contamination.ForeignKmer;
import io.spotline.examples.nightly.Fragments.SampleTotals;
import io.spotline.examples.nightly.Genotyping.Genotype;
import io.spotline.examples.nightly.Inputs.Sample;
import io.spotline.examples.nightly.Phasing.Link;
import io.spotline.examples.nightly.SiteDiscovery.CycleCount;

/** Stages 44 and 45: the quality metrics of each sample. */
final class Metrics {
    record MetricKey(int sample, String name) {}

    record Metric(MetricKey key, long value) {
        Metric(int sample, String name, long value) {
            this(new MetricKey(sample, name), value);
        }
    }

    record NamedMetric(MetricKey key, MetricRow row) {}

    record MetricRow(String sampleName, String name, long value) {}

    private Metrics() {}

    static Dataset<Metric> computeMetrics(
            Dataset<SampleTotals> totals,
            Dataset<ForeignKmer> foreignKmers,
            Dataset<CycleCount> noisyCycles,
            Dataset<Genotype> genotypes,
            Dataset<Link> phases,
            Weight weight) {
        return totals.flatMap(Metric.class, weight.wrapFlatMap(Metrics::emitTotals))
                .union(
                        foreignKmers.flatMap(
                                Metric.class, weight.wrapFlatMap(Metrics::emitForeignKmer)))
                .union(noisyCycles.map(Metric.class, Metrics::countNoisyCycle))
                .union(genotypes.map(Metric.class, Metrics::countGenotype))
                .union(phases.map(Metric.class, Metrics::countPhase))
                .named("44 metric_rows")
                .keyBy(MetricKey.class, Metric::key)
                .reduceByKey((left, right) -> new Metric(left.key(), left.value() + right.value()))
                .filter(metric -> metric.value() != 0)
                .named("44 sample_metrics");
    }

    static void writeMetrics(Dataset<Metric> metrics, KeyedDataset<Long, Sample> samples) {
        metrics.keyByLong(metric -> metric.key().sample())
                .join(samples, NamedMetric.class, Metrics::addSampleName)
                .sortBy(MetricKey.class, NamedMetric::key)
                .named("45 metrics")
                .map(MetricRow.class, NamedMetric::row)
                .writeTsv("metrics");
    }

    private static void emitTotals(SampleTotals totals, Emitter<Metric> output) {
        output.emit(new Metric(totals.sample(), "reads", totals.readCount()));
        output.emit(new Metric(totals.sample(), "mean_length", totals.getMeanLength()));
    }

    private static void emitForeignKmer(ForeignKmer kmer, Emitter<Metric> output) {
        output.emit(new Metric(kmer.sample(), "foreign_kmers", 1));
        output.emit(new Metric(kmer.sample(), "foreign_occurrences", kmer.occurrences()));
    }

    private static Metric countNoisyCycle(CycleCount cycle) {
        return new Metric(SiteDiscovery.getCycleSample(cycle.cycleKey()), "noisy_cycles", 1);
    }

    private static Metric countGenotype(Genotype genotype) {
        String name = genotype.getGenotype() == 1 ? "heterozygous_sites" : "homozygous_sites";
        return new Metric(genotype.sample(), name, 1);
    }

    private static Metric countPhase(Link phase) {
        return new Metric(phase.getSample(), "phased_sites", 1);
    }

    private static NamedMetric addSampleName(Metric metric, Sample sample) {
        return new NamedMetric(
                metric.key(), new MetricRow(sample.name(), metric.key().name(), metric.value()));
    }
}
