package io.spotline.examples.align;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.KeyedDataset;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.OutputOptions;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.genomics.FastqFormat;
import io.spotline.genomics.FastqRecord;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Aligns the read pairs of one sample with {@code bwa mem}, which every worker must have. The parts
 * of the output {@code alignments} concatenate to one coordinate-sorted, BGZF-compressed SAM file.
 *
 * <p>Arguments: {@code first} and {@code second} are globs of the mates' FASTQ files, and {@code
 * reference} is a FASTA file beside which {@code bwa index} has written its files.
 */
public final class AlignReads implements Job {
    private static final Pattern NAME_END = Pattern.compile("(/[12])?([ \t]|$)");
    private static final int UNPLACED_CONTIG_INDEX = Integer.MAX_VALUE;

    /** Header lines sort before alignments, and reads without a contig last. */
    record Coordinate(boolean isAlignment, int contigIndex, int position) {}

    record SamLine(Coordinate coordinate, String text) {}

    @Override
    public void define(Pipeline pipeline) {
        String reference = pipeline.getArgument("reference");
        String referenceName = reference.substring(reference.lastIndexOf('/') + 1);
        // bwa estimates insert sizes per chunk of input, and -K fixes the chunks.
        Command bwa =
                Command.create("bwa", "mem", "-p", "-K", "10000000", "./" + referenceName, "-")
                        .withSideFiles(reference + ".[6abps]*");

        Dataset<SamLine> lines =
                readMates(pipeline, "first")
                        .coGroup(
                                readMates(pipeline, "second"), String.class, AlignReads::formatPair)
                        .pipe(bwa, pair -> pair)
                        .named("bwa mem")
                        .mapPartitions(SamLine.class, _ -> new SamLineParser());

        lines.filter(line -> !line.coordinate().isAlignment())
                .distinct()
                .union(lines.filter(line -> line.coordinate().isAlignment()))
                .sortBy(Coordinate.class, SamLine::coordinate)
                .writeText(
                        "alignments",
                        SamLine::text,
                        OutputOptions.DEFAULT
                                .withHeader("@HD\tVN:1.6\tSO:coordinate")
                                .withExtension(".sam")
                                .withCompression(OutputOptions.Compression.BGZF));
    }

    private static KeyedDataset<String, FastqRecord> readMates(Pipeline pipeline, String argument) {
        return pipeline.read(pipeline.getArgument(argument), new FastqFormat())
                .keyBy(String.class, read -> NAME_END.split(new String(read.title(), UTF_8), 2)[0]);
    }

    private static void formatPair(
            String name,
            Iterable<FastqRecord> first,
            Iterable<FastqRecord> second,
            Emitter<String> output) {
        output.emit(formatMate(name, first) + "\n" + formatMate(name, second));
    }

    private static String formatMate(String name, Iterable<FastqRecord> reads) {
        Iterator<FastqRecord> iterator = reads.iterator();
        FastqRecord read = iterator.hasNext() ? iterator.next() : null;
        if (read == null || iterator.hasNext()) {
            throw new MalformedRecordException(
                    "read " + name + " must occur once in first and once in second");
        }
        return "@"
                + name
                + "\n"
                + new String(read.bases(), UTF_8)
                + "\n+\n"
                + new String(read.qualities(), UTF_8);
    }

    /** Each run of bwa starts with a header that lists the contigs in reference order. */
    private static final class SamLineParser implements PartitionProcessor<String, SamLine> {
        private final Map<String, Integer> contigIndexes = new HashMap<>();

        @Override
        public void process(String line, Emitter<SamLine> output) {
            String[] fields = line.split("\t", 5);
            if (fields[0].equals("@SQ")) {
                String contig = fields[1].substring("SN:".length());
                int contigIndex = contigIndexes.computeIfAbsent(contig, _ -> contigIndexes.size());
                output.emit(new SamLine(new Coordinate(false, contigIndex, 0), line));
            } else if (fields[0].equals("@PG")) {
                output.emit(new SamLine(new Coordinate(false, UNPLACED_CONTIG_INDEX, 0), line));
            } else if (!line.startsWith("@")) {
                int contigIndex =
                        fields[2].equals("*")
                                ? UNPLACED_CONTIG_INDEX
                                : Objects.requireNonNull(contigIndexes.get(fields[2]), fields[2]);
                output.emit(
                        new SamLine(
                                new Coordinate(true, contigIndex, Integer.parseInt(fields[3])),
                                line));
            }
        }
    }
}
