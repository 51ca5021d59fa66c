package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dspotline.tpcds.scale} and {@code -Dspotline.tpcds.directory} select larger tables. */
class TpcdsTest {
    private static final Set<Integer> TWO_PART_NUMBERS = Set.of(14, 23, 24, 39);
    // These divide by zero on the smallest tables.
    private static final Set<String> ZERO_DIVISOR_NAMES = Set.of("q12", "q90");

    private static QueryChecker checker;

    @BeforeAll
    static void createTables(@TempDir Path temporaryDirectory) throws Exception {
        Path directory =
                Path.of(
                        System.getProperty(
                                "spotline.tpcds.directory", temporaryDirectory.toString()));
        checker = new QueryChecker(directory);
        BenchmarkTables.createTpcds(
                checker,
                directory,
                Double.parseDouble(System.getProperty("spotline.tpcds.scale", "0.01")));
    }

    @AfterAll
    static void closeChecker() throws Exception {
        checker.close();
    }

    static Stream<String> listQueryNames() {
        return IntStream.rangeClosed(1, 99)
                .boxed()
                .flatMap(
                        number ->
                                TWO_PART_NUMBERS.contains(number)
                                        ? Stream.of("q" + number + "a", "q" + number + "b")
                                        : Stream.of("q" + number));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listQueryNames")
    void agreesWithDuckDb(String name) throws Exception {
        String query =
                BenchmarkTables.loadResource("/tpcds/" + name + ".sql")
                        .replace('`', '"')
                        .replace("c_last_review_date", "c_last_review_date_sk")
                        .replace(") at,", ") morning,");

        if (System.getProperty("spotline.tpcds.scale") == null
                && ZERO_DIVISOR_NAMES.contains(name)) {
            assertThatThrownBy(() -> checker.queryDuckDb(query))
                    .hasMessageContaining("Division by zero");
            assertThatThrownBy(() -> checker.queryLines(query))
                    .hasMessageContaining("division by zero");
        } else {
            QueryChecker.assertRows(
                    checker.queryLines(query),
                    checker.queryDuckDb(query),
                    /* isOrdered= */ false,
                    name);
        }
    }
}
