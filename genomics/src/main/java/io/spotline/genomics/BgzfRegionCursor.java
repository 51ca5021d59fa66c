package io.spotline.genomics;

import io.spotline.api.FileSplit;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the encoded records of a split that can overlap some regions. It enters a region where the
 * index says, and continues until a record starts after it. Splits end at records that the index
 * knows.
 */
final class BgzfRegionCursor implements Closeable {
    /**
     * @param contig null if the record has no position
     * @param start zero-based
     */
    record EncodedRecord(@Nullable String contig, long start, byte[] bytes) {}

    /**
     * Both methods throw {@link IllegalArgumentException} if the content is not what they expect.
     */
    interface Syntax {
        void skipHeader(BgzfReader input) throws IOException;

        /** Returns null at the end of the file. */
        @Nullable EncodedRecord readRecord(BgzfReader input) throws IOException;
    }

    private final IndexedFile file;
    private final Syntax syntax;
    private final BinningIndex index;
    private final BgzfReader input;
    private final Iterator<BinningIndex.Span> spans;
    private final long splitStart;
    private final long splitEnd;
    private BinningIndex.@Nullable Span span;
    // The record that has been read but not returned, and its offset.
    private @Nullable EncodedRecord nextRecord;
    private long nextOffset = -1;

    BgzfRegionCursor(
            FileSplit split,
            IndexedFile file,
            List<String> headerContigs,
            Regions regions,
            Syntax syntax)
            throws IOException {
        this.file = file;
        this.syntax = syntax;
        index = BinningIndex.parseIndex(file, file.readIndex(split), headerContigs, regions);
        spans = index.getSpans().iterator();
        splitStart = index.findRecordOffset(split.getStartOffset());
        splitEnd = index.findRecordOffset(split.getEndOffset());
        input = new BgzfReader(file, file.openData(split));
    }

    /**
     * Throws unless the file is complete, and the index starts and ends with its records that have
     * a position.
     */
    void checkCoverage() throws IOException {
        input.checkEndBlock();
        input.seekVirtualOffset(0);
        try {
            syntax.skipHeader(input);
        } catch (IllegalArgumentException exception) {
            throw file.createMismatchException(String.valueOf(exception.getMessage()));
        }
        if (index.hasRecords()) {
            long headerEnd = input.getVirtualOffset();
            if (normalizeOffset(index.getFirstOffset()) != headerEnd) {
                throw file.createMismatchException("its first record does not follow the header");
            }
            long endOffset = normalizeOffset(index.getEndOffset());
            input.seekVirtualOffset(index.getLastChunkOffset());
            while (input.getVirtualOffset() < endOffset) {
                readRecord();
            }
            if (input.getVirtualOffset() != endOffset) {
                throw file.createMismatchException("it ends inside a record");
            }
        }
        EncodedRecord record = readRecord();
        if (record != null && record.contig != null) {
            throw file.createMismatchException(
                    "it lacks the record at %.80s:%d".formatted(record.contig, record.start + 1));
        }
    }

    /** Returns the next record, or null after the last one. */
    byte @Nullable [] readCandidate() throws IOException {
        while (span != null || enterNextSpan()) {
            EncodedRecord record = nextRecord;
            if (span != null
                    && record != null
                    && nextOffset < splitEnd
                    && span.contig().equals(record.contig)
                    && record.start < span.endPosition()) {
                advanceRecord();
                if (nextRecord != null
                        && span.contig().equals(nextRecord.contig)
                        && nextRecord.start < record.start) {
                    throw file.createMismatchException(
                            "the records are not sorted at %.80s:%d"
                                    .formatted(record.contig, record.start + 1));
                }
                return record.bytes;
            }
            span = null;
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private boolean enterNextSpan() throws IOException {
        while (spans.hasNext()) {
            BinningIndex.Span nextSpan = spans.next();
            long startOffset = Math.max(nextSpan.startOffset(), splitStart);
            if (startOffset < Math.min(nextSpan.endOffset(), splitEnd)) {
                if (startOffset > nextOffset) {
                    input.seekVirtualOffset(startOffset);
                    advanceRecord();
                    if (nextRecord == null || !nextSpan.contig().equals(nextRecord.contig)) {
                        throw file.createMismatchException(
                                "it has a wrong offset for contig " + nextSpan.contig());
                    }
                }
                span = nextSpan;
                return true;
            }
        }
        return false;
    }

    private void advanceRecord() throws IOException {
        nextOffset = input.getVirtualOffset();
        nextRecord = readRecord();
    }

    private @Nullable EncodedRecord readRecord() throws IOException {
        long blockOffset = input.getVirtualOffset() >>> BgzfReader.BLOCK_SHIFT;
        try {
            return syntax.readRecord(input);
        } catch (IllegalArgumentException exception) {
            throw file.createMismatchException(
                    "in the block at byte offset %d, %s"
                            .formatted(blockOffset, exception.getMessage()));
        }
    }

    private long normalizeOffset(long virtualOffset) throws IOException {
        input.seekVirtualOffset(virtualOffset);
        return input.getVirtualOffset();
    }
}
