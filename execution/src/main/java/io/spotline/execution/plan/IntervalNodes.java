package io.spotline.execution.plan;

import io.spotline.api.Emitter;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The nodes of a B-tree over the intervals of one key, sorted by their start. An entry of a leaf is
 * a row, and any other entry has the least start and the greatest end of a child.
 *
 * <p>Cache misses that depend on each other dominate a search, so a node is one array with a small
 * index; see journal/sql-speed.md. The index has <i>sketches</i>: intervals with bounds that are
 * rounded to 15 bits. Rounding is monotonic, so the sketches of overlapping intervals intersect.
 *
 * <p>A node has a header, the sketch of each group of consecutive entries, the sketch of each
 * entry, the offset of each entry, and the entries. An entry has its start, its end and its
 * <i>payload</i>: an encoded row, or the index of a child. Above the leaves, the key follows, or
 * one row that supplies it.
 */
final class IntervalNodes {
    private static final int GROUP_ENTRY_COUNT = 16;
    private static final int MAX_ENTRY_COUNT = GROUP_ENTRY_COUNT * GROUP_ENTRY_COUNT;
    // The offset of each entry must fit a short.
    private static final int MAX_ROW_BYTES = 16 << 10;

    // The header's fields. A leaf has the level 0, and a sketch drops as many low bits as the
    // shift.
    private static final int LEVEL_OFFSET = 0;
    private static final int SHIFT_OFFSET = 1;
    private static final int ENTRY_COUNT_OFFSET = 2;
    private static final int MIN_START_OFFSET = 4;
    private static final int HEADER_BYTES = 12;

    private static final int BOUNDS_BYTES = 2 * Long.BYTES;
    private static final int SKETCH_BYTES = Integer.BYTES;
    private static final int GROUP_SKETCH_BYTES = GROUP_ENTRY_COUNT * SKETCH_BYTES;
    private static final int ROUNDED_BIT_COUNT = 15;
    private static final int MAX_ROUNDED_VALUE = (1 << ROUNDED_BIT_COUNT) - 1;
    // The highest bit of each 16-bit lane, and of each sketch.
    private static final long LANE_SIGNS = 0x8000_8000_8000_8000L;
    private static final long SKETCH_SIGNS = 0x8000_0000_8000_0000L;
    private static final int CACHE_LINE_BYTES = 64;

    @SuppressWarnings("UnusedVariable") // A possible store keeps the JIT from removing the loads.
    private static int prefetchedSum;

    @FunctionalInterface
    interface EntryVisitor {
        void visitEntry(byte[] node, int payloadOffset);
    }

    private IntervalNodes() {}

    /**
     * Visits the entries of {@code lastLevel} in or below {@code node} that overlap the interval,
     * in their order.
     */
    static void visitOverlaps(
            List<byte[]> nodes,
            byte[] node,
            int lastLevel,
            long start,
            long end,
            EntryVisitor visitor) {
        int entryCount = getEntryCount(node);
        int groupCount = countGroups(entryCount);
        if (node[LEVEL_OFFSET] == 0) {
            prefetchBytes(node, locateEntryOffset(entryCount, entryCount));
        }
        // An entry can overlap only if no lane of its sketch exceeds that of the reversed interval.
        long limits =
                createSketch(node, /* start= */ end, /* end= */ start) * 0x1_0000_0001L
                        | LANE_SIGNS;
        for (int groupMask = matchSketches(node, 0, groupCount, limits);
                groupMask != 0;
                groupMask &= groupMask - 1) {
            int firstIndex = GROUP_ENTRY_COUNT * Integer.numberOfTrailingZeros(groupMask);
            for (int entryMask =
                            matchSketches(
                                    node, groupCount + firstIndex, entryCount - firstIndex, limits);
                    entryMask != 0;
                    entryMask &= entryMask - 1) {
                int offset =
                        getEntryOffset(node, firstIndex + Integer.numberOfTrailingZeros(entryMask));
                if (Bytes.getLong(node, offset) >= end
                        || Bytes.getLong(node, offset + Long.BYTES) <= start) {
                    continue;
                }
                if (node[LEVEL_OFFSET] == lastLevel) {
                    visitor.visitEntry(node, offset + BOUNDS_BYTES);
                } else {
                    byte[] child = nodes.get((int) Bytes.getLong(node, offset + BOUNDS_BYTES));
                    visitOverlaps(nodes, child, lastLevel, start, end, visitor);
                }
            }
        }
    }

