package io.spotline.sql.function;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.TextValues;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Infers the types of texts, and converts them, with the same parsers. */
public final class TextTypes {
    private record Parser(
            SqlType type, String methodName, Function<String, @Nullable Object> method) {}

    private static final SqlType WIDE_INTEGER = new Decimal(Decimal.MAX_PRECISION, 0);
    // Of the types of one kind, the narrower one is first.
    private static final List<Parser> PARSERS =
            List.of(
                    new Parser(Scalar.BIGINT, "parseLong", TextValues::parseLong),
                    new Parser(WIDE_INTEGER, "parseWideInteger", TextValues::parseWideInteger),
                    new Parser(Scalar.DOUBLE, "parseDouble", TextValues::parseDouble),
                    new Parser(Scalar.BOOLEAN, "parseBoolean", TextValues::parseBoolean),
                    new Parser(Scalar.DATE, "parseDate", TextValues::parseDate),
                    new Parser(Scalar.TIMESTAMP, "parseTimestamp", TextValues::parseTimestamp));

    private TextTypes() {}

    /** Returns the type of a column that had {@code type}, or UNKNOWN, before {@code text}. */
    public static SqlType widenType(SqlType type, String text) {
        SqlType other = type == Scalar.VARCHAR ? type : inferType(text);
        if (type == Scalar.UNKNOWN || type.equals(other)) {
            return other;
        } else if (type.isNumeric() && other.isNumeric()) {
            return type.isIntegral() && other.isIntegral() ? WIDE_INTEGER : Scalar.DOUBLE;
        }
        return isTime(type) && isTime(other) ? Scalar.TIMESTAMP : Scalar.VARCHAR;
    }

    private static boolean isTime(SqlType type) {
        return type == Scalar.DATE || type == Scalar.TIMESTAMP;
    }

    private static SqlType inferType(String text) {
        for (Parser parser : PARSERS) {
            if (parser.method.apply(text) != null) {
                return parser.type;
            }
        }
        return Scalar.VARCHAR;
    }

    /**
     * Converts {@code text} to an inferred {@code type}, or fails with {@code advice}. A blank text
     * is null unless the type is VARCHAR or UNKNOWN. The latter gives text, but no number, which
     * would sort wrongly.
     */
    public static Expression convertText(
            Expression text, SqlType type, String columnName, String advice) {
        Expression stripped = Call.create(TextValues.class, "stripText", Scalar.VARCHAR, text);
        if (type == Scalar.VARCHAR) {
            return text;
        } else if (type == Scalar.UNKNOWN) {
            return Operation.createCase(
                    Operation.createIsNull(
                            Call.create(TextValues.class, "parseDouble", Scalar.DOUBLE, stripped)),
                    text,
                    rejectText(
                            text,
                            Scalar.VARCHAR,
                            "is a number, but the column \"%s\" is text because its sampled values are null; %s"
                                    .formatted(columnName, advice)));
        }
        Parser parser =
                PARSERS.stream().filter(other -> other.type.equals(type)).findFirst().orElseThrow();
        return Operation.createCoalesce(
                Call.create(TextValues.class, parser.methodName, type, stripped),
                rejectText(
                        stripped,
                        type,
                        "of the column \"%s\" is not exactly a %s, the type of the sampled values; %s"
                                .formatted(columnName, type, advice)));
    }

    /** Returns an expression of {@code type} that fails unless {@code text} is null. */
    public static Expression rejectText(Expression text, SqlType type, String explanation) {
        return Call.create(
                TextValues.class, "rejectText", type, text, Literal.createText(explanation));
    }
}
