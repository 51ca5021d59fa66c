package io.spotline.execution.shuffle;

import io.spotline.execution.task.BufferPool;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One linked list of pages per bucket, each with its records in order. Records arrive in batches,
 * so that their cache misses overlap; see journal/cache-misses.md.
 */
final class BucketPages {
    static final int MAX_BATCH_COUNT = 512;

    // Below half of G1's smallest region, so that a chunk is not a humongous object.
    private static final int CHUNK_BYTES = 500 << 10;
    // Not a power of two, which would map the ends of all buckets to the same cache sets.
    private static final int MAX_PAGE_BYTES = 4096 - 64;
    private static final int MIN_PAGE_BYTES = 64;
    private static final int PAGE_OVERHEAD_BYTES = 32;
    private static final int CACHE_LINE_BYTES = 64;
    // Up to this length, four words take less time than a call of arraycopy.
    private static final int SHORT_COPY_BYTES = Bytes.PADDING_BYTES;
    // The processor prefetches the rest of a longer copy.
    private static final int MAX_TOUCHED_RECORD_BYTES = 1024;
    private static final BufferPool<byte[]> CHUNK_POOL =
            new BufferPool<>(() -> new byte[CHUNK_BYTES]);
    private static final byte[] NO_ARRAY = new byte[0];

    private static final class Page {
        final long address;
        // The end of its records, once it is not its bucket's last page.
        int endOffset;
        @Nullable Page next;

        Page(long address) {
            this.address = address;
        }
    }

    @FunctionalInterface
    interface PageConsumer<E extends Exception> {
        void acceptPage(int bucketIndex, byte[] chunk, int offset, int length) throws E;
    }

    // The arguments of appendBatch, by record. The caller fills them. No length is 0.
    final int[] bucketIndexes = new int[MAX_BATCH_COUNT];
    final int[] sourceOffsets = new int[MAX_BATCH_COUNT];
    final int[] lengths = new int[MAX_BATCH_COUNT];

    // An address has the index of an array in its high half, and an offset in its low half.
    private final long[] targetAddresses = new long[MAX_BATCH_COUNT];
    private byte[][] arrays = new byte[16][];
    private int arrayCount;
    private final TaskContext context;
    private final int pageBytes;
    private final @Nullable Page[] firstPages;
    private final @Nullable Page[] lastPages;
    // The free range of each bucket's last page. Dense arrays stay in the processor's cache.
    private final long[] freeAddresses;
    private final int[] freeEndOffsets;
    private final List<byte[]> chunks = new ArrayList<>();
    private int usedChunkCount;
    private long chunkAddress = CHUNK_BYTES;
    private long allocatedBytes;

    /** One page per bucket takes about an eighth of {@code budgetBytes} at most. */
    BucketPages(TaskContext context, int bucketCount, long budgetBytes) {
        this.context = context;
        this.pageBytes = Math.clamp(budgetBytes / bucketCount / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        this.firstPages = new Page[bucketCount];
        this.lastPages = new Page[bucketCount];
        this.freeAddresses = new long[bucketCount];
        this.freeEndOffsets = new int[bucketCount];
        context.registerResource(this::returnChunks);
    }

    int getBucketCount() {
        return firstPages.length;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /**
     * Copies the first {@code count} records of the batch arrays from the padded {@code source}.
     */
    void appendBatch(byte[] source, int count) {
        for (int index = reserveTargets(0, count); index < count; ) {
            addPage(bucketIndexes[index], lengths[index]);
            index = reserveTargets(index, count);
        }
        int byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += Math.min(lengths[index], MAX_TOUCHED_RECORD_BYTES);
        }
        for (int distance = 0; distance * count < byteCount; distance += CACHE_LINE_BYTES) {
            touchTargets(count, distance);
        }
        copyRecords(source, count);
    }

    /** Returns the first record that needs a new page, or {@code endIndex}. */
    private int reserveTargets(int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            int bucketIndex = bucketIndexes[index];
            long address = freeAddresses[bucketIndex];
            long endAddress = address + lengths[index];
            if ((int) endAddress > freeEndOffsets[bucketIndex]) {
                return index;
            }
            freeAddresses[bucketIndex] = endAddress;
            targetAddresses[index] = address;
        }
        return endIndex;
    }

