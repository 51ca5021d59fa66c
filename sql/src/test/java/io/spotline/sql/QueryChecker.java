package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.plan.JobLoader;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.StageIdentity;
import io.spotline.sql.bind.QueryText;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs queries in this process and in DuckDB, over the same Parquet files. */
final class QueryChecker implements AutoCloseable {
    static final LocalRunner.Options DEFAULT_OPTIONS =
            new LocalRunner.Options(2, 128 << 20, Compression.NONE);

    private static final double TOLERANCE = 1e-9;

    private final Path directory;
    private final Connection duckDb;
    private final ObjectStore store = ObjectStores.createDefault();
    private final StringBuilder views = new StringBuilder();

    QueryChecker(Path directory) throws SQLException {
        this.directory = directory;
        duckDb =
                DriverManager.getConnection(
                        "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;threads=2");
        runDuckDb(
                "SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET TimeZone = 'UTC'");
    }

    /** Writes the result of DuckDB's {@code query} to a file, and defines a view of it. */
    void createTable(String name, String query) throws SQLException {
        runDuckDb("COPY (%s) TO 'ROOT/%s.parquet' (ROW_GROUP_SIZE 20000)".formatted(query, name));
        addView(name, name + ".parquet");
    }

    void addView(String name, String glob) throws SQLException {
        String view =
                "CREATE VIEW %s AS SELECT * FROM read_parquet('ROOT/%s');".formatted(name, glob);
        runDuckDb(view);
        views.append(view);
    }

    void runDuckDb(String script) throws SQLException {
        try (Statement statement = duckDb.createStatement()) {
            statement.execute(resolveRoot(script));
        }
    }

    /** The script starts on line 2, after the views. */
    CompiledScript compileScript(String script, Map<String, String> parameters) throws IOException {
        return CompiledScript.compileScript(
                new QueryText(resolveRoot(views + "\n" + script), parameters),
                new CompiledScript.Environment(store, Path.of(""), ResultEncoding.JSON));
    }

    void runScript(CompiledScript script, LocalRunner.Options options, Path output)
            throws Exception {
        try (LoadedJob job = loadJob(script)) {
            LocalRunner.runJob(job, options, output);
        }
    }

    LoadedJob loadJob(CompiledScript script) throws Exception {
        Path jar = Files.write(Files.createTempFile(directory, "query", ".jar"), script.getJar());
        return JobLoader.loadJob(jar, CompiledScript.JOB_CLASS_NAME, Map.of());
    }

    List<StageIdentity> listIdentities(String query) throws Exception {
        try (LoadedJob job = loadJob(compileScript(query, Map.of()))) {
            return job.getStageGraph().getStageIdentitiesList();
        }
    }

    /** Returns each row as a JSON array. */
    List<String> queryLines(String script) throws Exception {
        return queryLines(compileScript(script, Map.of()), DEFAULT_OPTIONS);
    }

    List<String> queryLines(CompiledScript script, LocalRunner.Options options) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        try {
            runScript(script, options, output);
            List<String> lines = new ArrayList<>();
            try (Stream<Path> parts = Files.list(output.resolve(CompiledScript.RESULT_NAME))) {
                for (Path part :
                        parts.filter(path -> path.getFileName().toString().startsWith("part-"))
                                .sorted()
                                .toList()) {
                    lines.addAll(Files.readAllLines(part));
                }
            }
            return lines;
        } finally {
            MoreFiles.deleteRecursively(output, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    List<List<Object>> queryDuckDb(String query) throws SQLException {
        try (Statement statement = duckDb.createStatement();
                ResultSet result = statement.executeQuery(resolveRoot(query))) {
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                while (row.size() < result.getMetaData().getColumnCount()) {
                    row.add(convertJdbcValue(result.getObject(row.size() + 1)));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    /** Also compares the order of the rows if {@code query} ends with an ORDER BY. */
    void assertSameRows(String query) throws Exception {
        assertRows(
                queryLines(query),
                queryDuckDb(query),
                query.matches("(?is).*ORDER BY[^()]*"),
                query);
    }

    static void assertRows(
            List<String> lines,
            List<List<Object>> expected,
            boolean isOrdered,
            String description) {
        List<Object> actualRows =
                new ArrayList<>(
                        lines.stream()
                                .map(line -> convertJson(JsonParser.parseString(line)))
                                .toList());
        List<Object> expectedRows = new ArrayList<>(expected);
        if (!isOrdered) {
            actualRows.sort(QueryChecker::compareValues);
            expectedRows.sort(QueryChecker::compareValues);
        }
        for (int index = 0; index < Math.min(actualRows.size(), expectedRows.size()); index++) {
            assertThat(compareValues(actualRows.get(index), expectedRows.get(index)))
                    .withFailMessage(
                            "row %d is %s, expected %s, for %s",
                            index, actualRows.get(index), expectedRows.get(index), description)
                    .isZero();
        }
        assertThat(actualRows.size())
                .as("the row count of %s", description)
                .isEqualTo(expectedRows.size());
    }

    /** Exact numbers are compared exactly, and DuckDB's floating-point numbers with a tolerance. */
    private static int compareValues(Object left, Object right) {
        if (left instanceof BigDecimal first
                && right instanceof BigDecimal second
                && Math.max(first.scale(), second.scale()) < 10) {
            return first.compareTo(second);
        } else if (left instanceof Number first && right instanceof Number second) {
            double difference = first.doubleValue() - second.doubleValue();
            return Math.abs(difference) <= TOLERANCE * Math.max(1, Math.abs(first.doubleValue()))
                    ? 0
                    : (int) Math.signum(difference);
        } else if (left instanceof List<?> first && right instanceof List<?> second) {
            return Arrays.compare(first.toArray(), second.toArray(), QueryChecker::compareValues);
        }
        return Comparator.nullsFirst(
                        Comparator.comparing(
                                (Object value) -> value instanceof Number ? "" : value.toString()))
                .compare(left, right);
    }

    static Object convertJson(JsonElement value) {
        if (value.isJsonArray()) {
            return value.getAsJsonArray().asList().stream().map(QueryChecker::convertJson).toList();
        } else if (value.isJsonPrimitive()) {
            return value.getAsJsonPrimitive().isNumber()
                    ? value.getAsBigDecimal()
                    : value.getAsString();
        }
        return value.isJsonNull() ? null : value.toString();
    }

    private static Object convertJdbcValue(Object value) throws SQLException {
        return switch (value) {
            case null -> null;
            case Double number -> Double.isFinite(number) ? number : number.toString();
            case Float number -> convertJdbcValue(Double.valueOf(number.toString()));
            case Number number -> new BigDecimal(number.toString());
            case Timestamp time ->
                    time.toLocalDateTime()
                            .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
                            .replace('T', ' ');
            case Array array -> {
                List<Object> items = new ArrayList<>();
                for (Object item : (Object[]) array.getArray()) {
                    items.add(convertJdbcValue(item));
                }
                yield items;
            }
            default -> value.toString();
        };
    }

    private String resolveRoot(String script) {
        return script.replace("ROOT", directory.toString());
    }

    @Override
    public void close() throws SQLException {
        store.close();
        duckDb.close();
    }
}
