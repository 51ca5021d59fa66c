package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses and validates consecutive FASTQ records. */
final class FastqParser {
    private static final char MIN_QUALITY = '!';
    private static final char MAX_QUALITY = '~';
    private static final int LINE_COUNT = 4;

    private final LineReader lines;
    private final boolean hasRecordNumbers;
    private final boolean hasExactBoundaries;

    private long recordNumber;
    private boolean hasWrappedRecord;
    // The title of the current record, or of the previous one until a title has been read.
    private byte[] lastTitle = new byte[0];
    // The lines so far of a record that can be rejected; otherwise null.
    private @Nullable List<byte[]> rawLines;

    FastqParser(LineReader lines, FileSplit split) {
        this.lines = lines;
        OptionalLong precedingRecordCount = split.countPrecedingRecords();
        hasExactBoundaries = precedingRecordCount.isPresent();
        hasRecordNumbers = hasExactBoundaries || split.isFirst();
        recordNumber = precedingRecordCount.orElse(0);
    }

    /** Returns whether a record so far has had more than four lines. */
    boolean hasWrappedRecord() {
        return hasWrappedRecord;
    }

    /** Like {@link #parseRecord}, for a record with four lines. Returns null if it is rejected. */
    @Nullable FastqRecord parseOrRejectFourLines(FileSplit split) throws IOException {
        List<byte[]> recordLines = new ArrayList<>(List.of(copyLine()));
        rawLines = recordLines;
        try {
            return parseRecord();
        } catch (MalformedRecordException cause) {
            while (recordLines.size() < LINE_COUNT) {
                requireLine("qualities");
            }
            ByteArrayOutputStream record = new ByteArrayOutputStream();
            for (byte[] line : recordLines) {
                record.write(new byte[] {'\n'}, 0, record.size() == 0 ? 0 : 1);
                record.writeBytes(line);
            }
            split.rejectRecord(record.toByteArray(), cause);
            return null;
        } finally {
            rawLines = null;
        }
    }

    /** Skips blank lines and parses a record. Returns null at the end of the split. */
    @Nullable FastqRecord parseNextRecord() throws IOException {
        return lines.readNonBlankLine() ? parseRecord() : null;
    }

    /** Parses the record whose title is the current line. */
    FastqRecord parseRecord() throws IOException {
        recordNumber++;
        if (!lines.startsWith('@')) {
            throw createException(
                    "expected a title that starts with '@', found "
                            + Sequences.describeByte(lines, lines.getStart()),
                    "after read");
        }
        byte[] title = Arrays.copyOfRange(lines.getBuffer(), lines.getStart() + 1, lines.getEnd());
        lastTitle = title;
        if (!tryReadLineWithin('A', 'Z')) {
            requireLine("bases");
            validateBases();
        }
        byte[] bases = copyLine();
        requireLine("'+' line");
        boolean isWrapped = !lines.startsWith('+');
        if (isWrapped) {
            bases = readWrappedBases(bases);
        }
        if (lines.getLength() > 1 && !isTitleRepeated(title)) {
            lines.stripTrailingSpaces();
            if (lines.getLength() > 1) {
                throw createException("the text after '+' differs from the title");
            }
        }
        if (!tryReadLineWithin(MIN_QUALITY, MAX_QUALITY)) {
            // The empty last line of an empty read is absent if the file has no final line feed.
            if (bases.length == 0 && lines.peekFirstByte(0) < 0) {
                return new FastqRecord(title, bases, bases);
            }
            requireLine("qualities");
            lines.stripTrailingSpaces();
            validateQualities();
        }
        byte[] qualities = copyLine();
        if (qualities.length != bases.length) {
            qualities = readWrappedQualities(qualities, bases.length);
            isWrapped = true;
        }
        hasWrappedRecord |= isWrapped;

        return new FastqRecord(title, bases, qualities);
    }

    private boolean isTitleRepeated(byte[] title) {
        return Arrays.equals(
                lines.getBuffer(), lines.getStart() + 1, lines.getEnd(), title, 0, title.length);
    }

    private byte[] readWrappedBases(byte[] firstLine) throws IOException {
        ByteArrayOutputStream bases = new ByteArrayOutputStream();
        bases.writeBytes(firstLine);
        do {
            validateBases();
            bases.writeBytes(copyLine());
            if (bases.size() > LineReader.MAX_LINE_BYTES) {
                throw createException(
                        "the read exceeds the limit of " + LineReader.MAX_LINE_BYTES + " bases");
            }
            requireLine("'+' line");
        } while (!lines.startsWith('+'));
        return bases.toByteArray();
    }

    private byte[] readWrappedQualities(byte[] firstLine, int baseCount) throws IOException {
        String mismatch = "found " + firstLine.length + " qualities for " + baseCount + " bases";
        ByteArrayOutputStream qualities = new ByteArrayOutputStream();
        qualities.writeBytes(firstLine);
        byte[] line = firstLine;
        while (qualities.size() < baseCount) {
            if (!hasExactBoundaries
                    && rawLines == null
                    && line.length > 0
                    && line[0] == '@'
                    && FastqBoundaries.completesRecord(lines, line, 0)) {
                throw createSplitException("wrapped qualities that are themselves a valid record");
            }
            if (rawLines != null
                    || line.length == 0
                    || !lines.readContinuationLine()
                    || findInvalidQuality() < lines.getEnd()) {
                throw createException(mismatch);
            }
            line = copyLine();
            qualities.writeBytes(line);
        }
        if (qualities.size() > baseCount) {
            throw createException(mismatch);
        }
        return qualities.toByteArray();
    }

    private void validateBases() {
        lines.stripTrailingSpaces();
        int index = Sequences.findInvalidBase(lines.getBuffer(), lines.getStart(), lines.getEnd());
        if (index < lines.getEnd()) {
            throw createException("invalid base " + Sequences.describeByte(lines, index));
        }
    }

    private void validateQualities() {
        int index = findInvalidQuality();
        if (index < lines.getEnd()) {
            throw createException("invalid quality " + Sequences.describeByte(lines, index));
        }
    }

    private int findInvalidQuality() {
        return ByteArrays.findByteOutside(
                lines.getBuffer(), lines.getStart(), lines.getEnd(), MIN_QUALITY, MAX_QUALITY);
    }

    private byte[] copyLine() {
        return Arrays.copyOfRange(lines.getBuffer(), lines.getStart(), lines.getEnd());
    }

    private void requireLine(String expectedPart) throws IOException {
        if (!lines.readContinuationLine()) {
            throw createException("the file ends before the " + expectedPart);
        }
        keepLine();
    }

    private boolean tryReadLineWithin(char min, char max) {
        boolean hasLine = lines.tryReadLineWithin(min, max);
        if (hasLine) {
            keepLine();
        }
        return hasLine;
    }

    private void keepLine() {
        if (rawLines != null) {
            rawLines.add(copyLine());
        }
    }

    private MalformedRecordException createSplitException(String content) {
        return createException(
                "a file with "
                        + content
                        + " cannot be split; read it with FastqFormat.createUnsplitFormat()");
    }

    private MalformedRecordException createException(String cause) {
        return createException(cause, "read");
    }

    private MalformedRecordException createException(String cause, String titleLabel) {
        String prefix = hasRecordNumbers ? "FASTQ record " + recordNumber + ": " : "";
        String suffix =
                lastTitle.length == 0
                        ? ""
                        : " (%s \"%.200s\")".formatted(titleLabel, new String(lastTitle, UTF_8));
        return lines.createException(prefix + cause + suffix);
    }
}
