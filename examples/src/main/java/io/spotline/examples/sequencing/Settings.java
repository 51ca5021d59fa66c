package io.spotline.examples.sequencing;

import io.spotline.api.Command;
import io.spotline.api.Emitter;
import io.spotline.api.Pipeline;
import io.spotline.examples.Arguments;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.VcfHeader;
import java.time.Duration;
import java.util.List;

/**
 * The arguments of {@link SequencingPipeline}, except the sample sheet, on which no branch may
 * depend. The defaults suit {@link GenerateSamples}.
 */
record Settings(
        String reference,
        SamHeader contigs,
        int batchPairCount,
        int regionLength,
        int alignerCoreCount,
        long alignerMemoryBytes,
        Duration commandTimeout,
        String environment,
        boolean writesDates) {

    static Settings readSettings(Pipeline pipeline) {
        String reference = pipeline.getArgument("reference");
        return new Settings(
                reference,
                SamHeader.parseFastaIndex(pipeline.loadText(reference + ".fai")),
                readCount(pipeline, "batch_pairs", 5000),
                readCount(pipeline, "region_length", 50_000),
                readCount(pipeline, "aligner_cores", 1),
                (long) readCount(pipeline, "aligner_memory_mib", 256) << 20,
                Duration.ofMinutes(readCount(pipeline, "command_timeout_minutes", 120)),
                pipeline.getArgument("environment", ""),
                readFlag(pipeline, "bcftools_dates"));
    }

    SamHeader createHeader(String sample) {
        return contigs.addReadGroup(sample, sample);
    }

    VcfHeader createVcfHeader(String sample) {
        return VcfHeader.parseHeader("")
                .addContigs(contigs.getContigs())
                .withSamples(List.of(sample));
    }

    /**
     * Emits each region that overlaps the positions from {@code first} to {@code last}, as a line
     * of a bcftools targets file. The form {@code chr1:1-500} is ambiguous for a contig with a
     * colon.
     */
    void emitRegions(String contig, long first, long last, Emitter<String> output) {
        for (long start = (first - 1) / regionLength * regionLength + 1;
                start <= last;
                start += regionLength) {
            output.emit(contig + "\t" + start + "\t" + (start + regionLength - 1));
        }
    }

    /** The arguments of {@code runCommand} become the script's {@code $1}, {@code $2} and so on. */
    Command createScript(String script) {
        Command command =
                Command.create("bash", "-o", "pipefail", "-c", script, "bash")
                        .withTimeout(commandTimeout);
        return environment.isEmpty() ? command : command.withEnvironment(environment);
    }

    /** Like {@link #createScript}, for bcftools, which reads {@link #getLocalFasta}. */
    Command createBcftoolsScript(String script) {
        Command command =
                writesDates
                        ? createScript(script.replace(" --no-version", ""))
                                .withNondeterministicOutput()
                        : createScript(script);
        return command.withSideFiles(reference + "{,.fai}");
    }

    /** Returns the reference's path in a command's working directory. */
    String getLocalFasta() {
        return "./" + reference.substring(reference.lastIndexOf('/') + 1);
    }

    private static boolean readFlag(Pipeline pipeline, String name) {
        String value = pipeline.getArgument(name, "false");
        if (!value.matches("true|false")) {
            throw new IllegalArgumentException(name + "=" + value + " must be true or false");
        }
        return value.equals("true");
    }

    private static int readCount(Pipeline pipeline, String name, int defaultValue) {
        return Arguments.parsePositiveInt(
                name, pipeline.getArgument(name, String.valueOf(defaultValue)));
    }
}
