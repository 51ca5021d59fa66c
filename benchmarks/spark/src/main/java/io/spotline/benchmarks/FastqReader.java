package io.spotline.benchmarks;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;

/** Stages 1 and 2: parses and trims one FASTQ file into rows of (pair, packed bases, quality). */
final class FastqReader implements Iterator<InternalRow> {
    private static final byte[] ADAPTER = "AGATCGGAAGAGC".getBytes(StandardCharsets.US_ASCII);
    private static final int READ_LENGTH = 150;
    private static final int MAX_RECORD_BYTES = 1024;
    private static final int QUALITY_BASE = 33;

    private final InputStream stream;
    private final long sample;
    private final byte[] buffer = new byte[1 << 18];
    private final long[] headerFields = new long[8];
    private int position;
    private int limit;
    private InternalRow nextRow;

    FastqReader(InputStream stream, long sample) {
        this.stream = stream;
        this.sample = sample;
    }

    @Override
    public boolean hasNext() {
        while (nextRow == null && fillBuffer()) {
            nextRow = parseRecord();
        }
        return nextRow != null;
    }

    @Override
    public InternalRow next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        InternalRow row = nextRow;
        nextRow = null;
        return row;
    }

    /** Buffers at least one record; returns false at the end of the stream. */
    private boolean fillBuffer() {
        if (limit - position < MAX_RECORD_BYTES) {
            System.arraycopy(buffer, position, buffer, 0, limit - position);
            limit -= position;
            position = 0;
            try {
                limit += stream.readNBytes(buffer, limit, buffer.length - limit);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        return position < limit;
    }

    /** Consumes one record; returns null if stage 2 drops it. */
    private InternalRow parseRecord() {
        Arrays.fill(headerFields, 0);
        for (int field = 0; buffer[position] != ' '; position++) {
            if (buffer[position] == ':') {
                field++;
            } else {
                headerFields[field] = headerFields[field] * 10 + buffer[position] - '0';
            }
        }
        boolean isFiltered = buffer[position + 3] == 'Y';
        while (buffer[position] != '\n') {
            position++;
        }
        int basesOffset = position + 1;
        int qualitiesOffset = basesOffset + READ_LENGTH + 3;
        position = qualitiesOffset + READ_LENGTH + 1;
        if (position > limit || buffer[position - 1] != '\n') {
            throw new IllegalArgumentException(
                    "sample " + sample + " has a record without " + READ_LENGTH + " bases");
        }
        if (isFiltered) {
            return null;
        }
        int length = findAdapter(basesOffset);
        while (length > 0 && buffer[qualitiesOffset + length - 1] - QUALITY_BASE < 20) {
            length--;
        }
        int qualitySum = 0;
        int maskedCount = 0;
        for (int index = 0; index < length; index++) {
            int quality = buffer[qualitiesOffset + index] - QUALITY_BASE;
            qualitySum += quality;
            if (quality < 10 || buffer[basesOffset + index] == 'N') {
                buffer[basesOffset + index] = 'N';
                maskedCount++;
            }
        }
        if (length < 50 || maskedCount > 2) {
            return null;
        }
        long pair =
                sample << 52
                        | headerFields[3] << 48
                        | headerFields[4] << 32
                        | headerFields[5] << 16
                        | headerFields[6];
        return new GenericInternalRow(
                new Object[] {pair, Bases.packLetters(buffer, basesOffset, length), qualitySum});
    }

    private int findAdapter(int basesOffset) {
        int adapterPrefix = ADAPTER[0] << 24 | ADAPTER[1] << 16 | ADAPTER[2] << 8 | ADAPTER[3];
        int lastFourBytes = 0;
        for (int index = -3; index + ADAPTER.length <= READ_LENGTH; index++) {
            int from = basesOffset + index;
            lastFourBytes = lastFourBytes << 8 | buffer[from + 3];
            if (lastFourBytes == adapterPrefix
                    && Arrays.equals(
                            buffer, from, from + ADAPTER.length, ADAPTER, 0, ADAPTER.length)) {
                return index;
            }
        }
        return READ_LENGTH;
    }
}
