package io.spotline.execution.shuffle;

import io.spotline.execution.partition.PartitionWriter;
import io.spotline.execution.task.BufferPool;
import io.spotline.execution.task.SegmentReader;
import io.spotline.execution.task.SpillFile;
import io.spotline.execution.task.TaskContext;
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
    private static final Page NO_PAGE = new Page(new byte[0], 0, 0);

    private static final class Page {
        final byte[] chunk;
        final int startOffset;
        final int endOffset;
        int position;
        @Nullable Page next;

        Page(byte[] chunk, int startOffset, int length) {
            this.chunk = chunk;
            this.startOffset = startOffset;
            this.endOffset = startOffset + length;
            this.position = startOffset;
        }
    }

    private final TaskContext context;
    private final long budgetBytes;
    private final int pageBytes;
    private final int bucketShift;
    private final @Nullable Page[] firstPages;
    private final Page[] lastPages;
    private final List<byte[]> chunks = new ArrayList<>();
    private final byte[] staging = new byte[STAGING_BYTES];
    private final int[] stagedBuckets = new int[MAX_STAGED_COUNT];
    private final int[] stagedLengths = new int[MAX_STAGED_COUNT];
    private int stagedCount;
    private int stagedBytes;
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
        Arrays.fill(lastPages, NO_PAGE);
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

    public void appendRecord(int bucketIndex, byte[] source, int offset, int length) {
        recordCount++;
        if (stagedCount == MAX_STAGED_COUNT || length > STAGING_BYTES - stagedBytes) {
            scatterStagedRecords();
            if (length > STAGING_BYTES) {
                copyToPage(bucketIndex, source, offset, length);
                return;
            }
        }
        System.arraycopy(source, offset, staging, stagedBytes, length);
        stagedBytes += length;
        stagedBuckets[stagedCount] = bucketIndex;
        stagedLengths[stagedCount++] = length;
    }

    /**
     * Copying a record that was just encoded waits for all earlier stores. If those went to pages,
     * each record would wait for the previous one's cache miss; in this loop the misses overlap.
     */
    private void scatterStagedRecords() {
        int offset = 0;
        for (int index = 0; index < stagedCount; index++) {
            copyToPage(stagedBuckets[index], staging, offset, stagedLengths[index]);
            offset += stagedLengths[index];
        }
        stagedCount = 0;
        stagedBytes = 0;
    }

    private void copyToPage(int bucketIndex, byte[] source, int offset, int length) {
        Page page = lastPages[bucketIndex];
        if (length > page.endOffset - page.position) {
            page = addPage(bucketIndex, length);
        }
        System.arraycopy(source, offset, page.chunk, page.position, length);
        page.position += length;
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
            for (Page page = firstPages[bucketIndex]; page != null; page = page.next) {
                writer.appendRecords(
                        bucketIndex,
                        page.chunk,
                        page.startOffset,
                        page.position - page.startOffset);
            }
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

    private Page addPage(int bucketIndex, int recordLength) {
        if (allocatedBytes > budgetBytes) {
            spillPages();
        }
        // A multiple of the record's length wastes nothing if the next records are alike.
        int length = Math.max(1, pageBytes / recordLength) * recordLength;
        allocatedBytes += length + PAGE_OVERHEAD_BYTES;
        Page page =
                length > CHUNK_BYTES / 8
                        ? new Page(new byte[length], 0, length)
                        : allocatePage(length);
        if (firstPages[bucketIndex] == null) {
            firstPages[bucketIndex] = page;
        } else {
            lastPages[bucketIndex].next = page;
        }
        lastPages[bucketIndex] = page;
        return page;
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
        Page page = new Page(chunks.get(chunkIndex), chunkPosition, length);
        chunkPosition += length;
        return page;
    }

    private void spillPages() {
        if (spillFile == null) {
            spillFile = new SpillFile(context);
        }
        for (int bucketIndex = 0; bucketIndex < firstPages.length; bucketIndex++) {
            for (Page page = firstPages[bucketIndex]; page != null; page = page.next) {
                spillFile.appendRecords(
                        bucketIndex,
                        page.chunk,
                        page.startOffset,
                        page.position - page.startOffset);
            }
        }
        spillFile.endRun();
        clearPages();
    }

    private void clearPages() {
        Arrays.fill(firstPages, null);
        Arrays.fill(lastPages, NO_PAGE);
        chunkIndex = 0;
        chunkPosition = 0;
        allocatedBytes = 0;
    }
}
