package io.spotline.execution.file;

import static io.spotline.execution.TestJobs.createDataset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Dataset;
import io.spotline.api.Decimal;
import io.spotline.api.Job;
import io.spotline.execution.local.LocalRunner;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB reads what the jobs write. */
class ParquetOutputTest {
    enum Strand {
        FORWARD,
        REVERSE
    }

    record Scalars(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int number,
            Long large,
            float ratio,
            Double mean,
            String text,
            byte[] bytes,
            Strand strand,
            LocalDate day,
            Instant time,
            BigDecimal exact,
            @Decimal(precision = 9, scale = 2) BigDecimal price) {}

    record Exon(int start, List<String> labels) {}

    record Gene(
            long id, Exon first, List<Exon> exons, List<List<Integer>> matrix, double[] weights) {}

    record Measurement(long id, String sample, double value, BigDecimal signed) {}

    @TempDir private Path directory;

    @Test
    void keepsScalarTypesAndNulls() throws Exception {
        List<Scalars> rows =
                List.of(
                        new Scalars(
                                true,
                                (byte) -128,
                                (short) -2,
                                'é',
                                Integer.MIN_VALUE,
                                Long.MAX_VALUE,
                                1.5f,
                                Double.NEGATIVE_INFINITY,
                                "山\t😀",
                                new byte[] {0, -1},
                                Strand.REVERSE,
                                LocalDate.of(1969, 12, 31),
                                Instant.parse("1969-12-31T23:59:59.000001Z"),
                                new BigDecimal("-1.5"),
                                new BigDecimal("9999999.990")),
                        new Scalars(
                                false, (byte) 0, (short) 0, 'a', 0, null, 0, null, null, null, null,
                                null, null, null, null));
        runJob(pipeline -> createDataset(pipeline, Scalars.class, rows, 3).writeParquet("rows"));

        assertThat(queryRows("SELECT column_type FROM (DESCRIBE FROM 'ROOT/rows/*.parquet')"))
                .containsExactly(
                        "BOOLEAN",
                        "TINYINT",
                        "SMALLINT",
                        "VARCHAR",
                        "INTEGER",
                        "BIGINT",
                        "FLOAT",
                        "DOUBLE",
                        "VARCHAR",
                        "BLOB",
                        "VARCHAR",
                        "DATE",
                        "TIMESTAMP WITH TIME ZONE",
                        "DECIMAL(38,18)",
                        "DECIMAL(9,2)");
        assertThat(
                        queryRows(
                                "SELECT COLUMNS(*)::VARCHAR FROM (SELECT * REPLACE (epoch_us(time) AS time) FROM 'ROOT/rows/*.parquet')"))
                .containsExactly(
                        "true|-128|-2|é|-2147483648|9223372036854775807|1.5|-inf|山\t😀|\\x00\\xFF|REVERSE|1969-12-31|-999999|-1.500000000000000000|9999999.99",
                        "false|0|0|a|0|null|0.0|null|null|null|null|null|null|null|null");
    }

    @Test
    void keepsNestedRecordsAndLists() throws Exception {
        List<Gene> genes =
                List.of(
                        new Gene(
                                1,
                                new Exon(5, List.of()),
                                Arrays.asList(
                                        new Exon(1, Arrays.asList("a", null)),
                                        null,
                                        new Exon(2, null)),
                                Arrays.asList(List.of(1, 2), List.of(), null, List.of(3)),
                                new double[] {0.5, 2}),
                        new Gene(2, null, List.of(), null, new double[0]));
        runJob(
                pipeline ->
                        createDataset(pipeline, Gene.class, genes, 2)
                                .toFile("genes")
                                .writeParquet());

        assertThat(queryRows("SELECT COLUMNS(*)::VARCHAR FROM 'ROOT/genes/genes.parquet'"))
                .containsExactly(
                        "1|{'start': 5, 'labels': []}|[{'start': 1, 'labels': [a, NULL]}, NULL, {'start': 2, 'labels': NULL}]|[[1, 2], [], NULL, [3]]|[0.5, 2.0]",
                        "2|null|[]|null|[]");
    }

