package io.spotline.examples.suite;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/**
 * Counts and sums per key, with about two rows per key. Writes a histogram of the counts, with a
 * checksum that depends on every key's sum.
 */
public final class AggregationJob implements Job {
    @Override
    public void define(Pipeline pipeline) {
        Dataset<Total> keyTotals =
                Total.sumByKey(
                        KeyValue.readRows(pipeline)
                                .map(Total.class, row -> new Total(row.key(), 1, row.value())));
        Dataset<Total> histogram =
                keyTotals.map(
                        Total.class,
                        total -> new Total(total.rowCount(), 1, total.key() ^ total.sum()));
        Total.sumByKey(histogram).sortByLong(Total::key).writeTsv("result");
    }
}
