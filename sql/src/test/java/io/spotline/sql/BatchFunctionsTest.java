package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.testsupport.TestPython;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIfEnvironmentVariable(named = TestPython.VARIABLE_NAME, matches = ".+")
class BatchFunctionsTest {
    private static final String MODULE =
            """
            import os
            def keep(batch): return batch
            def describe(batch): return {'names': [batch.schema.names], 'n': [len(batch)]}
            def enlarge(batch): return {'n': [2**62] * 4}
            def identify(batch): return {'n': [os.getpid()]}
            """;

    @TempDir Path directory;
    private QueryChecker checker;

    @BeforeEach
    void createTable() throws Exception {
        Files.writeString(directory.resolve("functions.py"), MODULE);
        checker = new QueryChecker(directory);
        checker.createTable(
                "t",
                """
                SELECT i AS id, CASE WHEN i % 3 > 0 THEN i::INTEGER END AS n, i % 2 = 0 AS flag,
                    'é' || i AS "the text", (i / 4)::DOUBLE AS x, (i / 4)::REAL AS r,
                    DATE '1969-12-01' + i::INTEGER AS d, TIMESTAMP '1969-12-31 23:59:00.5' + INTERVAL (i) SECOND AS ts,
                    (i - 50.25)::DECIMAL(9, 2) AS price, (i * -1e20)::DECIMAL(30, 1) AS wide,
                    [i, NULL] AS items, [{'day': DATE '2020-01-01', 'price': 1.5}] AS hits
                FROM range(100) r(i)""");
    }

    @AfterEach
    void closeChecker() throws Exception {
        checker.close();
    }

    private static String formatCall(String input, String functionName, String schema) {
        return "map_batches(%s, 'functions:%s', schema => '%s', python => '%s', side_files => 'ROOT/functions.py')"
                .formatted(input, functionName, schema, TestPython.getPath());
    }

    @Test
    void keepsEachType() throws Exception {
        String schema =
                "id BIGINT, n INT, flag BOOLEAN, \"the text\" VARCHAR, x DOUBLE, r REAL, d DATE, ts TIMESTAMP,"
                        + " price DECIMAL(9, 2), wide DECIMAL(30, 1), items BIGINT[], hits STRUCT(day DATE, price DECIMAL(2, 1))[]";
        String query = "SELECT *, d + 1, price * 2, wide + 1 FROM %s ORDER BY id";

        assertThat(checker.queryLines(query.formatted(formatCall("t", "keep", schema))))
                .hasSize(100)
                .isEqualTo(checker.queryLines(query.formatted("t")));
    }

    @Test
    void movesNoFilterAndPrunesNoColumnAcrossTheFunction() throws Exception {
        String call =
                formatCall(
                        "(SELECT id, n FROM t WHERE id < 70)",
                        "describe",
                        "names TEXT[], n BIGINT");

        assertThat(checker.queryLines("SELECT * FROM " + call + " WHERE n > 60"))
                .containsExactly("[[\"id\",\"n\"],70]");
        assertThat(checker.queryLines("SELECT count(*) FROM " + call)).containsExactly("[1]");
    }

    @Test
    void assumesNothingAboutTheResultFromTheInput() throws Exception {
        String call = formatCall("(SELECT 1 AS n)", "enlarge", "n BIGINT");

        assertThat(checker.queryLines("SELECT sum(n::DECIMAL(20, 0)), count(*) FROM " + call))
                .containsExactly("[18446744073709551616,4]");
    }

    @Test
    void runsOnceForAllUsesOfAView() throws Exception {
        assertThat(
                        checker.queryLines(
                                "WITH v AS (SELECT * FROM %s) SELECT count(*) FROM v a JOIN v b ON a.n = b.n WHERE EXISTS (SELECT 1 FROM v c WHERE c.n >= a.n)"
                                        .formatted(formatCall("t", "identify", "n BIGINT"))))
                .containsExactly("[1]");
    }

    @Test
    void acceptsADefinitionBeyondTheSizeOfAConstant() throws Exception {
        CompiledScript script =
                checker.compileScript(
                        "SELECT * FROM map_batches(t, $f, schema => 'n INT', python => $python)",
                        Map.of(
                                "f",
                                "cloudpickle/3.1/" + "A".repeat(20 << 20),
                                "python",
                                TestPython.getPath()));

        assertThatThrownBy(() -> checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS))
                .hasMessageContaining("serialized by Python 3.1,");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            textBlock =
                    """
                    map_batches()                                       | takes a table and a function
                    map_batches(t, schema => 'n INT')                   | takes a table and a function
                    map_batches('a:b', schema => 'n INT')               | takes a table and a function
                    map_batches(t, 'a:b')                               | needs the columns of its result
                    map_batches(u, 'a:b', schema => 'n INT')            | the table "u" does not exist
                    map_batches(t, 'a', schema => 'n INT')              | must have the form module:name
                    map_batches(t, 'a:b', schema => '')                 | at the end; expected a column name
                    map_batches(t, 'a:b', schema => 'n INT m')          | at m; expected a comma
                    map_batches(t, 'a:b', schema => 'n INT, N INT')     | "N" occurs twice
                    map_batches(t, 'a:b', schema => 'n UUID')           | the type uuid is unsupported
                    map_batches(t, 'a:b', schema => 'n DECIMAL(39)')    | precision <= 38
                    map_batches(t, 'a:b', schema => 'n INT', cores => 0) | cores=0 is not between 1
                    map_batches(t, 'a:b', schema => 'n INT', core => 1) | and the options schema,
                    t, LATERAL (SELECT * FROM map_batches((SELECT t.n), 'a:b', schema => 'm INT')) | cannot use an enclosing query
                    """)
    void refusesAnInvalidCall(String from, String expectedMessage) {
        assertThatThrownBy(() -> checker.compileScript("SELECT * FROM " + from, Map.of()))
                .hasMessageContaining(expectedMessage);
    }
}
