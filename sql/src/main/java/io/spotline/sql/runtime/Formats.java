package io.spotline.sql.runtime;

import io.spotline.api.ColumnName;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts values of external types to text. */
public final class Formats {
    private static final int MIN_PLAIN_EXPONENT = -4;
    private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;
    private static final int MAX_PLAIN_REAL_EXPONENT = 5;

    private Formats() {}

    /** Lists and structs become JSON. */
    public static String formatValue(Object value) {
        // A switch on types is slow until the JIT compiler has inlined it.
        if (value instanceof String || value instanceof Long || value instanceof Integer) {
            return value.toString();
        }
        return switch (value) {
            case BigDecimal number -> number.toPlainString();
            case Double _, Float _ -> formatFloatingPoint((Number) value);
            case Instant time -> Dates.formatInstant(time);
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            case List<?> _, Record _ -> formatJson(value);
            default -> value.toString();
        };
    }

    /** Gives the text that PostgreSQL has for an element of an array, or an argument of concat. */
    static String formatElement(Object value) {
        return value instanceof Boolean isTrue ? (isTrue ? "t" : "f") : formatValue(value);
    }

    /** Returns PostgreSQL's notation, such as <code>{1,NULL,"a b"}</code>. */
    public static String formatArray(List<?> list) {
        StringJoiner array = new StringJoiner(",", "{", "}");
        for (Object item : list) {
            array.add(
                    switch (item) {
                        case null -> "NULL";
                        case List<?> inner -> formatArray(inner);
                        default -> quoteElement(formatElement(item));
                    });
        }
        return array.toString();
    }

    private static String quoteElement(String text) {
        boolean needsQuotes =
                text.isEmpty()
                        || text.equalsIgnoreCase("null")
                        || text.chars().anyMatch(code -> "{},\"\\ \t\n\r\f\013".indexOf(code) >= 0);
        return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : text;
    }

    private static String formatFloatingPoint(Number number) {
        if (!Double.isFinite(number.doubleValue())) {
            return number.toString();
        }
        BigDecimal value = new BigDecimal(number.toString()).stripTrailingZeros();
        int exponent = value.precision() - value.scale() - 1;
        return exponent >= MIN_PLAIN_EXPONENT
                        && exponent
                                <= (number instanceof Float
                                        ? MAX_PLAIN_REAL_EXPONENT
                                        : MAX_PLAIN_DOUBLE_EXPONENT)
                ? value.toPlainString()
                : "%se%+03d"
                        .formatted(value.movePointLeft(exponent).stripTrailingZeros(), exponent);
    }

    /**
     * Null is an empty field, and the empty string is quoted. So is a lone null, since readers skip
     * blank lines. A lone empty string differs from it by a CR, which makes its line end with CRLF.
     */
    public static String formatCsvRow(List<?> values, String separator) {
        StringBuilder row = new StringBuilder();
        for (int index = 0; index < values.size(); index++) {
            Object value = values.get(index);
            String text = value == null ? "" : formatValue(value);
            if (value != null && text.isEmpty() && values.size() == 1) {
                return "\"\"\r";
            }
            row.append(index == 0 ? "" : separator);
            if (text.isEmpty()
                    ? value != null || values.size() == 1
                    : needsQuotes(text, separator)) {
                row.append('"').append(text.replace("\"", "\"\"")).append('"');
            } else {
                row.append(text);
            }
        }
        return row.toString();
    }

    private static boolean needsQuotes(String text, String separator) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '"' || character == '\n' || character == '\r') {
                return true;
            }
        }
        return text.contains(separator);
    }

    public static String formatJsonArray(List<?> values) {
        return formatJson(values);
    }

    public static String formatJsonObject(List<?> names, List<?> values) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int index = 0; index < names.size(); index++) {
            object.add(formatJson(names.get(index)) + ":" + formatJson(values.get(index)));
        }
        return object.toString();
    }

    private static String formatJson(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case Boolean _, BigDecimal _ -> formatValue(value);
            case Number number when Double.isFinite(number.doubleValue()) -> formatValue(number);
            case List<?> list -> {
                StringJoiner array = new StringJoiner(",", "[", "]");
                list.forEach(item -> array.add(formatJson(item)));
                yield array.toString();
            }
            case Record struct ->
                    formatJsonObject(
                            List.of(struct.getClass().getRecordComponents()).stream()
                                    .map(Formats::getFieldName)
                                    .toList(),
                            Values.listFields(struct));
            default -> quoteJson(formatValue(value));
        };
    }

    private static String getFieldName(RecordComponent component) {
        return component.getAnnotation(ColumnName.class).value();
    }

    private static String quoteJson(String text) {
        StringBuilder result = new StringBuilder("\"");
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ') {
                result.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                result.append(character == '"' || character == '\\' ? "\\" : "").append(character);
            }
        }
        return result.append('"').toString();
    }
}
