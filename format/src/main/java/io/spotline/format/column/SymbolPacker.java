package io.spotline.format.column;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/**
 * Packs content in which nearly all nibbles or bytes are among four symbols, such as bases and
 * binned qualities, at 2 bits each. It handles all <i>lanes</i> of a word at once, in loops that
 * the JIT compiler vectorizes.
 *
 * <p>The words are divided into 2 or 4 <i>planes</i>. The lanes of packed word i hold the codes of
 * word i of each plane.
 *
 * <pre>
 * the four symbols; the 2-bit codes; the number of exceptions, whose code is 0;
 * for each exception: its distance from the previous one and then its XOR with symbol 0, packed
 * </pre>
 */
final class SymbolPacker {
    /** The content is read and written up to a multiple of this. */
    static final int ALIGNMENT_BYTES = 4 * Long.BYTES;

    private static final int MAX_SAMPLE_BYTES = 1024;

    private final BlockContext context;
    private final int laneBits;
    private final int laneMask;
    // The lowest bit of each lane.
    private final long ones;
    private final int planeCount;
    private long symbols;

    SymbolPacker(BlockContext context, int laneBits) {
        this.context = context;
        this.laneBits = laneBits;
        laneMask = (1 << laneBits) - 1;
        ones = Long.divideUnsigned(-1L, laneMask);
        planeCount = laneBits / 2;
    }

    /** Chooses the most frequent symbols of a sample. */
    void chooseSymbols(byte[] content, int length) {
        int[] counts = new int[laneMask + 1];
        for (int index = 0; index < Math.min(length, MAX_SAMPLE_BYTES); index++) {
            counts[content[index] & laneMask]++;
            counts[content[index] >> (Byte.SIZE - laneBits) & laneMask]++;
        }
        symbols = 0;
        for (int code = 0; code < 4; code++) {
            int best = 0;
            for (int symbol = 1; symbol < counts.length; symbol++) {
                best = counts[symbol] > counts[best] ? symbol : best;
            }
            counts[best] = -1;
            symbols |= (long) best << (code * laneBits);
        }
    }

    private long repeatSymbol(int code) {
        return ones * (symbols >>> (code * laneBits) & laneMask);
    }

    /** Returns false if there are too many exceptions. */
    boolean tryWriteSymbols(byte[] content, int length) {
        int wordCount = Math.ceilDiv(length, planeCount * Long.BYTES);
        long[] codes = context.getDifferences(wordCount);
        long[] exceptionBits = context.getFlags(wordCount);
        Arrays.fill(codes, 0, wordCount, 0);
        Arrays.fill(exceptionBits, 0, wordCount, 0);
        for (int plane = 0; plane < planeCount; plane++) {
            addCodes(content, plane, codes, exceptionBits, wordCount);
        }
        ColumnBuffer output = context.buffer;
        output.writeUnsigned(symbols);
        byte[] target = output.reserveBytes(wordCount * Long.BYTES);
        int offset = output.position;
        for (int index = 0; index < wordCount; index++) {
            Bytes.putLong(target, offset + index * Long.BYTES, codes[index]);
        }
        output.position += wordCount * Long.BYTES;
        int exceptionCount = listExceptions(content, exceptionBits, codes, wordCount);
        if (exceptionCount > wordCount) {
            return false;
        }
        output.writeUnsigned(exceptionCount);
        BitPacker.writeValues(codes, exceptionCount, output);
        return true;
    }

