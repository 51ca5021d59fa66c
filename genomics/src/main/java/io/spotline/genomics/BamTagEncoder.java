package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.MalformedRecordException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Appends the optional fields of a SAM line in their binary form, and in their order. */
final class BamTagEncoder {
    private static final int VALUE_OFFSET = "XX:Z:".length();
    private static final Pattern HEX_DIGITS = Pattern.compile("[0-9A-Fa-f]*");
    private static final Pattern DECIMAL =
            Pattern.compile("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]+)?");

    private final BinaryBuffer buffer;
    private final Set<String> readGroupIds;
    private byte[] lastReadGroupId = {0};

    BamTagEncoder(BinaryBuffer buffer, Set<String> readGroupIds) {
        this.buffer = buffer;
        this.readGroupIds = readGroupIds;
    }

    void appendTags(String tags, String integerTypes) {
        byte[] text = tags.getBytes(UTF_8);
        for (int start = 0; start < text.length; ) {
            int end = ByteArrays.findByte(text, start, text.length, (byte) '\t');
            try {
                appendTag(text, start, end, integerTypes);
            } catch (IllegalArgumentException exception) {
                throw new MalformedRecordException(
                        "tag \"%.80s\" %s"
                                .formatted(decodeText(text, start, end), exception.getMessage()));
            }
            start = end + 1;
        }
    }

    private void appendTag(byte[] text, int start, int end, String integerTypes) {
        int valueStart = start + VALUE_OFFSET;
        if (valueStart > end || text[start + 2] != ':' || text[start + 4] != ':') {
            throw new IllegalArgumentException("does not have the form NM:i:0");
        }
        buffer.putByte(text[start]);
        buffer.putByte(text[start + 1]);
        char type = (char) text[start + 3];
        switch (type) {
            case 'i', 'I' -> {
                long value = parseInteger(text, valueStart, end);
                char integerType =
                        findIntegerType(text[start], text[start + 1], value, integerTypes);
                buffer.putByte(integerType);
                appendInteger(integerType, value);
            }
            case 'Z', 'H' -> {
                if (ByteArrays.findAnyByte(
                                text, valueStart, end, (byte) 0, (byte) '\n', (byte) '\r')
                        < end) {
                    throw new IllegalArgumentException("contains a line break or NUL");
                } else if (type == 'H'
                        && ((end - valueStart) % 2 != 0
                                || !HEX_DIGITS
                                        .matcher(decodeText(text, valueStart, end))
                                        .matches())) {
                    throw new IllegalArgumentException("needs pairs of hexadecimal digits");
                } else if (text[start] == 'R' && text[start + 1] == 'G') {
                    checkReadGroup(text, valueStart, end);
                }
                buffer.reserveBytes(end - valueStart + 2)
                        .put((byte) type)
                        .put(text, valueStart, end - valueStart)
                        .put((byte) 0);
            }
            // htslib reads the other three types as A.
            case 'A', 'a', 'c', 'C' -> {
                if (end != valueStart + 1 || text[valueStart] < ' ') {
                    throw new IllegalArgumentException("needs one printable character");
                }
                buffer.putByte('A');
                buffer.putByte(text[valueStart]);
            }
            case 'f', 'd' -> {
                buffer.putByte(type);
                appendFloatingPoint(type, decodeText(text, valueStart, end));
            }
            case 'B' -> appendArray(text, valueStart, end);
            default -> throw new IllegalArgumentException("has an unknown type");
        }
    }

    private void checkReadGroup(byte[] text, int start, int end) {
        if (Arrays.equals(text, start, end, lastReadGroupId, 0, lastReadGroupId.length)) {
            return;
        }
        if (!readGroupIds.contains(decodeText(text, start, end))) {
            throw new IllegalArgumentException(
                    "names a read group that the header lacks; call SamHeader.addReadGroup");
        }
        lastReadGroupId = Arrays.copyOfRange(text, start, end);
    }

