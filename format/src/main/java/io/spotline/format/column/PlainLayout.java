package io.spotline.format.column;

/** The lengths, and the concatenated arrays. */
final class PlainLayout extends ArrayLayout {
    PlainLayout(ArrayValues arrays) {
        super(arrays);
    }

    @Override
    int estimateTimeCost() {
        return 0;
    }

    @Override
    void writeArrays() {
        byte[] target = content.reserveBytes(arrays.contentBytes);
        int position = 0;
        for (int index = 0; index < arrays.lengths.count; index++) {
            int byteCount = arrays.getByteCount(index);
            System.arraycopy(context.rows, arrays.starts[index], target, position, byteCount);
            position += byteCount;
        }
        arrays.lengths.writeColumn();
        content.writeContent(position);
    }

    @Override
    void readArrays(int count) {
        arrays.lengths.readColumn(count);
        arrays.claimContent();
        content.readContent(arrays.contentBytes);
    }

    @Override
    void restoreArrays() {
        byte[] source = content.getBytes();
        int position = 0;
        for (int index = 0; index < arrays.lengths.count; index++) {
            int byteCount = arrays.getByteCount(index);
            System.arraycopy(source, position, context.rows, arrays.starts[index], byteCount);
            position += byteCount;
        }
    }
}
