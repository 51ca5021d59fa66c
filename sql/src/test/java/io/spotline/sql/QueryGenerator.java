package io.spotline.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Generates queries on {@link SmallTables} whose rows are defined. Only an overflow in a result
 * column can fail them, because the engines evaluate other expressions for different rows.
 */
final class QueryGenerator {
    private static final List<String> LARGE_INTEGERS =
            List.of(
                    "46341",
                    "2147483643",
                    "(-2147483647 - 1)",
                    "2305843009",
                    "9223372036854775803",
                    "(-9223372036854775807 - 1)");

    private final Random random;
    private int aliasCount;

    QueryGenerator(long seed) {
        random = new Random(seed);
    }

    String generateQuery() {
        List<String> tables = new ArrayList<>();
        String from = generateFrom(tables, 2) + " WHERE " + generateCondition(tables, 3);
        String first = generateNumber(tables, 3);
        String second = generateNumber(tables, 1);
        String table = chooseItem(tables);
        return chooseText(
                () ->
                        "SELECT %s, %s, %s FROM %s"
                                .formatted(
                                        first,
                                        generateCondition(tables, 3),
                                        generateText(tables),
                                        from),
                () -> "SELECT DISTINCT %s, %s FROM %s".formatted(first, generateText(tables), from),
                () ->
                        "SELECT %s.a, %1$s.s, %s, %s FROM %s GROUP BY %s(%1$s.a, %1$s.s)"
                                .formatted(
                                        table,
                                        generateAggregate(first),
                                        generateAggregate(second),
                                        from,
                                        chooseItem(List.of("", "ROLLUP ", "CUBE "))),
                () ->
                        "SELECT %s, %s FROM %s"
                                .formatted(
                                        generateAggregate(first), generateAggregate(second), from),
                () ->
                        "SELECT %s.id, %s(%s) OVER (PARTITION BY %1$s.c ORDER BY %s %s), rank() OVER (ORDER BY %s) FROM %s"
                                .formatted(
                                        table,
                                        chooseItem(List.of("sum", "count", "min")),
                                        first,
                                        generateColumn(tables),
                                        chooseItem(List.of("", "DESC", "NULLS FIRST")),
                                        generateColumn(tables),
                                        from),
                () ->
                        "SELECT %s FROM %s %s %s SELECT a FROM t1"
                                .formatted(
                                        first,
                                        from,
                                        chooseItem(List.of("UNION", "EXCEPT", "INTERSECT")),
                                        chooseItem(List.of("", "ALL"))));
    }

    /** About half of these overflow. Sums never do, however large their values are. */
    String generateQueryNearOverflow() {
        List<String> tables = new ArrayList<>();
        String from = generateFrom(tables, 1) + " WHERE " + generateCondition(tables, 2);
        String value = generateLargeInteger(tables, 2);
        return chooseText(
                () -> "SELECT %s FROM %s".formatted(value, from),
                () -> "SELECT sum(%s), max(%1$s) FROM %s".formatted(value, from),
                () ->
                        "SELECT %s.c, sum(%s), sum(%s::DECIMAL(19, 0) * %1$s.d) FROM %s GROUP BY 1"
                                .formatted(
                                        chooseItem(tables),
                                        value,
                                        generateLargeInteger(tables, 0),
                                        from));
    }

    private String generateLargeInteger(List<String> tables, int depth) {
        if (depth == 0) {
            return chooseText(
                    () -> chooseItem(tables) + chooseItem(List.of(".a", ".b", ".c")),
                    () ->
                            "coalesce(%s.a, %s)"
                                    .formatted(chooseItem(tables), chooseItem(LARGE_INTEGERS)));
        }
        // An operand that can be null would decide whether the other one is evaluated.
        String left = generateLargeInteger(tables, random.nextInt(depth));
        return chooseText(
                () ->
                        "(%s %s coalesce(%s, 1))"
                                .formatted(
                                        left,
                                        chooseItem(List.of("+", "-", "*")),
                                        generateLargeInteger(tables, 0)),
                () ->
                        "(%s %s %s)"
                                .formatted(
                                        left,
                                        chooseItem(List.of("+", "-", "*")),
                                        chooseItem(LARGE_INTEGERS)),
                () -> "%s(%s)".formatted(chooseItem(List.of("abs", "-")), left),
                () -> left + "::INTEGER");
    }

