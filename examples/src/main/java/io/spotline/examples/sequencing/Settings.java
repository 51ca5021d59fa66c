package io.spotline.examples.sequencing;

import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.VcfHeader;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The arguments of {@link SequencingPipeline}. The defaults suit {@link GenerateSamples}. */
record Settings(
        List<Lane> lanes,
        String reference,
        SamHeader contigs,
        int batchPairCount,
        int regionLength,
        int alignerCoreCount,
        long alignerMemoryBytes,
        Duration commandTimeout) {

    /** One row of the sample sheet. Its files are relative to the sheet, or absolute. */
    record Lane(String sample, String fastq1, String fastq2) {
        Lane {
            // The name becomes a part of bwa's read group, in which a backslash is an escape.
            if (sample == null
                    || !sample.matches("[\\w.+-]+")
                    || fastq1 == null
                    || fastq2 == null) {
                throw new IllegalArgumentException(
                        "each row needs fastq_1, fastq_2, and a sample of letters, digits and _.+-");
            }
        }
    }

    static Settings readSettings(Pipeline pipeline) {
        String sheet = pipeline.getArgument("sheet");
        List<Lane> lanes =
                pipeline.loadCsv(sheet, Lane.class, ',').stream()
                        .map(
                                row ->
                                        new Lane(
                                                row.sample(),
                                                resolveFile(sheet, row.fastq1()),
                                                resolveFile(sheet, row.fastq2())))
                        .toList();
        if (lanes.isEmpty()) {
            throw new IllegalArgumentException("sheet=" + sheet + " has no rows");
        }
        Set<String> files = new HashSet<>();
        for (Lane lane : lanes) {
            if (!files.add(lane.fastq1()) || !files.add(lane.fastq2())) {
                throw new IllegalArgumentException("sheet=" + sheet + " repeats a file in " + lane);
            }
        }
        String reference = pipeline.getArgument("reference");
        return new Settings(
                lanes,
                reference,
                SamHeader.parseFastaIndex(pipeline.loadText(reference + ".fai")),
                readCount(pipeline, "batch_pairs", 5000),
                readCount(pipeline, "region_length", 50_000),
                readCount(pipeline, "aligner_cores", 1),
                (long) readCount(pipeline, "aligner_memory_mib", 256) << 20,
                Duration.ofMinutes(readCount(pipeline, "command_timeout_minutes", 120)));
    }

    SamHeader createHeader(String sample) {
        return contigs.addReadGroup(sample, sample);
    }

    /** bcftools adds the other lines, but never runs if no read is mapped. */
    VcfHeader createVcfHeader() {
        return VcfHeader.parseHeader("")
                .addContigs(contigs.getContigs())
                .withSamples(listSamples());
    }

    List<String> listSamples() {
        return lanes.stream().map(Lane::sample).distinct().toList();
    }

    /** Returns the reference's path in a command's working directory. */
    String getLocalFasta() {
        return "./" + reference.substring(reference.lastIndexOf('/') + 1);
    }

    private static String resolveFile(String sheet, String file) {
        return file.startsWith("/") || file.contains("://")
                ? file
                : sheet.substring(0, sheet.lastIndexOf('/') + 1) + file;
    }

    private static int readCount(Pipeline pipeline, String name, int defaultValue) {
        return Arguments.parsePositiveInt(
                name, pipeline.getArgument(name, String.valueOf(defaultValue)));
    }
}
