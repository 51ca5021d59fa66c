import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * The task counts of the nightly pipeline. In each of {@code shuffles} steps, all rows are summed by
 * key through a shuffle, and each row then adds its key's sum to its value.
 */
public final class NightlyShape implements Job {
    private static final long KEY_COUNT = 4096;

    record Total(long key, long sum) {}

    @Override
    public void define(Pipeline pipeline) {
        Dataset<SparseReads.Read> reads =
                pipeline.read(pipeline.getArgument("input") + "/*.fastq.gz", new SparseReads());
        for (int step = 0; step < Integer.parseInt(pipeline.getArgument("shuffles")); step++) {
            reads =
                    reads.<Long, Total, SparseReads.Read>flatMapWithLookup(
                                    sumByKey(reads).named("sum " + step).keyByLong(Total::key),
                                    SparseReads.Read.class,
                                    (read, totals, output) -> {
                                        long sum = totals.getFirst(read.value() % KEY_COUNT).sum();
                                        output.emit(
                                                read.withValue(
                                                        (read.value() * SparseReads.MULTIPLIER
                                                                        + sum)
                                                                % SparseReads.MODULUS));
                                    })
                            .named("add " + step);
        }
        reads.writeText("reads", SparseReads.Read::formatLine);
    }

    /** {@code groupByKey} has no combiner, so every row crosses the shuffle. */
    private static Dataset<Total> sumByKey(Dataset<SparseReads.Read> reads) {
        return reads.keyByLong(read -> read.value() % KEY_COUNT).groupByKey(
                Total.class,
                (key, group, output) -> {
                    long sum = 0;
                    for (SparseReads.Read read : group) {
                        sum += read.value();
                    }
                    output.emit(new Total(key, sum));
                });
    }
}
