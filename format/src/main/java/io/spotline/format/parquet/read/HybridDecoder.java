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

    private final byte[] page;
    private final int endOffset;
    private final int bitWidth;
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
    }

    void readValues(int[] target, int start, int count) {
        long mask = (1L << bitWidth) - 1;
        for (int index = start, end = start + count; index < end; ) {
            if (remainingCount == 0) {
                readHeader(mask);
            }
            int runEnd = index + Math.min(remainingCount, end - index);
            remainingCount -= runEnd - index;
            if (isPacked) {
                long position = bitOffset;
                for (; index < runEnd; index++, position += bitWidth) {
                    long word = (long) LONGS.get(page, (int) (position >>> 3));
                    target[index] = (int) ((word >>> (position & 7)) & mask);
                }
                bitOffset = position;
            } else {
                Arrays.fill(target, index, runEnd, runValue);
                index = runEnd;
            }
            if (isPacked ? bitOffset > 8L * endOffset : offset > endOffset) {
                throw createTruncationException();
            }
        }
    }

    private void readHeader(long mask) {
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
            runValue = (int) ((long) LONGS.get(page, offset) & mask);
            offset += Math.ceilDiv(bitWidth, 8);
        }
    }

    private static MalformedRecordException createTruncationException() {
        return new MalformedRecordException("a page has fewer values than its header states");
    }
}
