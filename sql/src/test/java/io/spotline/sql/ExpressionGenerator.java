package io.spotline.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates typed expressions of the manual's functions over the table {@link #VIEW}. Those whose
 * result is documented to differ from PostgreSQL's, such as a quotient, occur only at the root.
 */
final class ExpressionGenerator {
    static final String VIEW =
            """
            CREATE VIEW t AS SELECT id, i, b::BIGINT AS b, n::DECIMAL(7, 2) AS n, r::REAL AS r, f::FLOAT8 AS f, s,
              d::DATE AS d, ts::TIMESTAMP AS ts, p
            FROM (VALUES (1, 7, 3, 2.50, 0.1, 2.5, 'a,B_c', '2024-02-29', '2024-07-01 06:30:15.5', true),
              (2, -3, 4000000000, -0.75, -1.5, 0.125, ' é😀 ', '2021-01-03', '1969-12-31 23:59:59', false),
              (3, 0, -9, 0, 0, -3.5, '', '2024-12-31', '2024-12-30 00:00:00', true),
              (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
              (5, 7, NULL, 13, 3, NULL, 'aab%', NULL, '2023-01-31 12:00:00', NULL)) v(id, i, b, n, r, f, s, d, ts, p)""";

    private static final Pattern NONTERMINAL = Pattern.compile("<([a-z]+)>");
    private static final int MAX_DEPTH = 3;
    // The alternatives of each nonterminal are separated by semicolons.
    private static final Map<String, String> PRODUCTIONS =
            Map.of(
                    "root",
                    """
                    <number>; <integer>; <text>; <boolean>; <time>; <date>; <number> / 2; <integer> / <integer>;
                    <number> / nullif(<number>, 0); <aggregate> OVER (); sum(<number>) OVER () / 2; sqrt(abs(<number>));
                    <aggregate> OVER (ORDER BY id ROWS 1 PRECEDING); lag(<number>, 1, <number>) OVER (ORDER BY id);
                    ntile(2) OVER (ORDER BY id); string_to_array(<text>, <text>); ARRAY[<number>, <number>];
                    (SELECT <aggregate> FROM t u WHERE u.id <= t.id); <number> IN (SELECT <number> FROM t)""",
                    "aggregate",
                    """
                    sum(<number>); avg(<integer>); min(<number>); max(<text>); count(<time>); bit_and(<integer>);
                    bit_or(<integer>); bool_and(<boolean>); stddev(<integer>); var_pop(<integer>); min(<date>)""",
                    "number",
                    """
                    i; b; n; r; f; 2; 0.1; 100.; -2.5; 25e-1; 1e2; <integer>; (<number> + <number>); (<number> - <number>);
                    (<number> * <number>); (- <number>); abs(<number>); sign(<number>); round(<number>); floor(<number>);
                    ceil(<number>); trunc(<number>); coalesce(<number>, <number>); nullif(<number>, <number>);
                    greatest(<number>, <number>); least(<number>, <number>, <number>); CAST(<number> AS REAL);
                    CASE WHEN <boolean> THEN <number> ELSE <number> END; round(CAST(<number> AS DECIMAL(30, 3)), 1);
                    extract(<field> FROM <time>); date_part('<field>', <time>); extract(doy FROM <date>); mod(n, <integer>)""",
                    "integer",
                    """
                    i; b; id; 2; -1; 0; (<integer> + <integer>); (<integer> * <integer>); (<integer> / 2); (<integer> % 3);
                    (<integer> & <integer>); abs(<integer>); length(<text>); octet_length(<text>); strpos(<text>, <text>);
                    position(<text> IN <text>); ascii(<text>); (<date> - <date>); CAST(<number> AS BIGINT);
                    CAST(<boolean> AS INTEGER); cardinality(string_to_array(<text>, <text>)); coalesce(<integer>, <integer>)""",
                    "text",
                    """
                    s; s; 'a'; ','; 'B_%'; ''; CAST(NULL AS TEXT); (<text> || <text>); (s || <integer>); (s || <boolean>);
                    lower(<text>); upper(<text>); substring(<text> FROM <count>); substring(<text> FROM <count> FOR id);
                    left(<text>, <count>); right(<text>, <count>); trim(<text>); trim(LEADING <text> FROM <text>);
                    lpad(<text>, <count>, <text>); rpad(<text>, <count>); repeat(<text>, <count>); reverse(<text>);
                    replace(<text>, <text>, <text>); translate(<text>, <text>, <text>); split_part(<text>, <text>, id);
                    concat(<text>, <boolean>, <date>); concat_ws(<text>, <integer>, <text>); md5(<text>); CAST(<time> AS TEXT);
                    array_to_string(ARRAY[<boolean>, <boolean>], <text>); CAST(ARRAY[<text>, <text>] AS TEXT);
                    regexp_replace(<text>, 'a*', <text>, 'g'); CAST(<text> AS VARCHAR(2)); nullif(<text>, <text>)""",
                    "boolean",
                    """
                    p; true; (<number> = <number>); (<number> < <number>); (<text> >= <text>); (<time> > <date>);
                    (<number> IN (0.1, 2, 2.5)); (<number> NOT IN (<number>, <number>)); (<number> BETWEEN <number> AND <number>);
                    (<number> IS DISTINCT FROM <number>); (<text> LIKE <text>); (<text> ILIKE <text>); (<text> ~ '^a+');
                    starts_with(<text>, <text>); (NOT <boolean>); (<boolean> AND <boolean>); (<boolean> OR <boolean>);
                    (<boolean> IS NOT TRUE); (<boolean> IS UNKNOWN); (<number> ISNULL); (<text> NOTNULL)""",
                    "time",
                    """
                    ts; TIMESTAMP '2024-03-31 10:00:00.1234567'; (<time> + INTERVAL '1 month'); (<date> - INTERVAL '1 year 2 hours');
                    (<time> + <count> * INTERVAL '36 hours'); date_trunc('<unit>', <time>); coalesce(<time>, <date>);
                    (<time> - date_part('dow', <time>) * INTERVAL '1 day')""",
                    "date",
                    "d; DATE '2024-01-31'; (<date> + <count>); CAST(<time> AS DATE); make_date(2024, id, 28); greatest(<date>, <date>)",
                    "count",
                    "i; id; 2; -1; 0",
                    "unit",
                    "year; quarter; month; week; day; hour; minute; second");
    private static final String FIELDS = "<unit>; <unit>; <unit>; dow; isodow; doy; isoyear; epoch";

    private final Random random;

    ExpressionGenerator(long seed) {
        random = new Random(seed * 0x9e3779b97f4a7c15L);
    }

    String generateQuery() {
        return "SELECT " + expandNonterminal("root", 0) + ", id FROM t";
    }

    private String expandNonterminal(String name, int depth) {
        List<String> alternatives =
                List.of(PRODUCTIONS.getOrDefault(name, FIELDS).split(";\\s+", -1));
        List<String> terminals =
                alternatives.stream().filter(text -> !NONTERMINAL.matcher(text).find()).toList();
        boolean isLeaf = depth > 1 && (depth >= MAX_DEPTH || random.nextBoolean());
        List<String> choices = isLeaf && !terminals.isEmpty() ? terminals : alternatives;
        return NONTERMINAL
                .matcher(choices.get(random.nextInt(choices.size())))
                .replaceAll(
                        match ->
                                Matcher.quoteReplacement(
                                        expandNonterminal(match.group(1), depth + 1)));
    }
}
