import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.Pipeline;
import io.spotline.genomics.BamFormat;
import io.spotline.genomics.BamOutput;
import io.spotline.genomics.CramFormat;
import io.spotline.genomics.CramOutput;
import io.spotline.genomics.MergedAlignments;
import io.spotline.genomics.ReferenceGenome;
import io.spotline.genomics.Regions;
import io.spotline.genomics.SamFormat;
import io.spotline.genomics.SamHeader;
import io.spotline.genomics.SamRecord;
import io.spotline.genomics.VcfFormat;
import io.spotline.genomics.VcfHeader;
import io.spotline.genomics.VcfOutput;

/** Converts the argument {@code input} with the writer or reader that {@code case} names. See time-writers. */
public final class WriterJob implements Job {
    record Read(String name, int flags, String contig, int position, int quality, String cigar, int length) {}

    private static final Regions REGIONS = Regions.parseRegions("chr1:100001-200000");

    private static ReferenceGenome pinReference(Pipeline pipeline) {
        return ReferenceGenome.pinFasta(pipeline, pipeline.getArgument("reference"));
    }

    @Override
    public void define(Pipeline pipeline) {
        String input = pipeline.getArgument("input");
        switch (pipeline.getArgument("case")) {
            case "bam" -> pipeline.read(input, new SamFormat()).toFile("out")
                    .write(new BamOutput(SamHeader.loadHeader(pipeline, input, new SamFormat())));
            case "bam-per-key" -> {
                MergedAlignments reads = MergedAlignments.readFiles(pipeline, input, new BamFormat());
                reads.records().toFilePerKey("out", read -> read.findTag("RG")).write(new BamOutput(reads.header()));
            }
            case "cram" -> pipeline.read(input, new BamFormat()).toFile("out")
                    .write(new CramOutput(pinReference(pipeline), SamHeader.loadHeader(pipeline, input, new BamFormat())));
            case "read-cram" -> pipeline.read(input, new CramFormat(pinReference(pipeline)))
                    .filter(read -> read.mappingQuality() == 1).writeText("out", SamRecord::formatLine);
            case "region-bam" -> pipeline.read(input, new BamFormat().selectRegions(REGIONS)).writeText("out", SamRecord::formatLine);
            case "region-cram" -> pipeline.read(input, new CramFormat(pinReference(pipeline)).selectRegions(REGIONS))
                    .writeText("out", SamRecord::formatLine);
            case "vcf" -> pipeline.read(input, new VcfFormat()).toFile("out")
                    .write(new VcfOutput(VcfHeader.loadHeader(pipeline, input)));
            case "parquet-parts" -> pipeline.readTsv(input, Read.class).writeParquet("out");
            case "parquet-file" -> pipeline.readTsv(input, Read.class).toFile("out").writeParquet();
            case "parquet-per-key" -> pipeline.readTsv(input, Read.class).toDirectoryPerKey("out", Read::contig).writeParquet();
            case "bgzf" -> pipeline.readText(input).toFile("out").writeText(line -> line, OutputOptions.DEFAULT.withCompression(OutputOptions.Compression.BGZF));
            case "pipe" -> pipeline.readText(input).pipe(Command.create("cut", "-f", "1,3,4"), line -> line).writeText("out", line -> line);
            default -> throw new IllegalArgumentException("unknown case " + pipeline.getArgument("case"));
        }
    }
}