    /** The low bit of a code in {@code exceptionBits} is set for an exception. */
    private void addCodes(
            byte[] content, int plane, long[] codes, long[] exceptionBits, int wordCount) {
        long symbol0 = repeatSymbol(0);
        long symbol1 = repeatSymbol(1);
        long symbol2 = repeatSymbol(2);
        long symbol3 = repeatSymbol(3);
        long high = ones << (laneBits - 1);
        int shift = laneBits - 2 - 2 * plane;
        int offset = plane * wordCount * Long.BYTES;
        for (int index = 0; index < wordCount; index++) {
            long word = Bytes.getLong(content, offset + index * Long.BYTES);
            long isNot0 = findNonzeroLanes(word ^ symbol0, high);
            long isNot1 = findNonzeroLanes(word ^ symbol1, high);
            long isNot2 = findNonzeroLanes(word ^ symbol2, high);
            long isNot3 = findNonzeroLanes(word ^ symbol3, high);
            long bit0 = (isNot1 & isNot3) ^ high;
            long bit1 = (isNot2 & isNot3) ^ high;
            codes[index] |= (bit0 >>> 1 | bit1) >>> shift;
            exceptionBits[index] |= (isNot0 & isNot1 & isNot2 & isNot3) >>> 1 >>> shift;
        }
    }

    /** Returns those bits of {@code high}, the highest of each lane, whose lane is not 0. */
    private static long findNonzeroLanes(long word, long high) {
        return (((word & ~high) + ~high) | word) & high;
    }

    /** Returns their number, or more than {@code wordCount} if it is larger. */
    private int listExceptions(
            byte[] content, long[] exceptionBits, long[] exceptions, int wordCount) {
        int count = 0;
        int previousBit = 0;
        for (int index = 0; index < wordCount; index++) {
            for (long rest = exceptionBits[index]; rest != 0; rest &= rest - 1) {
                if (count == wordCount) {
                    return count + 1;
                }
                int codeBit = index * Long.SIZE + Long.numberOfTrailingZeros(rest);
                int bit = findContentBit(codeBit, wordCount);
                long difference = (content[bit >>> 3] >> (bit & 7) ^ symbols) & laneMask;
                exceptions[count++] = (long) (codeBit - previousBit) << Byte.SIZE | difference;
                previousBit = codeBit;
            }
        }
        return count;
    }

    private int findContentBit(int codeBit, int wordCount) {
        int plane = (codeBit & (laneBits - 1)) >> 1;
        return plane * wordCount * Long.SIZE + (codeBit & -laneBits);
    }

    void readSymbols(byte[] content, int length) {
        int wordCount = Math.ceilDiv(length, planeCount * Long.BYTES);
        ColumnBuffer input = context.buffer;
        symbols = input.readUnsigned();
        long[] codes = context.getDifferences(wordCount);
        byte[] source = input.bytes;
        int offset = input.position;
        for (int index = 0; index < wordCount; index++) {
            codes[index] = Bytes.getLong(source, offset + index * Long.BYTES);
        }
        input.position += wordCount * Long.BYTES;
        for (int plane = 0; plane < planeCount; plane++) {
            expandCodes(codes, plane, content, wordCount);
        }
        int exceptionCount = input.readCount(wordCount);
        BitPacker.readValues(input, codes, exceptionCount);
        for (int index = 0, codeBit = 0; index < exceptionCount; index++) {
            codeBit += (int) (codes[index] >>> Byte.SIZE);
            int bit = findContentBit(codeBit, wordCount);
            content[bit >>> 3] ^= (byte) ((codes[index] & laneMask) << (bit & 7));
        }
    }

    private void expandCodes(long[] codes, int plane, byte[] content, int wordCount) {
        long symbol0 = repeatSymbol(0);
        long change0 = symbol0 ^ repeatSymbol(1);
        long change1 = symbol0 ^ repeatSymbol(2);
        long changeBoth = change0 ^ repeatSymbol(2) ^ repeatSymbol(3);
        long lowBits = ones;
        int laneShift = laneBits;
        int offset = plane * wordCount * Long.BYTES;
        for (int index = 0; index < wordCount; index++) {
            long planeCodes = codes[index] >>> (2 * plane);
            long bit0 = planeCodes & lowBits;
            long bit1 = (planeCodes >>> 1) & lowBits;
            long mask0 = (bit0 << laneShift) - bit0;
            long mask1 = (bit1 << laneShift) - bit1;
            long word = symbol0 ^ (mask1 & change1) ^ (mask0 & (change0 ^ (mask1 & changeBoth)));
            Bytes.putLong(content, offset + index * Long.BYTES, word);
        }
    }
}
