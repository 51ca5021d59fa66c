package io.spotline.system.jobs;

import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The stages 0 to 2, each followed by a shuffle, and an aggregation. The argument {@code control}
 * names a directory: each task of stage {@code i} creates a file {@code run-i-*} there when it
 * starts, and then waits while the file {@code hold-i} exists, unless it can delete {@code pass-i}.
 */
public final class GatedJob implements Job {
    public static final int SEED_COUNT = 8;
    private static final int ROWS_PER_SEED = 10_000;
    private static final int GROUP_COUNT = 100;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    record Row(long id, long value, byte[] payload) {}

    record Total(long group, long sum) {}

    @Override
    public void define(Pipeline pipeline) {
        Path control = Path.of(pipeline.getArgument("control"));
        boolean isRandom = Boolean.parseBoolean(pipeline.getArgument("random", "false"));
        int payloadBytes = Integer.parseInt(pipeline.getArgument("payload_bytes", "32"));
        Dataset<Row> rows =
                pipeline.range(SEED_COUNT)
                        .<Row>flatMap(
                                Row.class,
                                (seed, output) -> {
                                    for (int index = 0; index < ROWS_PER_SEED; index++) {
                                        output.emit(
                                                createRow(
                                                        seed * ROWS_PER_SEED + index,
                                                        payloadBytes));
                                    }
                                });
        if (isRandom) {
            rows =
                    rows.map(Row.class, row -> new Row(row.id(), System.nanoTime(), row.payload()))
                            .named("read-clock");
        }
        rows = addGate(rows, control, 0).keyByLong(Row::id).getValues();
        rows = addGate(rows, control, 1).keyByLong(Row::value).getValues();
        addGate(rows, control, 2)
                .keyByLong(row -> row.id() % GROUP_COUNT)
                .aggregateByKey(Long.class, Row::value, Long::sum, Total.class, Total::new)
                .sortByLong(Total::group)
                .writeTsv("totals");
    }

    /** Returns the content of the output {@code totals}, computed without the engine. */
    public static String computeExpectedOutput() {
        long[] sums = new long[GROUP_COUNT];
        for (int id = 0; id < SEED_COUNT * ROWS_PER_SEED; id++) {
            sums[id % GROUP_COUNT] += transformValue(transformValue(transformValue(id)));
        }
        return LongStream.range(0, GROUP_COUNT)
                .mapToObj(group -> group + "\t" + sums[(int) group] + "\n")
                .collect(Collectors.joining());
    }

    private static Row createRow(long id, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        new SplittableRandom(id).nextBytes(payload);
        return new Row(id, id, payload);
    }

    private static long transformValue(long value) {
        return 31 * value + 7;
    }

    private static Dataset<Row> addGate(Dataset<Row> rows, Path control, int stageIndex) {
        return rows.<Row>mapPartitions(
                        Row.class,
                        _ -> {
                            passGate(control, stageIndex);
                            return (row, output) ->
                                    output.emit(
                                            new Row(
                                                    row.id(),
                                                    transformValue(row.value()),
                                                    row.payload()));
                        })
                .named("gate-" + stageIndex);
    }

    static void passGate(Path control, int stageIndex) {
        try {
            Files.createFile(control.resolve("run-" + stageIndex + "-" + UUID.randomUUID()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        while (Files.exists(control.resolve("hold-" + stageIndex))
                && !control.resolve("pass-" + stageIndex).toFile().delete()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
