package io.spotline.examples.sequencing;

import static io.spotline.api.CommandCall.STANDARD_STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Branches;
import io.spotline.api.CommandCall;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.examples.sequencing.SampleBranch.RegionCalls;
import io.spotline.examples.sequencing.SampleBranch.Results;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfItem;
import io.spotline.genomics.VcfOutput;
import io.spotline.genomics.VcfRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * From a sample sheet to a BAM file per sample, a VCF file of the cohort and a Parquet QC table,
 * with bwa, samtools and bcftools. docs/guide/sequencing-pipeline.md describes the arguments.
 */
public final class SequencingPipeline implements Job {
    // bcftools merge refuses a single file.
    private static final String MERGE_SCRIPT =
            """
            if [ -e 000001.gvcf ]; then bcftools merge --no-version --no-index --gvcf "$1" -Ou *.gvcf; else cat 000000.gvcf; fi |
                bcftools view --no-version --min-ac 1""";

    @Override
    public void define(Pipeline pipeline) {
        Settings settings = Settings.readSettings(pipeline);
        Branches<Results> branches =
                pipeline.scatter(
                        Sample.loadSamples(pipeline),
                        Sample::name,
                        sample -> new SampleBranch(sample, settings).defineBranch(pipeline));

        Dataset<SampleQc> qc = branches.gather(SampleQc.class, Results::qc);
        qc.toFile("qc").writeParquet();
        mergeCalls(qc, branches.gather(RegionCalls.class, Results::calls), settings)
                .toFile("variants")
                .withHeaders(VcfItem::header)
                .map(VcfRecord.class, VcfItem::record)
                .write(new VcfOutput());
    }

    /**
     * The cohort's samples are those of {@code qc}, because the sheet also has the failed ones.
     * Each region first gets a record without calls for each of them, which fixes their order.
     */
    private static Dataset<VcfItem> mergeCalls(
            Dataset<SampleQc> qc, Dataset<RegionCalls> calls, Settings settings) {
        return qc.<RegionCalls>flatMap(
                        RegionCalls.class,
                        (row, output) ->
                                settings.contigs()
                                        .getContigs()
                                        .forEach(
                                                contig ->
                                                        settings.emitRegions(
                                                                contig.name(),
                                                                1,
                                                                contig.length(),
                                                                region ->
                                                                        output.emit(
                                                                                new RegionCalls(
                                                                                        region,
                                                                                        row
                                                                                                .sample(),
                                                                                        new byte
                                                                                                [0])))))
                .named("samples by region")
                .union(calls)
                .keyBy(String.class, RegionCalls::region)
                .<VcfItem>pipeByKey(
                        settings.createBcftoolsScript(MERGE_SCRIPT),
                        VcfItem.class,
                        (_, regionCalls, call, output) -> {
                            writeGvcfFiles(call, regionCalls, settings);
                            call.runCommand(settings.getLocalFasta());
                            call.readFile(STANDARD_STREAM, new VcfFormat().includeHeader(), output);
                        })
                .named("bcftools merge");
    }

    /**
     * Writes one file per sample, which has only a header if the sample has no read in the region.
     */
    private static void writeGvcfFiles(
            CommandCall call, Iterable<RegionCalls> regionCalls, Settings settings)
            throws IOException {
        Map<String, String> unwrittenFilesBySample = new LinkedHashMap<>();
        for (RegionCalls calls : regionCalls) {
            if (calls.bcf().length == 0) {
                unwrittenFilesBySample.put(
                        calls.sample(), "%06d.gvcf".formatted(unwrittenFilesBySample.size()));
            } else {
                writeFile(
                        call,
                        Objects.requireNonNull(unwrittenFilesBySample.remove(calls.sample())),
                        calls.bcf());
            }
        }
        for (Map.Entry<String, String> file : unwrittenFilesBySample.entrySet()) {
            writeFile(
                    call,
                    file.getValue(),
                    settings.createVcfHeader(file.getKey()).getText().getBytes(UTF_8));
        }
    }

    private static void writeFile(CommandCall call, String fileName, byte[] content)
            throws IOException {
        try (OutputStream file = call.createFile(fileName)) {
            file.write(content);
        }
    }
}
