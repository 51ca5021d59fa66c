package io.spotline.format.column;

import java.util.Arrays;

/** Applies a column to those rows that have a certain tag. Its methods are those of a column. */
final class Alternative {
    final Column column;
    private final Numbers tags;
    private final int tag;
    private int selectedCount;
    private int[] rowIndexes = new int[0];
    // The positions or the sizes of the selected rows.
    private int[] selectedValues = new int[0];

    Alternative(Column column, Numbers tags, int tag) {
        this.column = column;
        this.tags = tags;
        this.tag = tag;
    }

    /** Finds the rows with the tag. Precedes the other calls for a block. */
    void selectRows() {
        long[] values = tags.values;
        int count = tags.count;
        if (tags.isConstant) {
            selectedCount = values[0] == tag ? count : 0;
            return;
        }
        rowIndexes = BlockContext.ensureLength(rowIndexes, count);
        selectedValues = BlockContext.ensureLength(selectedValues, count);
        int[] indexes = rowIndexes;
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            indexes[matchCount] = index;
            long difference = values[index] ^ tag;
            matchCount += (int) (~(difference | -difference) >>> 63);
        }
        selectedCount = matchCount;
    }

    int splitRows(int[] positions, int offset, int count) {
        if (selectedCount == 0) {
            return offset;
        } else if (selectedCount == count) {
            return column.splitRows(positions, offset, count);
        }
        int endOffset = column.splitRows(gatherPositions(positions), offset, selectedCount);
        scatterPositions(positions, endOffset - offset);
        return offset;
    }

    void writeColumn() {
        if (selectedCount > 0) {
            column.writeColumn();
        }
    }

    void readColumn() {
        if (selectedCount > 0) {
            column.readColumn(selectedCount);
        }
    }

    int addSizes(int[] sizes, int count) {
        if (selectedCount == 0) {
            return 0;
        } else if (selectedCount == count) {
            return column.addSizes(sizes, count);
        }
        Arrays.fill(selectedValues, 0, selectedCount, 0);
        int commonSize = column.addSizes(selectedValues, selectedCount);
        for (int index = 0; index < selectedCount; index++) {
            sizes[rowIndexes[index]] += selectedValues[index] + commonSize;
        }
        return 0;
    }

    int joinRows(int[] positions, int offset, int count) {
        if (selectedCount == 0) {
            return offset;
        } else if (selectedCount == count) {
            return column.joinRows(positions, offset, count);
        }
        int endOffset = column.joinRows(gatherPositions(positions), offset, selectedCount);
        scatterPositions(positions, endOffset - offset);
        return offset;
    }

    private int[] gatherPositions(int[] positions) {
        for (int index = 0; index < selectedCount; index++) {
            selectedValues[index] = positions[rowIndexes[index]];
        }
        return selectedValues;
    }

    private void scatterPositions(int[] positions, int commonSize) {
        for (int index = 0; index < selectedCount; index++) {
            positions[rowIndexes[index]] = selectedValues[index] + commonSize;
        }
    }
}
