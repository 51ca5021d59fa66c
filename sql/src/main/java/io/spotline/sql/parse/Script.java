package io.spotline.sql.parse;

import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType.Decimal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * The statements of a script, with the positions of their nodes. Calcite gets each query with some
 * of PostgreSQL's forms respelled:
 *
 * <ul>
 *   <li>{@code x::type} as {@code x[CAST($cast AS type)]}, because Babel would cast all of {@code a
 *       + b::int};
 *   <li>{@code INTERVAL '1 day'}, {@code DATE $day}, {@code 100.} and {@code 1e5} as casts;
 *   <li>{@code ISNULL} and {@code NOTNULL} with {@code IS};
 *   <li>{@code FETCH FIRST ROW} with its count;
 *   <li>{@code WHERE} without {@code FROM} with a table of one row;
 *   <li>the names that are {@link Keywords} in quotes;
 *   <li>{@code &} as {@code <<}, which has its precedence below {@code +};
 *   <li>{@code $name} as {@code ?}.
 * </ul>
 */
public final class Script {
    /** The operand of the cast that stands for {@code ::}. */
    public static final String CAST_MARKER = "$cast";

    private static final Pattern LINE_END = Pattern.compile("\\r\\n?|\\n");
    // Calcite would take 100. for an integer, and 1e5 for a DOUBLE.
    private static final Pattern DECIMAL_SPELLING =
            Pattern.compile("\\d+\\.|\\.?\\d[\\d.]*e[-+]?\\d{1,3}");
    private static final Set<String> TYPE_SUFFIXES = Set.of("precision", "varying");
    private static final SqlParser.Config CONFIG =
            SqlParser.config()
                    .withParserFactory(SqlBabelParserImpl.FACTORY)
                    .withUnquotedCasing(Casing.UNCHANGED)
                    .withIdentifierMaxLength(1000)
                    .withConformance(SqlConformanceEnum.BABEL);

    private final String text;
    private final String errorPrefix;
    private final List<Token> tokens;
    private final Keywords keywords;
    private final List<Statement> statements = new ArrayList<>();
    // Each token that Calcite gets starts a line, counted over the whole script.
    private final TreeMap<Integer, Token> tokensByLine = new TreeMap<>();
    private final TreeMap<Integer, Integer> depthsByLine = new TreeMap<>();
    private int lineCount;
    private int tokenIndex;

    /** Throws {@link SqlException} for a syntax error. Errors start with {@code errorPrefix}. */
    public Script(String text, String errorPrefix) {
        this.text = text;
        this.errorPrefix = errorPrefix;
        tokens = Token.splitScript(text, this::createError);
        tokens.add(new Token(";", text.stripTrailing().length()));
        keywords = new Keywords(tokens);
        while (tokenIndex < tokens.size()) {
            if (!acceptText(";")) {
                statements.add(parseStatement());
                expectText(";");
            }
        }
    }

    public List<Statement> getStatements() {
        return statements;
    }

    /** Returns the name, without its {@code $}, of the parameter that {@code node} stands for. */
    public String getParameterName(SqlNode node) {
        return findToken(node.getParserPosition()).text().substring(1);
    }

    /** Returns the number of parentheses around the operator between two operands. */
    public int findOperatorDepth(SqlNode left, SqlNode right) {
        int firstLine = left.getParserPosition().getLineNum();
        int lastLine = Math.max(firstLine, right.getParserPosition().getLineNum());
        return depthsByLine.subMap(firstLine, true, lastLine, true).values().stream()
                .min(Integer::compare)
                .orElse(0);
    }

    public SqlException createError(SqlNode node, String message) {
        return createError(findToken(node.getParserPosition()).offset(), message);
    }

    private Token findToken(SqlParserPos position) {
        return Objects.requireNonNullElse(
                        tokensByLine.floorEntry(position.getLineNum()), tokensByLine.firstEntry())
                .getValue();
    }

    private SqlException createError(int offset, String message) {
        List<MatchResult> lineEnds = LINE_END.matcher(text).region(0, offset).results().toList();
        int lineStart = lineEnds.isEmpty() ? 0 : lineEnds.getLast().end();
        return new SqlException(
                "%sline %d, column %d: %s"
                        .formatted(
                                errorPrefix,
                                lineEnds.size() + 1,
                                text.codePointCount(lineStart, offset) + 1,
                                message));
    }

