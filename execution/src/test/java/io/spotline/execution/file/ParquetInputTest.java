package io.spotline.execution.file;

import static io.spotline.execution.TestJobs.createDataset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.ColumnName;
import io.spotline.api.Decimal;
import io.spotline.api.ParquetOptions;
import io.spotline.execution.TestJobs;
import io.spotline.execution.local.LocalRunner;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs read what DuckDB, pyarrow and other jobs write. */
class ParquetInputTest {
    enum Strand {
        FORWARD,
        REVERSE
    }

    record Exon(Integer start, List<String> labels) {}

    record Gene(long id, Strand strand, Exon first, List<Exon> exons, List<List<Integer>> matrix) {}

    record Arrow(
            long id,
            Boolean flag,
            Long small,
            Double ratio,
            String text,
            BigDecimal price,
            Instant time,
            List<Integer> items) {}

    record Numbered(long id, String label) {}

    record Mixed(
            long id,
            Integer small,
            int block,
            String label,
            String text,
            Double ratio,
            boolean flag,
            List<Long> items) {}

    record Measurement(int id, Double value) {}

    @TempDir private Path directory;

    @Test
    void readsTheNestedOutputOfAJob() throws Exception {
        Exon exon = new Exon(5, Arrays.asList("a", null));
        List<Gene> genes =
                LongStream.range(0, 5000)
                        .mapToObj(
                                id ->
                                        new Gene(
                                                id,
                                                id % 2 == 0 ? Strand.REVERSE : null,
                                                id % 3 == 0 ? null : new Exon(null, List.of()),
                                                id % 5 == 0
                                                        ? null
                                                        : Arrays.asList(
                                                                exon, null, new Exon(1, null)),
                                                Arrays.asList(
                                                        List.of(), null, List.of((int) id, 2))))
                        .toList();
        LocalRunner.runJob(
                pipeline -> createDataset(pipeline, Gene.class, genes, 2).writeParquet("genes"),
                Map.of(),
                directory);

        assertThat(readRows("genes", Gene.class, ParquetOptions.DEFAULT))
                .isEqualTo(genes.stream().map(Gene::toString).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"brotli-v1", "lz4-v2", "gzip-v2-delta", "snappy-v1-int96"})
    void readsFilesOfPyarrow(String name) throws Exception {
        Files.write(directory.resolve("a.parquet"), loadFixture(name));
        Instant start = Instant.parse("1969-12-31T00:00:00Z");

        assertThat(readRows("a.parquet", Arrow.class, ParquetOptions.DEFAULT))
                .isEqualTo(
                        IntStream.range(0, 300)
                                .mapToObj(
                                        id ->
                                                id % 7 == 3
                                                        ? new Arrow(
                                                                id, null, null, null, null, null,
                                                                null, null)
                                                        : new Arrow(
                                                                id,
                                                                id % 3 == 0,
                                                                0xffffffffL - id,
                                                                id / 4.0,
                                                                "é" + id % 11,
                                                                BigDecimal.valueOf(id - 150, 2),
                                                                start.plusSeconds(3600L * id),
                                                                IntStream.range(0, id % 3)
                                                                        .boxed()
                                                                        .toList()))
                                .map(Arrow::toString)
                                .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"COMPRESSION snappy", "COMPRESSION zstd, PARQUET_VERSION v2"})
    void splitsAFileByRowGroup(String options) throws Exception {
        runDuckDb(
                "COPY (SELECT range AS id, md5(range::VARCHAR) AS unused, if(range % 9 = 0, NULL, 'x' || range) AS \"LABEL\" FROM range(150000)) TO 'ROOT/a.parquet' (ROW_GROUP_SIZE 10000, "
                        + options
                        + ")");

        TestJobs.Result result = runRead("a.parquet", Numbered.class, ParquetOptions.DEFAULT);

        assertThat(result.partitions()).hasSizeGreaterThan(2);
        assertThat(result.getLines("rows"))
                .isEqualTo(
                        LongStream.range(0, 150_000)
                                .mapToObj(
                                        id ->
                                                new Numbered(id, id % 9 == 0 ? null : "x" + id)
                                                        .toString())
                                .toList());
    }

    @Test
    void convertsMapsUnsignedIntegersAndUnscaledDecimals() throws Exception {
        record Entry(String key, Integer value) {}
        record Row(
                @ColumnName("read count") BigDecimal readCount,
                @Decimal(precision = 18, scale = 3) long price,
                LocalDate day,
                List<Entry> tags) {}
        runDuckDb(
                "COPY (SELECT 18446744073709551615::UBIGINT AS \"read count\", -1.25::DECIMAL(30, 2) AS price, DATE '1900-01-02' AS day, MAP {'a': 1, 'b': NULL} AS tags) TO 'ROOT/a.parquet'");

        assertThat(readRows("a.parquet", Row.class, ParquetOptions.DEFAULT))
                .containsExactly(
                        "Row[readCount=18446744073709551615, price=-1250, day=1900-01-02, tags=[Entry[key=a, value=1], Entry[key=b, value=null]]]");
    }

