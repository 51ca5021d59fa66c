package io.spotline.examples.sequencing;

import static io.spotline.api.CommandCall.STANDARD_STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.Dataset;
import io.spotline.api.Pipeline;
import io.spotline.examples.sequencing.Sample.Lane;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.FastqPair;
import io.spotline.genomics.FastqPairFormat;
import io.spotline.genomics.FastqRecord;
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

    record LanePair(int laneIndex, FastqPair pair) {}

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
        Dataset<LanePair> pairs = readLane(pipeline, 0);
        for (int laneIndex = 1; laneIndex < sample.lanes().size(); laneIndex++) {
            pairs = pairs.union(readLane(pipeline, laneIndex));
        }
        return pairs.named("batches")
                .keyBy(
                        Batch.class,
                        row ->
                                new Batch(
                                        row.laneIndex(),
                                        row.pair().index() / settings.batchPairCount()))
                .pipeByKey(
                        bwa,
                        SamRecord.class,
                        (_, batchPairs, call, output) -> {
                            OutputStream first = call.createFile("r1.fq");
                            OutputStream second = call.createFile("r2.fq");
                            for (LanePair row : batchPairs) {
                                writeRead(first, row.pair().first());
                                writeRead(second, row.pair().second());
                            }
                            call.runCommand(
                                    "" + bwa.coreCount(), settings.getLocalFasta(), sample.name());
                            call.readFile(STANDARD_STREAM, new BamFormat(), output);
                        })
                .named("bwa mem");
    }

    private Dataset<LanePair> readLane(Pipeline pipeline, int laneIndex) {
        Lane lane = sample.lanes().get(laneIndex);
        return pipeline.readPairs(lane.fastq1(), lane.fastq2(), new FastqPairFormat())
                .map(LanePair.class, pair -> new LanePair(laneIndex, pair))
                .named("read pairs");
    }

    private static void writeRead(OutputStream file, FastqRecord read) throws IOException {
        file.write('@');
        file.write(read.title());
        file.write('\n');
        file.write(read.bases());
        file.write("\n+\n".getBytes(UTF_8));
        file.write(read.qualities());
        file.write('\n');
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
