package io.spotline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;

/**
 * The fields of the current row of a table. Indexes start at 0; error messages count columns from
 * 1. A field that cannot be parsed causes a {@link MalformedRecordException}.
 */
public abstract class Fields {
    public abstract boolean isNull(int index);

    public abstract String decodeString(int index);

    /** Returns an exception that names the position of the row and {@code cause}. */
    protected abstract MalformedRecordException createRowException(String cause);

    public byte[] copyBytes(int index) {
        return decodeString(index).getBytes(UTF_8);
    }

    /** Parses a decimal integer between {@code min} and {@code max} inclusive. */
    public long parseInteger(int index, long min, long max) {
        long value;
        try {
            value = Long.parseLong(decodeString(index).strip());
        } catch (NumberFormatException exception) {
            throw createException(index, "an integer");
        }
        if (value < min || value > max) {
            throw createException(index, "an integer from " + min + " to " + max);
        }
        return value;
    }

    /**
     * Parses a number with a decimal point and an optional exponent, or {@code NaN}, {@code Inf} or
     * {@code Infinity} in any case.
     */
    public double parseDouble(int index) {
        String text = decodeString(index).strip();
        double value;
        try {
            value = Double.parseDouble(text);
        } catch (NumberFormatException exception) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "nan", "+nan", "-nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw createException(index, "a number such as -1234.5");
            };
        }
        // Double.parseDouble also accepts Java's type suffixes, as in "5d".
        if ("dDfF".indexOf(text.charAt(text.length() - 1)) >= 0) {
            throw createException(index, "a number without a suffix");
        }
        if (Double.isInfinite(value) && !text.endsWith("Infinity")) {
            throw createException(index, "a number in the range of double");
        }
        return value;
    }

    /** Returns an exception that names the row, the column, its value and {@code expected}. */
    public MalformedRecordException createException(int index, String expected) {
        return createRowException(
                "column %d is \"%.80s\", expected %s"
                        .formatted(index + 1, decodeString(index), expected));
    }
}
