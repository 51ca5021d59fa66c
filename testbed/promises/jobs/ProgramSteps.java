package promises;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.api.PythonFunction;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The steps of {@link ProgramJob}. program_reference.py has their results. */
final class ProgramSteps {
    record Row(long gene, long score) {
        static final String HEADER = "gene,score";

        static Row parseLine(String line) {
            String[] fields = line.split(",", 3);
            return new Row(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        }

        String formatLine() {
            return gene + "," + score;
        }

        Row mixScore(long addend) {
            return new Row(gene, (score * 31 + addend) % MODULUS);
        }
    }

    record Weight(long gene, long weight) {}

    private static final long MODULUS = 1_000_003;
    private static final long GENE_COUNT = 100;
    private static final long COMMAND_KEY_COUNT = 3;
    private static final long BATCH_BYTES = 16 << 10;
    private static final int BATCH_ROW_COUNT = 1000;

    private final KeyedDataset<Long, Weight> weights;
    private final Command command;
    private final PythonFunction function;

    ProgramSteps(Pipeline pipeline) {
        String input = pipeline.getArgument("input");
        String tableName = pipeline.getArgument("table");
        weights = pipeline.readCsv(input + tableName, Weight.class, ',').keyByLong(Weight::gene);
        // Despite pipefail, the shell ignores the status of a process substitution.
        String script = "cat >rows.csv; cat <(awk -f add_weights.awk " + tableName + " rows.csv)";
        command =
                Command.create("bash", "-euo", "pipefail", "-c", script)
                        .withSideFiles(input + "add_weights.awk")
                        .withSideFiles(input + tableName);
        Command interpreter =
                Command.create(pipeline.getArgument("python"))
                        .withSideFiles(input + "batch_function.py");
        function =
                PythonFunction.create("batch_function:mix_scores", interpreter)
                        .withBatchRows(BATCH_ROW_COUNT);
    }

    /** Splits {@code a:b,c:d}. */
    static List<String[]> parsePairs(String text) {
        return Stream.of(text.split(",", -1))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split(":", 2))
                .toList();
    }

    Dataset<Row> applySteps(Dataset<Row> source, String steps) {
        Dataset<Row> rows = source;
        for (String[] step : parsePairs(steps)) {
            rows = applyStep(rows, step[0], Long.parseLong(step[1]));
        }
        return rows;
    }

    private Dataset<Row> applyStep(Dataset<Row> rows, String name, long parameter) {
        return switch (name) {
            case "delay" -> rows.map(Row.class, row -> delayRow(row, parameter));
            case "repartition" -> rows.repartition();
            case "add" -> rows.map(Row.class, row -> row.mixScore(parameter));
            case "filter" -> rows.filter(row -> (row.gene() + row.score()) % parameter != 0);
            case "rekey" ->
                    rows.map(Row.class, row -> new Row(row.score() % GENE_COUNT, row.score()));
            case "skew" ->
                    rows.map(
                            Row.class, row -> row.score() % 10 < 6 ? new Row(0, row.score()) : row);
            case "duplicate" ->
                    rows.flatMap(
                            Row.class,
                            (row, output) -> {
                                output.emit(row);
                                output.emit(row.mixScore(parameter));
                            });
            case "lookup" -> defineLookup(rows);
            case "join" -> defineJoin(rows, weights);
            case "broadcast_join" -> defineJoin(rows, weights.broadcast());
            case "semi_join" -> rows.keyByLong(Row::gene).semiJoin(weights);
            case "command" ->
                    rows.pipe(command.withBatchBytes(BATCH_BYTES), Row::formatLine)
                            .map(Row.class, Row::parseLine);
            case "key_command" -> defineKeyCommand(rows);
            case "python" -> rows.mapBatches(Row.class, function);
            case "group" -> defineGroups(rows);
            case "sum" ->
                    rows.keyByLong(Row::gene)
                            .reduceByKey(
                                    (left, right) ->
                                            new Row(
                                                    left.gene(),
                                                    (left.score() + right.score()) % MODULUS));
            case "distinct" ->
                    rows.map(Row.class, row -> new Row(row.gene(), row.score() % parameter))
                            .distinct();
            case "rank" ->
                    rows.sortByLong(row -> row.score() * GENE_COUNT + row.gene())
                            .mapWithIndex(Row.class, (index, row) -> row.mixScore(index));
            default -> throw new IllegalArgumentException("step=" + name + " is unknown");
        };
    }

    private static Row delayRow(Row row, long tensOfMicros) {
        LockSupport.parkNanos(tensOfMicros * 10_000);
        return row;
    }

    private Dataset<Row> defineLookup(Dataset<Row> rows) {
        return rows.flatMapWithLookup(
                weights,
                (row, keys) -> keys.emit(row.gene()),
                Row.class,
                (row, table, output) -> {
                    Weight weight = table.getFirst(row.gene());
                    output.emit(row.mixScore(weight == null ? 0 : weight.weight()));
                });
    }

    private static Dataset<Row> defineJoin(Dataset<Row> rows, KeyedDataset<Long, Weight> table) {
        return rows.keyByLong(Row::gene)
                .join(table, Row.class, (row, weight) -> row.mixScore(weight.weight()));
    }

    private Dataset<Row> defineKeyCommand(Dataset<Row> rows) {
        return rows.keyByLong(row -> row.score() % COMMAND_KEY_COUNT)
                .pipeByKey(
                        command,
                        Row.class,
                        (key, values, call, output) -> {
                            call.writeLines("-", values, Row::formatLine);
                            call.runCommand();
                            try (BufferedReader reader =
                                    new BufferedReader(
                                            new InputStreamReader(
                                                    call.openFile("-"), StandardCharsets.UTF_8))) {
                                reader.lines().map(Row::parseLine).forEach(output::emit);
                            }
                        });
    }

    private static Dataset<Row> defineGroups(Dataset<Row> rows) {
        return rows.keyByLong(Row::gene)
                .groupByKey(
                        Row.class,
                        (gene, values, output) -> {
                            long scoreSum = 0;
                            for (Row row : values) {
                                scoreSum += row.score();
                            }
                            for (Row row : values) {
                                output.emit(row.mixScore(scoreSum));
                            }
                        });
    }
}
