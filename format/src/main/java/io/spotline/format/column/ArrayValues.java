package io.spotline.format.column;

/** Where the arrays of one column are in the rows. */
final class ArrayValues {
    final BlockContext context;

    /** The number of elements of each array. */
    final Numbers lengths;

    final int elementShift;
    int[] starts = new int[0];

    /** The size of all arrays. */
    int contentBytes;

    ArrayValues(BlockContext context, Numbers lengths, int elementBytes) {
        this.context = context;
        this.lengths = lengths;
        elementShift = Integer.numberOfTrailingZeros(elementBytes);
    }

    int getByteCount(int index) {
        return (int) lengths.values[index] << elementShift;
    }

    /** Validates {@code lengths}, and sets {@code contentBytes}. */
    void claimContent() {
        contentBytes = lengths.sumLengths(context.unclaimedBytes >> elementShift) << elementShift;
        context.claimBytes(contentBytes);
    }

    /** Sets {@code starts}, and advances {@code positions} by the size of each array. */
    void locateArrays(int[] positions, int offset) {
        int count = lengths.count;
        starts = BlockContext.ensureLength(starts, count);
        int[] arrayStarts = starts;
        long[] elementCounts = lengths.values;
        int shift = elementShift;
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            arrayStarts[index] = position + offset;
            positions[index] = position + ((int) elementCounts[index] << shift);
        }
    }
}
