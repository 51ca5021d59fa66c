package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.util.SplittableRandom;

/** Groups rows of which nine in ten have key 0, and writes that key's row count. */
public final class SkewedJob implements Job {
    public static final int SEED_COUNT = 8;
    public static final int ROWS_PER_SEED = 100_000;
    public static final int PAYLOAD_BYTES = 256;

    record Row(long key, byte[] payload) {}

    @Override
    public void define(Pipeline pipeline) {
        Dataset<Row> rows =
                pipeline.range(SEED_COUNT)
                        .flatMap(
                                Row.class,
                                (seed, output) -> {
                                    SplittableRandom random = new SplittableRandom(seed);
                                    for (int index = 0; index < ROWS_PER_SEED; index++) {
                                        byte[] payload = new byte[PAYLOAD_BYTES];
                                        random.nextBytes(payload);
                                        output.emit(
                                                new Row(index % 10 == 0 ? index + 1 : 0, payload));
                                    }
                                });
        rows.keyByLong(Row::key)
                .getValues()
                .repartition()
                .keyByLong(row -> Math.min(row.key(), 1))
                .countByKey(String.class, (key, count) -> key + "=" + count)
                .sortBy(String.class, line -> line)
                .writeTsv("counts");
    }
}
