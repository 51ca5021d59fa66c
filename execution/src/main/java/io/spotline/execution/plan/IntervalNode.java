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
 * @param words for each entry the greatest end up to it, and then for each its start, its end and
 *     its reference: an offset in {@code rows}, or the index of a child
 * @param rows the encoded rows of a leaf; otherwise one row, which supplies the key
 */
@SuppressWarnings("ArrayRecordComponent") // The engine compares encodings.
record IntervalNode(int level, long[] words, byte[] rows) {
    private static final int MAX_ENTRY_COUNT = 16;
    private static final int MAX_ROW_BYTES = 16 << 10;
    private static final int FIELD_COUNT = 3;

    int getEntryCount() {
        return words.length / (FIELD_COUNT + 1);
    }

    /** Returns the first entry that ends after {@code position}, or the number of entries. */
    int findFirstEntry(long position) {
        int index = 0;
        for (int entryCount = getEntryCount(); index < entryCount && words[index] <= position; ) {
            index++;
        }
        return index;
    }

    /** Returns whether there is such an entry, and it starts before {@code position}. */
    boolean startsBefore(int index, long position) {
        return index < getEntryCount() && getField(index, 0) < position;
    }

    long getEnd(int index) {
        return getField(index, 1);
    }

    long getReference(int index) {
        return getField(index, 2);
    }

    long getMinStart() {
        return getField(0, 0);
    }

    long getMaxEnd() {
        return words[getEntryCount() - 1];
    }

    byte[] copyFirstRow() {
        return level == 0 && getEntryCount() > 1
                ? Arrays.copyOf(rows, (int) getReference(1) + Bytes.PADDING_BYTES)
                : rows;
    }

    private long getField(int index, int fieldIndex) {
        return words[getEntryCount() + FIELD_COUNT * index + fieldIndex];
    }

    /** The entries of the node that one level is filling. */
    private static final class Entries {
        private final long[] fields = new long[FIELD_COUNT * MAX_ENTRY_COUNT];
        private int count;

        void addEntry(long start, long end, long reference) {
            fields[FIELD_COUNT * count] = start;
            fields[FIELD_COUNT * count + 1] = end;
            fields[FIELD_COUNT * count++ + 2] = reference;
        }

        IntervalNode takeNode(int level, byte[] rows) {
            long[] words = new long[(FIELD_COUNT + 1) * count];
            long maxEnd = Long.MIN_VALUE;
            for (int index = 0; index < count; index++) {
                maxEnd = Math.max(maxEnd, fields[FIELD_COUNT * index + 1]);
                words[index] = maxEnd;
            }
            System.arraycopy(fields, 0, words, count, FIELD_COUNT * count);
            count = 0;
            return new IntervalNode(level, words, rows);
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
