package io.spotline.format.source;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.Fields;
import io.spotline.api.MalformedRecordException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;

/**
 * Converts one field to a value. {@link RowParser} finds these methods by the value type's name.
 */
public final class FieldParsers {
    private FieldParsers() {}

    /**
     * Converts a {@code text} that is no field of a row to {@code javaType}, which is not {@link
     * Instant}.
     *
     * @throws MalformedRecordException unless {@code text} is exactly a value of that type
     */
    public static Object parseText(String text, Class<?> javaType) {
        Class<?> type = methodType(javaType).unwrap().returnType();
        Fields field =
                new Fields() {
                    @Override
                    public boolean isNull(int index) {
                        return false;
                    }

                    @Override
                    public String decodeString(int index) {
                        return text;
                    }

                    @Override
                    protected MalformedRecordException createRowException(String cause) {
                        return new MalformedRecordException(
                                "\"%.80s\" is not a value of %s"
                                        .formatted(text, type.getSimpleName()));
                    }
                };
        if (type.isEnum() && text.equals(text.strip())) {
            return parseEnum((Enum<?>[]) type.getEnumConstants(), field, 0);
        }
        return switch (type.getName()) {
            case "java.lang.String" -> text;
            case "long" -> parseLong(field, 0);
            case "int" -> parseInt(field, 0);
            case "short" -> parseShort(field, 0);
            case "byte" -> parseByte(field, 0);
            case "double" -> parseDouble(field, 0);
            case "float" -> parseFloat(field, 0);
            case "boolean" -> parseBoolean(field, 0);
            case "char" -> parseChar(field, 0);
            case "java.math.BigDecimal" -> parseBigDecimal(field, 0);
            case "java.time.LocalDate" -> parseLocalDate(field, 0);
            default -> throw field.createException(0, type.getSimpleName());
        };
    }

    static boolean isNull(Fields fields, int index) {
        return fields.isNull(index);
    }

    static long parseLong(Fields fields, int index) {
        return fields.parseInteger(index, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    static int parseInt(Fields fields, int index) {
        return (int) fields.parseInteger(index, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    static short parseShort(Fields fields, int index) {
        return (short) fields.parseInteger(index, Short.MIN_VALUE, Short.MAX_VALUE);
    }

    static byte parseByte(Fields fields, int index) {
        return (byte) fields.parseInteger(index, Byte.MIN_VALUE, Byte.MAX_VALUE);
    }

    static double parseDouble(Fields fields, int index) {
        return fields.parseDouble(index);
    }

    static float parseFloat(Fields fields, int index) {
        double value = fields.parseDouble(index);
        if (!Double.isFinite(value)) {
            return (float) value;
        }
        // Narrowing the double would round twice.
        float narrowValue = Float.parseFloat(fields.decodeString(index).strip());
        if (Float.isInfinite(narrowValue)) {
            throw fields.createException(index, "a number in the range of float; use double");
        }
        return narrowValue;
    }

    static boolean parseBoolean(Fields fields, int index) {
        String text = fields.decodeString(index).strip();
        boolean isTrue = text.equalsIgnoreCase("true");
        if (!isTrue && !text.equalsIgnoreCase("false")) {
            throw fields.createException(index, "true or false");
        }
        return isTrue;
    }

    static char parseChar(Fields fields, int index) {
        String text = fields.decodeString(index);
        if (text.length() != 1) {
            throw fields.createException(index, "one character");
        }
        return text.charAt(0);
    }

    static String parseString(Fields fields, int index) {
        return fields.decodeString(index);
    }

    static BigDecimal parseBigDecimal(Fields fields, int index) {
        try {
            return new BigDecimal(fields.decodeString(index).strip());
        } catch (NumberFormatException _) {
            throw fields.createException(index, "a number such as -1234.5");
        }
    }

    static LocalDate parseLocalDate(Fields fields, int index) {
        String text = fields.decodeString(index).strip();
        try {
            // LocalDate.parse takes longer than all other columns of a typical row.
            if (text.length() == 10 && text.charAt(4) == '-' && text.charAt(7) == '-') {
                int year = parseDigits(text, 0, 4);
                if (year >= 0) {
                    return LocalDate.of(year, parseDigits(text, 5, 7), parseDigits(text, 8, 10));
                }
            }
            return LocalDate.parse(text);
        } catch (DateTimeException _) {
            throw fields.createException(
                    index, "a date such as 2024-12-31; read other notations as String");
        }
    }

    /** Returns -1 if a character of the range is no ASCII digit. */
    private static int parseDigits(String text, int start, int end) {
        int value = 0;
        for (int index = start; index < end; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
    }

    /** Also accepts SQL's notation, such as {@code 2024-12-31 23:59:00+01}. */
    static Instant parseInstant(Fields fields, int index) {
        String text = fields.decodeString(index).strip().replace(' ', 'T');
        try {
            // Only Instant.parse covers the years beyond LocalDate's, and only with seconds and Z.
            return text.endsWith("Z") && text.indexOf(':') != text.lastIndexOf(':')
                    ? Instant.parse(text)
                    : OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeException _) {
            throw fields.createException(
                    index,
                    "a time with an offset, such as 2024-12-31T23:59:00Z; read other notations as String");
        }
    }

    static byte[] parseBytes(Fields fields, int index) {
        return fields.copyBytes(index);
    }

    static Enum<?> parseEnum(Enum<?>[] constants, Fields fields, int index) {
        String text = fields.decodeString(index).strip();
        for (Enum<?> constant : constants) {
            if (constant.name().equals(text)) {
                return constant;
            }
        }
        throw fields.createException(index, "one of " + Arrays.toString(constants));
    }
}