    /**
     * Stores one byte per record, {@code distance} before the end of its copy. Only the stores in
     * the processor's queue overlap their misses, and a loop that copies has several per line.
     */
    private void touchTargets(int count, int distance) {
        for (int index = 0; index < count; index++) {
            long address = targetAddresses[index];
            int offset = Math.max(SHORT_COPY_BYTES - 1, lengths[index] - 1 - distance);
            arrays[(int) (address >>> 32)][(int) address + offset] = 0;
        }
    }

    private void copyRecords(byte[] source, int count) {
        for (int index = 0; index < count; index++) {
            long address = targetAddresses[index];
            byte[] target = arrays[(int) (address >>> 32)];
            int from = sourceOffsets[index];
            int to = (int) address;
            if (lengths[index] > SHORT_COPY_BYTES) {
                System.arraycopy(source, from, target, to, lengths[index]);
            } else {
                // The surplus is in the page's padding, or the next record overwrites it.
                long first = Bytes.getLong(source, from);
                long fourth = Bytes.getLong(source, from + 24);
                long second = Bytes.getLong(source, from + 8);
                long third = Bytes.getLong(source, from + 16);
                Bytes.putLong(target, to, first);
                Bytes.putLong(target, to + 24, fourth);
                Bytes.putLong(target, to + 8, second);
                Bytes.putLong(target, to + 16, third);
            }
        }
    }

    <E extends Exception> void visitPages(int bucketIndex, PageConsumer<E> consumer) throws E {
        for (Page page = firstPages[bucketIndex]; page != null; page = page.next) {
            int offset = (int) page.address;
            int endOffset = page.next == null ? (int) freeAddresses[bucketIndex] : page.endOffset;
            consumer.acceptPage(
                    bucketIndex, arrays[(int) (page.address >>> 32)], offset, endOffset - offset);
        }
    }

    void clearPages() {
        Arrays.fill(firstPages, null);
        Arrays.fill(lastPages, null);
        Arrays.fill(arrays, 0, arrayCount, NO_ARRAY);
        Arrays.fill(freeAddresses, 0);
        Arrays.fill(freeEndOffsets, 0);
        arrayCount = 0;
        usedChunkCount = 0;
        chunkAddress = CHUNK_BYTES;
        allocatedBytes = 0;
    }

    /** Passes the memory to other tasks. Any further use requires that the pages were cleared. */
    void returnChunks() {
        chunks.forEach(CHUNK_POOL::returnBuffer);
        chunks.clear();
    }

    private void addPage(int bucketIndex, int recordLength) {
        // A multiple of the record's length wastes nothing if the next records are alike.
        int length = Math.max(1, pageBytes / recordLength) * recordLength;
        int paddedLength = length + SHORT_COPY_BYTES;
        allocatedBytes += paddedLength + PAGE_OVERHEAD_BYTES;
        long address =
                length > CHUNK_BYTES / 8
                        ? addArray(new byte[paddedLength])
                        : allocateInChunk(paddedLength);
        Page page = new Page(address);
        Page lastPage = lastPages[bucketIndex];
        if (lastPage == null) {
            firstPages[bucketIndex] = page;
        } else {
            lastPage.endOffset = (int) freeAddresses[bucketIndex];
            lastPage.next = page;
        }
        lastPages[bucketIndex] = page;
        freeAddresses[bucketIndex] = address;
        freeEndOffsets[bucketIndex] = (int) address + length;
    }

    private long allocateInChunk(int length) {
        if ((int) chunkAddress + length > CHUNK_BYTES) {
            context.checkCancellation();
            if (usedChunkCount == chunks.size()) {
                chunks.add(CHUNK_POOL.takeBuffer());
            }
            chunkAddress = addArray(chunks.get(usedChunkCount++));
        }
        chunkAddress += length;
        return chunkAddress - length;
    }

    /** Returns the address of the array's start. */
    private long addArray(byte[] array) {
        if (arrayCount == arrays.length) {
            arrays = Arrays.copyOf(arrays, 2 * arrayCount);
        }
        arrays[arrayCount] = array;
        return (long) arrayCount++ << 32;
    }
}
