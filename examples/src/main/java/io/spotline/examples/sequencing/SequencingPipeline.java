package io.spotline.examples.sequencing;

import static io.spotline.api.CommandCall.STANDARD_STREAM;

import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import io.spotline.examples.sequencing.Settings.Lane;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.FastqBatchFormat;
import io.spotline.genomics.FastqBlock;
import io.spotline.genomics.SamRecord;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfItem;
import io.spotline.genomics.VcfOutput;
import io.spotline.genomics.VcfRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * From a sample sheet to a BAM file per sample, a joint VCF file and a Parquet QC table, with bwa,
 * samtools and bcftools. docs/sequencing-pipeline.md describes the arguments.
 */
public final class SequencingPipeline implements Job {
    private static final String ALIGN_SCRIPT =
            """
            bwa mem -K 100000000 -t "$1" -R "@RG\\tID:$3\\tSM:$3" "$2" r1.fq r2.fq |
                samtools fixmate -m -u - -""";
    private static final String CALL_SCRIPT =
            """
            bcftools mpileup --no-version -Ou -a AD,DP -f "$1" -T region.tsv *.sam |
                bcftools call --no-version -mv""";

    record Batch(Lane lane, long index) {}

    record Block(Lane lane, boolean isFirstMate, FastqBlock reads) {}

    record SampleContig(String sample, String contig) {}

    record ReadOrder(int position, boolean isReverse, String name) {}

    record RegionRead(String region, Read read) {}

    @Override
    public void define(Pipeline pipeline) {
        Settings settings = Settings.readSettings(pipeline);
        Dataset<Read> reads = markDuplicates(alignReads(pipeline, settings), settings);
        reads.toFilePerKey("bams", Read::sample)
                .withKeys(settings.listSamples())
                .map(SamRecord.class, Read::alignment)
                .write(new BamOutput(settings::createHeader));
        callVariants(reads, settings)
                .toFile("variants")
                .withHeaders(VcfItem::header)
                .map(VcfRecord.class, VcfItem::record)
                .write(new VcfOutput(_ -> settings.createVcfHeader()));
        reads.map(SampleQc.class, SampleQc::countRead)
                .named("count reads")
                .keyBy(String.class, SampleQc::sample)
                .reduceByKey(SampleQc::addCounts)
                .toFile("qc")
                .writeParquet();
    }

    /** bwa's results depend on its batches, so read counts alone define them. */
    private static Dataset<Read> alignReads(Pipeline pipeline, Settings settings) {
        // The index has .amb, .ann, .bwt, .pac, .sa and sometimes .alt; after .64 with index -6.
        Command bwa =
                createScript(ALIGN_SCRIPT, settings)
                        .withSideFiles(settings.reference() + ".[6abps]*")
                        .withCores(settings.alignerCoreCount())
                        .withMemoryBytes(settings.alignerMemoryBytes());
        FastqBatchFormat format = new FastqBatchFormat(settings.batchPairCount());
        return settings.lanes().stream()
                .map(lane -> readLane(pipeline, lane, format))
                .reduce(Dataset::union)
                .orElseThrow()
                .named("batches")
                .keyBy(Batch.class, block -> new Batch(block.lane(), block.reads().batchIndex()))
                .pipeByKey(
                        bwa,
                        Read.class,
                        (batch, blocks, call, output) -> {
                            String sample = batch.lane().sample();
                            writeMates(call, batch.lane(), blocks);
                            call.runCommand("" + bwa.coreCount(), settings.getLocalFasta(), sample);
                            emitReads(call, sample, output);
                        })
                .named("bwa mem");
    }

    private static Dataset<Block> readLane(Pipeline pipeline, Lane lane, FastqBatchFormat format) {
        return pipeline.read(lane.fastq1(), format)
                .map(Block.class, reads -> new Block(lane, true, reads))
                .union(
                        pipeline.read(lane.fastq2(), format)
                                .map(Block.class, reads -> new Block(lane, false, reads)));
    }

    /** bwa checks the mates' names, but only warns if one file has fewer reads. */
    private static void writeMates(CommandCall call, Lane lane, Iterable<Block> blocks)
            throws IOException {
        OutputStream first = call.createFile("r1.fq");
        OutputStream second = call.createFile("r2.fq");
        long unpairedCount = 0;
        for (Block block : blocks) {
            (block.isFirstMate() ? first : second).write(block.reads().text());
            unpairedCount += (block.isFirstMate() ? 1L : -1L) * block.reads().readCount();
        }
        if (unpairedCount != 0) {
            throw new MalformedRecordException("the files of " + lane + " differ in read count");
        }
    }

    private static Dataset<Read> markDuplicates(Dataset<Read> reads, Settings settings) {
        return reads.keyBy(
                        SampleContig.class,
                        read -> new SampleContig(read.sample(), read.alignment().contig()))
                .orderValuesBy(ReadOrder.class, read -> computeOrder(read.alignment()))
                .pipeByKey(
                        createScript("samtools markdup -u *.sam -", settings),
                        Read.class,
                        (key, values, call, output) -> {
                            SamFiles files = new SamFiles(call, settings, List.of(key.sample()));
                            values.forEach(files::writeRead);
                            call.runCommand();
                            emitReads(call, key.sample(), output);
                        })
                .named("samtools markdup");
    }

    /** A read goes to each region that it overlaps. Each sample's reads stay in sorted order. */
    private static Dataset<VcfItem> callVariants(Dataset<Read> reads, Settings settings) {
        return reads.flatMap(
                        RegionRead.class,
                        (read, output) ->
                                read.emitRegions(
                                        settings.regionLength(),
                                        region -> output.emit(new RegionRead(region, read))))
                .named("regions")
                .keyBy(String.class, RegionRead::region)
                .pipeByKey(
                        createScript(CALL_SCRIPT, settings)
                                .withSideFiles(settings.reference() + "{,.fai}"),
                        VcfItem.class,
                        (region, values, call, output) -> {
                            SamFiles files = new SamFiles(call, settings, settings.listSamples());
                            values.forEach(value -> files.writeRead(value.read()));
                            call.writeLines("region.tsv", List.of(region), line -> line);
                            call.runCommand(settings.getLocalFasta());
                            call.readFile(STANDARD_STREAM, new VcfFormat().includeHeader(), output);
                        })
                .named("bcftools call");
    }

    private static ReadOrder computeOrder(SamRecord read) {
        return new ReadOrder(read.position(), (read.flags() & 0x10) != 0, read.readName());
    }

    private static void emitReads(CommandCall call, String sample, Emitter<Read> output)
            throws IOException {
        call.readFile(
                STANDARD_STREAM, new BamFormat(), read -> output.emit(new Read(sample, read)));
    }

    /** The arguments of {@code runCommand} become the script's {@code $1}, {@code $2} and so on. */
    private static Command createScript(String script, Settings settings) {
        return Command.create("bash", "-o", "pipefail", "-c", script, "bash")
                .withTimeout(settings.commandTimeout());
    }
}
