package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Three shuffles whose output depends on the order of each key's values. One key of stage 1 passes
 * the gate of {@link GatedJob}, so the rest of that stage can finish while it is held.
 */
public final class OrderSensitiveJob implements Job {
    public static final int ROW_COUNT = 60_000;
    private static final int KEY_COUNT = 2000;
    private static final int FREQUENT_KEY_INTERVAL = 4;
    private static final long GATED_KEY = 1;
    private static final int PAYLOAD_BYTES = 200;

    /** Makes tasks long enough to be divided. */
    private static final Duration KEY_DELAY = Duration.ofMillis(2);

    record Row(long key, long value, byte[] payload) {}

    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        Dataset<Row> rows = pipeline.range(ROW_COUNT).map(Row.class, OrderSensitiveJob::createRow);
        for (int stage = 1; stage <= 3; stage++) {
            int stageIndex = stage;
            rows =
                    rows.keyByLong(Row::key)
                            .groupByKey(
                                    Row.class,
                                    (key, values, output) -> {
                                        if (key == GATED_KEY && stageIndex == 1) {
                                            GatedJob.passGate(control, stageIndex);
                                        }
                                        LockSupport.parkNanos(KEY_DELAY.toNanos());
                                        long hash = key;
                                        for (Row row : values) {
                                            hash =
                                                    31 * hash
                                                            + row.value()
                                                            + Arrays.hashCode(row.payload());
                                            output.emit(createRow(hash));
                                        }
                                    });
        }
        rows.writeText("values", row -> Long.toString(row.value()));
    }

    private static Row createRow(long value) {
        SplittableRandom random = new SplittableRandom(value);
        byte[] payload = new byte[PAYLOAD_BYTES];
        random.nextBytes(payload);
        long key = random.nextInt(FREQUENT_KEY_INTERVAL) == 0 ? 0 : random.nextInt(KEY_COUNT);
        return new Row(key, value, payload);
    }
}