    private void appendArray(byte[] text, int start, int end) {
        if (start == end
                || "cCsSiIf".indexOf(text[start]) < 0
                || (start + 1 < end && text[start + 1] != ',')) {
            throw new IllegalArgumentException("does not have the form ML:B:C,1,2");
        }
        char type = (char) text[start];
        buffer.putByte('B');
        buffer.putByte(type);
        int countOffset = buffer.getLength();
        buffer.putInt(0);
        int count = 0;
        for (int commaIndex = start + 1; commaIndex < end; count++) {
            int elementEnd = ByteArrays.findByte(text, commaIndex + 1, end, (byte) ',');
            if (type == 'f') {
                appendFloatingPoint(type, decodeText(text, commaIndex + 1, elementEnd));
            } else {
                appendInteger(type, parseInteger(text, commaIndex + 1, elementEnd));
            }
            commaIndex = elementEnd;
        }
        buffer.setInt(countOffset, count);
    }

    /**
     * Returns the tag's type in {@link SamRecord#getIntegerTypes} if {@code value} still fits it.
     */
    private static char findIntegerType(byte first, byte second, long value, String integerTypes) {
        for (int index = 0; index + 2 < integerTypes.length(); index += 3) {
            char type = integerTypes.charAt(index + 2);
            if (integerTypes.charAt(index) == first
                    && integerTypes.charAt(index + 1) == second
                    && fitsType(type, value)) {
                return type;
            }
        }
        return chooseIntegerType(value);
    }

    /** Returns the smallest type, which htslib gives to a tag of a SAM line. */
    static char chooseIntegerType(long value) {
        if (value < 0) {
            return value >= Byte.MIN_VALUE ? 'c' : value >= Short.MIN_VALUE ? 's' : 'i';
        }
        return value <= 0xFF ? 'C' : value <= 0xFFFF ? 'S' : 'I';
    }

    private static int countBits(char type) {
        return switch (type) {
            case 'c', 'C' -> Byte.SIZE;
            case 's', 'S' -> Short.SIZE;
            default -> Integer.SIZE;
        };
    }

    private static boolean fitsType(char type, long value) {
        int bitCount = countBits(type);
        long minValue = type >= 'a' ? -(1L << (bitCount - 1)) : 0;
        return value >= minValue && value < minValue + (1L << bitCount);
    }

    private void appendInteger(char type, long value) {
        if (!fitsType(type, value)) {
            throw new IllegalArgumentException(
                    "has the value " + value + ", which does not fit type " + type);
        }
        putInteger(buffer, type, value);
    }

    /** Appends the type and the value of a tag. */
    static void appendSmallestInteger(BinaryBuffer buffer, long value) {
        char type = chooseIntegerType(value);
        buffer.putByte(type);
        putInteger(buffer, type, value);
    }

    private static void putInteger(BinaryBuffer buffer, char type, long value) {
        switch (countBits(type)) {
            case Byte.SIZE -> buffer.putByte((int) value);
            case Short.SIZE -> buffer.putShort((int) value);
            default -> buffer.putInt((int) value);
        }
    }

    private void appendFloatingPoint(char type, String text) {
        double value =
                switch (text.strip().toLowerCase(Locale.ROOT)) {
                    case "nan", "-nan" -> Double.NaN;
                    case "inf", "+inf", "infinity" -> Double.POSITIVE_INFINITY;
                    case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                    case String digits when DECIMAL.matcher(digits).matches() ->
                            Double.parseDouble(digits);
                    default -> throw new IllegalArgumentException("needs a number");
                };
        if (type == 'f') {
            buffer.putInt(Float.floatToIntBits((float) value));
        } else {
            buffer.putLong(Double.doubleToLongBits(value));
        }
    }

    private static long parseInteger(byte[] text, int start, int end) {
        int digitsEnd = end;
        // SamFormat keeps the spaces at the end of a line.
        while (digitsEnd > start && text[digitsEnd - 1] == ' ') {
            digitsEnd--;
        }
        boolean hasSign = start < digitsEnd && (text[start] == '-' || text[start] == '+');
        int digitsStart = hasSign ? start + 1 : start;
        if (digitsStart == digitsEnd) {
            throw new IllegalArgumentException("needs a 32-bit integer");
        }
        long value = 0;
        for (int index = digitsStart; index < digitsEnd; index++) {
            int digit = text[index] - '0';
            if (digit < 0 || digit > 9 || value > 0xFFFF_FFFFL) {
                throw new IllegalArgumentException("needs a 32-bit integer");
            }
            value = 10 * value + digit;
        }
        return text[start] == '-' ? -value : value;
    }

    private static String decodeText(byte[] text, int start, int end) {
        return new String(text, start, end - start, UTF_8);
    }
}
