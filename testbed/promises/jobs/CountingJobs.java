package promises;

import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.Pipeline;
import promises.CheckedJob.Row;

/**
 * Jobs with counters, rejected records and files per key. counting_reference.py has their results.
 */
final class CountingJobs {
    private static final long MODULUS = 1_000_003;

    private CountingJobs() {}

    /** Two divided shuffles, in each of which one key has 70% of the rows. */
    static void defineUnevenJob(Pipeline pipeline, boolean hasJoin, TaskLog log) {
        pipeline.allowBadRecords(100, "rejects");
        String input = pipeline.getArgument("input");
        Dataset<Row> rows =
                countRows(pipeline, delayRows(pipeline.readTsv(input, Row.class), 0, log), 0);
        if (hasJoin) {
            Dataset<Row> right = delayRows(pipeline.readTsv(input, Row.class), 1, log);
            rows =
                    rows.keyByLong(row -> computeUnevenKey(row, 0))
                            .join(
                                    right.keyByLong(Row::id),
                                    Row.class,
                                    (leftRow, rightRow) -> leftRow.withKey(rightRow.key()));
        } else {
            rows = groupUnevenly(rows, 0);
        }
        rows = groupUnevenly(countRows(pipeline, delayRows(rows, 2, log), 1), 1);
        writeFilesPerKey(rows);
        rows.writeText("final", row -> row.formatLine() + "\t" + row.value());
    }

    /** The kinds {@code resumable_*} have one plan, and differ in a captured value or in code. */
    static void defineResumableJob(Pipeline pipeline, String kind, TaskLog log) {
        pipeline.allowBadRecords(100, "rejects");
        long salt = kind.equals("resumable_salted") ? 1 : 0;
        boolean isFailing = kind.startsWith("resumable_failing");
        // The check `resumption` requires the reuse of the first stage, and so of its command.
        Dataset<Row> source =
                SlowJobs.defineIdentityPipe(
                        pipeline.readTsv(pipeline.getArgument("input"), Row.class));
        Dataset<Row> early =
                CheckedJob.mixKeys(
                        countRows(pipeline, log.addProbe(source, "read"), 0), log, "mix1");
        early.writeText("early", Row::formatLine);
        writeFilesPerKey(early);
        Dataset<Row> changed =
                CheckedJob.mixKeys(early, log, "mix2")
                        .map(Row.class, row -> row.withKey(row.key() + salt + getRevision()))
                        .named("changed-map");
        Dataset<Row> late = countRows(pipeline, CheckedJob.mixKeys(changed, log, "mix3"), 1);
        CheckedJob.mixKeys(late, log, "mix4")
                .filter(
                        row -> {
                            if (isFailing && row.id() == 4242) {
                                throw new IllegalStateException("injected failure at id=4242");
                            }
                            return true;
                        })
                .named("throwing-filter")
                .writeText("final", Row::formatLine);
    }

    /** workload.py builds a second jar, in which this returns 2. */
    private static long getRevision() {
        return 0;
    }

    private static Dataset<Row> delayRows(Dataset<Row> rows, int index, TaskLog log) {
        String operatorName = SlowJobs.OPERATOR_NAME + "-" + index;
        return rows.map(Row.class, row -> SlowJobs.delayRow(row, operatorName, log))
                .named(operatorName);
    }

    /** Counts all rows, and then rejects those whose id is {@code index} modulo 500. */
    private static Dataset<Row> countRows(Pipeline pipeline, Dataset<Row> rows, int index) {
        Counter rowCount = pipeline.getCounter("row_count_" + index);
        Counter idSum = pipeline.getCounter("id_sum_" + index);
        return rows.map(
                        Row.class,
                        row -> {
                            rowCount.add(1);
                            idSum.add(row.id());
                            if (row.id() % 500 == index) {
                                throw new MalformedRecordException("id=" + row.id());
                            }
                            return row;
                        })
                .named("counting-map-" + index);
    }

    private static long computeUnevenKey(Row row, int index) {
        return (row.id() + 3 * index) % 10 < 7 ? index : row.id();
    }

    private static Dataset<Row> groupUnevenly(Dataset<Row> rows, int index) {
        return rows.keyByLong(row -> computeUnevenKey(row, index))
                .groupByKey(Row.class, CountingJobs::emitRunningSums);
    }

    /** Each key depends on all rows of its group, and each value on their order. */
    private static void emitRunningSums(Long key, Iterable<Row> values, Emitter<Row> output) {
        long keySum = 0;
        for (Row row : values) {
            keySum += row.key();
        }
        double valueSum = 0;
        for (Row row : values) {
            valueSum += row.value();
            output.emit(
                    new Row(row.id(), (keySum * 31 + row.id()) % MODULUS, valueSum, row.payload()));
        }
    }

    private static void writeFilesPerKey(Dataset<Row> rows) {
        rows.toFilePerKey("files", row -> "key " + row.id() % 5).writeText(Row::formatLine);
        rows.toDirectoryPerKey("directories", row -> "key=" + row.id() % 3)
                .writeText(Row::formatLine);
    }
}
