package io.spotline.examples.nightly;

import static io.spotline.examples.nightly.Identifiers.createLocus;

import io.spotline.api.Dataset;
import io.spotline.api.Pipeline;
import io.spotline.examples.nightly.Trimming.Read;
import io.spotline.genomics.FastqFormat;

/** The sources of the pipeline. {@code reads} is the result of stages 1 and 2. */
record Inputs(
        Dataset<Read> reads,
        Dataset<Tile> tiles,
        Dataset<KnownSite> knownSites,
        Dataset<Gene> genes,
        Dataset<Sample> samples) {

    record TileRow(long contig, long position, byte[] letters) {
        Tile packBases() {
            return new Tile(
                    createLocus(contig, position), Bases.packLetters(letters, letters.length));
        }
    }

    record Tile(long locus, long[] bases) {
        long getIndex() {
            return Identifiers.getTileIndex(locus);
        }
    }

    record KnownSite(long contig, long position, Base alt, String name) {
        long getLocus() {
            return createLocus(contig, position);
        }
    }

    record Gene(long contig, long startPosition, long endPosition, String name) {}

    record Sample(int id, String name, String cohort) {}

    /** Defines the sources from the arguments {@code input} and {@code layout}. */
    static Inputs readInputs(Pipeline pipeline) {
        String directory = pipeline.getArgument("input").replaceFirst("/*$", "/");
        String layout = pipeline.getArgument("layout", "files");
        return switch (layout) {
            case "files" ->
                    readInputs(
                            pipeline,
                            directory + "reads/*.fastq*",
                            directory + "reference.tsv",
                            directory + "known_sites.tsv",
                            directory + "genes.bed",
                            directory + "samples.tsv");
            case "parts" ->
                    readInputs(
                            pipeline,
                            directory + "reads/part-*",
                            directory + "reference/part-*",
                            directory + "known_sites/part-*",
                            directory + "genes/part-*",
                            directory + "samples/part-*");
            default ->
                    throw new IllegalArgumentException("layout must be files or parts: " + layout);
        };
    }

    private static Inputs readInputs(
            Pipeline pipeline,
            String readsGlob,
            String tilesGlob,
            String knownSitesGlob,
            String genesGlob,
            String samplesGlob) {
        return new Inputs(
                pipeline.read(readsGlob, new FastqFormat(), Read.class, Trimming::new)
                        .named("1-2 trimmed"),
                pipeline.readTsv(tilesGlob, TileRow.class)
                        .map(Tile.class, TileRow::packBases)
                        .named("tiles"),
                pipeline.readTsv(knownSitesGlob, KnownSite.class).named("known_sites"),
                pipeline.readTsv(genesGlob, Gene.class).named("genes"),
                pipeline.readTsv(samplesGlob, Sample.class).named("samples"));
    }
}
