package promises;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Pipeline;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import promises.CheckedJob.Row;

/**
 * The kinds {@code slow_ORIGIN_CONSUMER}: a function that is slow enough for the leader to divide
 * its tasks, followed by an operator whose result depends on the order of records.
 */
final class SlowJobs {
    static final String OPERATOR_NAME = "slow-function";
    private static final long BATCH_BYTES = 32 << 10;

    private SlowJobs() {}

    static void defineJob(Pipeline pipeline, String origin, String consumer, TaskLog log) {
        // The probe keeps state, so it runs only in the attempt that writes the task's output.
        Dataset<Row> rows = log.addProbe(defineSlowRows(pipeline, origin, log), "slow");
        switch (consumer) {
            case "sums" ->
                    rows.keyByLong(row -> row.key() % 101)
                            .reduceByKey(Row::addValue)
                            .writeText("sums", row -> row.formatLine() + "\t" + row.value());
            case "sampled" -> rows.sample(0.3, 7).writeText("sampled", Row::formatLine);
            case "indexed" ->
                    rows.mapWithIndex(String.class, (index, row) -> index + "\t" + row.formatLine())
                            .writeText("indexed", line -> line);
            case "top" ->
                    rows.keyByLong(row -> row.key() % 101)
                            .topByKey(2, Comparator.comparingLong(row -> row.id() % 3))
                            .writeText("top", Row::formatLine);
            default -> throw new IllegalArgumentException("consumer=" + consumer + " is unknown");
        }
    }

    /** Returns each input row once. */
    private static Dataset<Row> defineSlowRows(Pipeline pipeline, String origin, TaskLog log) {
        String input = pipeline.getArgument("input");
        Dataset<Row> rows = pipeline.readTsv(input, Row.class);
        Dataset<Row> slowRows =
                switch (origin) {
                    case "source" -> defineSlowMap(rows, log);
                    case "group" -> defineSlowGroups(rows, log);
                    case "join" ->
                            rows.keyByLong(Row::key)
                                    .join(
                                            pipeline.readTsv(input, Row.class).keyByLong(Row::id),
                                            Row.class,
                                            (left, right) ->
                                                    delayRow(left.withKey(right.id()), log));
                    case "pipe" -> defineSlowPipe(rows, log);
                    default ->
                            throw new IllegalArgumentException("origin=" + origin + " is unknown");
                };
        return slowRows.named(OPERATOR_NAME);
    }

    /** Is divided by ordinal. */
    static Dataset<Row> defineSlowMap(Dataset<Row> rows, TaskLog log) {
        return rows.map(Row.class, row -> delayRow(row, log));
    }

    /** Is divided by key. */
    static Dataset<Row> defineSlowGroups(Dataset<Row> rows, TaskLog log) {
        return rows.keyByLong(Row::key)
                .groupByKey(
                        Row.class,
                        (Long key, Iterable<Row> values, Emitter<Row> output) ->
                                values.forEach(row -> output.emit(delayRow(row, log))));
    }

    /** Is divided by batch. */
    static Dataset<Row> defineSlowPipe(Dataset<Row> rows, TaskLog log) {
        return rows.pipe(
                        Command.create("number-lines").withBatchBytes(BATCH_BYTES),
                        row -> formatRow(row, log.getRowDelayMicros()))
                .map(Row.class, line -> logRow(parseRow(line), OPERATOR_NAME, log));
    }

    /** Returns the rows unchanged and without a delay. The line's number follows the last colon. */
    static Dataset<Row> defineIdentityPipe(Dataset<Row> rows) {
        return rows.pipe(Command.create("number-lines"), row -> formatRow(row, 0) + ":")
                .map(Row.class, line -> parseRow(line.substring(0, line.lastIndexOf(':'))));
    }

    static Row delayRow(Row row, TaskLog log) {
        return delayRow(row, OPERATOR_NAME, log);
    }

    static Row delayRow(Row row, String operatorName, TaskLog log) {
        LockSupport.parkNanos(log.getRowDelayMicros() * 1000);
        return logRow(row, operatorName, log);
    }

    private static Row logRow(Row row, String operatorName, TaskLog log) {
        if (row.id() % 50 == 0) {
            log.logStep(operatorName, 0, "row");
        }
        return row;
    }

    /** The delay has a fixed width, so it does not move the boundaries of batches. */
    private static String formatRow(Row row, long delayMicros) {
        return String.format(
                Locale.ROOT,
                "%06d\t%d\t%d\t%s\t%s",
                delayMicros,
                row.id(),
                row.key(),
                row.value(),
                row.payload());
    }

    private static Row parseRow(String line) {
        String[] fields = line.split("\t", -1);
        return new Row(
                Long.parseLong(fields[0]),
                Long.parseLong(fields[1]),
                Double.parseDouble(fields[2]),
                fields[3]);
    }
}
