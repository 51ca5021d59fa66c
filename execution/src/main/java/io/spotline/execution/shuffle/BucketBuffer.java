package io.spotline.execution.shuffle;

import io.spotline.execution.task.BufferPool;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records of a map task in one linked list of pages per bucket, and spills all pages
 * as one run when they reach half of the memory budget. Each bucket keeps its records in order.
 */
public final class BucketBuffer {
    // Below half of G1's smallest region, so that a chunk is not a humongous object.
    private static final int CHUNK_BYTES = 500 << 10;
    // Not a power of two, which would map the ends of all buckets to the same cache sets.
    private static final int MAX_PAGE_BYTES = 4096 - 64;
    private static final int MIN_PAGE_BYTES = 64;
    private static final int PAGE_OVERHEAD_BYTES = 32;
    private static final int STAGING_BYTES = 16 << 10;
    private static final int MAX_STAGED_COUNT = 512;
    private static final BufferPool<byte[]> CHUNK_POOL =
            new BufferPool<>(() -> new byte[CHUNK_BYTES]);
    private static final byte[] NO_CHUNK = new byte[0];

    private static final class Page {
        final byte[] chunk;
        final int startOffset;
        // The end of its records, once it is not its bucket's last page.
        int endOffset;
        @Nullable Page next;

        Page(byte[] chunk, int startOffset) {
            this.chunk = chunk;
            this.startOffset = startOffset;
        }
    }

    @FunctionalInterface
    private interface PageConsumer<E extends Exception> {
        void acceptPage(int bucketIndex, byte[] chunk, int offset, int length) throws E;
    }

    private final TaskContext context;
    private final long budgetBytes;
    private final int pageBytes;
    private final int bucketShift;
    private final @Nullable Page[] firstPages;
    private final @Nullable Page[] lastPages;
    // The free range of each bucket's last page. Dense arrays stay in the processor's cache.
    private final byte[][] freeChunks;
    private final int[] freeOffsets;
    private final int[] freeEndOffsets;
    private final List<byte[]> chunks = new ArrayList<>();
    // Holds either whole records, or the values of entries with a long key.
    private final ByteWriter staging = new ByteWriter();
    private boolean isStagingValues;
    // The bucket of each staged record, or the key of each staged value.
    private final long[] stagedKeys = new long[MAX_STAGED_COUNT];
    private final int[] stagedEndOffsets = new int[MAX_STAGED_COUNT];
    private int stagedCount;
    private int chunkIndex;
    private int chunkPosition;
    private long allocatedBytes;
    private long recordCount;
    private @Nullable SpillFile spillFile;

