package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;

/** Operations on lines that the text formats share. */
final class Sequences {
    private Sequences() {}

    /** Returns the index of the first byte that is not a letter or one of {@code . - * =}. */
    static int findInvalidBase(byte[] bytes, int start, int end) {
        int index = ByteArrays.findByteOutside(bytes, start, end, 'A', 'Z');
        while (index < end && isBase(bytes[index])) {
            index++;
        }
        return index;
    }

    /** Describes the byte at {@code index} of the current line for an error message. */
    static String describeByte(LineReader lines, int index) {
        int value = Byte.toUnsignedInt(lines.getBuffer()[index]);
        String text =
                value >= ' ' && value <= '~' ? "'" + (char) value + "'" : "0x%02X".formatted(value);
        return text + " in column " + (index - lines.getStart() + 1);
    }

    static boolean hasPrefix(LineReader lines, String asciiPrefix) {
        int length = Math.min(lines.getLength(), asciiPrefix.length());
        return new String(lines.getBuffer(), lines.getStart(), length, UTF_8).equals(asciiPrefix);
    }

    /** Decodes text of a binary file; invalid UTF-8 is an error that names {@code description}. */
    static String decodeText(byte[] bytes, int start, int end, String description) {
        String text = new String(bytes, start, end - start, UTF_8);
        if (!ByteArrays.isExactDecoding(text, bytes, start, end)) {
            throw new MalformedRecordException(
                    description + ": " + ByteArrays.INVALID_UTF8_MESSAGE);
        }
        return text;
    }

    private static boolean isBase(byte value) {
        int lowercase = value | 0x20;
        return (lowercase >= 'a' && lowercase <= 'z')
                || value == '.'
                || value == '-'
                || value == '*'
                || value == '=';
    }
}
