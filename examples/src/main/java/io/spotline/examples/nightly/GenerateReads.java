package io.spotline.examples.nightly;

import io.spotline.examples.Arguments;
import io.spotline.examples.LineWriter;
import io.spotline.examples.nightly.SequencingRun.Chunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Writes the input files of the nightly pipeline on one machine. The uncompressed content depends
 * only on the seed and the pair count.
 */
public final class GenerateReads {
    private static final String USAGE =
            "usage: GenerateReads --output DIRECTORY (--scale tiny|small|large | --pairs COUNT)"
                    + " [--seed 1] [--format gzip|plain]";
    private static final Set<String> OPTION_NAMES =
            Set.of("--output", "--scale", "--pairs", "--seed", "--format");

    /** Two files for each group stay well below the 250,000 input files of a job. */
    private static final int TARGET_GROUP_COUNT = 50_000;

    private GenerateReads() {}

    public static void main(String[] arguments) throws IOException {
        try {
            runCommand(arguments);
        } catch (IllegalArgumentException | FileAlreadyExistsException exception) {
            System.err.println(exception.getMessage() + "\n" + USAGE);
            System.exit(2);
        }
    }

    private static void runCommand(String[] arguments) throws IOException {
        Map<String, String> options = new HashMap<>();
        for (int index = 0; index < arguments.length; index += 2) {
            checkUsage(
                    OPTION_NAMES.contains(arguments[index]), "unknown option " + arguments[index]);
            checkUsage(index + 1 < arguments.length, arguments[index] + " requires a value");
            options.put(arguments[index], arguments[index + 1]);
        }
        String output = options.getOrDefault("--output", "");
        checkUsage(!output.isEmpty(), "--output is required");
        checkUsage(
                options.containsKey("--scale") != options.containsKey("--pairs"),
                "exactly one of --scale and --pairs is required");
        String scale = options.get("--scale");
        long pairCount =
                scale != null
                        ? Scale.parseName(scale).getPairCount()
                        : Arguments.parseLong("--pairs", options.getOrDefault("--pairs", ""));
        long seed = Arguments.parseLong("--seed", options.getOrDefault("--seed", "1"));
        String format = options.getOrDefault("--format", "gzip");
        checkUsage(format.equals("gzip") || format.equals("plain"), "unknown --format " + format);
        writeInputs(Path.of(output), pairCount, seed, format.equals("gzip"));
    }

    private static void checkUsage(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    /**
     * Writes all input files to {@code outputDirectory}, on every core.
     *
     * @throws FileAlreadyExistsException if {@code outputDirectory} contains {@code reads}
     */
    public static void writeInputs(Path outputDirectory, long pairCount, long seed, boolean gzip)
            throws IOException {
        SequencingRun run = SequencingRun.planRun(seed, pairCount);
        Path readsDirectory = outputDirectory.resolve("reads");
        if (Files.exists(readsDirectory)) {
            throw new FileAlreadyExistsException(readsDirectory + " already exists");
        }
        Files.createDirectories(readsDirectory);
        SyntheticGenome genome = new SyntheticGenome(seed, pairCount);
        ReadSimulator simulator = new ReadSimulator(seed, genome);
        try (LineWriter samples = new LineWriter(outputDirectory.resolve("samples.tsv"));
                LineWriter tiles = new LineWriter(outputDirectory.resolve("reference.tsv"));
                LineWriter genes = new LineWriter(outputDirectory.resolve("genes.bed"));
                LineWriter sites = new LineWriter(outputDirectory.resolve("known_sites.tsv"))) {
            run.samples().forEach(sample -> samples.emit(sample.formatLine()));
            for (int contig = 1; contig <= SyntheticGenome.CONTIG_COUNT; contig++) {
                genome.emitTiles(contig, tiles);
            }
            genome.emitAnnotations(genes, sites);
            groupChunks(run.chunks()).parallelStream()
                    .forEach(chunks -> writeChunks(simulator, chunks, readsDirectory, gzip));
        } catch (UncheckedIOException exception) {
            throw new IOException("cannot write to " + outputDirectory, exception);
        }
    }

    /** Returns the consecutive chunks of one lane that each pair of files has. */
    static List<List<Chunk>> groupChunks(List<Chunk> chunks) {
        int chunksPerFile = Math.ceilDiv(chunks.size(), TARGET_GROUP_COUNT);
        List<List<Chunk>> groups = new ArrayList<>();
        for (Chunk chunk : chunks) {
            if ((chunk.number() - 1) % chunksPerFile == 0) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(chunk);
        }
        return groups;
    }

    private static void writeChunks(
            ReadSimulator simulator, List<Chunk> chunks, Path directory, boolean gzip) {
        Chunk first = chunks.getFirst();
        try (LineWriter firstMates = new LineWriter(directory.resolve(formatName(first, 1, gzip)));
                LineWriter secondMates =
                        new LineWriter(directory.resolve(formatName(first, 2, gzip)))) {
            for (Chunk chunk : chunks) {
                simulator.emitReads(chunk, chunk.sample().barcode(), firstMates, secondMates);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String formatName(Chunk chunk, int mate, boolean gzip) {
        return String.format(
                Locale.ROOT,
                "S%03d_L%03d_R%d_%05d.fastq%s",
                chunk.sample().id(),
                chunk.lane(),
                mate,
                chunk.number(),
                gzip ? ".gz" : "");
    }
}
