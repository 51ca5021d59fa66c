package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.RecordScanner;
import io.spotline.protocol.message.ContentPosition;
import io.spotline.protocol.message.DecoderState;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses one range of a file to find the start of the next. With a {@link RecordScanner},
 * each range but the first starts at the line feed that ends a record. An empty result means that
 * this range extends to the end of the file. No result depends on the sizes of reads or chunks.
 */
final class RangeScanner {
    /** The range in which a longer record ends extends to the end of the file. */
    private static final long MAX_RECORD_BYTES = 4L * LineReader.MAX_LINE_BYTES;

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final ResumableDecoder decoder;
    private final ContentPosition start;
    private final @Nullable RecordScanner records;
    private final Runnable progressListener;

    /** The content offset of the first byte for {@link #records}. */
    private final long firstRecordOffset;

    /** The leading bytes of the file that match a byte order mark so far; -1 after those. */
    private int markByteCount;

    /** The content before this offset has been scanned. */
    private long offset;

    private long lineFeedCount;
    private DecoderState lastState;

    /** {@code decoder} is in the state of {@code start}. */
    RangeScanner(
            ResumableDecoder decoder,
            ContentPosition start,
            boolean isFileStart,
            @Nullable RecordScanner records,
            Runnable progressListener) {
        this.decoder = decoder;
        this.start = start;
        this.records = records;
        this.progressListener = progressListener;
        offset = start.getContentOffset();
        firstRecordOffset = isFileStart || records == null ? offset : offset + 1;
        markByteCount = isFileStart ? 0 : -1;
        lineFeedCount = start.getLineFeedCount();
        lastState = start.getDecoder();
    }

    /**
     * Returns the first start of a range from the decoder's stop for the stored {@code stopOffset}.
     */
    Optional<ContentPosition> scanToOffset(long stopOffset) throws IOException {
        while (!decoder.hasReached(stopOffset)) {
            progressListener.run();
            if (!decoder.decodeChunk(stopOffset)
                    || scanChunk(decoder.getChunkEnd(), Long.MAX_VALUE)
                            == RecordScanner.MALFORMED) {
                return Optional.empty();
            }
        }
        if (decoder.getContentOffset() < firstRecordOffset) {
            return Optional.of(start);
        }
        saveState();
        if (records == null) {
            return Optional.of(describePosition());
        }
        return scanToRecord(records.getRecordCount() + 1, offset + MAX_RECORD_BYTES, () -> {});
    }

    /** Returns the start of the range after {@code recordCount} records. */
    Optional<ContentPosition> scanRecords(long recordCount) throws IOException {
        return recordCount == 0
                ? Optional.of(start)
                : scanToRecord(recordCount, Long.MAX_VALUE, this::saveState);
    }

    private Optional<ContentPosition> scanToRecord(
            long recordCount, long maxOffset, Runnable chunkListener) throws IOException {
        while (offset < maxOffset) {
            progressListener.run();
            chunkListener.run();
            if (!decoder.decodeChunk(ResumableDecoder.NO_STOP)) {
                break;
            }
            int end = decoder.findIndex(maxOffset);
            int index = scanChunk(end, recordCount);
            if (index == RecordScanner.MALFORMED) {
                break;
            }
            if (index < end) {
                return Optional.of(describePosition());
            }
        }
        return Optional.empty();
    }

    /** Scans the chunk up to index {@code end}, and returns what a {@link RecordScanner} does. */
    private int scanChunk(int end, long maxRecordCount) {
        byte[] bytes = decoder.getBuffer();
        int index = end;
        if (records != null) {
            int first = skipByteOrderMark(records, decoder.findIndex(firstRecordOffset), end);
            index =
                    first == RecordScanner.MALFORMED
                            ? first
                            : records.scanBytes(bytes, first, end, maxRecordCount);
        }
        if (index != RecordScanner.MALFORMED) {
            int first = decoder.findIndex(offset);
            lineFeedCount += ByteArrays.countByte(bytes, first, index, (byte) '\n');
            offset += index - first;
        }
        return index;
    }

    private int skipByteOrderMark(RecordScanner scanner, int first, int end) {
        int index = first;
        for (;
                markByteCount >= 0 && markByteCount < BYTE_ORDER_MARK.length && index < end;
                index++) {
            if (decoder.getBuffer()[index] != BYTE_ORDER_MARK[markByteCount]) {
                int result = scanner.scanBytes(BYTE_ORDER_MARK, 0, markByteCount, Long.MAX_VALUE);
                markByteCount = -1;
                return result == RecordScanner.MALFORMED ? result : index;
            }
            markByteCount++;
        }
        return index;
    }

    private void saveState() {
        DecoderState state = decoder.saveState();
        lastState = state == null ? lastState : state;
    }

    private ContentPosition describePosition() {
        return ContentPosition.newBuilder()
                .setContentOffset(offset)
                .setDecoder(lastState)
                .setLineFeedCount(lineFeedCount)
                .build();
    }
}
