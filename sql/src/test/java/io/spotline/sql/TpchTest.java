package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.local.LocalRunner;
import io.spotline.format.partition.Compression;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dspotline.tpch.scale} and {@code -Dspotline.tpch.directory} select larger tables. */
class TpchTest {
    private static QueryChecker checker;

    @BeforeAll
    static void createTables(@TempDir Path temporaryDirectory) throws Exception {
        Path directory =
                Path.of(
                        System.getProperty(
                                "spotline.tpch.directory", temporaryDirectory.toString()));
        checker = new QueryChecker(directory);
        BenchmarkTables.createTpch(
                checker,
                directory,
                Double.parseDouble(System.getProperty("spotline.tpch.scale", "0.02")));
    }

    @AfterAll
    static void closeChecker() throws Exception {
        checker.close();
    }

    static IntStream listQueryNumbers() {
        return IntStream.rangeClosed(1, 22);
    }

    @ParameterizedTest(name = "Q{0}")
    @MethodSource("listQueryNumbers")
    void agreesWithDuckDbAtAnyMemoryBudget(int number) throws Exception {
        String query = BenchmarkTables.loadResource("/io/trino/tpch/queries/q" + number + ".sql");
        CompiledScript script = checker.compileScript(query, Map.of());

        List<String> lines = checker.queryLines(script, QueryChecker.DEFAULT_OPTIONS);

        QueryChecker.assertRows(
                lines, checker.queryDuckDb(query), /* isOrdered= */ true, "Q" + number);
        assertThat(checker.compileScript(query, Map.of()).getJar()).isEqualTo(script.getJar());
        assertThat(
                        checker.queryLines(
                                script,
                                new LocalRunner.Options(1, 256 << 10, Compression.ADAPTIVE)))
                .isEqualTo(lines);
    }
}
