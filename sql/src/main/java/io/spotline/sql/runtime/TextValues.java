package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the values of text files, both to infer a column's type and to read it. Unlike CAST, a
 * parser returns null for a text that its type would change, such as 007.
 */
public final class TextValues {
    private static final int MAX_DECIMAL_DIGIT_COUNT = 38;
    // A double holds every integer with these digits.
    private static final int EXACT_DOUBLE_DIGIT_COUNT = 15;
    private static final int DATE_LENGTH = "2024-12-31".length();
    private static final Pattern NUMBER =
            Pattern.compile(
                    "[-+]?(?:(?:(?:0|[1-9]\\d*+)(?:\\.\\d*+)?|\\.\\d++)(?:[eE][-+]?\\d{1,3})?|nan|NaN|NAN|(?i:inf|infinity))");
    private static final Pattern TIMESTAMP = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T].+)?");

    private static final Pattern NULL_MARKER = Pattern.compile("(?i)NA|#?N/A|NULL|\\\\N|\\.");

    private TextValues() {}

    /** Returns whether programs commonly write {@code text} for null. */
    public static boolean isNullMarker(String text) {
        return NULL_MARKER.matcher(text).matches();
    }

    /** Like {@link #stripText}, and returns null for a {@linkplain #isNullMarker null marker}. */
    public static @Nullable String removeNullMarker(String text) {
        String stripped = stripText(text);
        return stripped == null
                        || (!Character.isDigit(stripped.charAt(0)) && isNullMarker(stripped))
                ? null
                : stripped;
    }

    /** Returns {@code text} without surrounding white space, or null if nothing remains. */
    public static @Nullable String stripText(String text) {
        String stripped = text.strip();
        return stripped.isEmpty() ? null : stripped;
    }

    public static @Nullable Boolean parseBoolean(String text) {
        return text.equalsIgnoreCase("true")
                ? Boolean.TRUE
                : text.equalsIgnoreCase("false") ? Boolean.FALSE : null;
    }

    public static @Nullable Long parseLong(String text) {
        try {
            return countIntegerDigits(text) > 0 ? Long.valueOf(text) : null;
        } catch (NumberFormatException _) {
            return null;
        }
    }

    public static @Nullable BigDecimal parseWideInteger(String text) {
        int digitCount = countIntegerDigits(text);
        return digitCount > 0 && digitCount <= MAX_DECIMAL_DIGIT_COUNT
                ? new BigDecimal(text)
                : null;
    }

    /** Returns 0 unless {@code text} is an integer without leading zeros. */
    private static int countIntegerDigits(String text) {
        int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
        for (int index = start; index < text.length(); index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return 0;
            }
        }
        int digitCount = text.length() - start;
        return digitCount > 1 && text.charAt(start) == '0' ? 0 : digitCount;
    }

    /** Rounds a fraction to the nearest double, but never an integer. */
    public static @Nullable Double parseDouble(String text) {
        double plainValue = parsePlainDouble(text);
        if (!Double.isNaN(plainValue)) {
            return plainValue;
        } else if (!NUMBER.matcher(text).matches()) {
            return null;
        }
        try {
            double value = Doubles.parseText(text);
            boolean isRoundedInteger =
                    countIntegerDigits(text) > EXACT_DOUBLE_DIGIT_COUNT
                            && new BigDecimal(text).compareTo(new BigDecimal(value)) != 0
                            && new BigDecimal(text).compareTo(BigDecimal.valueOf(value)) != 0;
            return isRoundedInteger ? null : value;
        } catch (MalformedRecordException _) {
            return null;
        }
    }

    /**
     * Returns NaN unless {@code text} has few digits and no exponent, so that one division is
     * exact.
     */
    private static double parsePlainDouble(String text) {
        int start = text.startsWith("-") ? 1 : 0;
        int pointIndex = text.indexOf('.');
        int integerEnd = pointIndex < 0 ? text.length() : pointIndex;
        if (text.length() > EXACT_DOUBLE_DIGIT_COUNT
                || integerEnd == start
                || (integerEnd > start + 1 && text.charAt(start) == '0')) {
            return Double.NaN;
        }
        long digits = 0;
        long divisor = 1;
        for (int index = start; index < text.length(); index++) {
            int digit = text.charAt(index) - '0';
            if (digit >= 0 && digit <= 9) {
                digits = 10 * digits + digit;
                divisor *= index > integerEnd ? 10 : 1;
            } else if (index != pointIndex) {
                return Double.NaN;
            }
        }
        return (double) digits / (start == 0 ? divisor : -divisor);
    }

    public static @Nullable Integer parseDate(String text) {
        if (text.length() != DATE_LENGTH || text.charAt(4) != '-' || text.charAt(7) != '-') {
            return null;
        }
        for (int index = 0; index < DATE_LENGTH; index++) {
            if (index != 4
                    && index != 7
                    && (text.charAt(index) < '0' || text.charAt(index) > '9')) {
                return null;
            }
        }
        try {
            return Dates.createDate(
                    Integer.parseInt(text, 0, 4, 10),
                    Integer.parseInt(text, 5, 7, 10),
                    Integer.parseInt(text, 8, 10, 10));
        } catch (MalformedRecordException _) {
            return null;
        }
    }

    public static @Nullable Long parseTimestamp(String text) {
        if (!TIMESTAMP.matcher(text).matches()) {
            return null;
        }
        try {
            Instant time = Dates.parseInstant(text, /* appliesOffset= */ true);
            return time.truncatedTo(ChronoUnit.MICROS).equals(time)
                    ? Dates.fromInstant(time)
                    : null;
        } catch (MalformedRecordException _) {
            return null;
        }
    }

    /** Fails for {@code text}, with an {@code explanation} that follows it. */
    @SuppressWarnings("DoNotCallSuggester")
    public static Object rejectText(String text, String explanation) {
        throw new MalformedRecordException("the value '%.80s' %s".formatted(text, explanation));
    }
}
