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
}
