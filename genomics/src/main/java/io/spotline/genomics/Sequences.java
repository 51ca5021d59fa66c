package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;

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

    /** Decodes the current line with replacement characters, because no record has its text. */
    static String decodeHeaderLine(LineReader lines) {
        return new String(lines.getBuffer(), lines.getStart(), lines.getLength(), UTF_8);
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
