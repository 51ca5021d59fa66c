package io.spotline.format.partition;

import io.spotline.format.codec.Bytes;

/**
 * Stores only those bits of equally long rows that differ between the rows of a block.
 *
 * <pre>
 * uint8   the length of a row
 * bytes   the first row
 * bytes   a row with a 1 for each bit that differs from the first row in any row
 * columns for each 8 bytes of a row, from last to first: those bits of all rows, padded to a byte
 * </pre>
 *
 * <p>The last column ends with the row, so it can overlap its predecessor, which owns the shared
 * bytes. Any divisor of a block's length is a correct row length; the records' length packs best.
 */
final class BitPacking {
    static final int MAX_ROW_BYTES = 128;
    private static final int SAMPLE_ROW_COUNT = 64;

    private BitPacking() {}

    /** Returns the row length that packs a sample of the block best, or 0 if none packs it. */
    static int chooseRowBytes(byte[] source, int offset, int length) {
        int bestRowBytes = 0;
        long bestLength = length;
        for (int rowBytes = Long.BYTES; rowBytes <= MAX_ROW_BYTES; rowBytes++) {
            if (length % rowBytes == 0) {
                int rowCount = length / rowBytes;
                int sampleCount = Math.min(rowCount, SAMPLE_ROW_COUNT);
                long rowBits = 0;
                for (int column = (rowBytes - 1) / Long.BYTES; column >= 0; column--) {
                    int start = offset + findColumnOffset(column, rowBytes);
                    rowBits +=
                            Long.bitCount(
                                    findVaryingBits(source, start, sampleCount, rowBytes)
                                            & computeOwnedBits(column, rowBytes));
                }
                long packedLength = 2L * rowBytes + rowBits * rowCount / Byte.SIZE;
                // A multiple of the best length must win by more than the sampling error.
                if (packedLength < bestLength - (bestRowBytes == 0 ? 0 : length / 64)) {
                    bestLength = packedLength;
                    bestRowBytes = rowBytes;
                }
            }
        }
        return bestRowBytes;
    }

    /** Packs a multiple of {@code rowBytes} into the start of {@code target}; returns its size. */
    static int packRows(byte[] source, int offset, int length, int rowBytes, byte[] target) {
        int rowCount = length / rowBytes;
        target[0] = (byte) rowBytes;
        System.arraycopy(source, offset, target, 1, rowBytes);
        int position = 1 + 2 * rowBytes;
        for (int column = (rowBytes - 1) / Long.BYTES; column >= 0; column--) {
            int columnOffset = findColumnOffset(column, rowBytes);
            int start = offset + columnOffset;
            long mask =
                    findVaryingBits(source, start, rowCount, rowBytes)
                            & computeOwnedBits(column, rowBytes);
            Bytes.putLong(target, 1 + rowBytes + columnOffset, mask);
            if (mask != 0) {
                position = packColumn(source, start, rowCount, rowBytes, mask, target, position);
            }
        }
        return position;
    }

    /** Restores the rows within {@code rawLength}, and returns their size. */
    static int unpackRows(byte[] source, byte[] target, int offset, int rawLength) {
        int rowBytes = Byte.toUnsignedInt(source[0]);
        int rowCount = rawLength / rowBytes;
        int position = 1 + 2 * rowBytes;
        for (int column = (rowBytes - 1) / Long.BYTES; column >= 0; column--) {
            int columnOffset = findColumnOffset(column, rowBytes);
            long mask =
                    Bytes.getLong(source, 1 + rowBytes + columnOffset)
                            & computeOwnedBits(column, rowBytes);
            long constantBits = Bytes.getLong(source, 1 + columnOffset) & ~mask;
            int start = offset + columnOffset;
            if (mask == 0) {
                fillColumn(target, start, rowCount, rowBytes, constantBits);
            } else {
                unpackColumn(
                        source, position, mask, constantBits, target, start, rowCount, rowBytes);
                position += (int) (((long) rowCount * Long.bitCount(mask) + 7) >>> 3);
            }
        }
        return rowCount * rowBytes;
    }

    private static void fillColumn(
            byte[] target, int start, int rowCount, int rowBytes, long word) {
        for (int row = 0, index = start; row < rowCount; row++, index += rowBytes) {
            Bytes.putLong(target, index, word);
        }
    }

    private static void unpackColumn(
            byte[] source,
            int offset,
            long mask,
            long constantBits,
            byte[] target,
            int start,
            int rowCount,
            int rowBytes) {
        int bitCount = Long.bitCount(mask);
        long bitOffset = (long) offset * Byte.SIZE;
        for (int row = 0, index = start; row < rowCount; row++, index += rowBytes) {
            int byteOffset = (int) (bitOffset >>> 3);
            int shift = (int) bitOffset & 7;
            long bits = Bytes.getLong(source, byteOffset) >>> shift;
            if (bitCount > Long.SIZE - 7) {
                bits |= (long) source[byteOffset + Long.BYTES] << 1 << (63 - shift);
            }
            Bytes.putLong(target, index, Long.expand(bits, mask) | constantBits);
            bitOffset += bitCount;
        }
    }

    private static int packColumn(
            byte[] source,
            int start,
            int rowCount,
            int rowBytes,
            long mask,
            byte[] target,
            int offset) {
        int bitCount = Long.bitCount(mask);
        long pendingBits = 0;
        int pendingCount = 0;
        int position = offset;
        for (int row = 0, index = start; row < rowCount; row++, index += rowBytes) {
            long bits = Long.compress(Bytes.getLong(source, index), mask);
            pendingBits |= bits << pendingCount;
            if (pendingCount + bitCount >= Long.SIZE) {
                Bytes.putLong(target, position, pendingBits);
                position += Long.BYTES;
                pendingBits = bits >>> 1 >>> (63 - pendingCount);
            }
            pendingCount = (pendingCount + bitCount) & 63;
        }
        Bytes.putLong(target, position, pendingBits);
        return position + (pendingCount + 7) / Byte.SIZE;
    }

    private static long findVaryingBits(byte[] source, int start, int rowCount, int rowBytes) {
        long firstWord = Bytes.getLong(source, start);
        long mask = 0;
        for (int row = 0, index = start; row < rowCount; row++, index += rowBytes) {
            mask |= Bytes.getLong(source, index) ^ firstWord;
        }
        return mask;
    }

    private static int findColumnOffset(int column, int rowBytes) {
        return Math.min(column * Long.BYTES, rowBytes - Long.BYTES);
    }

    private static long computeOwnedBits(int column, int rowBytes) {
        return -1L << (Byte.SIZE * (column * Long.BYTES - findColumnOffset(column, rowBytes)));
    }
}