    /** Lets the cache misses of the first {@code byteCount} bytes overlap. */
    private static void prefetchBytes(byte[] node, int byteCount) {
        int sum = 0;
        for (int offset = CACHE_LINE_BYTES; offset < byteCount; offset += CACHE_LINE_BYTES) {
            sum += node[offset];
        }
        // This never holds. With a store for each search, threads would contend for its cache line.
        if (sum == Integer.MIN_VALUE) {
            prefetchedSum = sum;
        }
    }

    /**
     * Returns a bit for each of the first 16 of {@code count} sketches that is within the limits.
     */
    private static int matchSketches(byte[] node, int firstSketchIndex, int count, long limits) {
        long signs = 0;
        for (int offset = 0; offset < GROUP_SKETCH_BYTES; offset += Long.BYTES) {
            long lanes =
                    limits
                            - (Bytes.getLong(node, locateSketch(firstSketchIndex) + offset)
                                    & ~LANE_SIGNS);
            signs = signs >>> 2 | (lanes & (lanes << Short.SIZE) & SKETCH_SIGNS);
        }
        // The even sketches have the bits 17, 19 and so on, and the odd ones 49, 51 and so on.
        return (int) (signs >>> 17 | signs >>> 48)
                & ((1 << Math.min(count, GROUP_ENTRY_COUNT)) - 1);
    }

    /** The low lane grows with {@code start}, and the high lane falls with {@code end}. */
    private static int createSketch(byte[] node, long start, long end) {
        return roundBound(node, start)
                | ((MAX_ROUNDED_VALUE - roundBound(node, end)) << Short.SIZE);
    }

    private static int roundBound(byte[] node, long bound) {
        int shift = node[SHIFT_OFFSET];
        return Math.clamp((bound >> shift) - (getMinStart(node) >> shift), 0, MAX_ROUNDED_VALUE);
    }

    static long getMinStart(byte[] node) {
        return Bytes.getLong(node, MIN_START_OFFSET);
    }

    static long getMaxEnd(byte[] node) {
        return getMaxEnd(node, 0, getEntryCount(node));
    }

    private static long getMaxEnd(byte[] node, int firstIndex, int endIndex) {
        long maxEnd = Long.MIN_VALUE;
        for (int index = firstIndex; index < endIndex; index++) {
            maxEnd =
                    Math.max(maxEnd, Bytes.getLong(node, getEntryOffset(node, index) + Long.BYTES));
        }
        return maxEnd;
    }

    /** Returns a row with the node's key, followed by padding. */
    static byte[] copyKeyRow(byte[] node) {
        int entryCount = getEntryCount(node);
        if (node[LEVEL_OFFSET] > 0) {
            int rowOffset = getEntryOffset(node, entryCount - 1) + BOUNDS_BYTES + Long.BYTES;
            return Arrays.copyOfRange(node, rowOffset, node.length);
        }
        return Arrays.copyOfRange(
                node,
                getEntryOffset(node, 0) + BOUNDS_BYTES,
                entryCount > 1 ? getEntryOffset(node, 1) + Bytes.PADDING_BYTES : node.length);
    }

    private static int getEntryCount(byte[] node) {
        return Bytes.getShort(node, ENTRY_COUNT_OFFSET);
    }

    private static int getEntryOffset(byte[] node, int index) {
        return Bytes.getShort(node, locateEntryOffset(getEntryCount(node), index));
    }

    private static int locateEntryOffset(int entryCount, int index) {
        return locateSketch(countGroups(entryCount) + entryCount) + Short.BYTES * index;
    }

    private static int locateSketch(int sketchIndex) {
        return HEADER_BYTES + SKETCH_BYTES * sketchIndex;
    }

    private static int countGroups(int entryCount) {
        return (entryCount + GROUP_ENTRY_COUNT - 1) / GROUP_ENTRY_COUNT;
    }

    /** The entries of the node that one level is filling. */
    private static final class Entries {
        private final ByteWriter writer = new ByteWriter();
        // It grows, because most keys can have few intervals.
        private int[] offsets = new int[1];
        private int count;

        /** Returns the writer of the entry's payload. */
        ByteWriter addEntry(long start, long end) {
            if (offsets.length == count) {
                offsets = Arrays.copyOf(offsets, 2 * count);
            }
            offsets[count++] = writer.getPosition();
            writer.writeLong(start);
            writer.writeLong(end);
            return writer;
        }

        int getPayloadBytes() {
            return writer.getPosition() - BOUNDS_BYTES * count;
        }

