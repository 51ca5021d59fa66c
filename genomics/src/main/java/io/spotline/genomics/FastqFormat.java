package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.RecordScanner;
import java.io.IOException;
import java.util.Optional;

/**
 * FASTQ. Unless a scanner has found its ends, a split starts at its first four-line record, the
 * previous split reads up to that record, and one task reads a file that has wrapped lines in its
 * first 64 KiB.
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
    public Optional<RecordScanner> createRecordScanner(boolean allowsBadRecords) {
        return isSplittable
                ? Optional.of(new FastqRecordScanner(allowsBadRecords))
                : Optional.empty();
    }

    @Override
    public void readRecords(FileSplit split, Emitter<FastqRecord> output) throws IOException {
        if (split.countPrecedingRecords().isPresent()
                || !startsWithWrappedRecords(split.getWholeFile())) {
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
            boolean isExact = range.countPrecedingRecords().isPresent();
            while (!isExact && !range.isFirst() && !FastqBoundaries.precedesBoundary(lines)) {
                if (!lines.readLine()) {
                    return;
                }
            }
            FastqParser parser = new FastqParser(lines, range);
            boolean allowsBadRecords = split.allowsBadRecords();
            while (true) {
                // Any bad record but one of four lines leaves the next title uncertain.
                boolean canReject = allowsBadRecords && FastqBoundaries.precedesFourLines(lines);
                if (!lines.readLine()
                        && (isExact
                                || FastqBoundaries.precedesBoundary(lines)
                                || !lines.readContinuationLine())) {
                    return;
                }
                FastqRecord record =
                        canReject
                                ? parser.parseOrRejectFourLines(split)
                                : lines.isBlank() ? null : parser.parseRecord();
                if (record != null) {
                    output.emit(record);
                }
            }
        }
    }
}
