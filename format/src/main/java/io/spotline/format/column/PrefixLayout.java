package io.spotline.format.column;

import java.util.Arrays;

/**
 * For names and sorted strings: the lengths, the number of bytes that each array shares with the
 * start of the previous one, and the remaining bytes.
 */
final class PrefixLayout extends ArrayLayout {
    private final Numbers prefixLengths = new Numbers(context);

    PrefixLayout(ArrayValues arrays) {
        super(arrays);
    }

    @Override
    int estimateTimeCost() {
        return arrays.lengths.count;
    }

    @Override
    void writeArrays() {
        int count = arrays.lengths.count;
        byte[] rows = context.rows;
        byte[] target = content.reserveBytes(arrays.contentBytes);
        long[] prefixes = prefixLengths.setCount(count);
        int position = 0;
        int previousStart = 0;
        int previousEnd = 0;
        for (int index = 0; index < count; index++) {
            int start = arrays.starts[index];
            int end = start + arrays.getByteCount(index);
            int mismatch = Arrays.mismatch(rows, previousStart, previousEnd, rows, start, end);
            int suffixStart = mismatch < 0 ? end : start + mismatch;
            System.arraycopy(rows, suffixStart, target, position, end - suffixStart);
            position += end - suffixStart;
            prefixes[index] = (long) suffixStart - start;
            previousStart = start;
            previousEnd = end;
        }
        // The first array has no prefix, and a 0 would widen the others.
        if (count > 1) {
            prefixes[0] = prefixes[1];
        }
        arrays.lengths.writeColumn();
        prefixLengths.writeValues();
        content.writeContent(position);
    }

    @Override
    void readArrays(int count) {
        arrays.lengths.readColumn(count);
        arrays.claimContent();
        prefixLengths.readValues(count);
        if (count > 0) {
            prefixLengths.values[0] = 0;
        }
        content.readContent(arrays.contentBytes - prefixLengths.sumLengths(arrays.contentBytes));
    }

    @Override
    void restoreArrays() {
        byte[] rows = context.rows;
        byte[] source = content.getBytes();
        int position = 0;
        int previousStart = 0;
        for (int index = 0; index < arrays.lengths.count; index++) {
            int start = arrays.starts[index];
            int prefixLength = (int) prefixLengths.values[index];
            int suffixLength = arrays.getByteCount(index) - prefixLength;
            // This copy also refuses a prefix that is longer than its array.
            System.arraycopy(source, position, rows, start + prefixLength, suffixLength);
            System.arraycopy(rows, previousStart, rows, start, prefixLength);
            position += suffixLength;
            previousStart = start;
        }
    }
}