    private String generateFrom(List<String> tables, int maxJoinCount) {
        StringBuilder from = new StringBuilder(addTable(tables));
        for (int count = random.nextInt(maxJoinCount + 1); count > 0; count--) {
            List<String> left = List.copyOf(tables);
            from.append(chooseItem(List.of(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ")))
                    .append(addTable(tables));
            List<String> right = List.of(tables.getLast());
            from.append(
                    " ON %s %s %s"
                            .formatted(
                                    generateColumn(left),
                                    chooseItem(List.of("=", "=", "=", "<", "IS NOT DISTINCT FROM")),
                                    generateColumn(right)));
            if (random.nextBoolean()) {
                from.append(" AND ").append(generateCondition(tables, 1));
            }
        }
        return from.toString();
    }

    private String addTable(List<String> tables) {
        tables.add("x" + aliasCount++);
        String name = chooseItem(List.of("t0", "t1", "t1", "t2", "t2", "t3", "t3", "t3"));
        return chooseItem(
                                List.of(
                                        "%s",
                                        "%s",
                                        "(SELECT id, coalesce(a, 1) AS a, b, 2 AS c, d, f, s FROM %s WHERE c > 0)"))
                        .formatted(name)
                + " "
                + tables.getLast();
    }

    /** Subqueries occur only from depth 2. */
    private String generateCondition(List<String> tables, int depth) {
        String operator = chooseItem(List.of("=", "<>", "<", "<=", ">", ">="));
        return "("
                + switch (random.nextInt(depth < 1 ? 4 : depth < 2 ? 7 : 11)) {
                    case 0, 1 ->
                            generateNumber(tables, depth - 1)
                                    + operator
                                    + " "
                                    + generateColumn(tables);
                    case 2 ->
                            generateColumn(tables)
                                    + chooseItem(
                                            List.of(
                                                    " IS NULL",
                                                    " IS NOT NULL",
                                                    " IN (1, 2)",
                                                    " NOT IN (0, 5)",
                                                    " BETWEEN 0 AND 2",
                                                    " > 0"));
                    case 3 -> generateText(tables) + operator + generateText(tables);
                    case 4 ->
                            generateCondition(tables, depth - 1)
                                    + " AND "
                                    + generateCondition(tables, depth - 1);
                    case 5 ->
                            generateCondition(tables, depth - 1)
                                    + " OR "
                                    + generateCondition(tables, depth - 1);
                    case 6 -> "NOT " + generateCondition(tables, depth - 1);
                    case 7, 8 ->
                            chooseItem(List.of("", "NOT "))
                                    + "EXISTS "
                                    + generateSubquery(tables, depth, false);
                    case 9 ->
                            generateColumn(tables)
                                    + chooseItem(List.of(" IN ", " NOT IN "))
                                    + generateSubquery(tables, depth, false);
                    default ->
                            generateColumn(tables)
                                    + operator
                                    + chooseItem(List.of(" ANY ", " ALL "))
                                    + generateSubquery(tables, depth, false);
                }
                + ")";
    }

    private String generateNumber(List<String> tables, int depth) {
        return switch (random.nextInt(depth < 1 ? 3 : depth < 2 ? 7 : 10)) {
            case 0, 1 -> generateColumn(tables);
            case 2 -> chooseItem(List.of("0", "1", "2", "0.5", "NULL::INTEGER"));
            case 3 ->
                    "(%s %s %s)"
                            .formatted(
                                    generateNumber(tables, depth - 1),
                                    chooseItem(List.of("+", "-")),
                                    generateNumber(tables, depth - 1));
            case 4 ->
                    "(%1$s.c * %2$s.b / nullif(%1$s.a, 0))"
                            .formatted(chooseItem(tables), chooseItem(tables));
            case 5 ->
                    "%s(%s, %s)"
                            .formatted(
                                    chooseItem(List.of("coalesce", "nullif", "greatest")),
                                    generateNumber(tables, depth - 1),
                                    generateColumn(tables));
            case 6 ->
                    "CASE WHEN %s THEN %s ELSE %s END"
                            .formatted(
                                    generateCondition(tables, depth - 1),
                                    generateNumber(tables, depth - 1),
                                    generateColumn(tables));
            default -> generateSubquery(tables, depth, true);
        };
    }

    private String generateSubquery(List<String> outerTables, int depth, boolean isScalar) {
        List<String> inner = new ArrayList<>();
        String from = generateFrom(inner, random.nextInt(4) == 0 ? 1 : 0);
        List<String> visible = new ArrayList<>(outerTables);
        visible.addAll(inner);
        visible.addAll(inner);
        String correlation =
                chooseText(
                        () -> "true",
                        () -> generateColumn(inner) + " = " + generateColumn(outerTables),
                        () -> generateColumn(inner) + " < " + generateColumn(outerTables));
        String rest =
                " FROM %s WHERE %s AND %s"
                        .formatted(
                                from,
                                correlation,
                                random.nextBoolean()
                                        ? "true"
                                        : generateCondition(visible, depth - 1));
        String value = generateColumn(inner);
        return "(SELECT "
                + chooseText(
                        () -> generateAggregate(value) + rest,
                        () -> generateAggregate(value) + rest + " HAVING count(*) <> 1",
                        () -> value + rest + " ORDER BY 1 DESC LIMIT " + (isScalar ? 1 : 3),
                        () ->
                                isScalar
                                        ? generateAggregate(value)
                                                + " + "
                                                + generateColumn(outerTables)
                                                + rest
                                        : value + rest,
                        () ->
                                isScalar
                                        ? "count(*)" + rest
                                        : generateAggregate(value)
                                                + rest
                                                + " GROUP BY "
                                                + inner.getFirst()
                                                + ".s")
                + ")";
    }

    private String generateAggregate(String value) {
        return chooseItem(
                        List.of(
                                "count(%s)",
                                "count(DISTINCT %s)",
                                "sum(%s)",
                                "sum(DISTINCT %s)",
                                "min(%s)",
                                "max(%s)"))
                .formatted(value);
    }

    private String generateColumn(List<String> tables) {
        return chooseItem(tables) + "." + chooseItem(List.of("a", "a", "b", "c", "c", "d"));
    }

    private String generateText(List<String> tables) {
        return chooseItem(List.of("%s.s", "left(%s.s, 1)", "coalesce(%s.s, 'a')"))
                .formatted(chooseItem(tables));
    }

    @SafeVarargs
    private String chooseText(Supplier<String>... generators) {
        return generators[random.nextInt(generators.length)].get();
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