    private Statement parseStatement() {
        if (acceptText("create")) {
            boolean replaces = acceptText("or");
            if (replaces) {
                expectText("replace");
            }
            if (!acceptText("temporary")) {
                acceptText("temp");
            }
            expectText("view");
            String name = expectToken(Token::isName, "a name").unquoteText();
            List<String> columnNames = new ArrayList<>();
            parseOptionalList(
                    () -> columnNames.add(expectToken(Token::isName, "a name").unquoteText()));
            expectText("as");
            return new Statement.CreateView(name, columnNames, replaces, parseQuery(false));
        } else if (acceptText("copy")) {
            return parseCopy();
        }
        return new Statement.Select(parseQuery(false));
    }

    private Statement parseCopy() {
        expectText("(");
        SqlNode query = parseQuery(true);
        expectText(")");
        expectText("to");
        String outputName = expectToken(Token::isString, "a quoted output name").unquoteText();
        Map<String, String> options = new LinkedHashMap<>();
        acceptText("with");
        parseOptionalList(
                () -> {
                    Token name = expectToken(Token::isName, "an option");
                    boolean hasValue =
                            !peekToken().matchesText(",") && !peekToken().matchesText(")");
                    String value =
                            hasValue
                                    ? expectToken(
                                                    token -> token.isName() || token.isString(),
                                                    "a value")
                                            .unquoteText()
                                    : "true";
                    if (options.put(name.text().toLowerCase(Locale.ROOT), value) != null) {
                        throw createError(
                                name.offset(), "the option " + name.text() + " is repeated");
                    }
                });
        return new Statement.Copy(query, outputName, options);
    }

    private void parseOptionalList(Runnable parseItem) {
        if (acceptText("(")) {
            do {
                parseItem.run();
            } while (acceptText(","));
            expectText(")");
        }
    }

    /** Parses up to a semicolon or, if {@code isParenthesized}, an unmatched parenthesis. */
    private SqlNode parseQuery(boolean isParenthesized) {
        StringBuilder query = new StringBuilder("\n".repeat(lineCount));
        int startOffset = peekToken().offset();
        int castDepth = -1;
        Set<Integer> depthsWithoutFrom = new HashSet<>();
        for (int depth = 0;
                !peekToken().matchesText(";")
                        && !(isParenthesized && depth == 0 && peekToken().matchesText(")")); ) {
            String spelling = respellToken();
            Token token = tokens.get(tokenIndex - 1);
            // The first word names the kind of the statement.
            if (token.offset() != startOffset && keywords.needsQuotes(tokenIndex - 1)) {
                spelling = '"' + spelling + '"';
            }
            depth += token.matchesText("(") ? 1 : token.matchesText(")") ? -1 : 0;
            if (spelling.equalsIgnoreCase("select")) {
                depthsWithoutFrom.add(depth);
            } else if (spelling.equalsIgnoreCase("where") && depthsWithoutFrom.remove(depth)) {
                spelling = "FROM (VALUES (0)) AS \"$row\"(\"$row\") WHERE";
            } else if (token.matchesText("(")
                    || (spelling.equalsIgnoreCase("from")
                            && !tokens.get(Math.max(0, tokenIndex - 2)).matchesText("distinct"))) {
                depthsWithoutFrom.remove(depth);
            }
            if (token.matchesText("::")) {
                spelling = "[CAST(" + CAST_MARKER + " AS";
                castDepth = depth;
            } else if (castDepth == depth
                    && !peekToken().matchesText("(")
                    && !TYPE_SUFFIXES.contains(peekToken().text().toLowerCase(Locale.ROOT))) {
                spelling += ")]";
                castDepth = -1;
            }
            tokensByLine.put(lineCount + 1, token);
            depthsByLine.put(lineCount + 1, depth);
            lineCount += 1 + (int) LINE_END.matcher(spelling).results().count();
            query.append(spelling).append('\n');
        }
        if (query.toString().isBlank()) {
            throw createSyntaxError(peekToken(), "a query");
        }
        try {
            return SqlParser.create(query.toString(), CONFIG).parseStmt();
        } catch (SqlParseException exception) {
            if (exception.getCause() instanceof StackOverflowError) {
                throw createError(startOffset, QueryException.NESTING_MESSAGE);
            }
            String cause = String.valueOf(exception.getMessage()).lines().findFirst().orElse("");
            Token token =
                    findToken(Objects.requireNonNullElse(exception.getPos(), SqlParserPos.ZERO));
            if (cause.startsWith("Encountered \"<EOF>\"")) {
                throw createError(peekToken().offset(), "the query is incomplete");
            }
            boolean isGeneric = cause.contains(" at line ");
            throw createError(
                    token.offset(),
                    "syntax error near %.80s%s"
                            .formatted(
                                    token.text(), isGeneric ? suggestQuotes(token) : ": " + cause));
        }
    }

