import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.genomics.FastqFormat;

/** Sums the first base, the last quality and the title's length of all reads of a FASTQ file. */
public final class SumReads implements Job {
    @Override
    public void define(Pipeline pipeline) {
        pipeline.read(pipeline.getArgument("input"), new FastqFormat())
                .map(Long.class, read -> 31L * read.bases()[0] + read.qualities()[149] + read.title().length)
                .keyByLong(_ -> 0)
                .reduceByKey(Long::sum)
                .writeText("sum", String::valueOf);
    }
}
