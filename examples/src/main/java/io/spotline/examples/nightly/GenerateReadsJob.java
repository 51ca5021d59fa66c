package io.spotline.examples.nightly;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.OutputOptions.Compression;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;
import io.spotline.examples.nightly.SequencingRun.Chunk;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Generates the input of the nightly pipeline on a cluster, from the arguments {@code pairs},
 * {@code seed} (default 1) and {@code format} (gzip, the default, zstd or plain). {@link
 * NightlyPipeline} reads the output with {@code layout=parts}, and computes the same result as for
 * the files of {@link GenerateReads}.
 *
 * <p>Mates are interleaved, and a title ends with the sample number instead of the barcode. Each
 * worker holds the reference in its heap: 1.25 bytes per pair, at most 1 GB.
 */
public final class GenerateReadsJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        long pairCount = Arguments.parseLong("pairs", pipeline.getArgument("pairs"));
        long seed = Arguments.parseLong("seed", pipeline.getArgument("seed", "1"));
        OutputOptions readsOptions =
                OutputOptions.DEFAULT
                        .withExtension(".fastq")
                        .withCompression(parseFormat(pipeline.getArgument("format", "gzip")));
        SequencingRun run = SequencingRun.planRun(seed, pairCount);
        LazyGenome genome = new LazyGenome(seed, pairCount);

        generateLines(
                        pipeline,
                        run.chunks().size(),
                        (index, lines) -> {
                            Chunk chunk = run.chunks().get(index.intValue());
                            // As long as a barcode, so that both layouts have the same size.
                            String sampleNumber =
                                    String.format(Locale.ROOT, "%08d", chunk.sample().id());
                            new ReadSimulator(seed, genome.getGenome())
                                    .emitReads(chunk, sampleNumber, lines, lines);
                        })
                .writeText("reads", line -> line, readsOptions);
        generateLines(
                        pipeline,
                        SyntheticGenome.CONTIG_COUNT,
                        (index, lines) -> genome.getGenome().emitTiles(index.intValue() + 1, lines))
                .writeText("reference", line -> line);
        Emitter<String> discard = _ -> {};
        generateLines(pipeline, 1, (_, lines) -> genome.getGenome().emitAnnotations(lines, discard))
                .writeText("genes", line -> line);
        generateLines(pipeline, 1, (_, lines) -> genome.getGenome().emitAnnotations(discard, lines))
                .writeText("known_sites", line -> line);
        generateLines(
                        pipeline,
                        1,
                        (_, lines) ->
                                run.samples().forEach(sample -> lines.emit(sample.formatLine())))
                .writeText("samples", line -> line);
    }

    private static Compression parseFormat(String format) {
        return switch (format) {
            case "gzip" -> Compression.GZIP;
            case "zstd" -> Compression.ZSTD;
            case "plain" -> Compression.NONE;
            default ->
                    throw new IllegalArgumentException(
                            "format must be gzip, zstd or plain: " + format);
        };
    }

    private static Dataset<String> generateLines(
            Pipeline pipeline, int count, FlatMapFunction<Long, String> emitLines) {
        return pipeline.range(count).flatMap(String.class, emitLines);
    }

    /** Builds the genome in a worker's first task, and never in the client. */
    private static final class LazyGenome {
        private final long seed;
        private final long pairCount;
        private @Nullable SyntheticGenome genome;

        LazyGenome(long seed, long pairCount) {
            this.seed = seed;
            this.pairCount = pairCount;
        }

        synchronized SyntheticGenome getGenome() {
            if (genome == null) {
                genome = new SyntheticGenome(seed, pairCount);
            }
            return genome;
        }
    }
}
