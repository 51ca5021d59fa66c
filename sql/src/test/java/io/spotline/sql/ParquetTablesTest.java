package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.ColumnName;
import io.spotline.execution.local.LocalRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column that one file stores, and that another lacks or has only in its directory. */
class ParquetTablesTest {
    @TempDir private Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    1.25                   | 2          | 2.00
                    TIMESTAMP '2020-01-01' | 2024-02-29 | 2024-02-29 00:00:00
                    'a'                    | NULL       | NULL
                    """)
    void convertsTheDirectoryToTheStoredType(
            String storedValue, String directoryValue, String expectedText) throws Exception {
        assertThat(queryDirectoryValue(storedValue, directoryValue))
                .containsExactly("[\"" + expectedText + "\"]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    DATE '2020-01-01' | 20240229   | in the directory of another
                    1                 | 2024-02-29 | in the directory of another
                    1.25              | 0.125      | directory x=0.125 is not
                    """)
    void refusesADirectoryOfAnotherType(
            String storedValue, String directoryValue, String expectedText) {
        assertThatThrownBy(() -> queryDirectoryValue(storedValue, directoryValue))
                .hasMessageContaining(expectedText);
    }

    @Test
    void takesNoValuesFromAColumnWhoseNameDiffersInCase() throws Exception {
        record Both(long t, @ColumnName("T") long temperature) {}
        record One(long t) {}
        LocalRunner.runJob(
                pipeline -> {
                    pipeline.range(1).map(Both.class, _ -> new Both(1, 300)).writeParquet("a");
                    pipeline.range(1).map(One.class, _ -> new One(2)).writeParquet("b");
                },
                Map.of(),
                directory.resolve("t"));

        try (QueryChecker checker = new QueryChecker(directory)) {
            assertThat(checker.queryLines("SELECT \"T\" FROM read_parquet('ROOT/t/*/*')"))
                    .containsExactly("[300]", "[null]");
        }
    }

    private List<String> queryDirectoryValue(String storedValue, String directoryValue)
            throws Exception {
        Files.createDirectories(directory.resolve("t/x=" + directoryValue));
        try (QueryChecker checker = new QueryChecker(directory)) {
            checker.runDuckDb(
                    "COPY (SELECT 1 AS id, %s AS x) TO 'ROOT/t/a.parquet'".formatted(storedValue));
            checker.runDuckDb(
                    "COPY (SELECT 2 AS id) TO 'ROOT/t/x=%s/a.parquet'".formatted(directoryValue));
            return checker.queryLines(
                    "SELECT CAST(x AS VARCHAR) FROM read_parquet('ROOT/t/**') WHERE id = 2");
        }
    }

    @Test
    void refusesDurationsOfDifferentUnits() throws Exception {
        // pyarrow's schemas of x, a duration, and y, a list of them.
        String seconds =
                "/////9AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABwAAAABAAAAKj///8AAAEMFAAAABwAAAAEAAAAAQAAABQAAAABAAAAeQAAAAQABAAEAAAA1P///wAAARIQAAAAGAAAAAQAAAAAAAAABAAAAGl0ZW0AAAAAyv///wAAAAAQABQACAAGAAcADAAAABAAEAAAAAAAARIQAAAAGAAAAAQAAAAAAAAAAQAAAHgABgAIAAYABgAAAAAAAAAAAAAA";
        String milliseconds =
                "/////8AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABoAAAABAAAALD///8AAAEMFAAAABgAAAAEAAAAAQAAABAAAAABAAAAeQAAAKT////Y////AAABEhAAAAAYAAAABAAAAAAAAAAEAAAAaXRlbQAAAADM////EAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAAB4AAAABAAEAAQAAAA=";
        try (QueryChecker checker = new QueryChecker(directory)) {
            String copy =
                    "COPY (SELECT 5::BIGINT x, [5::BIGINT] y) TO 'ROOT/%s.parquet' (KV_METADATA {'ARROW:schema': '%s'})";
            checker.runDuckDb(copy.formatted("a", seconds));
            checker.runDuckDb(copy.formatted("b", seconds));
            checker.runDuckDb(copy.formatted("c", milliseconds));

            assertThat(checker.queryLines("SELECT sum(x) FROM read_parquet('ROOT/[ab].parquet')"))
                    .containsExactly("[10]");
            assertThat(checker.queryLines("SELECT count(*) FROM read_parquet('ROOT/*.parquet')"))
                    .containsExactly("[3]");
            for (String column : List.of("x", "y")) {
                assertThatThrownBy(
                                () ->
                                        checker.queryLines(
                                                "SELECT %s FROM read_parquet('ROOT/*.parquet')"
                                                        .formatted(column)))
                        .hasMessageContainingAll("duration", "second", "millisecond");
            }
            record Row(long x) {}
            String glob = directory + "/*.parquet";
            assertThatThrownBy(
                            () ->
                                    LocalRunner.runJob(
                                            pipeline ->
                                                    pipeline.readParquet(glob, Row.class)
                                                            .writeTsv("rows"),
                                            Map.of(),
                                            directory.resolve("out")))
                    .hasMessageContainingAll("duration", "c.parquet");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    2024-01-01%2010%3A00%3A00.000000 | '2024-01-01 10:00:00'
                    2024-01-01T10:00Z                | '2024-01-01T10:00Z'
                    2024-01-01 10:00 +01:00          | '2024-01-01 10:00 +01:00'
                    2024-01-01T10                    | '2024-01-01T10'
                    """)
    void findsATimeInADirectory(String directoryValue, String literal) throws Exception {
        try (QueryChecker checker = new QueryChecker(directory)) {
            Path partition = Files.createDirectory(directory.resolve("time=" + directoryValue));
            checker.runDuckDb("COPY (SELECT 1 x) TO '%s/a.parquet'".formatted(partition));

            assertThat(
                            checker.queryLines(
                                    "SELECT x FROM read_parquet('ROOT/*/*.parquet') WHERE time = "
                                            + literal))
                    .containsExactly("[1]");
        }
    }

    @Test
    void refusesToOrderTheFractionsOfDirectoriesAsText() throws Exception {
        try (QueryChecker checker = new QueryChecker(directory)) {
            checker.runDuckDb(
                    "COPY (FROM (VALUES ('9.5', 1), ('100', 2)) v(depth, n)) TO 'ROOT/t' (FORMAT parquet, PARTITION_BY depth)");
            String query = "SELECT n FROM read_parquet('ROOT/t/*/*') ORDER BY depth";

            assertThatThrownBy(() -> checker.queryLines(query))
                    .hasMessageContaining("\"depth\" is text because of");
            assertThat(checker.queryLines(query.replace("t/*/", "t/*9.5/"))).containsExactly("[1]");
            assertThat(checker.queryLines(query + "::DOUBLE")).containsExactly("[1]", "[2]");
        }
    }
}
