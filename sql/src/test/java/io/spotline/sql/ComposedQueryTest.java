package io.spotline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.sql.bind.QueryText;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ComposedQueryTest {
    @TempDir private Path directory;

    private static QueryText createQuery(String text, Map<String, QueryText> tables) {
        return new QueryText(text, Map.of(), Map.of(), tables);
    }

    private static CompiledScript compileQuery(QueryText query) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            return CompiledScript.compileScript(
                    query, new CompiledScript.Environment(store, Path.of(""), ResultEncoding.JSON));
        }
    }

    private List<String> queryLines(QueryText query) throws Exception {
        try (QueryChecker checker = new QueryChecker(directory)) {
            return checker.queryLines(compileQuery(query), QueryChecker.DEFAULT_OPTIONS);
        }
    }

    @Test
    void bindsEachTableWithItsOwnParametersAndNames() throws Exception {
        QueryText inner =
                new QueryText(
                        "CREATE VIEW t AS SELECT $p AS a; SELECT * FROM t; -- comment",
                        Map.of("p", "'); --"));
        QueryText middle =
                new QueryText(
                        "SELECT a, $p AS b FROM t",
                        Map.of("p", "$p"),
                        Map.of(),
                        Map.of("t", inner));

        assertThat(queryLines(createQuery("SELECT * FROM T", Map.of("t", middle))))
                .containsExactly("[\"'); --\",\"$p\"]");
        assertThatThrownBy(
                        () ->
                                compileQuery(
                                        createQuery(
                                                "SELECT * FROM b",
                                                Map.of(
                                                        "a",
                                                        inner,
                                                        "b",
                                                        createQuery(
                                                                "\nSELECT * FROM a", Map.of())))))
                .hasMessageStartingWith(
                        "table b, line 2, column 15: the table \"a\" does not exist");
    }

    @Test
    void computesOrderSensitiveTableOnceForTwoNames() throws Exception {
        QueryText sample = createQuery("SELECT * FROM generate_series(1, 99) n LIMIT 5", Map.of());
        String text = "SELECT count(*) FROM a JOIN b USING (n)";
        String viewText =
                "CREATE VIEW a AS %s; SELECT count(*) FROM a JOIN a b USING (n)"
                        .formatted(sample.text());

        assertThat(compileQuery(createQuery(text, Map.of("a", sample, "b", sample))).getJar())
                .isEqualTo(compileQuery(createQuery(viewText, Map.of())).getJar());
    }

    @Test
    void givesParametersTheirTypes() throws Exception {
        QueryText query =
                new QueryText(
                        "SELECT $i / 2, $n, $d / 2, NOT $b, $day + 1, $none IS NULL LIMIT $i",
                        Map.of(
                                "i",
                                "7",
                                "n",
                                "-1.50",
                                "d",
                                "7",
                                "b",
                                "true",
                                "day",
                                "2026-02-28",
                                "none",
                                ""),
                        Map.of(
                                "i", "NUMERIC", "n", "NUMERIC", "d", "DOUBLE", "b", "BOOLEAN",
                                "day", "DATE", "none", "NULL"),
                        Map.of());

        assertThat(queryLines(query)).containsExactly("[3,-1.50,3.5,false,\"2026-03-01\",true]");
    }

    @Test
    void refusesInvalidTablesAndParameters() {
        QueryText one = createQuery("SELECT 1", Map.of());
        for (String text : List.of("", "SELECT 1; SELECT 2", "COPY (SELECT 1) TO 'a'")) {
            QueryText table = createQuery(text, Map.of());
            assertThatThrownBy(() -> compileQuery(createQuery("SELECT 1", Map.of("t", table))))
                    .hasMessageContaining("the table \"t\" must be one SELECT");
        }
        assertThatThrownBy(() -> compileQuery(createQuery("SELECT 1", Map.of("t", one, "T", one))))
                .hasMessageContaining("occurs twice");
        assertThatThrownBy(
                        () ->
                                compileQuery(
                                        new QueryText(
                                                "SELECT $n",
                                                Map.of("n", "1e999999"),
                                                Map.of("n", "NUMERIC"),
                                                Map.of())))
                .hasMessageContaining("1e999999 is not a decimal number");
    }
}
