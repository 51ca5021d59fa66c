package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.execution.local.LocalRunner;
import io.spotline.format.partition.Compression;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** TPC-H and TPC-DS on small tables. benchmarks/compare_sql.py checks large ones. */
class BenchmarkQueriesTest {
    // These queries of TPC-DS divide by zero at its scale.
    private static final Set<String> ZERO_DIVISOR_NAMES = Set.of("q12", "q90");
    private static final Map<BenchmarkSuite, QueryChecker> CHECKERS =
            new EnumMap<>(BenchmarkSuite.class);

    @BeforeAll
    static void createTables(@TempDir Path root) throws Exception {
        for (BenchmarkSuite suite : BenchmarkSuite.values()) {
            Path directory = Files.createDirectory(root.resolve(suite.name()));
            QueryChecker checker = new QueryChecker(directory);
            CHECKERS.put(suite, checker);
            for (String name : suite.writeTables(directory, getScale(suite))) {
                checker.addView(name, name + "/*.parquet");
            }
        }
    }

    @AfterAll
    static void closeCheckers() throws Exception {
        for (QueryChecker checker : CHECKERS.values()) {
            checker.close();
        }
    }

    private static double getScale(BenchmarkSuite suite) {
        return suite == BenchmarkSuite.TPCH ? 0.02 : 0.01;
    }

    static Stream<Arguments> listQueries() {
        return Stream.of(BenchmarkSuite.values())
                .flatMap(
                        suite ->
                                suite.loadQueries(getScale(suite)).entrySet().stream()
                                        .map(
                                                query ->
                                                        Arguments.of(
                                                                suite,
                                                                query.getKey(),
                                                                query.getValue())));
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("listQueries")
    void agreesWithDuckDbAtAnyMemoryBudget(BenchmarkSuite suite, String name, String query)
            throws Exception {
        QueryChecker checker = CHECKERS.get(suite);
        if (suite == BenchmarkSuite.TPCDS && ZERO_DIVISOR_NAMES.contains(name)) {
            assertThatThrownBy(() -> checker.queryDuckDb(query))
                    .hasMessageContaining("Division by zero");
            assertThatThrownBy(() -> checker.queryLines(query))
                    .hasMessageContaining("division by zero");
            return;
        }
        CompiledScript script = checker.compileScript(query, Map.of());
        List<String> lines = checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS);
        // The orders of TPC-DS have ties.
        QueryChecker.assertRows(
                lines, checker.queryDuckDb(query), suite == BenchmarkSuite.TPCH, name);
        assertThat(checker.compileScript(query, Map.of()).getJar()).isEqualTo(script.getJar());
        if (suite == BenchmarkSuite.TPCH) {
            LocalRunner.Options smallSlot =
                    new LocalRunner.Options(1, 256 << 10, Compression.ADAPTIVE);
            assertThat(checker.queryLines(script, smallSlot)).isEqualTo(lines);
        }
    }
}
