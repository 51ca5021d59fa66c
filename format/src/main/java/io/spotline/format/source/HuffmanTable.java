package io.spotline.format.source;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.zip.DataFormatException;

/**
 * The decoding table of one Huffman code of RFC 1951, indexed by the next bits of the input.
 *
 * <p>An entry has the bit count of its code and extra bits in bits 0 to 5, the bit count of its
 * code in bits 8 to 11, its flags in bits 12 to 15, and its value above those. The entry of a long
 * code's prefix has the index of a subtable as its value, and the subtable's index bits as its
 * code.
 */
final class HuffmanTable {
    static final int ROOT_BITS = 10;
    static final int ROOT_MASK = (1 << ROOT_BITS) - 1;
    static final int MAX_CODE_BITS = 15;
    static final int BIT_COUNT_MASK = 63;
    static final int CODE_BITS_SHIFT = 8;
    static final int VALUE_SHIFT = 16;
    static final int LITERAL = 1 << 12;
    static final int SUBTABLE = 1 << 13;
    static final int END_OF_BLOCK = 1 << 14;
    static final int INVALID = 1 << 15;

    private static final int LITERAL_COUNT = 256;
    private static final int MAX_LENGTH_SYMBOL = 285;
    private static final int DISTANCE_SYMBOL_COUNT = 30;

    final int[] entries;

    /** The entry of each symbol, without the bits of its code. */
    private final int[] symbolEntries;

    private HuffmanTable(int symbolCount, IntUnaryOperator describeSymbol) {
        symbolEntries = new int[symbolCount];
        Arrays.setAll(symbolEntries, describeSymbol);
        // In a complete code, each subtable has two symbols or more.
        entries = new int[(1 << ROOT_BITS) + ((symbolCount / 2) << (MAX_CODE_BITS - ROOT_BITS))];
    }

    static HuffmanTable createLiteralTable() {
        return new HuffmanTable(288, HuffmanTable::describeLiteralSymbol);
    }

    static HuffmanTable createDistanceTable() {
        return new HuffmanTable(32, HuffmanTable::describeDistanceSymbol);
    }

    static HuffmanTable createCodeLengthTable() {
        return new HuffmanTable(19, symbol -> symbol << VALUE_SHIFT);
    }

    private static int describeLiteralSymbol(int symbol) {
        if (symbol <= LITERAL_COUNT) {
            return symbol < LITERAL_COUNT ? (symbol << VALUE_SHIFT) | LITERAL : END_OF_BLOCK;
        }
        if (symbol >= MAX_LENGTH_SYMBOL) {
            return symbol == MAX_LENGTH_SYMBOL ? 258 << VALUE_SHIFT : INVALID;
        }
        return describeRange(symbol - LITERAL_COUNT - 1, 4, 3);
    }

    private static int describeDistanceSymbol(int symbol) {
        return symbol < DISTANCE_SYMBOL_COUNT ? describeRange(symbol, 2, 1) : INVALID;
    }

    /** After two groups without extra bits, each group of symbols has one more. */
    private static int describeRange(int index, int groupSize, int minValue) {
        int extraBitCount = Math.max(0, index / groupSize - 1);
        int offset = index < groupSize ? index : (groupSize + index % groupSize) << extraBitCount;
        return ((minValue + offset) << VALUE_SHIFT) | extraBitCount;
    }

    /** Returns the entry of the code at the start of {@code bits}. */
    static int findEntry(int[] entries, long bits) {
        int entry = entries[(int) bits & ROOT_MASK];
        return (entry & SUBTABLE) == 0
                ? entry
                : entries[
                        (entry >>> VALUE_SHIFT)
                                + ((int) (bits >>> ROOT_BITS) & ((1 << getCodeBits(entry)) - 1))];
    }

    /** Returns the value of {@code entry} plus its extra bits, which follow its code. */
    static int decodeValue(int entry, long bits) {
        // A shift uses only the low 6 bits of its distance.
        return (entry >>> VALUE_SHIFT) + ((int) (bits & ~(-1L << entry)) >>> getCodeBits(entry));
    }

    private static int getCodeBits(int entry) {
        return (entry >>> CODE_BITS_SHIFT) & MAX_CODE_BITS;
    }

    /** Fills the table. Like zlib, it accepts an incomplete code only if that has one bit. */
    void assignCodes(byte[] codeLengths) throws DataFormatException {
        int[] nextCodes = new int[MAX_CODE_BITS + 1];
        int maxLength = 0;
        for (byte length : codeLengths) {
            nextCodes[length]++;
            maxLength = Math.max(maxLength, length);
        }
        int endCode = 0;
        for (int length = 1; length <= MAX_CODE_BITS; length++) {
            int codeCount = nextCodes[length];
            nextCodes[length] = 2 * endCode;
            endCode = 2 * endCode + codeCount;
        }
        if (endCode > 1 << MAX_CODE_BITS || (endCode < 1 << MAX_CODE_BITS && maxLength > 1)) {
            throw new DataFormatException("invalid Huffman code lengths");
        }
        Arrays.fill(entries, 0, 1 << ROOT_BITS, INVALID);
        int subtableBits = maxLength - ROOT_BITS;
        int entryCount = 1 << ROOT_BITS;
        for (int symbol = 0; symbol < codeLengths.length; symbol++) {
            int length = codeLengths[symbol];
            if (length == 0) {
                continue;
            }
            int code = Integer.reverse(nextCodes[length]++) >>> (Integer.SIZE - length);
            int entry = symbolEntries[symbol] + length + (length << CODE_BITS_SHIFT);
            if (length <= ROOT_BITS) {
                fillEntries(code, 1 << ROOT_BITS, 1 << length, entry);
                continue;
            }
            if (entries[code & ROOT_MASK] == INVALID) {
                entries[code & ROOT_MASK] =
                        (entryCount << VALUE_SHIFT) | SUBTABLE | (subtableBits << CODE_BITS_SHIFT);
                entryCount += 1 << subtableBits;
            }
            int start = entries[code & ROOT_MASK] >>> VALUE_SHIFT;
            fillEntries(
                    start + (code >>> ROOT_BITS),
                    start + (1 << subtableBits),
                    1 << (length - ROOT_BITS),
                    entry);
        }
    }

    private void fillEntries(int start, int end, int stride, int entry) {
        for (int index = start; index < end; index += stride) {
            entries[index] = entry;
        }
    }
}
