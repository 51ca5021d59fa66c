package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TabFields;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A format of one tab-separated record per line, among header lines that are skipped. */
abstract class TabularFormat<T> implements InputFormat<T> {
    // Raises the limit on a line only for a VCF file of over 30,000 samples.
    private static final long MAX_BYTES_PER_COLUMN = 2 << 10;

    private final Class<T> recordType;
    private final int maxFieldCount;

    /** Columns after the first {@code maxFieldCount - 1} form one field. */
    TabularFormat(Class<T> recordType, int maxFieldCount) {
        this.recordType = recordType;
        this.maxFieldCount = maxFieldCount;
    }

    abstract T parseRecord(TabFields fields, int fieldCount);

    /** Returns whether spaces at the end of a line belong to the last value. */
    boolean keepsTrailingSpaces() {
        return false;
    }

    /**
     * Splits the current line into at most {@code maxFieldCount} fields, and returns their number.
     */
    int splitLine(TabFields fields, int maxFieldCount) {
        return fields.splitLine(maxFieldCount);
    }

    @Override
    public final Class<T> getRecordType() {
        return recordType;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    /**
     * Rejects a record unless it has {@code minCount} to {@code maxCount} fields.
     *
     * @param visitHeaderLine receives consecutive header lines as a whole, in the split of the
     *     record before them
     */
    final void readRecords(
            FileSplit split,
            int minCount,
            int maxCount,
            Predicate<LineReader> isHeaderLine,
            Consumer<LineReader> visitHeaderLine,
            Emitter<T> output)
            throws IOException {
        try (LineReader lines = LineReader.open(split)) {
            lines.allowLineBytes(MAX_BYTES_PER_COLUMN * minCount);
            TabFields fields = new TabFields(lines);
            boolean ownsHeader = split.isFirst();
            while (lines.readNonBlankLine()) {
                if (isHeaderLine.test(lines)) {
                    if (ownsHeader) {
                        visitHeaderLine.accept(lines);
                    }
                    continue;
                }
                ownsHeader = true;
                if (!keepsTrailingSpaces()) {
                    lines.stripTrailingSpaces();
                }
                int fieldCount = splitLine(fields, maxFieldCount);
                T record;
                try {
                    if (fieldCount < minCount || fieldCount > maxCount) {
                        throw lines.createException(
                                "found %d tab-separated columns, expected %s%d"
                                        .formatted(
                                                fieldCount,
                                                minCount < maxCount ? "at least " : "",
                                                minCount));
                    }
                    record = parseRecord(fields, fieldCount);
                } catch (MalformedRecordException cause) {
                    lines.rejectLine(cause);
                    continue;
                }
                output.emit(record);
            }
            while (ownsHeader && lines.readContinuationLine()) {
                if (lines.isBlank()) {
                    continue;
                }
                if (!isHeaderLine.test(lines)) {
                    return;
                }
                visitHeaderLine.accept(lines);
            }
        }
    }

    static @Nullable String decodeOptional(TabFields fields, int index) {
        return fields.isNull(index) ? null : fields.decodeString(index);
    }
}
