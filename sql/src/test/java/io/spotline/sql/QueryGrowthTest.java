package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ordinary queries take seconds at sizes at which a quadratic plan would take many minutes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryGrowthTest extends CheckerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.id < b.id AND a.start_position < b.end_position AND b.start_position < a.end_position",
                "a.id > b.id AND a.lo < b.hi AND a.hi > b.lo",
                "a.id < b.other_id AND a.start_position < b.end_position AND b.start_position < a.end_position",
                "a.id < b.id AND a.x - 150 < b.x AND a.x + 150 > b.x",
                "a.id < b.id AND a.x < b.y AND b.x < a.y"
            })
    void findsTheOverlapAmongOtherInequalities(String condition) throws Exception {
        checker.createTable(
                "peaks",
                """
                SELECT id, id AS other_id, x, y, x AS start_position, y AS end_position, x AS lo, y AS hi
                FROM (SELECT range * 7919 % 600000 AS id, 100 * range AS x, 100 * range + 150 AS y FROM range(600000))""");

        assertThat(checker.queryLines("SELECT count(*) FROM peaks a JOIN peaks b ON " + condition))
                .containsExactly("[599999]");
    }

    @Test
    void joinsARowValuedNotInByItsKeys() throws Exception {
        checker.createTable(
                "calls",
                "SELECT range % 22 AS contig, nullif(range, 1) AS site FROM range(500000)");
        checker.createTable(
                "known",
                """
                SELECT 2 * range % 22 AS contig, 2 * range AS site FROM range(500000)
                UNION ALL SELECT 3, NULL FROM range(100000)""");

        // The odd sites remain, except for those of contig 3. Contig 1 has no known site.
        assertThat(
                        checker.queryLines(
                                "SELECT count(*) FROM calls WHERE (contig, site) NOT IN (SELECT contig, site FROM known)"))
                .containsExactly("[227272]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "WHERE r.x IS NOT NULL AND r.y IS NOT NULL",
                "WHERE r.x > 0",
                "WHERE r.id % 5 = l.id % 5",
                "WHERE false",
                "ORDER BY r.id LIMIT 4"
            })
    void keepsTheUnknownResultsOfARowValuedIn(String clause) throws Exception {
        checker.createTable(
                "pairs",
                "SELECT range AS id, nullif(range % 4, 3) AS x, nullif(range // 4 % 5, 4) AS y FROM range(20)");
        checker.createTable("others", "SELECT * FROM pairs WHERE id IN (0, 5, 7, 16, 17)");
        String rows = "(SELECT * FROM others r %s) r".formatted(clause);

        QueryChecker.assertRows(
                checker.queryLines(
                        "SELECT id, (x, y) IN (SELECT r.x, r.y FROM others r %s) FROM pairs l"
                                .formatted(clause)),
                checker.queryDuckDb(
                        """
                        SELECT id, CASE WHEN EXISTS (SELECT 1 FROM %1$s WHERE l.x = r.x AND l.y = r.y) THEN true
                                        WHEN EXISTS (SELECT 1 FROM %1$s WHERE (l.x = r.x AND l.y = r.y) IS NULL) THEN NULL
                                        ELSE false END FROM pairs l"""
                                .formatted(rows)),
                /* isOrdered= */ false,
                clause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ORDER BY id",
                "ORDER BY id ROWS BETWEEN 50000 PRECEDING AND 50000 FOLLOWING"
            })
    void updatesTheMedianOfALargeWindow(String frame) throws Exception {
        checker.createTable(
                "counts", "SELECT range AS id, range * 7919 % 200001 AS n FROM range(200001)");

        checker.assertSameRows(
                "SELECT sum(middle) FROM (SELECT median(n) OVER (%s) AS middle FROM counts) c"
                        .formatted(frame));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ORDER BY id // 3",
                "ORDER BY id ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING",
                "ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 6 FOLLOWING",
                "ORDER BY id * id % 97 RANGE BETWEEN 9 PRECEDING AND 3 PRECEDING"
            })
    void computesPercentilesOfFramesWithNullsAndTies(String frame) throws Exception {
        checker.createTable(
                "counts", "SELECT range AS id, nullif(range * range % 7, 2) AS n FROM range(80)");
        String query =
                """
                SELECT id, median(n) FILTER (WHERE id %% 5 > 0) OVER w, %1$s_cont(n, 0.3) OVER w, %1$s_cont(n, 1) OVER w,
                       %1$s_disc(n, 0) OVER w, %1$s_disc(CAST(n AS VARCHAR), 0.75) OVER w
                FROM counts WINDOW w AS (PARTITION BY id %% 2 %2$s)""";

        QueryChecker.assertRows(
                checker.queryLines(query.formatted("percentile", frame.replace("//", "/"))),
                checker.queryDuckDb(query.formatted("quantile", frame)),
                /* isOrdered= */ false,
                frame);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " LEFT JOIN LATERAL (SELECT count(*) AS n FROM events p WHERE p.id <= e.id AND p.id > e.id - %1$d) s%1$d ON true",
                ", LATERAL (SELECT count(p.id / e.id) AS n FROM events p WHERE p.id <= e.id + %1$d) s%1$d",
                " CROSS JOIN LATERAL (SELECT p.id AS n FROM events p WHERE p.id > e.id + %1$d ORDER BY p.id LIMIT 1) s%1$d"
            })
    void addsAConstantNumberOfStepsForEachLateralJoin(String join) throws Exception {
        checker.createTable("events", "SELECT range + 1 AS id FROM range(20)");

        assertThat(countPlanLines(createLateralQuery(join, 6)))
                .isLessThan(3 * countPlanLines(createLateralQuery(join, 3)));
        checker.assertSameRows(createLateralQuery(join, 6));
    }

    @Test
    void addsAConstantNumberOfStepsForEachLateralJoinOfAChain() throws Exception {
        checker.createTable("events", "SELECT range + 1 AS id FROM range(20)");
        IntFunction<String> createQuery =
                joinCount ->
                        IntStream.range(0, joinCount)
                                .mapToObj(
                                        index ->
                                                ", LATERAL (SELECT count(*) AS id FROM events p WHERE p.id < s%d.id) s%d"
                                                        .formatted(index, index + 1))
                                .collect(Collectors.joining("", "SELECT * FROM events s0", ""));

        assertThat(countPlanLines(createQuery.apply(6)))
                .isLessThan(3 * countPlanLines(createQuery.apply(3)));
        assertThat(
                        checker.queryLines(
                                createQuery
                                        .apply(30)
                                        .replace("SELECT * ", "SELECT sum(s15.id), max(s30.id) ")))
                .containsExactly("[15,0]");
    }

    private static String createLateralQuery(String join, int joinCount) {
        return IntStream.rangeClosed(1, joinCount)
                .mapToObj(join::formatted)
                .collect(Collectors.joining("", "SELECT * FROM events e", ""));
    }

    private long countPlanLines(String query) throws Exception {
        return checker.compileScript(query, Map.of()).explainPlans().lines().count();
    }

    @Test
    @ExpectedToFail("The joins that find an unknown comparison have no key.")
    void joinsTheRowsWithANullOfARowValuedNotInByKeys() throws Exception {
        checker.createTable("pairs", "SELECT range AS x, nullif(range % 2, 0) AS y FROM range(20)");

        assertThat(
                        checker.compileScript(
                                        "SELECT x FROM pairs WHERE (x, y) NOT IN (SELECT x, y FROM pairs)",
                                        Map.of())
                                .explainPlans())
                .doesNotContain("join on IS_NULL(");
    }

    @Test
    void filtersEachOfManyChainedViews() throws Exception {
        checker.createTable("v0", "SELECT range AS c FROM range(100)");
        String steps =
                IntStream.range(0, 45)
                        .mapToObj(
                                index ->
                                        "v%d AS (SELECT CASE WHEN c = %2$d THEN c + 1 ELSE c END AS c FROM v%2$d WHERE c <> 99 - %2$d)"
                                                .formatted(index + 1, index))
                        .collect(Collectors.joining(", "));

        assertThat(checker.queryLines("WITH " + steps + " SELECT count(*) FROM v45 WHERE c = 45"))
                .containsExactly("[46]");
    }
}
