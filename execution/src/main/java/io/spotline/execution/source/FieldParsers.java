package io.spotline.execution.source;

import io.spotline.api.Fields;
import java.util.Arrays;

/**
 * Converts one field to a value. {@link RowParser} finds these methods by the value type's name.
 */
final class FieldParsers {
    private FieldParsers() {}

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
        // Narrowing a finite double would round twice.
        return Double.isFinite(value)
                ? Float.parseFloat(fields.decodeString(index).strip())
                : (float) value;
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
