package io.spotline.genomics;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The bins and the linear index of one contig, as section 5 of the SAM specification defines them.
 * Bins are numbered for {@link #WIDE_DEPTH} levels, which cover every 32-bit position. Records, and
 * the indexes of sections, are added in file order.
 */
final class ContigIndex {
    static final int MIN_SHIFT = 14;

    /** The depth of BAI and TBI, which cover 2^29 positions. */
    static final int STANDARD_DEPTH = 5;

    static final int WIDE_DEPTH = 6;
    private static final int BLOCK_SHIFT = 16;
    private static final long ABSENT = -1;

    /** The pairs of virtual offsets of one bin. */
    private static final class Chunks {
        long[] offsets = new long[2];
        int offsetCount;

        void addChunk(long startOffset, long endOffset) {
            // A reader decompresses the whole block anyway.
            if (offsetCount > 0
                    && offsets[offsetCount - 1] >> BLOCK_SHIFT >= startOffset >> BLOCK_SHIFT) {
                offsets[offsetCount - 1] = endOffset;
                return;
            }
            if (offsetCount == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * offsetCount);
            }
            offsets[offsetCount++] = startOffset;
            offsets[offsetCount++] = endOffset;
        }

        void writeChunks(BinaryBuffer output) {
            output.putInt(offsetCount / 2);
            for (int index = 0; index < offsetCount; index++) {
                output.putLong(offsets[index]);
            }
        }
    }

    private final SortedMap<Integer, Chunks> chunksByBin = new TreeMap<>();
    private int lastBin = -1;
    private Chunks lastChunks = new Chunks();
    // The offset of the first record that overlaps each window from firstWindow on.
    private long[] windowOffsets = new long[0];
    private int firstWindow;
    private int windowCount;
    private long startOffset = ABSENT;
    private long endOffset;
    private long mappedCount;
    private long unmappedCount;

    /** Returns the smallest bin that contains the zero-based interval {@code [start, end)}. */
    static int computeBin(long start, long end, int depth) {
        for (int level = depth, shift = MIN_SHIFT; level > 0; level--, shift += 3) {
            if (start >> shift == (end - 1) >> shift) {
                return getFirstBin(level) + (int) (start >> shift);
            }
        }
        return 0;
    }

    /** Returns whether a record lies beyond the positions of {@link #STANDARD_DEPTH}. */
    boolean needsWideDepth() {
        return firstWindow + windowCount > 1 << (3 * STANDARD_DEPTH);
    }

    void addRecord(long start, long end, boolean isMapped, long recordOffset, long nextOffset) {
        int bin = computeBin(start, end, WIDE_DEPTH);
        if (bin != lastBin) {
            lastBin = bin;
            lastChunks = chunksByBin.computeIfAbsent(bin, _ -> new Chunks());
        }
        lastChunks.addChunk(recordOffset, nextOffset);
        // Records are sorted by their start, so earlier ones have set the known windows from there.
        int window = Math.max((int) (start >> MIN_SHIFT), firstWindow + windowCount);
        for (; window <= (end - 1) >> MIN_SHIFT; window++) {
            appendWindow(window, recordOffset);
        }
        extendOffsets(recordOffset, nextOffset);
        mappedCount += isMapped ? 1 : 0;
        unmappedCount += isMapped ? 0 : 1;
    }

    void writeSummary(BinaryBuffer output) {
        writeTotals(output);
        output.putInt(chunksByBin.size());
        chunksByBin.forEach(
                (bin, chunks) -> {
                    output.putInt(bin);
                    chunks.writeChunks(output);
                });
        output.putInt(firstWindow);
        output.putInt(windowCount);
        for (int index = 0; index < windowCount; index++) {
            output.putLong(windowOffsets[index]);
        }
    }

    /** Adds what {@link #writeSummary} wrote for the section at byte {@code sectionOffset}. */
    void addSummary(ByteBuffer summary, long sectionOffset) {
        long shift = sectionOffset << BLOCK_SHIFT;
        extendOffsets(summary.getLong() + shift, summary.getLong() + shift);
        mappedCount += summary.getLong();
        unmappedCount += summary.getLong();
        for (int binCount = summary.getInt(); binCount > 0; binCount--) {
            Chunks chunks = chunksByBin.computeIfAbsent(summary.getInt(), _ -> new Chunks());
            for (int chunkCount = summary.getInt(); chunkCount > 0; chunkCount--) {
                chunks.addChunk(summary.getLong() + shift, summary.getLong() + shift);
            }
        }
        int window = summary.getInt();
        for (int endWindow = window + summary.getInt(); window < endWindow; window++) {
            long offset = summary.getLong() + shift;
            if (window >= firstWindow + windowCount) {
                appendWindow(window, offset);
            }
        }
    }

    /**
     * Writes the contig's part of a CSI file for {@link #WIDE_DEPTH}, and else of a BAI or TBI
     * file.
     */
    void writeIndex(BinaryBuffer output, int depth) {
        boolean isCsi = depth == WIDE_DEPTH;
        output.putInt(chunksByBin.isEmpty() ? 0 : chunksByBin.size() + 1);
        if (isCsi) {
            // htsjdk seeks to the offset of the last bin to find unplaced reads.
            writePseudoBin(output, depth);
        }
        chunksByBin.forEach(
                (bin, chunks) -> {
                    int level = getLevel(bin);
                    int indexInLevel = bin - getFirstBin(level);
                    output.putInt(getFirstBin(level - (WIDE_DEPTH - depth)) + indexInLevel);
                    if (isCsi) {
                        output.putLong(getWindowOffset(indexInLevel << (3 * (WIDE_DEPTH - level))));
                    }
                    chunks.writeChunks(output);
                });
        if (!isCsi) {
            writePseudoBin(output, depth);
            output.putInt(firstWindow + windowCount);
            for (int window = 0; window < firstWindow + windowCount; window++) {
                output.putLong(getWindowOffset(window));
            }
        }
    }

    /** Writes the bin whose two "chunks" are the totals. */
    private void writePseudoBin(BinaryBuffer output, int depth) {
        if (!chunksByBin.isEmpty()) {
            output.putInt(getFirstBin(depth + 1) + 1);
            if (depth == WIDE_DEPTH) {
                output.putLong(0);
            }
            output.putInt(2);
            writeTotals(output);
        }
    }

    static int getLevel(int bin) {
        int level = 0;
        while (bin >= getFirstBin(level + 1)) {
            level++;
        }
        return level;
    }

    static int getFirstBin(int level) {
        return ((1 << (3 * level)) - 1) / 7;
    }

    private long getWindowOffset(int window) {
        return windowOffsets[Math.max(0, window - firstWindow)];
    }

    /**
     * Skipped windows have no record, and a query that starts in one finds none before {@code
     * offset}.
     */
    private void appendWindow(int window, long offset) {
        if (windowCount == 0) {
            firstWindow = window;
        }
        int newCount = window - firstWindow + 1;
        if (newCount > windowOffsets.length) {
            windowOffsets = Arrays.copyOf(windowOffsets, 2 * newCount);
        }
        Arrays.fill(windowOffsets, windowCount, newCount, offset);
        windowCount = newCount;
    }

    private void extendOffsets(long firstOffset, long nextOffset) {
        startOffset = startOffset == ABSENT ? firstOffset : startOffset;
        endOffset = nextOffset;
    }

    private void writeTotals(BinaryBuffer output) {
        output.putLong(startOffset);
        output.putLong(endOffset);
        output.putLong(mappedCount);
        output.putLong(unmappedCount);
    }
}
