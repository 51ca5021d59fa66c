package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.local.LocalRunner;
import io.spotline.format.partition.Compression;
import io.spotline.sql.parse.SqlException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DialectTest {
    private static QueryChecker checker;

    @BeforeAll
    static void createTables(@TempDir Path directory) throws Exception {
        checker = new QueryChecker(directory);
        SmallTables.createTables(checker);
    }

    @AfterAll
    static void closeChecker() throws Exception {
        checker.close();
    }

    static Stream<String> listQueries() throws Exception {
        return BenchmarkSuite.loadResource("/duckdb-queries.sql")
                .lines()
                .filter(line -> !line.startsWith("--"));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void agreesWithDuckDb(String query) throws Exception {
        checker.assertSameRows(query);
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            quoteCharacter = '`',
            textBlock =
                    """
                    SELECT i * 104729 % 40000003, (i * i - i + 7) % 1009 FROM generate_series(300000, 300000) g(i) => [18697645,664]
                    CREATE VIEW a AS SELECT 1 x; CREATE VIEW b AS SELECT * FROM a NATURAL JOIN (SELECT 2 x, 4 y) c; CREATE OR REPLACE VIEW a AS SELECT 2 x, 3 y; SELECT * FROM b, a => [2,4,2,3]
                    CREATE VIEW a AS SELECT 1 x; CREATE OR REPLACE VIEW a AS SELECT 1 x, 2 y; CREATE VIEW b AS WITH w AS (SELECT * FROM a) SELECT * FROM w; CREATE OR REPLACE VIEW a AS SELECT 3 x, 4 y, 5 z; SELECT * FROM b => [3,4]
                    CREATE VIEW a AS SELECT 1 x; CREATE VIEW b AS SELECT y FROM a; CREATE OR REPLACE VIEW a AS SELECT 2 y; SELECT * FROM b => [2]
                    SELECT i * i, (i + 1) * 7919 * 7919, i * 7919 % 1009 * 100000000, abs(-i) * i FROM generate_series(300000, 300000) g(i) => [90000000000,18813231010561,41900000000,90000000000]
                    WITH w AS (SELECT i + 1 AS j, min(i) AS k FROM generate_series(99999, 99999) g(i) GROUP BY i) SELECT j * j, k * c FROM w, (VALUES (100000)) v(c) => [10000000000,9999900000]
                    SELECT sum(a), sum(b) FROM (VALUES 1, 2) x(a), (VALUES ROW(3)) y(b) CROSS JOIN (VALUES -1) z(c) WHERE a IN (VALUES 1, 2 UNION ALL VALUES 7) => [3,6]
                    SELECT (values - 1), abs(values), (values) FROM (SELECT 2 AS values) v LIMIT 1. => [1,2,2]
                    SELECT (i & 255) * 100000000, greatest(i, 5) * 100000 FROM generate_series(99999, 99999) g(i) => [15900000000,9999900000]
                    SELECT sum(i * i) FROM generate_series(2147483640, 2147483642) g(i) => [13835057965087850645]
                    SELECT 0.3 / 0.1, round(1.005::DOUBLE, 2), 2.5::INT, 2.5::DOUBLE::INT => [3,1.01,3,2]
                    SELECT 1e15::DOUBLE, 1e14::DOUBLE, 1e-5::DOUBLE, 'NaN'::DOUBLE > 1e308, 1.0::DOUBLE::TEXT => [1e+15,100000000000000,1e-05,true,"1"]
                    SELECT sum(x) FROM (VALUES (9223372036854775807), (9223372036854775807)) v(x) => [18446744073709551614]
                    SELECT x * x FROM (VALUES (99999999999999999999.5)) v(x) => [9999999999999999999900000000000000000000.25]
                    SELECT 'a%' LIKE 'a\\%', 'abc' ~ 'b', 1.5 = '1.54', regexp_extract('ab', 'c') => [true,true,false,null]
                    SELECT 1 = ANY(ARRAY[2, NULL]), 2 = ANY(ARRAY[2, NULL]), 3 <> ALL(ARRAY[2]) => [null,true,true]
                    SELECT (1, 2) IN (SELECT 1, NULL::INT), (1, 2) NOT IN (SELECT 3, NULL::INT) => [null,true]
                    SELECT CASE WHEN c < 9 THEN 1 ELSE 1 / 0 END /* a /* nested */ comment */ FROM t1 LIMIT 1 => [1]
                    SELECT first_value(x) IGNORE NULLS OVER () FROM (VALUES (NULL), (4)) v(x) LIMIT 1 => [4]
                    SELECT * FROM (SELECT 1 a, 2 b) x JOIN (SELECT 3 c, 2 b) y USING (b) => [2,1,3]
                    SELECT approx_count_distinct(a), approx_count_distinct(s), approx_quantile(c, 1), count(*) FROM t1 => [6,6,4,40]
                    SELECT approx_count_distinct(a), approx_quantile(a, 0.5) FROM t0 => [0,null]
                    SELECT approx_count_distinct('r' || i) BETWEEN 95000 AND 105000, approx_quantile(i, 0.9) FROM generate_series(1, 100000) g(i) => [true,89600]
                    SELECT sum(x * x) > 0 FROM (VALUES (99999999999999999999.5)) v(x) => [true]
                    SELECT abs('2'), abs(-3), abs(-4000000000), abs(-0.5::REAL), -(1.5), 1 + '2' => [2,3,4000000000,0.5,-1.5,3]
                    SELECT a.*, b.* EXCLUDE (id) FROM (SELECT 1 id, 2 x) a JOIN (SELECT 1 id, 3 y) b USING (id) => [1,2,3]
                    SELECT b.* EXCLUDE (ID), * EXCLUDE (id, a.x) FROM (SELECT 1 id, 2 x) a, (SELECT 1 id, 3 y) b => [3,3]
                    SELECT make_date(extract(year FROM d), 1, 1), d - extract(dow FROM d) FROM (SELECT DATE '2024-02-29' d) => ["2024-01-01","2024-02-25"]
                    SELECT DATE '2024-01-01' + INTERVAL v.n DAY - INTERVAL -1 HOUR, interval - 1 FROM (SELECT 2 n, 3 interval) v => ["2024-01-03 01:00:00",2]
                    """)
    void followsPostgresql(String query, String expectedRow) throws Exception {
        assertThat(checker.queryLines(query)).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            quoteCharacter = '`',
            textBlock =
                    """
                    SELECT c + 2147483647 FROM t1 => out of range for INTEGER
                    SELECT b * b FROM t1 => out of range for BIGINT
                    SELECT abs(-2147483648) => out of range for INTEGER
                    SELECT d::DECIMAL(6, 2) FROM t1 => 99999.99 is out of range for DECIMAL(6, 2)
                    SELECT 1 / f FROM t1 => division by zero
                    SELECT s::INT FROM t1 => is not an integer
                    SELECT (SELECT a FROM t2 WHERE t2.c = t1.c) FROM t1 => a subquery that is used as a value returned
                    """)
    void failsInsteadOfGivingAWrongValue(String query, String message) {
        assertThatThrownBy(() -> checker.queryLines(query)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            quoteCharacter = '`',
            textBlock =
                    """
                    SELECT random() => 8: random would differ
                    SELECT 1, current_date => 11: current_date would differ
                    SELECT a::INT, missing FROM t1 => 16: the column "missing" does not exist
                    SELECT a FROM t1, t2 => 8: the column "a" is ambiguous
                    SELECT a, b FROM t1 GROUP BY a => 11: the column "b" must be in GROUP BY
                    SELECT (SELECT b FROM t0 WHERE t0.c = t1.c) FROM t1 GROUP BY a => the column "c" must be in GROUP BY
                    SELECT 1 FROM t1 WHERE sum(a) > 0 => 24: the aggregate sum is not allowed here
                    SELECT (SELECT sum(t1.a) FROM t2) FROM t1 => 16: an aggregate of only an outer query
                    SELECT (s || c) + 1 FROM t1 => cannot add VARCHAR and INTEGER
                    SELECT s + 1 FROM t1 => 8: cannot add VARCHAR and INTEGER
                    SELECT 1 FROM t1 WHERE day = '2024-02-30' => 24: '2024-02-30' is not a date
                    SELECT 2 ^ 3 => ^ is unsupported
                    SELECT b.* EXCLUDE (a.id) FROM t1 a, t2 b => EXCLUDE has a.id, which is no column of b.*
                    SELECT substring('a123' FROM '2') => substring takes no pattern
                    SELECT CAST(1234.5 AS NUMERIC(5, -1)) => 0 <= scale
                    SELECT id, group FROM t1 => write "group"
                    SELECT E'\\377' => 8: the escapes of
                    CREATE VIEW v AS SELECT * FROM t1; CREATE OR REPLACE VIEW t1 AS SELECT * FROM v; SELECT * FROM v => the view "v" refers to itself
                    COPY (SELECT 1) TO 'a.csv.gz' => write TO 'name' (FORMAT
                    SELECT 0x10 => 8: 0x
                    SELECT 1_000 => 8: 1_
                    SELECT * FROM t1 TABLESAMPLE BERNOULLI(10) => TABLESAMPLE is unsupported
                    WITH RECURSIVE r AS (SELECT 1) SELECT * FROM r => WITH RECURSIVE is unsupported
                    SELECT sum(a) OVER (ORDER BY id ROWS 1 PRECEDING EXCLUDE TIES) FROM t1 => EXCLUDE in a frame
                    SELECT 1 FROM t1 WHERE a = = 2 => 26: syntax error near =
                    SELECT 'a => 8: the quoted text does not end
                    SELECT $day => 8: the parameter $day has no value
                    SELECT * FROM read_parquet('ROOT/none*') => 15: no file matches
                    DELETE FROM t1 => 1: DELETE is unsupported
                    SELECT 1; SELECT 2 => 11: a script has either one SELECT
                    """)
    void refusesWithThePosition(String query, String message) {
        assertThatThrownBy(() -> checker.queryLines(query))
                .isInstanceOf(SqlException.class)
                .hasMessageStartingWith("line 2, column ")
                .hasMessageContaining(message);
    }

    @Test
    void refusesOversizedQueriesWithThePosition() {
        for (String values :
                List.of(
                        "id::BIGINT, ".repeat(130) + "1",
                        "(".repeat(100_000) + "1" + ")".repeat(100_000))) {
            assertThatThrownBy(() -> checker.queryLines("SELECT " + values + " FROM t1"))
                    .hasMessageStartingWith("line 2, column 1: ");
        }
    }

    @Test
    void treatsParametersAndNamesAsData() throws Exception {
        String text = "'; DROP \"x\" */ \\u0022 \n$n";
        CompiledScript script =
                checker.compileScript(
                        "SELECT $text AS \"a/b;<init>\", id FROM t1 WHERE id >= $n ORDER BY id LIMIT $n",
                        Map.of("text", text, "n", "1"));

        assertThat(script.getResultColumns().getFirst().getName()).isEqualTo("a/b;<init>");
        assertThat(checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS))
                .containsExactly("[\"'; DROP \\\"x\\\" */ \\\\u0022 \\u000a$n\",1]");
    }

    /** The identities decide which stages a later job may reuse. */
    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            quoteCharacter = '`',
            textBlock =
                    """
                    SELECT %s FROM t1 => id => c
                    SELECT id FROM t1 WHERE s LIKE '%s' => a => b
                    SELECT id FROM t1 WHERE s ~ '%s' => a => b
                    SELECT id FROM t1 WHERE a + 1 IN (1, 2, 3, 4, 5, 6, 7, 8, %s) => 9 => 10
                    SELECT d * d * d + %s FROM t1 => 1.5 => 2.5
                    SELECT id FROM t1 ORDER BY c %s => ASC => DESC
                    SELECT %s.id FROM t1 x JOIN t2 y ON x.id < y.c AND y.id < x.c => x => y
                    SELECT approx_quantile(%s, 0.5) FROM t1 GROUP BY a => id => c
                    SELECT sum(a) OVER (ORDER BY id ROWS %s PRECEDING) FROM t1 => 1 => 2
                    """)
    void changesTheStageIdentitiesWithTheQuery(String template, String first, String second)
            throws Exception {
        assertThat(checker.listIdentities(template.formatted(first)))
                .isEqualTo(checker.listIdentities(template.formatted(first)))
                .isNotEqualTo(checker.listIdentities(template.formatted(second)));
    }

    /** Which rows LIMIT keeps depends on the join's plan, and that on the columns in use. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH some_rows AS (%s) SELECT count(x.text) FROM some_rows x JOIN some_rows y USING (i)",
                "SELECT count(text) FROM (%s) x WHERE (SELECT count(*) FROM t3 WHERE id < x.i) > 0",
                "SELECT count(text) FROM (%s) x WHERE EXISTS (SELECT 1 FROM t3 WHERE id < x.i AND x.i < id + 1000000)",
                "SELECT (SELECT count(text) FROM (%s) x WHERE (SELECT count(*) FROM t3 WHERE id < x.i) > 0) FROM (VALUES (0)) v(bound)",
                "SELECT (WITH some_rows AS (%s) SELECT count(x.text) FROM some_rows x JOIN some_rows y USING (i)) FROM (VALUES (0)) v(bound)"
            })
    void computesAnOrderSensitivePlanOnce(String template) throws Exception {
        String rows =
                "SELECT x.i, text FROM generate_series(1, 30000) x(i) JOIN (SELECT j, repeat('x', 200) || j AS text FROM generate_series(1, 30000) g(j)) y ON i = j LIMIT 50";
        if (template.contains("bound")) {
            rows = rows.replace(" LIMIT", " WHERE i > bound LIMIT");
        }
        CompiledScript script = checker.compileScript(template.formatted(rows), Map.of());
        assertThat(checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS))
                .containsExactly("[50]");
        assertThat(script.explainPlans()).contains("compute once");
    }

    /** Two evaluations could keep different rows, one for the match and one for the null. */
    @Test
    void evaluatesACorrelatedLimitOnceForIn() throws Exception {
        String query =
                "SELECT id, a IN (SELECT b FROM t2 WHERE t2.c <= t1.c ORDER BY t2.id LIMIT 2) FROM t1";
        checker.assertSameRows(query);
        assertThat(checker.compileScript(query, Map.of()).explainPlans())
                .containsOnlyOnce("window by");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN large ON i = a",
                "LEFT JOIN large ON i = b AND i > c",
                "JOIN large ON i < a + 3 AND c < i + 2",
                "WHERE a IN (SELECT i FROM large)",
                "WHERE NOT EXISTS (SELECT 1 FROM large WHERE i = b AND i <> c)"
            })
    void shufflesTheJoinsOfLargeTables(String join) throws Exception {
        String query =
                "WITH large AS (SELECT i FROM generate_series(1, 1000000) g(i) WHERE i + 0 <> 3) SELECT id, a, count(*) FROM t1 "
                        + join
                        + " GROUP BY 1, 2";
        if (join.startsWith("JOIN")) {
            query =
                    query.replace(
                            "FROM t1", "FROM (SELECT t1.* FROM t1, generate_series(1, 25000)) t1");
        }

        assertThat(checker.compileScript(query, Map.of()).explainPlans()).contains("shuffled");
        checker.assertSameRows(query);
    }

    /** The partition exceeds the memory budget, so each cursor reads it from disk. */
    @Test
    void computesWindowsOverAPartitionOnDisk() throws Exception {
        String query =
                """
                SELECT i, sum(i % 7) OVER (), sum(i) OVER w, rank() OVER w, cume_dist() OVER w, lead(i, 3000) OVER v, lag(i) OVER v,
                  min(i * 7919 % 1009) OVER (v ROWS BETWEEN 2000 PRECEDING AND 5 PRECEDING),
                  sum(i) OVER (ORDER BY i / 3 RANGE BETWEEN 2 FOLLOWING AND 9 FOLLOWING)
                FROM generate_series(1, 40000) g(i) WINDOW w AS (ORDER BY i / 3), v AS (ORDER BY i)""";
        LocalRunner.Options smallSlot = new LocalRunner.Options(1, 256 << 10, Compression.NONE);

        QueryChecker.assertRows(
                checker.queryLines(checker.compileScript(query, Map.of()), smallSlot),
                checker.queryDuckDb(query),
                /* isOrdered= */ false,
                query);
    }

    @Test
    void definesAJobWithThousandsOfSteps() throws Exception {
        String query =
                String.join(
                        " UNION ALL ",
                        Collections.nCopies(600, "SELECT id + 1 FROM t1 WHERE c + 1 > 0"));

        try (LoadedJob job = checker.loadJob(checker.compileScript(query, Map.of()))) {
            assertThat(job.getStageGraph().getStagesCount()).isGreaterThan(600);
        }
    }

    @Test
    void evaluatesALateralSubqueryOnlyForTheRowsThatWhereKeeps() throws Exception {
        assertThat(
                        checker.queryLines(
                                "SELECT y FROM (VALUES (0), (1)) v(x), LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) WHERE x > 0"))
                .containsExactly("[2]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT y FROM shares WHERE x > 0",
                "SELECT y FROM shares WHERE y > 0 AND x <> 0",
                "SELECT y FROM shares JOIN (VALUES (1)) w(k) ON k = x AND x > 0"
            })
    void guardsALateralSubqueryByTheConditionOfAnEnclosingQuery(String query) throws Exception {
        String view =
                "CREATE VIEW shares AS SELECT * FROM (VALUES (0), (1)) v(x), LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) s;";
        assertThat(checker.queryLines(view + query)).containsExactly("[2]");
    }

    @Test
    @ExpectedToFail("A condition that accepts null could be meant for the rows of an outer join.")
    void guardsALateralSubqueryByANullAcceptingConditionOfAnEnclosingQuery() throws Exception {
        assertThat(
                        checker.queryLines(
                                """
                WITH shares AS (SELECT * FROM (VALUES (0), (1)) v(x), LATERAL (SELECT max(i / x) AS y FROM generate_series(1, 2) i) s)
                SELECT y FROM shares WHERE coalesce(x, 1) > 0"""))
                .containsExactly("[2]");
    }

    @Test
    @ExpectedToFail("A cast to DOUBLE gives the same expression as an implicit conversion.")
    void roundsATieToEvenAfterACastOfAnExactNumberToDouble() throws Exception {
        assertThat(
                        checker.queryLines(
                                "SELECT round(avg(x)::DOUBLE), round(avg(x) + 2::DOUBLE) FROM (VALUES (2), (3)) v(x)"))
                .containsExactly("[2,4]");
    }

    @Test
    void keepsTheColumnsOfAViewWhoseInputGainsAColumn() throws Exception {
        assertThat(
                        checker.queryLines(
                                """
                                CREATE VIEW a AS SELECT 1 AS x; CREATE VIEW b AS SELECT * FROM a;
                                CREATE OR REPLACE VIEW a AS SELECT 2 AS x, 3 AS y; SELECT * FROM b"""))
                .containsExactly("[2]");
    }

    @Test
    void acceptsLongLists() throws Exception {
        String values =
                IntStream.range(0, 10_000)
                        .mapToObj(index -> "" + 3 * index)
                        .collect(Collectors.joining(", "));

        checker.assertSameRows("SELECT id FROM t1 WHERE id IN (" + values + ")");
    }

    @Test
    void acceptsParametersAsThePositionsOfSubstring() throws Exception {
        CompiledScript script =
                checker.compileScript(
                        "SELECT substring('abcd', $start, $count), substring('abcd' FROM $start) FETCH FIRST ROW ONLY",
                        Map.of("start", "2", "count", "1"));
        assertThat(checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS))
                .containsExactly("[\"b\",\"bcd\"]");
    }

    @Test
    void acceptsParametersInTypedLiteralsAndRepeatedKeys() throws Exception {
        String key = "(SELECT DATE $day + INTERVAL $count DAY + INTERVAL $step)";
        CompiledScript script =
                checker.compileScript(
                        "SELECT %s FROM t1 GROUP BY %s".formatted(key, key),
                        Map.of("day", "2024-02-28", "count", "2", "step", "1 hour"));
        assertThat(checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS))
                .containsExactly("[\"2024-03-01 01:00:00\"]");
    }
}
