package io.spotline.execution.source;

import io.spotline.api.TabFields;
import java.util.Arrays;

/**
 * Converts one field to a value. {@link RowParser} finds these methods by the value type's name.
 */
final class FieldParsers {
    private FieldParsers() {}

    static boolean isNull(TabFields fields, int index) {
        return fields.isMissing(index, '.');
    }

    static long parseLong(TabFields fields, int index) {
        return fields.parseInteger(index, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    static int parseInt(TabFields fields, int index) {
        return (int) fields.parseInteger(index, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    static short parseShort(TabFields fields, int index) {
        return (short) fields.parseInteger(index, Short.MIN_VALUE, Short.MAX_VALUE);
    }

    static byte parseByte(TabFields fields, int index) {
        return (byte) fields.parseInteger(index, Byte.MIN_VALUE, Byte.MAX_VALUE);
    }

    static double parseDouble(TabFields fields, int index) {
        return fields.parseDouble(index);
    }

    static float parseFloat(TabFields fields, int index) {
        // Validates the field. Narrowing the double instead would round twice.
        fields.parseDouble(index);
        return Float.parseFloat(fields.decodeString(index));
    }

    static boolean parseBoolean(TabFields fields, int index) {
        String text = fields.decodeString(index).strip();
        boolean isTrue = text.equalsIgnoreCase("true");
        if (!isTrue && !text.equalsIgnoreCase("false")) {
            throw fields.createException(index, "true or false");
        }
        return isTrue;
    }

    static char parseChar(TabFields fields, int index) {
        String text = fields.decodeString(index);
        if (text.length() != 1) {
            throw fields.createException(index, "one character");
        }
        return text.charAt(0);
    }

    static String parseString(TabFields fields, int index) {
        return fields.decodeString(index);
    }

    static byte[] parseBytes(TabFields fields, int index) {
        return fields.copyBytes(index);
    }

    static Enum<?> parseEnum(Enum<?>[] constants, TabFields fields, int index) {
        String text = fields.decodeString(index).strip();
        for (Enum<?> constant : constants) {
            if (constant.name().equals(text)) {
                return constant;
            }
        }
        throw fields.createException(index, "one of " + Arrays.toString(constants));
    }
}
