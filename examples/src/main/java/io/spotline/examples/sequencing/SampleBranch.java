package io.spotline.examples.sequencing;

import static io.spotline.api.CommandCall.STANDARD_STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.Dataset;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import io.spotline.examples.sequencing.Sample.Lane;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.FastqBatchFormat;
import io.spotline.genomics.FastqBlock;
import io.spotline.genomics.SamRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;

/** The steps of one sample: from its FASTQ files to its BAM file, its gVCF and its QC row. */
record SampleBranch(Sample sample, Settings settings) {
    private static final String ALIGN_SCRIPT =
            """
            bwa mem -K 100000000 -t "$1" -R "@RG\\tID:$3\\tSM:$3" "$2" r1.fq r2.fq |
                samtools fixmate -m -u - -""";
    private static final String CALL_SCRIPT =
            """
            bcftools mpileup --no-version -Ou -a AD,DP --gvcf 1 -f "$1" -T region.tsv reads.sam |
                bcftools call --no-version -m --gvcf 1 -Ob""";

    /** The gVCF of one sample and region, as a BCF file. */
    record RegionCalls(String region, String sample, byte[] bcf) {}

    record Results(Dataset<RegionCalls> calls, Dataset<SampleQc> qc) {}

    record Batch(int laneIndex, long batchIndex) {}

    record Block(int laneIndex, boolean isFirstMate, FastqBlock reads) {}

    record ReadOrder(int position, boolean isReverse, String name) {}

    record RegionRead(String region, SamRecord read) {}

    Results defineBranch(Pipeline pipeline) {
        Dataset<SamRecord> reads = markDuplicates(alignReads(pipeline));
        reads.toFile("bams").write(new BamOutput(settings::createHeader));
        return new Results(callVariants(reads), countReads(pipeline, reads));
    }

    /** bwa's results depend on its batches, so read counts alone define them. */
    private Dataset<SamRecord> alignReads(Pipeline pipeline) {
        // The index has .amb, .ann, .bwt, .pac, .sa and sometimes .alt; after .64 with index -6.
        Command bwa =
                settings.createScript(ALIGN_SCRIPT)
                        .withSideFiles(settings.reference() + ".[6abps]*")
                        .withCores(settings.alignerCoreCount())
                        .withMemoryBytes(settings.alignerMemoryBytes());
        Dataset<Block> blocks = readLane(pipeline, 0);
        for (int laneIndex = 1; laneIndex < sample.lanes().size(); laneIndex++) {
            blocks = blocks.union(readLane(pipeline, laneIndex));
        }
        return blocks.named("batches")
                .keyBy(
                        Batch.class,
                        block -> new Batch(block.laneIndex(), block.reads().batchIndex()))
                .pipeByKey(
                        bwa,
                        SamRecord.class,
                        (batch, mates, call, output) -> {
                            writeMates(call, sample.lanes().get(batch.laneIndex()), mates);
                            call.runCommand(
                                    "" + bwa.coreCount(), settings.getLocalFasta(), sample.name());
                            call.readFile(STANDARD_STREAM, new BamFormat(), output);
                        })
                .named("bwa mem");
    }

    private Dataset<Block> readLane(Pipeline pipeline, int laneIndex) {
        Lane lane = sample.lanes().get(laneIndex);
        FastqBatchFormat format = new FastqBatchFormat(settings.batchPairCount());
        return pipeline.read(lane.fastq1(), format)
                .map(Block.class, reads -> new Block(laneIndex, true, reads))
                .named("read fastq_1")
                .union(
                        pipeline.read(lane.fastq2(), format)
                                .map(Block.class, reads -> new Block(laneIndex, false, reads))
                                .named("read fastq_2"));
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

    private Dataset<SamRecord> markDuplicates(Dataset<SamRecord> reads) {
        return reads.keyBy(String.class, SamRecord::contig)
                .orderValuesBy(
                        ReadOrder.class,
                        read ->
                                new ReadOrder(
                                        read.position(),
                                        (read.flags() & 0x10) != 0,
                                        read.readName()))
                .pipeByKey(
                        settings.createScript("samtools markdup -u reads.sam -"),
                        SamRecord.class,
                        (_, contigReads, call, output) -> {
                            writeSamFile(call, contigReads, read -> read);
                            call.runCommand();
                            call.readFile(STANDARD_STREAM, new BamFormat(), output);
                        })
                .named("samtools markdup");
    }

    /** A read goes to each region that it overlaps. The reads stay in sorted order. */
    private Dataset<RegionCalls> callVariants(Dataset<SamRecord> reads) {
        return reads.filter(read -> read.position() > 0)
                .<RegionRead>flatMap(
                        RegionRead.class,
                        (read, output) ->
                                settings.emitRegions(
                                        read.contig(),
                                        read.position(),
                                        read.computeEndPosition(),
                                        region -> output.emit(new RegionRead(region, read))))
                .named("regions")
                .keyBy(String.class, RegionRead::region)
                .<RegionCalls>pipeByKey(
                        settings.createBcftoolsScript(CALL_SCRIPT),
                        RegionCalls.class,
                        (region, regionReads, call, output) -> {
                            writeSamFile(call, regionReads, RegionRead::read);
                            call.writeLines("region.tsv", List.of(region), line -> line);
                            call.runCommand(settings.getLocalFasta());
                            try (InputStream bcf = call.openFile(STANDARD_STREAM)) {
                                output.emit(
                                        new RegionCalls(region, sample.name(), bcf.readAllBytes()));
                            }
                        })
                .named("bcftools call");
    }

    private <T> void writeSamFile(
            CommandCall call, Iterable<T> values, Function<T, SamRecord> getRead)
            throws IOException {
        OutputStream file = call.createFile("reads.sam");
        file.write(settings.createHeader(sample.name()).getText().getBytes(UTF_8));
        for (T value : values) {
            file.write(getRead.apply(value).formatLine().getBytes(UTF_8));
            file.write('\n');
        }
    }

    /** Returns one row, also for a sample without reads. */
    private Dataset<SampleQc> countReads(Pipeline pipeline, Dataset<SamRecord> reads) {
        return reads.map(SampleQc.class, read -> SampleQc.countRead(sample.name(), read))
                .named("count reads")
                .keyBy(String.class, SampleQc::sample)
                .reduceByKey(SampleQc::addCounts)
                .union(
                        pipeline.range(1)
                                .map(SampleQc.class, _ -> SampleQc.createEmpty(sample.name())))
                .keyBy(String.class, SampleQc::sample)
                .reduceByKey(SampleQc::addCounts)
                .named("qc row");
    }
}
