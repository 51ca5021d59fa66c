package promises;

import io.spotline.api.Counter;
import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import java.util.List;
import promises.CheckedJob.Row;

/** One branch per sample. branch_reference.py has the sheets and the results. */
final class BranchJobs {
    /** See {@link TaskLog#addProbe(Dataset, String, int)}. */
    private static final int PARTITIONS_PER_SAMPLE = 1000;

    /** An element {@code <number>:<file name>:<factor>} of the sheet. Factor 0 makes a function throw. */
    private record Sample(int number, String fileName, long factor) {
        static Sample parseSample(String text) {
            String[] fields = text.split(":", -1);
            return new Sample(Integer.parseInt(fields[0]), fields[1], Long.parseLong(fields[2]));
        }
    }

    private BranchJobs() {}

    static void defineJob(Pipeline pipeline, TaskLog log) {
        KeyedDataset<Long, Long> table = pipeline.range(7).keyByLong(key -> key).broadcast();
        Dataset<Row> rows =
                pipeline.scatter(
                        List.of(pipeline.getArgument("sheet").split(",", -1)).stream()
                                .map(Sample::parseSample)
                                .toList(),
                        sample -> "s" + sample.number(),
                        Row.class,
                        sample -> defineBranch(pipeline, table, sample, log));
        log.addProbe(rows, "cohort").writeText("cohort", Row::formatLine);
    }

    private static Dataset<Row> defineBranch(
            Pipeline pipeline, KeyedDataset<Long, Long> table, Sample sample, TaskLog log) {
        int firstIndex = sample.number() * PARTITIONS_PER_SAMPLE;
        Counter counter = pipeline.getCounter("rows");
        Dataset<Row> source =
                pipeline.readTsv(pipeline.getArgument("input") + sample.fileName(), Row.class);
        Dataset<Row> rows =
                log.addProbe(source, "read", firstIndex)
                        .keyByLong(row -> row.key() % 7)
                        .join(
                                table,
                                Row.class,
                                (row, key) -> row.withKey(row.key() * sample.factor() + key))
                        .sortByLong(Row::id)
                        .filter(
                                row -> {
                                    if (sample.factor() == 0) {
                                        throw new IllegalStateException("injected failure");
                                    }
                                    counter.add(1);
                                    return true;
                                });
        rows = log.addProbe(rows, "sorted", firstIndex);
        rows.writeText("samples", Row::formatLine);
        return rows.filter(row -> row.id() % 3 == 0);
    }
}
