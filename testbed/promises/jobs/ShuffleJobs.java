package promises;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import promises.CheckedJob.Row;

/**
 * Chains of divided stages that end in shuffles over uneven keys. They have no probes, so that no
 * stateful operator is between a stage's shared operators and its shuffle.
 */
final class ShuffleJobs {
    private static final int STAGE_COUNT = 3;
    private static final long KEY_COUNT = 9000;

    private ShuffleJobs() {}

    /** Each value depends on the order of the earlier values of its key. */
    static void defineGroupingJob(Dataset<Row> source, TaskLog log) {
        Dataset<Row> rows = source;
        for (int stageIndex = 0; stageIndex < STAGE_COUNT; stageIndex++) {
            KeyedDataset<Long, Row> keyed = delayRows(rows, stageIndex, log).keyByLong(Row::key);
            rows = keyed.groupByKey(Row.class, ShuffleJobs::emitRunningSums);
            if (stageIndex == STAGE_COUNT - 1) {
                // The shuffle is also read over narrow edges, which must give each id once.
                KeyedDataset<Long, Row> localRows = keyed.getValues().keyByLong(Row::id);
                rows = rows.keyByLong(Row::id).join(localRows, Row.class, (row, _) -> row);
            }
        }
        rows.writeText("grouped", row -> row.formatLine() + "\t" + row.value());
    }

    private static void emitRunningSums(Long key, Iterable<Row> values, Emitter<Row> output) {
        long idSum = 0;
        for (Row row : values) {
            idSum += row.id();
        }
        double valueSum = 0;
        for (Row row : values) {
            valueSum += row.value();
            output.emit(new Row(row.id(), skewKey(idSum + row.id()), valueSum, row.payload()));
        }
    }

    /** Each stage ends in a combiner whose floating-point sums depend on the order of merges. */
    static void defineSummingJob(Dataset<Row> source, TaskLog log) {
        Dataset<Row> rows = source;
        for (int stageIndex = 0; stageIndex < STAGE_COUNT; stageIndex++) {
            rows =
                    delayRows(rows, stageIndex, log)
                            .flatMap(Row.class, ShuffleJobs::emitForThreeKeys)
                            .keyByLong(Row::key)
                            .reduceByKey(ShuffleJobs::addRows);
        }
        rows.writeText("summed", row -> row.id() + "\t" + row.key() + "\t" + row.value());
    }

    private static void emitForThreeKeys(Row row, Emitter<Row> output) {
        for (int index = 0; index < 3; index++) {
            output.emit(row.withKey(skewKey(row.id() * 3 + row.key() + index)));
        }
    }

    private static Row addRows(Row left, Row right) {
        return new Row(
                left.id() + right.id(), left.key(), left.value() + right.value(), left.payload());
    }

    private static Dataset<Row> delayRows(Dataset<Row> rows, int stageIndex, TaskLog log) {
        String operatorName = SlowJobs.OPERATOR_NAME + "-" + stageIndex;
        return rows.map(Row.class, row -> SlowJobs.delayRow(row, operatorName, log))
                .named(operatorName);
    }

    /** Returns a key below {@code KEY_COUNT}. Key 0 has about 1% of the values. */
    private static long skewKey(long value) {
        long uniform = value * 7919 % 1_000_003;
        return uniform * uniform / (1_000_003L * 1_000_003 / KEY_COUNT + 1);
    }
}
