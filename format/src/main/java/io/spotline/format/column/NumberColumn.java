package io.spotline.format.column;

import io.spotline.format.codec.Bytes;

/** Numbers of a fixed size, or varints. */
final class NumberColumn extends Column {
    final Numbers numbers;
    // 0 for varints.
    private final int byteCount;
    private final boolean isBigEndian;

    NumberColumn(Schema.Numeric schema, BlockContext context) {
        super(context);
        numbers = new Numbers(context);
        byteCount = schema instanceof Schema.Fixed fixed ? fixed.byteCount() : 0;
        isBigEndian = schema instanceof Schema.Fixed fixed && fixed.isBigEndian();
    }

    @Override
    int getFixedSize() {
        return byteCount > 0 ? byteCount : -1;
    }

    @Override
    int skipValue(byte[] rows, int position) {
        return position + (byteCount > 0 ? byteCount : Bytes.getVarintSize(rows[position]));
    }

    /** Returns the value at {@code position}, if it is a length. */
    int readLength(byte[] rows, int position) {
        long word = Bytes.getLong(rows, position);
        return byteCount > 0
                ? (int) (word & computeMask(byteCount))
                : Bytes.getVarintValue(word, Bytes.getVarintSize(word));
    }

    @Override
    int splitRows(int[] positions, int offset, int count) {
        context.claimBytes((long) count * Math.max(byteCount, 1));
        long[] values = numbers.setCount(count);
        int size = byteCount > 0 ? splitFixed(positions, offset, values, count) : 0;
        if (byteCount == 0) {
            splitVarints(positions, offset, values, count);
        }
        numbers.detectConstant();
        return offset + size;
    }

    private int splitFixed(int[] positions, int offset, long[] values, int count) {
        byte[] rows = context.rows;
        long mask = computeMask(byteCount);
        for (int index = 0; index < count; index++) {
            values[index] = Bytes.getLong(rows, positions[index] + offset) & mask;
        }
        if (isBigEndian) {
            reverseBytes(values, values, count);
        }
        return byteCount;
    }

    private void splitVarints(int[] positions, int offset, long[] values, int count) {
        byte[] rows = context.rows;
        int sizeErrors = 0;
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            long word = Bytes.getLong(rows, position + offset);
            int size = Bytes.getVarintSize(word);
            long value = word << (64 - 8 * size) >>> (64 - 7 * size);
            sizeErrors |= (size ^ computeVarintSize(value)) | (int) (value >>> Integer.SIZE);
            values[index] = value;
            positions[index] = position + size;
        }
        MalformedBlockException.check(sizeErrors == 0, "a varint is not in its shortest form");
    }

    @Override
    void writeColumn() {
        numbers.writeColumn();
    }

    @Override
    void readColumn(int count) {
        claimValues(count);
        numbers.readColumn(count);
    }

    void claimValues(int count) {
        context.claimBytes((long) count * Math.max(byteCount, 1));
    }

    @Override
    int addSizes(int[] sizes, int count) {
        long[] values = numbers.values;
        if (byteCount > 0 || numbers.isConstant) {
            return byteCount > 0 ? byteCount : computeVarintSize(values[0]);
        }
        for (int index = 0; index < count; index++) {
            sizes[index] += computeVarintSize(values[index]);
        }
        return 0;
    }

    @Override
    int joinRows(int[] positions, int offset, int count) {
        long[] values = numbers.values;
        if (byteCount == 0) {
            joinVarints(positions, offset, values, count);
            return offset;
        }
        if (isBigEndian) {
            values = reverseBytes(values, context.getDifferences(count), count);
        }
        byte[] rows = context.rows;
        switch (byteCount) {
            case Long.BYTES -> {
                for (int index = 0; index < count; index++) {
                    Bytes.putLong(rows, positions[index] + offset, values[index]);
                }
            }
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    rows[positions[index] + offset] = (byte) values[index];
                }
            }
            default -> {
                long mask = computeMask(byteCount);
                for (int index = 0; index < count; index++) {
                    replaceBits(rows, positions[index] + offset, mask, values[index]);
                }
            }
        }
        return offset + byteCount;
    }

    private void joinVarints(int[] positions, int offset, long[] values, int count) {
        byte[] rows = context.rows;
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            int size = computeVarintSize(values[index]);
            long word = (values[index] << 1 | 1) << (size - 1);
            replaceBits(rows, position + offset, computeMask(size), word);
            positions[index] = position + size;
        }
    }

    private long[] reverseBytes(long[] source, long[] target, int count) {
        int shift = Long.SIZE - Byte.SIZE * byteCount;
        for (int index = 0; index < count; index++) {
            target[index] = Long.reverseBytes(source[index]) >>> shift;
        }
        return target;
    }

    private static void replaceBits(byte[] rows, int position, long mask, long word) {
        Bytes.putLong(rows, position, (Bytes.getLong(rows, position) & ~mask) | (word & mask));
    }

    private static long computeMask(int byteCount) {
        return -1L >>> (Long.SIZE - Byte.SIZE * byteCount);
    }

    private static int computeVarintSize(long value) {
        return Bytes.computeVarintSize((int) value);
    }
}
