package io.spotline.sql.table;

import io.spotline.api.MalformedRecordException;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Dates;
import java.util.regex.Pattern;

/** Infers the types of texts. What a type would change, such as 007, stays text. */
final class TextTypes {
    private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,17})");
    private static final Pattern NUMBER =
            Pattern.compile(
                    "-?((0|[1-9]\\d*)?\\.\\d+([eE][-+]?\\d{1,3})?|[1-9]\\d*[eE][-+]\\d{1,3})");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T].+)?");

    private TextTypes() {}

    /** Returns the type of a column that had {@code type}, or UNKNOWN, before {@code text}. */
    static Scalar widenType(Scalar type, String text) {
        Scalar other = type == Scalar.VARCHAR ? type : inferType(text);
        if (type == Scalar.UNKNOWN || type == other) {
            return other;
        } else if (type.isNumeric() && other.isNumeric()) {
            return Scalar.DOUBLE;
        }
        return isTime(type) && isTime(other) ? Scalar.TIMESTAMP : Scalar.VARCHAR;
    }

    private static boolean isTime(Scalar type) {
        return type == Scalar.DATE || type == Scalar.TIMESTAMP;
    }

    private static Scalar inferType(String text) {
        if (INTEGER.matcher(text).matches()) {
            return Scalar.BIGINT;
        } else if (NUMBER.matcher(text).matches() && Double.isFinite(Double.parseDouble(text))) {
            return Scalar.DOUBLE;
        } else if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Scalar.BOOLEAN;
        } else if (!DATE.matcher(text).matches()) {
            return Scalar.VARCHAR;
        }
        try {
            Dates.parseTimestamp(text);
            return text.length() == "2024-12-31".length() ? Scalar.DATE : Scalar.TIMESTAMP;
        } catch (MalformedRecordException _) {
            return Scalar.VARCHAR;
        }
    }
}
