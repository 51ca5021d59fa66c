package io.spotline.execution.plan;

import io.spotline.api.Emitter;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A node of a B-tree over the intervals of one key, sorted by their start. An entry of a leaf is a
 * row, and any other entry has the least start and the greatest end of a child.
 *
 * @param level 0 for a leaf
 * @param words for each group of consecutive entries its least start and its greatest end, and then
 *     for each entry its start, its end and its reference: an offset in {@code rows}, or the index
 *     of a child
 * @param rows the encoded rows of a leaf; otherwise one row, which supplies the key
 */
@SuppressWarnings("ArrayRecordComponent") // The engine compares encodings.
record IntervalNode(int level, int entryCount, long[] words, byte[] rows) {
    // The objects of a few large nodes stay in the processor's cache, and a search reads only the
    // groups that overlap. See journal/sql-speed.md.
    private static final int GROUP_ENTRY_COUNT = 16;
    private static final int MAX_ENTRY_COUNT = 16 * GROUP_ENTRY_COUNT;
    private static final int MAX_ROW_BYTES = 16 << 10;
    private static final int GROUP_FIELD_COUNT = 2;
    private static final int FIELD_COUNT = 3;

    /** Returns the first entry from {@code index} that overlaps the interval, or -1. */
    int findOverlap(int index, long start, long end) {
        while (index < entryCount) {
            int groupIndex = index / GROUP_ENTRY_COUNT;
            int groupEndIndex = Math.min((groupIndex + 1) * GROUP_ENTRY_COUNT, entryCount);
            if (words[GROUP_FIELD_COUNT * groupIndex] >= end) {
                return -1;
            }
            if (words[GROUP_FIELD_COUNT * groupIndex + 1] > start) {
                for (; index < groupEndIndex; index++) {
                    if (getField(index, 0) >= end) {
                        return -1;
                    } else if (getField(index, 1) > start) {
                        return index;
                    }
                }
            }
            index = groupEndIndex;
        }
        return -1;
    }

    int getRowOffset(int index) {
        return (int) getReference(index);
    }

    long getReference(int index) {
        return getField(index, 2);
    }

    long getMinStart() {
        return words[0];
    }

    long getMaxEnd() {
        long maxEnd = Long.MIN_VALUE;
        for (int index = 0; index < entryCount; index++) {
            maxEnd = Math.max(maxEnd, getField(index, 1));
        }
        return maxEnd;
    }

    byte[] copyFirstRow() {
        return level == 0 && entryCount > 1
                ? Arrays.copyOf(rows, getRowOffset(1) + Bytes.PADDING_BYTES)
                : rows;
    }

    private long getField(int index, int fieldIndex) {
        return words[words.length - FIELD_COUNT * (entryCount - index) + fieldIndex];
    }

    /** The entries of the node that one level is filling. */
    private static final class Entries {
        // It grows, because most keys can have few intervals.
        private long[] fields = new long[FIELD_COUNT];
        private int count;

        void addEntry(long start, long end, long reference) {
            if (fields.length == FIELD_COUNT * count) {
                fields = Arrays.copyOf(fields, 2 * fields.length);
            }
            fields[FIELD_COUNT * count] = start;
            fields[FIELD_COUNT * count + 1] = end;
            fields[FIELD_COUNT * count++ + 2] = reference;
        }

        IntervalNode takeNode(int level, byte[] rows) {
            int groupWordCount = GROUP_FIELD_COUNT * Math.ceilDiv(count, GROUP_ENTRY_COUNT);
            long[] words = new long[groupWordCount + FIELD_COUNT * count];
            for (int index = 0; index < count; index++) {
                int offset = GROUP_FIELD_COUNT * (index / GROUP_ENTRY_COUNT);
                if (index % GROUP_ENTRY_COUNT == 0) {
                    words[offset] = fields[FIELD_COUNT * index];
                    words[offset + 1] = Long.MIN_VALUE;
                }
                words[offset + 1] = Math.max(words[offset + 1], fields[FIELD_COUNT * index + 1]);
            }
            System.arraycopy(fields, 0, words, groupWordCount, FIELD_COUNT * count);
            IntervalNode node = new IntervalNode(level, count, words, rows);
            count = 0;
            return node;
        }
    }

    /** The {@code rows} are sorted by their start. */
    static <U> void cutLeaves(
            Iterable<U> rows,
            OverlapJoin.Side<U> side,
            Codec<U> codec,
            Emitter<IntervalNode> output) {
        Entries entries = new Entries();
        ByteWriter writer = new ByteWriter();
        for (var iterator = rows.iterator(); iterator.hasNext(); ) {
            U row = iterator.next();
            entries.addEntry(
                    side.getStart().applyAsLong(row),
                    side.getEnd().applyAsLong(row),
                    writer.getPosition());
            codec.encode(writer, row);
            if (entries.count == MAX_ENTRY_COUNT
                    || writer.getPosition() >= MAX_ROW_BYTES
                    || !iterator.hasNext()) {
                output.emit(entries.takeNode(0, EmbeddedRecords.copyPadded(writer)));
                writer.setPosition(0);
            }
        }
    }

    /**
     * Emits the nodes above the leaves, the root last. A node's index is the number of those before
     * it.
     */
    static final class TreeBuilder {
        private final Emitter<IntervalNode> output;
        private final List<Entries> levels = new ArrayList<>();
        private byte[] keyRow = {};
        private long nodeCount;

        TreeBuilder(Emitter<IntervalNode> output) {
            this.output = output;
        }

        /** Adds a leaf that is not among the emitted nodes. */
        void addLeaf(long minStart, long maxEnd, long reference, byte[] firstRow) {
            keyRow = firstRow;
            addEntry(0, minStart, maxEnd, reference);
        }

        void emitLeaf(IntervalNode leaf) {
            output.emit(leaf);
            addLeaf(leaf.getMinStart(), leaf.getMaxEnd(), nodeCount++, leaf.copyFirstRow());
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
            levels.get(levelIndex).addEntry(start, end, reference);
        }

        private void emitNode(int levelIndex) {
            IntervalNode node = levels.get(levelIndex).takeNode(levelIndex + 1, keyRow);
            output.emit(node);
            addEntry(levelIndex + 1, node.getMinStart(), node.getMaxEnd(), nodeCount++);
        }
    }
}
