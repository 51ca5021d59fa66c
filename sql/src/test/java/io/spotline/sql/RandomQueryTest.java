package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dspotline.firstSeed} and {@code -Dspotline.seedCount} select other queries. */
class RandomQueryTest {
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

    static LongStream listSeeds() {
        long first = Long.getLong("spotline.firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("spotline.seedCount", 200));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void agreesWithDuckDb(long seed) throws Exception {
        checker.assertSameRows(new QueryGenerator(seed * 0x9e3779b97f4a7c15L).generateQuery());
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void overflowsExactlyIfDuckDbDoes(long seed) throws Exception {
        String query = new QueryGenerator(seed * 0x9e3779b97f4a7c15L).generateQueryNearOverflow();
        List<List<Object>> expected;
        try {
            expected = checker.queryDuckDb(query);
        } catch (SQLException exception) {
            assertThat(exception.getMessage()).containsPattern("(?i)overflow|out of range");
            assertThatThrownBy(() -> checker.queryLines(query), query)
                    .hasMessageContaining("out of range");
            return;
        }
        QueryChecker.assertRows(checker.queryLines(query), expected, /* isOrdered= */ false, query);
    }
}