    @Test
    void readsAndSelectsPartitionDirectories() throws Exception {
        runDuckDb(
                "COPY (FROM (VALUES (1, 'a/b c'), (2, NULL), (3, 'z')) t(id, label)) TO 'ROOT/t' (FORMAT parquet, PARTITION_BY (label))");

        assertThat(readRows("t/*/*.parquet", Numbered.class, ParquetOptions.DEFAULT))
                .containsExactlyInAnyOrder(
                        "Numbered[id=1, label=a/b c]",
                        "Numbered[id=2, label=null]",
                        "Numbered[id=3, label=z]");
        assertThat(
                        readRows(
                                "t/*/*.parquet",
                                Numbered.class,
                                ParquetOptions.DEFAULT.withRange("label", "b", null)))
                .containsExactly("Numbered[id=3, label=z]");
    }

    @Test
    void skipsRowGroupsOutsideARange() throws Exception {
        runDuckDb(
                "COPY (SELECT range AS id, 'x' AS label FROM range(20000)) TO 'ROOT/a.parquet' (ROW_GROUP_SIZE 4096)");
        Path file = directory.resolve("a.parquet");
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, 4, 100, (byte) -1);
        Files.write(file, content);

        assertThat(
                        readRows(
                                "a.parquet",
                                Numbered.class,
                                ParquetOptions.DEFAULT.withRange("id", 8191L, 8192L)))
                .containsExactly("Numbered[id=8191, label=x]", "Numbered[id=8192, label=x]");
        assertThatThrownBy(() -> readRows("a.parquet", Numbered.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("a.parquet: column \"id\" is damaged");
    }

    @Test
    void keepsNanInARangeWithoutUpperBound() throws Exception {
        runDuckDb(
                "COPY (FROM (VALUES (1, 1.0::DOUBLE), (2, 'NaN')) t(id, value)) TO 'ROOT/a.parquet'");

        assertThat(
                        readRows(
                                "a.parquet",
                                Measurement.class,
                                ParquetOptions.DEFAULT.withRange("value", 5.0, null)))
                .containsExactly("Measurement[id=2, value=NaN]");
    }

    @Test
    void mergesSchemasByNameOnlyOnRequest() throws Exception {
        runDuckDb("COPY (SELECT 'x' AS label, 1::TINYINT AS id) TO 'ROOT/a.parquet'");
        runDuckDb("COPY (SELECT 2::BIGINT AS id) TO 'ROOT/b.parquet'");

        assertThat(
                        readRows(
                                "*.parquet",
                                Numbered.class,
                                ParquetOptions.DEFAULT.withMissingColumns()))
                .containsExactly("Numbered[id=1, label=x]", "Numbered[id=2, label=null]");
        assertThatThrownBy(() -> readRows("*.parquet", Numbered.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("b.parquet: the file has no column \"label\"");
    }

    @Test
    void refusesValuesThatAComponentCannotHold() throws Exception {
        Map<String, String> messagesByValue =
                Map.of(
                        "NULL::INTEGER", "has a null",
                        "3000000000", "exceeds the range of int",
                        "1.5", "DECIMAL(2, 1), which cannot be read as int");
        for (var entry : messagesByValue.entrySet()) {
            runDuckDb(
                    "COPY (SELECT %s AS id, 1e0 AS value) TO 'ROOT/a.parquet'"
                            .formatted(entry.getKey()));
            assertThatThrownBy(
                            () -> readRows("a.parquet", Measurement.class, ParquetOptions.DEFAULT))
                    .hasMessageContaining(entry.getValue());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9007199254740993",
                "18446744073709551615::UBIGINT",
                "0.123456789012345678",
                "0.12345678901234567890123"
            })
    void refusesANumberThatADoubleWouldRound(String number) throws Exception {
        runDuckDb("COPY (SELECT 1 AS id, %s AS value) TO 'ROOT/a.parquet'".formatted(number));

        assertThatThrownBy(() -> readRows("a.parquet", Measurement.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("column \"value\": a double cannot hold");
    }

    @Test
    void readsTheNumbersThatADoubleHolds() throws Exception {
        runDuckDb(
                "COPY (FROM (VALUES (1, 0.1::DECIMAL(38, 18)), (2, 9007199254740994)) t(id, value)) TO 'ROOT/a.parquet'");

        assertThat(readRows("a.parquet", Measurement.class, ParquetOptions.DEFAULT))
                .containsExactly(
                        "Measurement[id=1, value=0.1]",
                        "Measurement[id=2, value=9.007199254740994E15]");
    }

    @Test
    void refusesNanosecondsOnlyInASelectedRow() throws Exception {
        record Event(long id, long time) {}
        runDuckDb(
                "COPY (SELECT range AS id, if(range = 999, TIMESTAMP_NS '1970-01-01 00:00:00.000001250', TIMESTAMP_NS '1970-01-01 00:00:00.000002') AS time FROM range(1000)) TO 'ROOT/a.parquet'");

        assertThatThrownBy(() -> readRows("a.parquet", Event.class, ParquetOptions.DEFAULT))
                .hasMessageContainingAll("column \"time\"", "has nanoseconds");
        assertThat(
                        readRows(
                                "a.parquet",
                                Event.class,
                                ParquetOptions.DEFAULT.withRange("id", 5L, 5L)))
                .containsExactly("Event[id=5, time=2]");
    }

    @Test
    void convertsOnlyTheDictionaryEntriesOfSelectedRows() throws Exception {
        record Row(long id, Strand strand) {}
        runDuckDb(
                "COPY (SELECT range AS id, if(range < 500, 'NONE', 'REVERSE') AS strand FROM range(1000)) TO 'ROOT/a.parquet'");

        assertThat(
                        readRows(
                                "a.parquet",
                                Row.class,
                                ParquetOptions.DEFAULT.withRange("id", 999L, null)))
                .containsExactly("Row[id=999, strand=REVERSE]");
        assertThatThrownBy(() -> readRows("a.parquet", Row.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("\"NONE\" is not a value of Strand");
    }

    @Test
    void selectsBothZeros() throws Exception {
        runDuckDb(
                "COPY (FROM (VALUES (1, '-0.0'::DOUBLE), (2, 1)) t(id, value)) TO 'ROOT/a.parquet'");

        for (ParquetOptions options :
                List.of(
                        ParquetOptions.DEFAULT.withRange("value", 0.0, 0.5),
                        ParquetOptions.DEFAULT.withValues("value", List.of(0.0)))) {
            assertThat(readRows("a.parquet", Measurement.class, options))
                    .containsExactly("Measurement[id=1, value=-0.0]");
        }
    }

    @Test
    void convertsPartitionValuesExactly() throws Exception {
        record Row(
                String label,
                Long count,
                @Decimal(precision = 5, scale = 2) long dose,
                Instant moment,
                double score) {}
        writePartition(
                "t/label=NULL/count=NULL/dose=2/moment=1970-01-01 02%3A00%3A00.000000+0100/score=inf");
        writePartition("t/label=a/count=1/dose=0.5/moment=1970-01-01 01%3A00%3A00Z/score=1");
        writePartition("suffix/label=a/count=1/dose=1/moment=1970-01-01/score=1d");
        writePartition("scale/label=a/count=1/dose=0.125/moment=1970-01-01/score=1");

        assertThat(readRows("t/**", Row.class, ParquetOptions.DEFAULT))
                .containsOnly(
                        "Row[label=NULL, count=null, dose=200, moment=1970-01-01T01:00:00Z, score=Infinity]",
                        "Row[label=a, count=1, dose=50, moment=1970-01-01T01:00:00Z, score=1.0]");
        assertThatThrownBy(() -> readRows("suffix/**", Row.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("directory score=1d is not");
        assertThatThrownBy(() -> readRows("scale/**", Row.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("directory dose=0.125 is not");
    }

    private void writePartition(String path) throws Exception {
        Files.write(
                Files.createDirectories(directory.resolve(path)).resolve("a.parquet"),
                loadFixture("lz4-v2"));
    }

    @Test
    void readsAGroupThatLacksAllFieldsOfItsRecord() throws Exception {
        record Info(Integer depth) {}
        record Row(Info info) {}
        runDuckDb(
                "COPY (FROM (VALUES ({'tags': ['a', 'b']}), (NULL), ({'tags': []})) t(info)) TO 'ROOT/a.parquet'");

        assertThat(readRows("a.parquet", Row.class, ParquetOptions.DEFAULT.withMissingColumns()))
                .containsExactly(
                        "Row[info=Info[depth=null]]",
                        "Row[info=null]",
                        "Row[info=Info[depth=null]]");
    }

    @Test
    void refusesTruncatedFilesAndIncorrectChecksums() throws Exception {
        byte[] content = loadFixture("lz4-v2");
        Files.write(directory.resolve("short.parquet"), Arrays.copyOf(content, content.length - 1));
        content[100] ^= 1;
        Files.write(directory.resolve("flipped.parquet"), content);

        assertThatThrownBy(() -> readRows("short.parquet", Arrow.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("truncated or not Parquet");
        assertThatThrownBy(() -> readRows("flipped.parquet", Arrow.class, ParquetOptions.DEFAULT))
                .hasMessageContaining("incorrect checksum");
    }

    /** Clustered conditions skip batches and pages, and scattered ones single rows. */
    @ParameterizedTest
    @ValueSource(strings = {"v1", "v2"})
    void decodesTheRowsThatMeetAllConditions(String version) throws Exception {
        runDuckDb(
                """
                COPY (SELECT range AS id, nullif(hash(range) % 50, 7)::INTEGER AS small, (range // 3000 % 4)::INTEGER AS block,
                  if(range % 11 = 0, NULL, 'x' || hash(range, 1) % 5) AS label, if(range % 13 = 0, NULL, 'y' || range) AS text,
                  if(range % 17 = 0, NULL, range / 4) AS ratio, range % 3 = 0 AS flag, [range, NULL] AS items FROM range(50000))
                TO 'ROOT/a.parquet' (ROW_GROUP_SIZE 20000, PARQUET_VERSION\s"""
                        + version
                        + ")");
        ParquetOptions all = ParquetOptions.DEFAULT;

        assertSelection(all.withValues("block", List.of(3, 1)), row -> row.block % 2 == 1);
        assertSelection(
                all.withRange("small", null, 3)
                        .withValues("label", List.of("x1", "x4"))
                        .withRange("block", 2, 2),
                row ->
                        row.small != null
                                && row.small <= 3
                                && row.block == 2
                                && Arrays.asList("x1", "x4").contains(row.label));
        assertSelection(
                all.withValues("text", List.of("y13", "y14", "y49999")),
                row -> row.id == 14 || row.id == 49_999);
        assertSelection(all.withRange("id", Long.MIN_VALUE, 5L), row -> row.id <= 5);
    }

    private void assertSelection(ParquetOptions options, Predicate<Mixed> isSelected)
            throws Exception {
        TestJobs.Result result =
                TestJobs.runJob(
                        pipeline -> {
                            String path = directory + "/a.parquet";
                            pipeline.readParquet(path, Mixed.class, options)
                                    .writeText("actual", Record::toString);
                            pipeline.readParquet(path, Mixed.class)
                                    .filter(isSelected)
                                    .writeText("expected", Record::toString);
                        },
                        TestJobs.LARGE_BUDGET);
        assertThat(result.getLines("actual")).isNotEmpty().isEqualTo(result.getLines("expected"));
    }

    /** The steps give keys in the bitmap, beyond it, and below 0. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000_007, -3})
    void dropsMostRowsWithoutAKey(long step) throws Exception {
        runDuckDb(
                "COPY (SELECT range * %d AS id, 'a' AS label FROM range(50000)) TO 'ROOT/a.parquet' (ROW_GROUP_SIZE 4096)"
                        .formatted(step));
        List<String> matches =
                LongStream.range(0, 100).mapToObj(index -> "" + 300 * index * step).toList();

        assertThat(readByKeys(step, 1 << 20)).containsSubsequence(matches).hasSizeLessThan(500);
        assertThat(readByKeys(step, 10)).as("above the broadcast limit").hasSize(50_000);
    }

    private List<String> readByKeys(long step, long broadcastLimitBytes) throws Exception {
        return TestJobs.runJob(
                        pipeline -> {
                            pipeline.setBroadcastLimit(broadcastLimitBytes);
                            ParquetOptions options =
                                    ParquetOptions.DEFAULT.withKeysOf(
                                            "id", pipeline.range(100), index -> 300 * index * step);
                            pipeline.readParquet(directory + "/a.parquet", Numbered.class, options)
                                    .writeText("ids", row -> "" + row.id);
                        },
                        TestJobs.LARGE_BUDGET)
                .getLines("ids");
    }

    private byte[] loadFixture(String name) throws Exception {
        try (var input = getClass().getResourceAsStream("/parquet/" + name + ".parquet")) {
            return input.readAllBytes();
        }
    }

    private List<String> readRows(String glob, Class<? extends Record> type, ParquetOptions options)
            throws Exception {
        return runRead(glob, type, options).getLines("rows");
    }

    private TestJobs.Result runRead(
            String glob, Class<? extends Record> type, ParquetOptions options) throws Exception {
        return TestJobs.runJob(
                pipeline ->
                        pipeline.readParquet(directory + "/" + glob, type, options)
                                .writeText("rows", Record::toString),
                TestJobs.LARGE_BUDGET);
    }

    private void runDuckDb(String command) throws Exception {
        try (Connection connection =
                        DriverManager.getConnection(
                                "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;threads=1");
                Statement statement = connection.createStatement()) {
            statement.execute(command.replace("ROOT", directory.toString()));
        }
    }
}
