package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonParser;
import io.spotline.sql.PostgresqlRunner.Result;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares rows, and the type of the first column, with those of a real PostgreSQL. {@code
 * -Dspotline.firstSeed} and {@code -Dspotline.seedCount} select other expressions.
 */
class PostgresqlTest {
    private static final String VIEWS =
            ExpressionGenerator.VIEW
                    + """
                    ; CREATE VIEW cohort AS SELECT id FROM t WHERE p; CREATE VIEW total AS SELECT sum(id) AS id FROM cohort;
                    CREATE OR REPLACE VIEW cohort AS SELECT id FROM t WHERE NOT p""";
    private static final String KEYWORD_QUERY =
            "SELECT word FROM pg_get_keywords() WHERE catcode IN ('U', 'C')";
    // Calcite has these keywords, and PostgreSQL does not.
    private static final String OTHER_KEYWORDS =
            """
            asof date dateadd datediff datepart datetime date_part dayofweek define describe final friday json_scope match_condition
            match_recognize measure minus monday ordinal pattern qualify running safe_cast safe_offset safe_ordinal
            saturday stream sunday thursday try_cast tuesday unnest unsigned uuid variant wednesday""";
    private static final String NAME_QUERY =
            """
            SELECT NAME, v.NAME AS NAME, - NAME + NAME - 1, sum(NAME) OVER (PARTITION BY NAME ORDER BY NAME ROWS 1 PRECEDING),
              CASE WHEN NAME BETWEEN 1 AND NAME THEN NAME ELSE NAME END, (SELECT NAME.id FROM t NAME WHERE NAME.id = v.NAME)
            FROM (VALUES (1), (2)) v(NAME) WHERE NAME IS NOT NULL AND NAME IN (2, NAME) GROUP BY NAME""";
    // The manual gives some results of exact numbers the type DOUBLE.
    private static final Map<String, String> TYPE_PATTERNS =
            Map.of(
                    "numeric", "DECIMAL.*|DOUBLE",
                    "double precision", "DOUBLE",
                    "smallint", "INTEGER",
                    "text", "VARCHAR",
                    "character varying", "VARCHAR",
                    "timestamp without time zone", "TIMESTAMP",
                    "timestamp with time zone", "TIMESTAMP");

    private static QueryChecker checker;
    private static Map<String, Result> resultsByQuery;

    @BeforeAll
    static void runPostgresql(@TempDir Path directory, @TempDir Path postgresqlDirectory)
            throws Exception {
        checker = new QueryChecker(directory);
        Optional<PostgresqlRunner> runner = PostgresqlRunner.findInstallation();
        assumeTrue(runner.isPresent(), "Debian's package postgresql is not installed");
        List<String> queries =
                Stream.of(
                                listQueries(),
                                generateQueries(),
                                Stream.of(KEYWORD_QUERY, nameColumn("x")))
                        .flatMap(stream -> stream)
                        .distinct()
                        .toList();
        resultsByQuery =
                runner.get().runQueries(postgresqlDirectory, VIEWS, queries).stream()
                        .collect(Collectors.toMap(Result::query, result -> result));
    }

    @AfterAll
    static void closeChecker() throws Exception {
        checker.close();
    }

    static Stream<String> listQueries() throws Exception {
        return BenchmarkSuite.loadResource("/postgresql-queries.sql")
                .lines()
                .filter(line -> !line.startsWith("--"));
    }

    static Stream<String> generateQueries() {
        long first = Long.getLong("spotline.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("spotline.seedCount", 300))
                .mapToObj(seed -> new ExpressionGenerator(seed).generateQuery());
    }

    private static String nameColumn(String name) {
        return NAME_QUERY.replace("NAME", name);
    }

    @ParameterizedTest
    @MethodSource({"listQueries", "generateQueries"})
    void agreesWithPostgresql(String query) throws Exception {
        Result expected = resultsByQuery.get(query);
        if (expected.error() == null) {
            assertResult(query, expected);
        } else {
            assertThat(expected.error()).as("a data exception for %s", query).startsWith("22");
            assertThatThrownBy(
                    () -> checker.queryLines(VIEWS + ";" + query),
                    "%s for %s",
                    expected.error(),
                    query);
        }
    }

    @Test
    void acceptsUnreservedKeywordsAsNames() throws Exception {
        List<String> names =
                Stream.concat(
                                resultsByQuery.get(KEYWORD_QUERY).rows().stream()
                                        .map(row -> row.replaceAll("\\W", "")),
                                Stream.of(OTHER_KEYWORDS.split("\\s+", -1)))
                        .toList();

        assertThat(names).hasSizeGreaterThan(300).contains("date", "unknown", "rows");
        assertAll(
                names.stream()
                        .map(
                                name ->
                                        () ->
                                                assertThat(compileWithFixedNames(name))
                                                        .withFailMessage(
                                                                "the name %s changes the job", name)
                                                        .isEqualTo(
                                                                compileWithFixedNames(
                                                                        '"' + name + '"'))));
        assertResult(nameColumn("date"), resultsByQuery.get(nameColumn("x")));
    }

    private static byte[] compileWithFixedNames(String name) throws Exception {
        String query =
                "%s; SELECT * FROM (%s) result(a, b, c, d, e, f)"
                        .formatted(VIEWS, nameColumn(name));
        return checker.compileScript(query, Map.of()).getJar();
    }

    private static void assertResult(String query, Result expected) throws Exception {
        CompiledScript script = checker.compileScript(VIEWS + ";" + query, Map.of());
        String type = script.getResultColumns().getFirst().type().toString();
        QueryChecker.assertRows(
                checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS),
                expected.rows().stream().map(line -> parseRow(line, type)).toList(),
                /* isOrdered= */ false,
                query);
        if (expected.type() != null && !expected.type().endsWith("[]")) {
            assertThat(type)
                    .as("the type of %s", query)
                    .matches("(?i)" + TYPE_PATTERNS.getOrDefault(expected.type(), expected.type()));
        }
    }

    private static List<Object> parseRow(String line, String firstType) {
        String withSqlTimestamps = line.replaceAll("(\\d)T(\\d\\d:[\\d:.]+)(\\+00:00)?", "$1 $2");
        List<Object> row = new ArrayList<>();
        JsonParser.parseString(withSqlTimestamps)
                .getAsJsonArray()
                .forEach(value -> row.add(QueryChecker.convertJson(value)));
        if (firstType.equals("DOUBLE") && row.getFirst() instanceof Number number) {
            row.set(0, number.doubleValue());
        }
        return row;
    }
}
