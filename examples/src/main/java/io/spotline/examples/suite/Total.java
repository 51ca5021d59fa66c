package io.spotline.examples.suite;

import io.spotline.api.Dataset;

/** A row count and a sum per key. */
record Total(long key, long rowCount, long sum) {
    static Dataset<Total> sumByKey(Dataset<Total> totals) {
        return totals.keyByLong(Total::key)
                .reduceByKey(
                        (left, right) ->
                                new Total(
                                        left.key,
                                        left.rowCount + right.rowCount,
                                        left.sum + right.sum));
    }
}
