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
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The tables and queries of TPC-H and TPC-DS, for the tests and benchmarks/compare_sql.py. */
enum BenchmarkSuite {
    TPCH,
    TPCDS;

    private static final Set<Integer> TWO_PART_NUMBERS = Set.of(14, 23, 24, 39);
    private static final int MAX_THREAD_COUNT = 16;

    /**
     * @param generateLines receives the number of a part, from 1, and the number of parts
     */
    private record TableDefinition(
            String name,
            List<String> columns,
            BiFunction<Integer, Integer, Stream<String>> generateLines) {}

    /** Takes a suite, a scale factor, and the directory for {@code tables} and {@code queries}. */
    public static void main(String[] arguments) throws IOException {
        BenchmarkSuite suite = valueOf(arguments[0].toUpperCase(Locale.ROOT));
        double scale = Double.parseDouble(arguments[1]);
        suite.writeTables(Path.of(arguments[2], "tables"), scale);
        Path queryDirectory = Files.createDirectories(Path.of(arguments[2], "queries"));
        for (Map.Entry<String, String> query : suite.loadQueries(scale).entrySet()) {
            Files.writeString(queryDirectory.resolve(query.getKey() + ".sql"), query.getValue());
        }
    }

    /** Returns the text of each query by its name. */
    Map<String, String> loadQueries(double scale) {
        Map<String, String> queries = new LinkedHashMap<>();
        for (int number = 1; number <= (this == TPCH ? 22 : 99); number++) {
            boolean hasParts = this == TPCDS && TWO_PART_NUMBERS.contains(number);
            for (String suffix : hasParts ? List.of("a", "b") : List.of("")) {
                String name = "q" + number + suffix;
                queries.put(name, loadQuery(name, scale));
            }
        }
        return queries;
    }

    private String loadQuery(String name, double scale) {
        if (this == TPCH) {
            // The specification divides the fraction of Q11 by the scale factor.
            BigDecimal fraction = new BigDecimal(0.0001 / scale, new MathContext(3));
            return loadResource("/io/trino/tpch/queries/" + name + ".sql")
                    .replace("0.0001", fraction.toPlainString())
                    // Spark has no such literal.
                    .replaceAll("(?i)decimal '([0-9.]+)'", "$1")
                    .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
        }
        return loadResource("/tpcds/" + name + ".sql")
                .replace('`', '"')
                .replace("c_last_review_date", "c_last_review_date_sk")
                .replace(") at,", ") morning,");
    }

    static String loadResource(String name) {
        try (InputStream input = BenchmarkSuite.class.getResourceAsStream(name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Writes {@code directory/NAME/part-*.parquet} for each table, and returns their names. */
    List<String> writeTables(Path directory, double scale) {
        int partCount = (int) Math.ceil(scale);
        int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
        return listTables(scale)
                .flatMap(
                        table ->
                                IntStream.rangeClosed(1, partCount)
                                        .mapToObj(number -> Map.entry(table, number)))
                .gather(
                        Gatherers.mapConcurrent(
                                threadCount,
                                part -> {
                                    writePart(directory, part.getKey(), part.getValue(), partCount);
                                    return part.getKey().name;
                                }))
                .distinct()
                .toList();
    }

    private Stream<TableDefinition> listTables(double scale) {
        return this == TPCH
                ? TpchTable.getTables().stream().map(table -> defineTable(table, scale))
                : Table.getBaseTables().stream()
                        .filter(table -> table != Table.DBGEN_VERSION)
                        .map(table -> defineTable(table, scale));
    }

    private static TableDefinition defineTable(TpchTable<?> table, double scale) {
        return new TableDefinition(
                table.getTableName(),
                table.getColumns().stream()
                        .map(column -> describeColumn(column.getColumnName(), getType(column)))
                        .toList(),
                (number, count) ->
                        streamItems(table.createGenerator(scale, number, count))
                                .map(TpchEntity::toLine)
                                .map(line -> line.substring(0, line.length() - 1)));
    }

    private static TableDefinition defineTable(Table table, double scale) {
        Session session = Session.getDefaultSession().withScale(scale).withTable(table);
        return new TableDefinition(
                table.getName(),
                Arrays.stream(table.getColumns())
                        .map(column -> describeColumn(column.getName(), getType(column.getType())))
                        .toList(),
                (number, count) ->
                        streamItems(
                                        Results.constructResults(
                                                table,
                                                session.withParallelism(count)
                                                        .withChunkNumber(number)))
                                .map(
                                        rows ->
                                                rows.getFirst().stream()
                                                        .map(value -> Objects.toString(value, ""))
                                                        .collect(Collectors.joining("|"))));
    }

    private static <T> Stream<T> streamItems(Iterable<T> items) {
        return StreamSupport.stream(items.spliterator(), false);
    }

    /** The generators put all rows of a small table in the first part. */
    private static void writePart(Path root, TableDefinition table, int number, int partCount) {
        try (QueryChecker checker = new QueryChecker(root)) {
            Path directory = Files.createDirectories(root.resolve(table.name));
            Path text = directory.resolve(number + ".txt");
            try (BufferedWriter writer = Files.newBufferedWriter(text)) {
                for (var lines = table.generateLines.apply(number, partCount).iterator();
                        lines.hasNext(); ) {
                    writer.append(lines.next()).append('\n');
                }
            }
            if (number == 1 || Files.size(text) > 0) {
                checker.runDuckDb(
                        "COPY (FROM read_csv('%s', delim = '|', quote = '', header = false, auto_detect = false, columns = {%s})) TO '%s/part-%04d.parquet'"
                                .formatted(
                                        text, String.join(", ", table.columns), directory, number));
            }
            Files.delete(text);
        } catch (IOException | SQLException exception) {
            throw new IllegalStateException(exception);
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
