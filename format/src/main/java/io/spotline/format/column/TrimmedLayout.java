package io.spotline.format.column;

import io.spotline.format.codec.Bytes;

/**
 * For arrays of longs that hold 4-bit symbols, such as bases: the lengths, the number of leading
 * zero nibbles of each last element, and the arrays without those. After an odd number of nibbles,
 * the last one is repeated to fill its byte.
 */
final class TrimmedLayout extends ArrayLayout {
    private final Numbers zeroCounts = new Numbers(context);

    TrimmedLayout(ArrayValues arrays) {
        super(arrays);
    }

    @Override
    void writeArrays() {
        int count = arrays.lengths.count;
        byte[] rows = context.rows;
        byte[] target = content.reserveBytes(arrays.contentBytes);
        long[] counts = zeroCounts.setCount(count);
        int position = 0;
        for (int index = 0; index < count; index++) {
            int byteCount = arrays.getByteCount(index);
            int zeroCount = 0;
            if (byteCount > 0) {
                int start = arrays.starts[index];
                long last = Bytes.getLong(rows, start + byteCount - Long.BYTES);
                zeroCount = Long.numberOfLeadingZeros(last | 1) >> 2;
                long lastNibble = last & 0xf000_0000_0000_0000L >>> (4 * zeroCount);
                System.arraycopy(rows, start, target, position, byteCount);
                Bytes.putLong(target, position + byteCount - Long.BYTES, last | lastNibble << 4);
                position += byteCount - (zeroCount >> 1);
            }
            counts[index] = zeroCount;
        }
        zeroCounts.detectConstant();
        arrays.lengths.writeColumn();
        zeroCounts.writeColumn();
        content.writeContent(position);
    }

    @Override
    void readArrays(int count) {
        arrays.lengths.readColumn(count);
        arrays.claimContent();
        zeroCounts.readColumn(count);
        long[] counts = zeroCounts.values;
        long trimmedBytes = 0;
        for (int index = 0; index < count; index++) {
            trimmedBytes += (counts[index] & 15) >> 1;
        }
        content.readContent(arrays.contentBytes - (int) trimmedBytes);
    }

    @Override
    void restoreArrays() {
        byte[] rows = context.rows;
        byte[] source = content.getBytes();
        long[] counts = zeroCounts.values;
        int position = 0;
        for (int index = 0; index < arrays.lengths.count; index++) {
            int lastOffset = arrays.getByteCount(index) - Long.BYTES;
            if (lastOffset >= 0) {
                int start = arrays.starts[index];
                int zeroCount = (int) counts[index] & 15;
                long last = Bytes.getLong(source, position + lastOffset);
                System.arraycopy(source, position, rows, start, lastOffset);
                Bytes.putLong(rows, start + lastOffset, last & -1L >>> (4 * zeroCount));
                position += lastOffset + Long.BYTES - (zeroCount >> 1);
            }
        }
    }
}