    /** Consumes one token or a typed literal, and returns its spelling for Calcite. */
    private String respellToken() {
        Token token = tokens.get(tokenIndex++);
        String word = token.text().toLowerCase(Locale.ROOT);
        boolean precedesParameter = peekToken().text().startsWith("$");
        boolean isTypedLiteral =
                word.equals("interval")
                        ? (precedesParameter && !keywords.isIntervalUnit(tokenIndex + 1))
                                || (peekToken().isString()
                                        && peekToken().text().matches("(?s).*[A-Za-z].*"))
                        : precedesParameter && (word.equals("date") || word.equals("timestamp"));
        if (isTypedLiteral) {
            return "CAST(%s AS \"%s\")".formatted(respellToken(), word);
        } else if (word.startsWith("$")) {
            // Calcite takes the count of an interval in parentheses.
            return tokenIndex > 1 && tokens.get(tokenIndex - 2).matchesText("interval")
                    ? "(?)"
                    : "?";
        } else if (DECIMAL_SPELLING.matcher(word).matches()) {
            BigDecimal number = new BigDecimal(word);
            boolean fitsDecimal =
                    Math.max(number.precision(), number.precision() - number.scale())
                                    <= Decimal.MAX_PRECISION
                            && number.scale() <= Decimal.MAX_PRECISION;
            String template =
                    keywords.expectsRowCount(tokenIndex - 1) ? "%s" : "CAST(%s AS DECIMAL)";
            return fitsDecimal ? template.formatted(number.toPlainString()) : word;
        }
        return switch (word) {
            case "?" -> throw createError(token.offset(), "write a parameter as $name");
            case "&" -> "<<";
            case "first", "next" ->
                    keywords.omitsRowCount(tokenIndex - 1) ? word + " 1" : token.text();
            case "isnull", "notnull" ->
                    keywords.expectsName(tokenIndex - 1)
                            ? token.text()
                            : word.equals("isnull") ? "IS NULL" : "IS NOT NULL";
            default -> token.text();
        };
    }

    /** Calcite reports either an unexpected keyword or the token before it. */
    private String suggestQuotes(Token token) {
        int index = tokens.indexOf(token);
        return IntStream.of(index, index + 1)
                .filter(other -> keywords.isReserved(other) && keywords.expectsName(other))
                .mapToObj(
                        other ->
                                "; if %1$s is a name, write \"%1$s\""
                                        .formatted(tokens.get(other).text()))
                .findFirst()
                .orElse("");
    }

    private Token peekToken() {
        return tokens.get(tokenIndex);
    }

    private boolean acceptText(String expected) {
        boolean matches = peekToken().matchesText(expected);
        tokenIndex += matches ? 1 : 0;
        return matches;
    }

    private void expectText(String expected) {
        expectToken(token -> token.matchesText(expected), expected.toUpperCase(Locale.ROOT));
    }

    private Token expectToken(Predicate<Token> isExpected, String description) {
        if (!isExpected.test(peekToken())) {
            throw createSyntaxError(peekToken(), description);
        }
        return tokens.get(tokenIndex++);
    }

    private SqlException createSyntaxError(Token token, String expected) {
        return createError(
                token.offset(),
                "syntax error at %.80s; expected %s".formatted(token.text(), expected));
    }
}
