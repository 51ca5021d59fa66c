package io.spotline.sql.bind;

import io.spotline.sql.parse.Token;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Parses a list of columns, such as {@code id BIGINT, hits STRUCT(name VARCHAR, x DOUBLE)[]}. */
final class SchemaParser {
    private static final String END = "the end";

    private final Deque<Token> tokens;

    private SchemaParser(String text) {
        tokens =
                new ArrayDeque<>(
                        Token.splitScript(
                                text, (_, message) -> new QueryException("in schema, " + message)));
        tokens.add(new Token(";", text.length()));
    }

    static List<SqlType.Struct.Field> parseSchema(String text) {
        SchemaParser parser = new SchemaParser(text);
        List<SqlType.Struct.Field> fields = parser.parseFields();
        parser.expectToken(_ -> parser.tokens.size() == 1, "a comma");
        return fields;
    }

    private List<SqlType.Struct.Field> parseFields() {
        List<SqlType.Struct.Field> fields = new ArrayList<>();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        do {
            String name = expectToken(Token::isName, "a column name").unquoteText();
            if (!names.add(name)) {
                throw new QueryException(
                        "the column \"%s\" occurs twice in schema".formatted(name));
            }
            fields.add(new SqlType.Struct.Field(name, parseType()));
        } while (acceptText(","));
        return fields;
    }

    private SqlType parseType() {
        String name = expectToken(Token::isName, "a type").text().toLowerCase(Locale.ROOT);
        SqlType type =
                switch (name) {
                    case "struct" -> {
                        expectText("(");
                        SqlType struct = new SqlType.Struct(parseFields());
                        expectText(")");
                        yield struct;
                    }
                    case "blob" -> SqlType.Scalar.BLOB;
                    case "decimal" -> {
                        expectText("(");
                        int precision = parseNumber();
                        int scale = acceptText(",") ? parseNumber() : 0;
                        expectText(")");
                        yield getScalarType(name, precision, scale);
                    }
                    default -> getScalarType(name.equals("int") ? "integer" : name, -1, 0);
                };
        while (acceptText("[")) {
            expectText("]");
            type = new SqlType.ListType(type);
        }
        return type;
    }

    private static SqlType getScalarType(String name, int precision, int scale) {
        SqlType type =
                TypeNames.castValue(
                                new Column("text", SqlType.Scalar.VARCHAR), name, precision, scale)
                        .type();
        if (type == SqlType.Scalar.INTERVAL) {
            throw new QueryException("an interval cannot be a column of schema");
        }
        return type;
    }

    private int parseNumber() {
        return Integer.parseInt(
                expectToken(token -> token.text().matches("\\d{1,2}"), "a number below 100")
                        .text());
    }

    private boolean acceptText(String text) {
        return tokens.element().matchesText(text) && tokens.remove() != null;
    }

    private void expectText(String text) {
        expectToken(token -> token.matchesText(text), text);
    }

    private Token expectToken(Predicate<Token> isExpected, String description) {
        if (!isExpected.test(tokens.element())) {
            throw new QueryException(
                    "syntax error in schema at %.80s; expected %s"
                            .formatted(
                                    tokens.size() == 1 ? END : tokens.element().text(),
                                    description));
        }
        return tokens.remove();
    }
}