        byte[] takeNode(int level, byte[] keyRow) {
            writer.writeRawBytes(keyRow, 0, keyRow.length);
            int firstOffset = locateEntryOffset(count, count);
            // The codecs and matchSketches load bytes beyond those that they use.
            byte[] node =
                    new byte
                            [firstOffset
                                    + Math.max(
                                            writer.getPosition() + Bytes.PADDING_BYTES,
                                            GROUP_SKETCH_BYTES)];
            System.arraycopy(writer.getBuffer(), 0, node, firstOffset, writer.getPosition());
            long minStart = Bytes.getLong(node, firstOffset);
            long unsignedSpan = Bytes.getLong(node, firstOffset + offsets[count - 1]) - minStart;
            int spanBitCount = Long.SIZE - Long.numberOfLeadingZeros(unsignedSpan);
            node[LEVEL_OFFSET] = (byte) level;
            // The starts take up to half of the rounded values, which leaves the others to later
            // ends. With a shift of 0, roundBound could overflow.
            node[SHIFT_OFFSET] = (byte) Math.max(1, spanBitCount + 1 - ROUNDED_BIT_COUNT);
            Bytes.putShort(node, ENTRY_COUNT_OFFSET, (short) count);
            Bytes.putLong(node, MIN_START_OFFSET, minStart);
            for (int index = 0; index < count; index++) {
                Bytes.putShort(
                        node,
                        locateEntryOffset(count, index),
                        (short) (firstOffset + offsets[index]));
                writeSketch(node, countGroups(count) + index, index, index + 1);
            }
            for (int index = 0; index < count; index += GROUP_ENTRY_COUNT) {
                writeSketch(
                        node,
                        index / GROUP_ENTRY_COUNT,
                        index,
                        Math.min(index + GROUP_ENTRY_COUNT, count));
            }
            writer.setPosition(0);
            count = 0;
            return node;
        }

        private static void writeSketch(
                byte[] node, int sketchIndex, int firstIndex, int endIndex) {
            long start = Bytes.getLong(node, getEntryOffset(node, firstIndex));
            Bytes.putInt(
                    node,
                    locateSketch(sketchIndex),
                    createSketch(node, start, getMaxEnd(node, firstIndex, endIndex)));
        }
    }

    /** The {@code rows} are sorted by their start. */
    static <U> void cutLeaves(
            Iterable<U> rows, OverlapJoin.Side<U> side, Codec<U> codec, Emitter<byte[]> output) {
        Entries entries = new Entries();
        for (var iterator = rows.iterator(); iterator.hasNext(); ) {
            U row = iterator.next();
            codec.encode(
                    entries.addEntry(
                            side.getStart().applyAsLong(row), side.getEnd().applyAsLong(row)),
                    row);
            if (entries.count == MAX_ENTRY_COUNT
                    || entries.getPayloadBytes() >= MAX_ROW_BYTES
                    || !iterator.hasNext()) {
                output.emit(entries.takeNode(0, new byte[0]));
            }
        }
    }

    /**
     * Emits the nodes above the leaves, the root last. A node's index is the number of those before
     * it.
     */
    static final class TreeBuilder {
        private final Emitter<byte[]> output;
        private final List<Entries> levels = new ArrayList<>();
        private byte[] keyRow = {};
        private long nodeCount;

        TreeBuilder(Emitter<byte[]> output) {
            this.output = output;
        }

        /** Adds a leaf that is not among the emitted nodes. */
        void addLeaf(long minStart, long maxEnd, long reference, byte[] firstRow) {
            keyRow = firstRow;
            addEntry(0, minStart, maxEnd, reference);
        }

        void emitLeaf(byte[] leaf) {
            output.emit(leaf);
            addLeaf(getMinStart(leaf), getMaxEnd(leaf), nodeCount++, copyKeyRow(leaf));
        }

        void finishTree() {
            for (int index = 0; index < levels.size() - 1; index++) {
                emitNode(index);
            }
            output.emit(levels.getLast().takeNode(levels.size(), keyRow));
        }

        private void addEntry(int levelIndex, long start, long end, long reference) {
            if (levelIndex == levels.size()) {
                levels.add(new Entries());
            } else if (levels.get(levelIndex).count == MAX_ENTRY_COUNT) {
                emitNode(levelIndex);
            }
            levels.get(levelIndex).addEntry(start, end).writeLong(reference);
        }

        private void emitNode(int levelIndex) {
            byte[] node = levels.get(levelIndex).takeNode(levelIndex + 1, keyRow);
            output.emit(node);
            addEntry(levelIndex + 1, getMinStart(node), getMaxEnd(node), nodeCount++);
        }
    }
}
