package io.spotline.genomics;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;

/** Validation that FASTQ and FASTA share. */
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

    private static boolean isBase(byte value) {
        int lowercase = value | 0x20;
        return (lowercase >= 'a' && lowercase <= 'z')
                || value == '.'
                || value == '-'
                || value == '*'
                || value == '=';
    }
}
