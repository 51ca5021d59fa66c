package io.spotline.sql;

import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Generates the tables of TPC-H and TPC-DS as Parquet files. */
final class BenchmarkTables {
    private BenchmarkTables() {}

    /**
     * Writes {@code DIRECTORY} with the tables of {@code tpch} or {@code tpcds} at {@code SCALE}.
     */
    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[2]));
        try (QueryChecker checker = new QueryChecker(directory)) {
            if (arguments[0].equals("tpch")) {
                createTpch(checker, directory, Double.parseDouble(arguments[1]));
            } else {
                createTpcds(checker, directory, Double.parseDouble(arguments[1]));
            }
        }
    }

    static String loadResource(String name) throws IOException {
        try (InputStream input = BenchmarkTables.class.getResourceAsStream(name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    static void createTpch(QueryChecker checker, Path directory, double scale) throws Exception {
        for (TpchTable<?> table : TpchTable.getTables()) {
            List<String> columns =
                    table.getColumns().stream()
                            .map(column -> describeColumn(column.getColumnName(), getType(column)))
                            .toList();
            Stream<String> lines =
                    StreamSupport.stream(table.createGenerator(scale, 1, 1).spliterator(), false)
                            .map(TpchEntity::toLine)
                            .map(line -> line.substring(0, line.length() - 1));
            createTable(checker, directory, table.getTableName(), columns, lines);
        }
    }

    static void createTpcds(QueryChecker checker, Path directory, double scale) throws Exception {
        for (Table table : Table.getBaseTables()) {
            List<String> columns =
                    Arrays.stream(table.getColumns())
                            .map(
                                    column ->
                                            describeColumn(
                                                    column.getName(), getType(column.getType())))
                            .toList();
            Stream<String> lines =
                    Stream.of(table)
                            .flatMap(
                                    _ ->
                                            StreamSupport.stream(
                                                    Results.constructResults(
                                                                    table,
                                                                    Session.getDefaultSession()
                                                                            .withScale(scale)
                                                                            .withTable(table))
                                                            .spliterator(),
                                                    false))
                            .map(
                                    rows ->
                                            rows.getFirst().stream()
                                                    .map(value -> Objects.toString(value, ""))
                                                    .collect(Collectors.joining("|")));
            if (table != Table.DBGEN_VERSION) {
                createTable(checker, directory, table.getName(), columns, lines);
            }
        }
    }

    /** Keeps a table that exists. */
    private static void createTable(
            QueryChecker checker,
            Path directory,
            String name,
            List<String> columns,
            Stream<String> lines)
            throws Exception {
        if (Files.exists(directory.resolve(name + ".parquet"))) {
            checker.addView(name);
            return;
        }
        Path text = directory.resolve(name + ".txt");
        try (BufferedWriter writer = Files.newBufferedWriter(text)) {
            lines.forEach(line -> appendLine(writer, line));
        }
        checker.runDuckDb(
                "COPY (FROM read_csv('%s', delim = '|', quote = '', header = false, auto_detect = false, columns = {%s})) TO 'ROOT/%s.parquet'"
                        .formatted(text, String.join(", ", columns), name));
        checker.addView(name);
        Files.delete(text);
    }

    private static void appendLine(BufferedWriter writer, String line) {
        try {
            writer.append(line).append('\n');
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String describeColumn(String name, String type) {
        return "'%s': '%s'".formatted(name.toLowerCase(Locale.ROOT), type);
    }

    private static String getType(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(15, 2)";
            default -> column.getType().getBase().name();
        };
    }

    private static String getType(ColumnType type) {
        return switch (type.getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DECIMAL ->
                    "DECIMAL(%d, %d)"
                            .formatted(
                                    type.getPrecision().orElseThrow(),
                                    type.getScale().orElseThrow());
            case CHAR, TIME -> "VARCHAR";
            default -> type.getBase().name();
        };
    }
}
