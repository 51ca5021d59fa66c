package io.spotline.genomics;

import io.spotline.api.LineReader;
import java.io.IOException;
import java.util.Arrays;

/**
 * Finds the four-line records at which a split can start. Each method invalidates the current line.
 */
final class FastqBoundaries {
    private FastqBoundaries() {}

    /** Returns whether a split can start at the next line. */
    static boolean precedesBoundary(LineReader lines) throws IOException {
        return lines.peekFirstByte(0) == '@'
                && lines.peekFirstByte(2) == '+'
                && completesRecord(lines, lines.peekStrippedLine(0), 1);
    }

    /**
     * Returns whether the three lines after {@code skippedLineCount} form a record with {@code
     * titleLine}.
     */
    static boolean completesRecord(LineReader lines, byte[] titleLine, int skippedLineCount)
            throws IOException {
        byte[] bases = lines.peekStrippedLine(skippedLineCount);
        byte[] separator = lines.peekStrippedLine(skippedLineCount + 1);
        return Sequences.findInvalidBase(bases, 0, bases.length) == bases.length
                && separator.length > 0
                && separator[0] == '+'
                && (separator.length == 1
                        || Arrays.equals(
                                separator, 1, separator.length, titleLine, 1, titleLine.length))
                && lines.peekStrippedLine(skippedLineCount + 2).length == bases.length
                && canFollowRecord(lines.peekFirstByte(skippedLineCount + 3));
    }

    /**
     * Returns whether the next lines are a title, bases, a '+' line and qualities, by their first
     * bytes.
     */
    static boolean precedesFourLines(LineReader lines) throws IOException {
        return lines.peekFirstByte(0) == '@'
                && lines.peekFirstByte(1) != '+'
                && lines.peekFirstByte(2) == '+'
                && lines.peekFirstByte(3) >= 0
                && canFollowRecord(lines.peekFirstByte(4));
    }

    static boolean canFollowRecord(int firstByte) {
        return firstByte == '@' || firstByte <= ' ';
    }
}
