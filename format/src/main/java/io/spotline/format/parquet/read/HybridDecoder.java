package io.spotline.format.parquet.read;

import io.spotline.api.MalformedRecordException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Decodes the mixture of runs and bit-packed groups that holds levels and dictionary indexes. */
final class HybridDecoder {
    private static final VarHandle LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    // One load has four values of this width.
    private static final int MAX_QUADRUPLE_BIT_WIDTH = 14;

    private final byte[] page;
    private final int endOffset;
    private final int bitWidth;
    private final int mask;
    private int offset;
    private int remainingCount;
    private boolean isPacked;
    private int runValue;
    private long bitOffset;

    /** {@code page} has at least 8 bytes after {@code endOffset}. */
    HybridDecoder(byte[] page, int offset, int endOffset, int bitWidth) {
        if (bitWidth < 0 || bitWidth > Integer.SIZE) {
            throw new MalformedRecordException("a page has the bit width " + bitWidth);
        }
        this.page = page;
        this.offset = offset;
        this.endOffset = endOffset;
        this.bitWidth = bitWidth;
        mask = (int) ((1L << bitWidth) - 1);
    }

    /** Returns whether the next {@code count} values are in one run of {@code value}. */
    boolean hasRun(int value, int count) {
        if (remainingCount == 0) {
            readHeader();
        }
        return !isPacked && runValue == value && remainingCount >= count;
    }

    void readValues(int[] target, int start, int count) {
        for (int index = start, end = start + count; index < end; ) {
            int runEnd = index + openRun(end - index);
            if (isPacked) {
                unpackValues(target, index, runEnd);
            } else {
                Arrays.fill(target, index, runEnd, runValue);
            }
            consumeValues(runEnd - index);
            index = runEnd;
        }
    }

    private void unpackValues(int[] target, int start, int end) {
        int width = bitWidth;
        long position = bitOffset;
        int index = start;
        if (width <= MAX_QUADRUPLE_BIT_WIDTH) {
            for (; index < end - 3; index += 4, position += 4L * width) {
                long bits = loadBits(position);
                target[index] = (int) bits & mask;
                target[index + 1] = (int) (bits >>> width) & mask;
                target[index + 2] = (int) (bits >>> (2 * width)) & mask;
                target[index + 3] = (int) (bits >>> (3 * width)) & mask;
            }
        }
        for (; index < end; index++, position += width) {
            target[index] = (int) loadBits(position) & mask;
        }
    }

    /** Stores each selected value at its index in the selection. */
    void readSelected(PageValues.Selection selection, int[] target) {
        int[] positions = selection.positions();
        int index = selection.start();
        int endPosition = selection.firstPosition() + selection.valueCount();
        for (int position = selection.firstPosition(); position < endPosition; ) {
            int runEnd = position + openRun(endPosition - position);
            long origin = bitOffset - (long) position * bitWidth;
            for (; index < selection.end() && positions[index] < runEnd; index++) {
                target[index] =
                        isPacked
                                ? (int) loadBits(origin + (long) positions[index] * bitWidth) & mask
                                : runValue;
            }
            consumeValues(runEnd - position);
            position = runEnd;
        }
    }

    /** Returns at least 57 bits. */
    private long loadBits(long position) {
        return (long) LONGS.get(page, (int) (position >>> 3)) >>> (position & 7);
    }

    /** Returns how many of the next {@code maxCount} values are in one run or group. */
    private int openRun(int maxCount) {
        if (remainingCount == 0) {
            readHeader();
        }
        return Math.min(remainingCount, maxCount);
    }

    private void consumeValues(int count) {
        remainingCount -= count;
        bitOffset += (long) count * bitWidth;
        if (isPacked ? bitOffset > 8L * endOffset : offset > endOffset) {
            throw createTruncationException();
        }
    }

    private void readHeader() {
        int header = 0;
        for (int shift = 0, next = -1; next < 0; shift += 7) {
            if (offset >= endOffset) {
                throw createTruncationException();
            }
            next = page[offset++];
            header |= (next & 0x7f) << shift;
        }
        isPacked = (header & 1) != 0;
        if (isPacked) {
            remainingCount = Math.multiplyExact(header >>> 1, 8);
            bitOffset = 8L * offset;
            offset = Math.toIntExact(offset + (long) (header >>> 1) * bitWidth);
        } else {
            remainingCount = header >>> 1;
            runValue = (int) loadBits(8L * offset) & mask;
            offset += Math.ceilDiv(bitWidth, 8);
        }
    }

    private static MalformedRecordException createTruncationException() {
        return new MalformedRecordException("a page has fewer values than its header states");
    }
}
