package io.spotline.execution.shuffle;

import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records of a map task in {@link BucketPages}, and spills all pages as one run when
 * they reach half of the memory budget. Each bucket keeps its records in order.
 */
public final class BucketBuffer {
    private static final int STAGING_BYTES = 16 << 10;

    private final TaskContext context;
    private final long budgetBytes;
    private final int bucketShift;
    private final BucketPages pages;
    // Holds either whole records, or the values of entries with a long key, each after a gap for
    // its header. The batch arrays of the pages describe them.
    private final ByteWriter staging = new ByteWriter();
    private boolean isStagingValues;
    private final long[] stagedKeys = new long[BucketPages.MAX_BATCH_COUNT];
    private int stagedCount;
    private int valueOffset;
    private long recordCount;
    private @Nullable SpillFile spillFile;

    public BucketBuffer(TaskContext context) {
        int bucketCount = context.getTask().getLayout().getBucketCount();
        this.context = context;
        this.budgetBytes = context.getEnvironment().getMemoryBudgetBytes() / 2;
        this.bucketShift = 63 - Integer.numberOfTrailingZeros(bucketCount);
        this.pages = new BucketPages(context, bucketCount, budgetBytes);
    }

    /** Returns the bucket for the high bits of {@code hash}, in the signed order of prefixes. */
    public int findBucket(long hash) {
        return (int) ((hash ^ Long.MIN_VALUE) >>> 1 >>> bucketShift);
    }

    public void appendEntry(int bucketIndex, EntryBuilder entry) {
        appendRecord(
                bucketIndex, entry.getBuffer(), entry.getEntryOffset(), entry.getEntryLength());
    }

    /**
     * Returns the writer for the value of the entry whose key and order {@code entry} has. After
     * one value, the caller calls {@link #appendByHash}.
     */
    public ByteWriter beginValue(EntryBuilder entry) {
        if (!entry.hasOnlyLongKey()) {
            return entry.beginValue();
        }
        selectStaging(true);
        staging.skipBytes(EntryBuilder.CONTENT_OFFSET);
        valueOffset = staging.getPosition();
        return staging;
    }

    /** Completes the entry of {@link #beginValue}, in the bucket of its hash. */
    public void appendByHash(EntryBuilder entry) {
        if (entry.hasOnlyLongKey()) {
            stagedKeys[stagedCount] = entry.getKeyWord();
            endStagedRecord(valueOffset);
        } else {
            entry.endValue();
            appendEntry(findBucket(entry.getPrefix()), entry);
        }
    }

    public void appendRecord(int bucketIndex, byte[] source, int offset, int length) {
        if (length > STAGING_BYTES) {
            scatterStagedRecords();
            pages.bucketIndexes[0] = bucketIndex;
            pages.sourceOffsets[0] = offset;
            pages.lengths[0] = length;
            appendBatch(source, 1);
            return;
        }
        selectStaging(false);
        int startOffset = staging.getPosition();
        staging.writeRawBytes(source, offset, length);
        pages.bucketIndexes[stagedCount] = bucketIndex;
        endStagedRecord(startOffset);
    }

    private void selectStaging(boolean holdsValues) {
        if (isStagingValues != holdsValues) {
            scatterStagedRecords();
            isStagingValues = holdsValues;
        }
    }

    private void endStagedRecord(int startOffset) {
        int endOffset = staging.getPosition();
        pages.sourceOffsets[stagedCount] = startOffset;
        pages.lengths[stagedCount] = endOffset - startOffset;
        if (++stagedCount == BucketPages.MAX_BATCH_COUNT || endOffset > STAGING_BYTES) {
            scatterStagedRecords();
        }
    }

    private void scatterStagedRecords() {
        if (isStagingValues) {
            completeStagedEntries();
        }
        appendBatch(staging.getBuffer(), stagedCount);
        stagedCount = 0;
        staging.setPosition(0);
    }

    /** Reading a value directly after its encoding could wait for all earlier stores. */
    private void completeStagedEntries() {
        byte[] data = staging.getBuffer();
        int[] offsets = pages.sourceOffsets;
        int[] lengths = pages.lengths;
        int[] bucketIndexes = pages.bucketIndexes;
        for (int index = 0, count = stagedCount; index < count; index++) {
            long key = stagedKeys[index];
            int endOffset = offsets[index] + lengths[index];
            int offset = EntryBuilder.prependLongKey(key, data, offsets[index], endOffset);
            offsets[index] = offset;
            lengths[index] = endOffset - offset;
            bucketIndexes[index] = findBucket(EntryLayout.mixBits(key));
        }
    }

    private void appendBatch(byte[] source, int count) {
        if (count > 0 && pages.getAllocatedBytes() > budgetBytes) {
            spillPages();
        }
        pages.appendBatch(source, count);
        recordCount += count;
    }

    /**
     * Finishes a file with the records so far, and empties this buffer.
     *
     * @param pieces blocks that follow those records in each bucket
     */
    public PartitionInfo writeBuckets(
            PartitionWriter writer, List<SegmentReader> pieces, long pieceRecordCount)
            throws IOException {
        scatterStagedRecords();
        List<SegmentReader> runs = spillFile == null ? List.of() : spillFile.openRuns();
        byte[] block = new byte[0];
        for (int bucketIndex = 0; bucketIndex < pages.getBucketCount(); bucketIndex++) {
            block = copyBucket(runs, bucketIndex, writer, block);
            pages.visitPages(bucketIndex, writer::appendRecords);
            block = copyBucket(pieces, bucketIndex, writer, block);
        }
        runs.forEach(SegmentReader::checkFullyRead);
        pieces.forEach(SegmentReader::checkFullyRead);
        PartitionInfo info = writer.finishFile(recordCount + pieceRecordCount);
        if (spillFile != null) {
            spillFile.close();
            spillFile = null;
        }
        recordCount = 0;
        pages.clearPages();
        return info;
    }

    /** Returns {@code block}, or the larger buffer that has replaced it. */
    private static byte[] copyBucket(
            List<SegmentReader> segments, int bucketIndex, PartitionWriter writer, byte[] block)
            throws IOException {
        for (SegmentReader segment : segments) {
            while (segment.hasBlockOf(bucketIndex)) {
                int length = segment.getRawLength();
                block = segment.readBlock(block);
                writer.appendRecords(bucketIndex, block, 0, length);
            }
        }
        return block;
    }

    /** Spills the pages, unless they take only a small part of the budget. */
    public void releaseMemory() {
        scatterStagedRecords();
        if (pages.getAllocatedBytes() > budgetBytes / 4) {
            spillPages();
            pages.returnChunks();
        }
    }

    private void spillPages() {
        if (spillFile == null) {
            spillFile = new SpillFile(context);
        }
        for (int bucketIndex = 0; bucketIndex < pages.getBucketCount(); bucketIndex++) {
            pages.visitPages(bucketIndex, spillFile::appendRecords);
        }
        spillFile.endRun();
        pages.clearPages();
    }
}
