package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;

/**
 * FASTQ. A split can be found reliably only among four-line records, so one task reads a file that
 * has wrapped lines in its first 64 KiB. A later first wrapped record is rejected in a file that is
 * split; read that with {@link #createUnsplitFormat}.
 */
public final class FastqFormat implements InputFormat<FastqRecord> {
    private static final int PROBE_BYTES = 64 << 10;

    private final boolean isSplittable;

    public FastqFormat() {
        this(true);
    }

    private FastqFormat(boolean isSplittable) {
        this.isSplittable = isSplittable;
    }

    /**
     * Returns a format that reads each file in one task, and so accepts wrapped lines at any size.
     */
    public static FastqFormat createUnsplitFormat() {
        return new FastqFormat(false);
    }

    @Override
    public Class<FastqRecord> getRecordType() {
        return FastqRecord.class;
    }

    @Override
    public boolean isSplittable() {
        return isSplittable;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<FastqRecord> output) throws IOException {
        if (split.isWholeFile() || !startsWithWrappedRecords(split.getWholeFile())) {
            readRange(split, split, output);
        } else if (split.isFirst()) {
            readRange(split, split.getWholeFile(), output);
        }
    }

    private static boolean startsWithWrappedRecords(FileSplit file) throws IOException {
        try (LineReader lines = LineReader.open(file)) {
            FastqParser parser = new FastqParser(lines, file);
            long byteCount = 0;
            while (byteCount < PROBE_BYTES
                    && !parser.hasWrappedRecord()
                    && lines.readNonBlankLine()) {
                byteCount += lines.getLength();
                byteCount += 2L * parser.parseRecord().bases().length;
            }
            return parser.hasWrappedRecord();
        } catch (MalformedRecordException _) {
            // The split that owns the record reports or rejects it.
            return false;
        }
    }

    /** Reads {@code range}, and reports its bad records to {@code split}. */
    private static void readRange(FileSplit split, FileSplit range, Emitter<FastqRecord> output)
            throws IOException {
        try (LineReader lines = LineReader.open(range)) {
            if (!range.isFirst() && !skipToTitle(lines)) {
                return;
            }
            FastqParser parser = new FastqParser(lines, range);
            if (split.allowsBadRecords()) {
                readWithRejects(split, lines, parser, output);
            } else {
                while (lines.readNonBlankLine()) {
                    output.emit(parser.parseRecord());
                }
            }
            // The next record's split skips whatever does not look like a four-line record.
            // Validating that record here proves that nothing is skipped.
            while (!(split.allowsBadRecords() && precedesFourLines(lines))
                    && lines.readContinuationLine()) {
                if (!lines.isBlank()) {
                    parser.parseRecord();
                    return;
                }
            }
        }
    }

    /**
     * Only a bad record with four lines is rejected, because any other leaves the next title
     * uncertain.
     */
    private static void readWithRejects(
            FileSplit split, LineReader lines, FastqParser parser, Emitter<FastqRecord> output)
            throws IOException {
        for (boolean hasFourLines = precedesFourLines(lines);
                lines.readLine();
                hasFourLines = precedesFourLines(lines)) {
            FastqRecord record =
                    hasFourLines
                            ? parser.parseOrRejectFourLines(split)
                            : lines.isBlank() ? null : parser.parseRecord();
            if (record != null) {
                output.emit(record);
            }
        }
    }

    /**
     * Returns whether the next lines are a title, bases, a '+' line and qualities, by their first
     * bytes.
     */
    private static boolean precedesFourLines(LineReader lines) throws IOException {
        if (lines.peekFirstByte(0) != '@'
                || lines.peekFirstByte(1) == '+'
                || lines.peekFirstByte(2) != '+'
                || lines.peekFirstByte(3) < 0) {
            return false;
        }
        int nextByte = lines.peekFirstByte(4);
        return nextByte == '@' || nextByte <= ' ';
    }

    /** Skips to the first title; returns false if the split ends first. */
    private static boolean skipToTitle(LineReader lines) throws IOException {
        // A quality line can start with '@', but two lines after it are bases, never '+'.
        while (lines.peekFirstByte(0) != '@' || lines.peekFirstByte(2) != '+') {
            if (!lines.readLine()) {
                return false;
            }
        }
        return true;
    }
}
