import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;

/**
 * Applies each operator whose result depends on the layout, twice. The padding gives each stage
 * several tasks, and compresses well.
 */
public final class FrozenJob implements Job {
    private static final String PADDING = "ACGT".repeat(400);
    private static final int SEED_COUNT = 6;
    private static final int KEYS_PER_SEED = 200;

    record Row(long key, double value, String padding) {}

    record Total(long key, double value) {}

    @Override
    public void define(Pipeline pipeline) {
        writeTotals(computeTotals(pipeline));
    }

    static Dataset<Total> computeTotals(Pipeline pipeline) {
        Dataset<Row> measurements =
                pipeline.readText(pipeline.getArgument("input"))
                        .map(Row.class, FrozenJob::parseRow)
                        .sample(0.95, 1);
        Dataset<Row> weights =
                pipeline.range(SEED_COUNT).flatMap(Row.class, FrozenJob::emitWeights);
        Dataset<Row> joined =
                measurements
                        .keyByLong(Row::key)
                        .join(
                                weights.keyByLong(Row::key),
                                Row.class,
                                (left, right) -> createRow(left.key(), left.value() * right.value()));
        return mixRows(mixRows(joined).union(weights).repartition())
                .map(Total.class, row -> new Total(row.key(), row.value()));
    }

    static void writeTotals(Dataset<Total> totals) {
        totals.writeTsv("totals");
        totals.keyByLong(total -> total.key() % 7)
                .aggregateByKey(Double.class, Total::value, Double::sum, Total.class, Total::new)
                .writeTsv(
                        "sums",
                        OutputOptions.DEFAULT.withCompression(OutputOptions.Compression.GZIP));
    }

    /** Samples, pipes, numbers, sums and sorts {@code rows}. */
    private static Dataset<Row> mixRows(Dataset<Row> rows) {
        return rows.sample(0.9, 2)
                .mapPartitions(Row.class, RunningSum::new)
                .pipe(
                        Command.create("cat", "-n").withBatchBytes(200_000),
                        row -> row.key() + "\t" + row.value() + "\t" + row.padding())
                .map(Row.class, FrozenJob::parseNumberedRow)
                .mapWithIndex(Row.class, (index, row) -> createRow(index * 31 % 1201, row.value()))
                .keyByLong(row -> row.key() % 3 == 0 ? row.key() % 30 : row.key())
                .aggregateByKey(
                        Row.class,
                        row -> createRow(0, row.value()),
                        (left, right) -> createRow(0, left.value() + right.value()),
                        Row.class,
                        (key, sum) -> createRow(key, sum.value()))
                .flatMap(
                        Row.class,
                        (Row row, Emitter<Row> output) -> {
                            output.emit(row);
                            output.emit(createRow(row.key() + 1, row.value() / 3));
                        })
                .sortByLong(row -> row.key() / 4);
    }

    /** Adds the partition index and a decaying sum of the partition's earlier values. */
    private static final class RunningSum implements PartitionProcessor<Row, Row> {
        private final int partitionIndex;
        private double sum;

        RunningSum(int partitionIndex) {
            this.partitionIndex = partitionIndex;
        }

        @Override
        public void process(Row row, Emitter<Row> output) {
            sum = 0.9 * sum + row.value();
            output.emit(createRow(row.key(), sum + partitionIndex));
        }

        @Override
        public void finish(Emitter<Row> output) {
            output.emit(createRow(partitionIndex, sum));
        }
    }

    static Row createRow(long key, double value) {
        return new Row(key, value, PADDING);
    }

    private static void emitWeights(long seed, Emitter<Row> output) {
        for (long key = seed * KEYS_PER_SEED; key < (seed + 1) * KEYS_PER_SEED; key++) {
            output.emit(createRow(key, 1.0 / (key + 3)));
        }
    }

    private static Row parseRow(String line) {
        String[] fields = line.split("\t");
        return createRow(Long.parseLong(fields[0]), Double.parseDouble(fields[1]));
    }

    /** The line number restarts with each batch of the pipe. */
    private static Row parseNumberedRow(String line) {
        String[] fields = line.strip().split("\t");
        return createRow(
                Long.parseLong(fields[1]),
                Double.parseDouble(fields[2]) + 0.1 * Long.parseLong(fields[0]));
    }
}
