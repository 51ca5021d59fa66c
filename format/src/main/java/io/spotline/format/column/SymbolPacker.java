package io.spotline.format.column;

import io.spotline.format.codec.Bytes;

/**
 * Packs content in which nearly all nibbles or bytes are among four symbols, such as bases and
 * binned qualities, at 2 bits each. It handles all <i>lanes</i> of a word at once, in loops that
 * the JIT compiler vectorizes.
 *
 * <pre>
 * the four symbols; the 2-bit codes; the number of exceptions, whose code is 0;
 * for each exception: its distance from the previous one and then its XOR with symbol 0, packed
 * </pre>
 */
final class SymbolPacker {
    private static final int MAX_SAMPLE_BYTES = 1024;

    private final BlockContext context;
    private final int laneBits;
    private final int laneMask;
    // The lowest bit of each lane.
    private final long ones;
    private final int packedWordBytes;
    private long symbols;

    SymbolPacker(BlockContext context, int laneBits) {
        this.context = context;
        this.laneBits = laneBits;
        laneMask = (1 << laneBits) - 1;
        ones = Long.divideUnsigned(-1L, laneMask);
        packedWordBytes = 2 * Byte.SIZE / laneBits;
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

    /** Returns false if there are too many exceptions. The content is padded to whole words. */
    boolean tryWriteSymbols(byte[] content, int length) {
        int wordCount = Math.ceilDiv(length, Long.BYTES);
        long[] codes = context.getDifferences(wordCount);
        findCodes(content, codes, wordCount);
        ColumnBuffer output = context.buffer;
        output.writeUnsigned(symbols);
        byte[] target = output.reserveBytes(wordCount * packedWordBytes);
        long[] exceptions = context.getFlags(wordCount);
        long codeBits = 3 * ones;
        long exceptionBits = 4 * ones;
        int position = output.position;
        int exceptionCount = 0;
        int previousBit = 0;
        for (int index = 0; index < wordCount; index++, position += packedWordBytes) {
            Bytes.putInt(target, position, (int) Long.compress(codes[index], codeBits));
            for (long rest = codes[index] & exceptionBits; rest != 0; rest &= rest - 1) {
                if (exceptionCount == wordCount) {
                    return false;
                }
                int bit = index * Long.SIZE + Long.numberOfTrailingZeros(rest) - 2;
                long difference = (content[bit >>> 3] >> (bit & 7) ^ symbols) & laneMask;
                exceptions[exceptionCount++] = (long) (bit - previousBit) << Byte.SIZE | difference;
                previousBit = bit;
            }
        }
        output.position = position;
        output.writeUnsigned(exceptionCount);
        BitPacker.writeValues(exceptions, exceptionCount, output);
        return true;
    }

    /** Sets bits 0 and 1 of each lane to its code, and bit 2 if it is an exception. */
    private void findCodes(byte[] content, long[] codes, int wordCount) {
        long symbol0 = repeatSymbol(0);
        long symbol1 = repeatSymbol(1);
        long symbol2 = repeatSymbol(2);
        long symbol3 = repeatSymbol(3);
        int highShift = laneBits - 1;
        long high = ones << highShift;
        for (int index = 0; index < wordCount; index++) {
            long word = Bytes.getLong(content, index * Long.BYTES);
            long isNot0 = findNonzeroLanes(word ^ symbol0, high);
            long isNot1 = findNonzeroLanes(word ^ symbol1, high);
            long isNot2 = findNonzeroLanes(word ^ symbol2, high);
            long isNot3 = findNonzeroLanes(word ^ symbol3, high);
            long bit0 = (isNot1 & isNot3) ^ high;
            long bit1 = (isNot2 & isNot3) ^ high;
            long isException = isNot0 & isNot1 & isNot2 & isNot3;
            codes[index] = (bit0 >>> 2 | bit1 >>> 1 | isException) >>> (highShift - 2);
        }
    }

    /** Returns those bits of {@code high}, the highest of each lane, whose lane is not 0. */
    private static long findNonzeroLanes(long word, long high) {
        return ((word & ~high) + ~high | word) & high;
    }

    /** Writes whole words to {@code content}. */
    void readSymbols(byte[] content, int length) {
        int wordCount = Math.ceilDiv(length, Long.BYTES);
        ColumnBuffer input = context.buffer;
        symbols = input.readUnsigned();
        long[] codes = context.getDifferences(wordCount);
        byte[] source = input.bytes;
        long codeBits = 3 * ones;
        int position = input.position;
        for (int index = 0; index < wordCount; index++, position += packedWordBytes) {
            codes[index] = Long.expand(Bytes.getInt(source, position), codeBits);
        }
        input.position = position;
        expandCodes(codes, content, wordCount);
        int exceptionCount = input.readCount(wordCount);
        BitPacker.readValues(input, codes, exceptionCount);
        for (int index = 0, bit = 0; index < exceptionCount; index++) {
            bit += (int) (codes[index] >>> Byte.SIZE);
            content[bit >>> 3] ^= (byte) ((codes[index] & laneMask) << (bit & 7));
        }
    }

    private void expandCodes(long[] codes, byte[] content, int wordCount) {
        long symbol0 = repeatSymbol(0);
        long change0 = symbol0 ^ repeatSymbol(1);
        long change1 = symbol0 ^ repeatSymbol(2);
        long changeBoth = change0 ^ repeatSymbol(2) ^ repeatSymbol(3);
        long lowBits = ones;
        int shift = laneBits;
        for (int index = 0; index < wordCount; index++) {
            long bit0 = codes[index] & lowBits;
            long bit1 = codes[index] >>> 1 & lowBits;
            long mask0 = (bit0 << shift) - bit0;
            long mask1 = (bit1 << shift) - bit1;
            long word = symbol0 ^ (mask1 & change1) ^ (mask0 & (change0 ^ (mask1 & changeBoth)));
            Bytes.putLong(content, index * Long.BYTES, word);
        }
    }
}
