package io.spotline.sql.parse;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Finds the words that are names for PostgreSQL, and that Calcite would take for keywords.
 *
 * @param tokens those of a whole script
 */
record Keywords(List<Token> tokens) {
    /** PostgreSQL reserves these too, except after AS and a period. */
    private static final Set<String> RESERVED_WORDS =
            splitWords(
                    """
            any case create cross default distinct except fetch from full grant group having in inner intersect into
            join lateral left limit natural null offset on order outer right select some table tablesample then union
            using when where window with""");

    private static final Set<String> UNUSED_WORDS =
            splitWords(
                    """
            call current_path cursor datetime define delete describe drop explain final friday insert json_scope measure
            merge monday new pattern running saturday set skip snapshot stream sunday system_user thursday tuesday
            unsigned update user uuid variant volatile wednesday date_trunc""");
    private static final Set<String> FUNCTION_WORDS =
            splitWords(
                    """
            date_part dateadd datediff datepart exists match_condition match_recognize ordinal rollup safe_cast
            safe_offset safe_ordinal try_cast unnest values""");
    private static final Set<String> OPERAND_PREFIXES =
            splitWords(
                    """
            select distinct all where having on as and or not case when then else like ilike from join
            with for . ( [ , + - * / % & = <> != < <= > >= || ~ ~* !~ !~* =>""");
    private static final Set<String> SET_OPERATORS = splitWords("union intersect except");
    private static final Set<String> OPERAND_STARTS =
            splitWords("row array case cast date timestamp");
    private static final Set<String> INTERVAL_UNITS =
            splitWords("year quarter month week day hour minute second millisecond microsecond");

    private static Set<String> splitWords(String text) {
        return Set.of(text.split("\\s+", -1));
    }

    /** Returns whether the token is a name that Calcite must get in quotes. */
    boolean needsQuotes(int index) {
        String word = getWord(index);
        String previous = getWord(index - 1);
        String next = getWord(index + 1);
        if (RESERVED_WORDS.contains(word)) {
            return previous.equals(".") || previous.equals("as");
        } else if (word.equals("values") && startsValueList(index)) {
            return false;
        } else if (FUNCTION_WORDS.contains(word)) {
            return !next.equals("(") || previous.equals("with");
        }
        return switch (word) {
            case "date" -> !next.equals("(") && !isString(index + 1);
            case "time", "timestamp" ->
                    !Set.of("(", "with", "without", "zone").contains(next) && !isString(index + 1);
            case "interval" ->
                    !isString(index + 1) && !next.equals("(") && !precedesCountAndUnit(index);
            case "range", "rows" -> !startsFrame(index) && !followsRowCount(index);
            case "row" ->
                    !next.equals("(") && !previous.equals("current") && !followsRowCount(index);
            case "current" -> !next.equals("row");
            case "grouping" -> !next.equals("(") && !next.equals("sets");
            case "partition" -> !next.equals("by");
            case "by" -> !Set.of("group", "order", "partition").contains(previous);
            case "next" -> !previous.equals("fetch");
            case "over" -> !previous.equals(")") && !previous.equals("nulls");
            case "unknown" -> !getWord(previous.equals("not") ? index - 2 : index - 1).equals("is");
            case "asof" -> !next.equals("join") && !next.equals("left");
            case "minus" ->
                    expectsName(index)
                            || !Set.of("select", "all", "distinct", "values", "(").contains(next);
            case "qualify" ->
                    expectsName(index)
                            || Set.of(".", ",", ")", ";", "from", "where", "on").contains(next);
            default -> UNUSED_WORDS.contains(word);
        };
    }

    boolean isReserved(int index) {
        return RESERVED_WORDS.contains(getWord(index));
    }

    /** Returns whether an operand or a name, rather than an operator, can be at {@code index}. */
    boolean expectsName(int index) {
        String previous = getWord(index - 1);
        return switch (previous) {
            case "by", "between", "qualify" -> !expectsName(index - 1);
            default -> OPERAND_PREFIXES.contains(previous);
        };
    }

    /**
     * Returns whether the token starts a query such as {@code VALUES 1, 2}, rather than an operand.
     */
    private boolean startsValueList(int index) {
        String previous = getWord(index - 1);
        String next = getWord(index + 1);
        String beforePrevious = getWord(index - 2);
        boolean isNeverOperand =
                SET_OPERATORS.contains(
                                Set.of("all", "distinct").contains(previous)
                                        ? beforePrevious
                                        : previous)
                        || (previous.equals("(")
                                && Set.of("from", "join", "as", "copy", "exists")
                                        .contains(beforePrevious));
        boolean precedesOperand =
                next.matches("(?s)(e?'|\\.?\\d|\\$).*|null|true|false")
                        || (previous.equals("(") && OPERAND_STARTS.contains(next));
        return precedesOperand
                || (isNeverOperand && (next.matches("[-+]") || OPERAND_STARTS.contains(next)));
    }

    private boolean startsFrame(int index) {
        boolean startsWindow =
                getWord(index - 1).equals("(") && Set.of("over", "as").contains(getWord(index - 2));
        return (startsWindow || !expectsName(index))
                && getWord(index + 1).matches("(?s)between|unbounded|current|interval|[(\\d'$].*");
    }

    private boolean followsRowCount(int index) {
        return getWord(index + 1).equals("only") || getWord(index - 2).equals("offset");
    }

    /** Matches {@code -1 DAY} or {@code t.n DAYS}. */
    private boolean precedesCountAndUnit(int index) {
        int end = index + (Set.of("-", "+").contains(getWord(index + 1)) ? 3 : 2);
        while (getWord(end).equals(".")) {
            end += 2;
        }
        return getWord(end - 1).matches("(?s)[\\p{L}\\d_'\"$].*")
                && !expectsName(end)
                && isIntervalUnit(end);
    }

    /** Calcite takes only a literal or a parameter there. */
    boolean expectsRowCount(int index) {
        return Set.of("limit", "offset").contains(getWord(index - 1))
                || getWord(index - 2).equals("fetch");
    }

    /** Matches the second word of {@code FETCH FIRST ROW}. */
    boolean omitsRowCount(int index) {
        return getWord(index - 1).equals("fetch") && getWord(index + 1).matches("rows?");
    }

    boolean isIntervalUnit(int index) {
        return INTERVAL_UNITS.contains(getWord(index).replaceFirst("s$", ""));
    }

    private boolean isString(int index) {
        return getWord(index).startsWith("'");
    }

    /** Returns a semicolon outside the script. */
    private String getWord(int index) {
        return index < 0 || index >= tokens.size()
                ? ";"
                : tokens.get(index).text().toLowerCase(Locale.ROOT);
    }
}