    @Test
    void joinsRowGroupsWhoseStatisticsSkipNoMatch() throws Exception {
        runJob(
                pipeline -> {
                    Dataset<Measurement> rows =
                            pipeline.range(2)
                                    .flatMap(
                                            Measurement.class,
                                            (half, output) ->
                                                    LongStream.range(
                                                                    half * 700_000,
                                                                    (half + 1) * 700_000)
                                                            .forEach(
                                                                    id ->
                                                                            output.emit(
                                                                                    createMeasurement(
                                                                                            id))));
                    rows.toFile("all").writeParquet();
                    rows.filter(row -> row.id() < 1000)
                            .toDirectoryPerKey(
                                    "samples", row -> "name=" + row.sample().replace('é', 'e'))
                            .writeParquet();
                });

        String file = "'ROOT/all/all.parquet'";
        assertThat(
                        queryRows(
                                "SELECT count(DISTINCT row_group_id) FROM parquet_metadata("
                                        + file
                                        + ")"))
                .containsExactly("4");
        assertThat(
                        queryRows(
                                "SELECT count(*) FROM read_parquet("
                                        + file
                                        + ", file_row_number=true) WHERE id = file_row_number"))
                .containsExactly("1400000");
        assertThat(queryRows("SELECT id FROM " + file + " WHERE value > 1e9"))
                .containsExactly("800000");
        assertThat(queryRows("SELECT count(*) FROM " + file + " WHERE signed < 0"))
                .containsExactly("10");
        assertThat(queryRows("SELECT count(*) FROM " + file + " WHERE sample > 'z'"))
                .containsExactly("700000");
        assertThat(
                        queryRows(
                                "SELECT name, count(*) FROM 'ROOT/samples/*/*.parquet' GROUP BY name ORDER BY name"))
                .containsExactly("a|500", "e|500");
    }

    @Test
    void writesAScalarDatasetAndAnEmptyOne() throws Exception {
        runJob(
                pipeline -> {
                    pipeline.range(5).writeParquet("numbers");
                    pipeline.range(5).filter(_ -> false).toFile("empty").writeParquet();
                });

        assertThat(queryRows("SELECT sum(value) FROM 'ROOT/numbers/*.parquet'"))
                .containsExactly("10");
        assertThat(queryRows("SELECT count(value) FROM 'ROOT/empty/empty.parquet'"))
                .containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1E-19", "1E20", "1E+999999999", "1E-999999999"})
    void refusesToRoundADecimal(String value) {
        assertThatThrownBy(
                        () ->
                                runJob(
                                        pipeline ->
                                                pipeline.range(1)
                                                        .map(
                                                                BigDecimal.class,
                                                                _ -> new BigDecimal(value))
                                                        .writeParquet("rows")))
                .hasMessageContaining("does not fit the column type DECIMAL(38, 18)");
    }

    @Test
    void refusesToDropNanoseconds() {
        assertThatThrownBy(
                        () ->
                                runJob(
                                        pipeline ->
                                                pipeline.range(1)
                                                        .map(
                                                                Instant.class,
                                                                _ -> Instant.ofEpochSecond(0, 1))
                                                        .writeParquet("rows")))
                .hasMessageContaining("truncatedTo");
    }

    private static Measurement createMeasurement(long id) {
        return new Measurement(
                id,
                id % 2 == 0 ? "a" : "é",
                id == 800_000 ? Double.NaN : id,
                BigDecimal.valueOf(id - 10));
    }

    private void runJob(Job job) throws Exception {
        LocalRunner.runJob(job, Map.of(), directory);
    }

    private List<String> queryRows(String query) throws SQLException {
        try (Connection connection =
                        DriverManager.getConnection(
                                "jdbc:duckdb:;autoinstall_known_extensions=false;threads=2");
                Statement statement = connection.createStatement();
                ResultSet result =
                        statement.executeQuery(query.replace("ROOT", directory.toString()))) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }
}