    public BucketBuffer(TaskContext context) {
        int bucketCount = context.getTask().getLayout().getBucketCount();
        this.context = context;
        this.budgetBytes = context.getEnvironment().getMemoryBudgetBytes() / 2;
        this.pageBytes = Math.clamp(budgetBytes / bucketCount / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        this.bucketShift = 63 - Integer.numberOfTrailingZeros(bucketCount);
        this.firstPages = new Page[bucketCount];
        this.lastPages = new Page[bucketCount];
        this.freeChunks = new byte[bucketCount][];
        this.freeOffsets = new int[bucketCount];
        this.freeEndOffsets = new int[bucketCount];
        context.registerResource(this::returnChunks);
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
        return staging;
    }

    /** Completes the entry of {@link #beginValue}, in the bucket of its hash. */
    public void appendByHash(EntryBuilder entry) {
        if (entry.hasOnlyLongKey()) {
            endStagedRecord(entry.getKeyWord());
        } else {
            entry.endValue();
            appendEntry(findBucket(entry.getPrefix()), entry);
        }
    }

    public void appendRecord(int bucketIndex, byte[] source, int offset, int length) {
        if (length > STAGING_BYTES) {
            scatterStagedRecords();
            recordCount++;
            copyToPage(bucketIndex, source, offset, length);
            return;
        }
        selectStaging(false);
        staging.writeRawBytes(source, offset, length);
        endStagedRecord(bucketIndex);
    }

    private void selectStaging(boolean holdsValues) {
        if (isStagingValues != holdsValues) {
            scatterStagedRecords();
            isStagingValues = holdsValues;
        }
    }

    private void endStagedRecord(long key) {
        stagedKeys[stagedCount] = key;
        stagedEndOffsets[stagedCount++] = staging.getPosition();
        if (stagedCount == MAX_STAGED_COUNT || staging.getPosition() > STAGING_BYTES) {
            scatterStagedRecords();
        }
    }

    /**
     * Reading a record that was just encoded waits for all earlier stores. If those went to pages,
     * each record would wait for the previous one's cache miss; in these loops the misses overlap.
     */
    private void scatterStagedRecords() {
        if (isStagingValues) {
            scatterValues();
        } else {
            scatterWholeRecords();
        }
        recordCount += stagedCount;
        stagedCount = 0;
        staging.setPosition(0);
    }

    private void scatterWholeRecords() {
        byte[] source = staging.getBuffer();
        int offset = 0;
        for (int index = 0; index < stagedCount; index++) {
            copyToPage((int) stagedKeys[index], source, offset, stagedEndOffsets[index] - offset);
            offset = stagedEndOffsets[index];
        }
    }

    /** Writes the same bytes as {@link EntryBuilder#finishEntry}. */
    private void scatterValues() {
        byte[] source = staging.getBuffer();
        int offset = 0;
        for (int index = 0; index < stagedCount; index++) {
            long key = stagedKeys[index];
            int valueLength = stagedEndOffsets[index] - offset;
            int keySlot = EntryBuilder.findKeySlot(key, source, offset, offset + valueLength);
            int bodyLength = keySlot == 0 ? Long.BYTES + valueLength : valueLength;
            boolean isExtended = bodyLength >= EntryLayout.EXTENDED_LENGTH;
            int length = (isExtended ? 1 + Integer.BYTES : 1) + bodyLength;
            if (isExtended) {
                ByteWriter.checkRecordSize(bodyLength);
            }
            int bucketIndex = findBucket(EntryLayout.mixBits(key));
            int position = reserveBytes(bucketIndex, length);
            int endPosition = position + length;
            byte[] target = freeChunks[bucketIndex];
            target[position] =
                    (byte)
                            (keySlot << EntryLayout.LENGTH_BITS
                                    | Math.min(bodyLength, EntryLayout.EXTENDED_LENGTH));
            if (isExtended) {
                Bytes.putInt(target, position + 1, bodyLength);
            }
            if (keySlot == 0) {
                Bytes.putLong(target, endPosition - bodyLength, key);
            }
            Bytes.copyBytes(source, offset, target, endPosition - valueLength, valueLength);
            offset += valueLength;
        }
    }

    /** Returns the offset of the next {@code length} bytes of a bucket in its free chunk. */
    private int reserveBytes(int bucketIndex, int length) {
        if (length > freeEndOffsets[bucketIndex] - freeOffsets[bucketIndex]) {
            addPage(bucketIndex, length);
        }
        int offset = freeOffsets[bucketIndex];
        freeOffsets[bucketIndex] = offset + length;
        return offset;
    }

    private void copyToPage(int bucketIndex, byte[] source, int offset, int length) {
        int position = reserveBytes(bucketIndex, length);
        System.arraycopy(source, offset, freeChunks[bucketIndex], position, length);
    }

    private <E extends Exception> void visitPages(int bucketIndex, PageConsumer<E> consumer)
            throws E {
        for (Page page = firstPages[bucketIndex]; page != null; page = page.next) {
            int endOffset = page.next == null ? freeOffsets[bucketIndex] : page.endOffset;
            consumer.acceptPage(
                    bucketIndex, page.chunk, page.startOffset, endOffset - page.startOffset);
        }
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
        for (int bucketIndex = 0; bucketIndex < firstPages.length; bucketIndex++) {
            block = copyBucket(runs, bucketIndex, writer, block);
            visitPages(bucketIndex, writer::appendRecords);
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
        clearPages();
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
        if (allocatedBytes > budgetBytes / 4) {
            spillPages();
            returnChunks();
        }
    }

    private void returnChunks() {
        chunks.forEach(CHUNK_POOL::returnBuffer);
        chunks.clear();
    }

    private void addPage(int bucketIndex, int recordLength) {
        if (allocatedBytes > budgetBytes) {
            spillPages();
        }
        // A multiple of the record's length wastes nothing if the next records are alike.
        int length = Math.max(1, pageBytes / recordLength) * recordLength;
        allocatedBytes += length + PAGE_OVERHEAD_BYTES;
        Page page = length > CHUNK_BYTES / 8 ? new Page(new byte[length], 0) : allocatePage(length);
        Page lastPage = lastPages[bucketIndex];
        if (lastPage == null) {
            firstPages[bucketIndex] = page;
        } else {
            lastPage.endOffset = freeOffsets[bucketIndex];
            lastPage.next = page;
        }
        lastPages[bucketIndex] = page;
        freeChunks[bucketIndex] = page.chunk;
        freeOffsets[bucketIndex] = page.startOffset;
        freeEndOffsets[bucketIndex] = page.startOffset + length;
    }

    private Page allocatePage(int length) {
        if (chunkPosition + length > CHUNK_BYTES) {
            context.checkCancellation();
            chunkIndex++;
            chunkPosition = 0;
        }
        if (chunkIndex == chunks.size()) {
            chunks.add(CHUNK_POOL.takeBuffer());
        }
        Page page = new Page(chunks.get(chunkIndex), chunkPosition);
        chunkPosition += length;
        return page;
    }

    private void spillPages() {
        if (spillFile == null) {
            spillFile = new SpillFile(context);
        }
        for (int bucketIndex = 0; bucketIndex < firstPages.length; bucketIndex++) {
            visitPages(bucketIndex, spillFile::appendRecords);
        }
        spillFile.endRun();
        clearPages();
    }

    private void clearPages() {
        Arrays.fill(firstPages, null);
        Arrays.fill(lastPages, null);
        Arrays.fill(freeChunks, NO_CHUNK);
        Arrays.fill(freeOffsets, 0);
        Arrays.fill(freeEndOffsets, 0);
        chunkIndex = 0;
        chunkPosition = 0;
        allocatedBytes = 0;
    }
}
