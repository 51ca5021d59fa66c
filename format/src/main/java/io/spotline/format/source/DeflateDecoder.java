package io.spotline.format.source;

import static io.spotline.format.source.BitInput.WORDS;
import static io.spotline.format.source.HuffmanTable.BIT_COUNT_MASK;
import static io.spotline.format.source.HuffmanTable.END_OF_BLOCK;
import static io.spotline.format.source.HuffmanTable.INVALID;
import static io.spotline.format.source.HuffmanTable.LITERAL;
import static io.spotline.format.source.HuffmanTable.VALUE_SHIFT;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.DeflateState;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;

/**
 * Inflates a stream of RFC 1951. Unlike the libraries, it can stop before any symbol, and continue
 * from there in another process (journal/gzip-splits.md).
 */
final class DeflateDecoder {
    static final int WINDOW_BYTES = 32 << 10;

    private static final int OUTPUT_LIMIT = WINDOW_BYTES + (256 << 10);
    // The last match starts before the limit, and is copied in words.
    private static final int OUTPUT_PADDING_BYTES = 512;
    private static final int MAX_SYMBOL_BITS = 48;
    private static final byte[] NO_CODES = {};
    private static final int[] CODE_LENGTH_ORDER = {
        16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15
    };

    /** The window, and then the chunk. Index 0 is the oldest byte that a match may copy. */
    final byte[] output = new byte[OUTPUT_LIMIT + OUTPUT_PADDING_BYTES];

    private final BitInput input;
    private final HuffmanTable literalTable = HuffmanTable.createLiteralTable();
    private final HuffmanTable distanceTable = HuffmanTable.createDistanceTable();
    private final HuffmanTable codeLengthTable = HuffmanTable.createCodeLengthTable();
    private int outputEnd;
    private boolean isFinalBlock;
    private int storedByteCount;
    private byte[] literalCodeLengths = NO_CODES;
    private byte[] distanceCodeLengths = NO_CODES;

    DeflateDecoder(BitInput input) {
        this.input = input;
    }

    /** Continues from {@code state}. Its default value is the start of a stream. */
    void restoreState(DeflateState state) throws DataFormatException {
        state.getWindow().copyTo(output, 0);
        outputEnd = state.getWindow().size();
        isFinalBlock = state.getIsFinalBlock();
        storedByteCount = state.getStoredByteCount();
        assignCodes(
                state.getLiteralCodeLengths().toByteArray(),
                state.getDistanceCodeLengths().toByteArray());
    }

    DeflateState saveState() {
        int windowBytes = Math.min(outputEnd, WINDOW_BYTES);
        return DeflateState.newBuilder()
                .setWindow(ByteString.copyFrom(output, outputEnd - windowBytes, windowBytes))
                .setIsFinalBlock(isFinalBlock)
                .setStoredByteCount(storedByteCount)
                .setLiteralCodeLengths(ByteString.copyFrom(literalCodeLengths))
                .setDistanceCodeLengths(ByteString.copyFrom(distanceCodeLengths))
                .build();
    }

    boolean isFinished() {
        return isFinalBlock && storedByteCount == 0 && literalCodeLengths.length == 0;
    }

    int getOutputEnd() {
        return outputEnd;
    }

    /**
     * Inflates about one buffer of input, but no symbol or stored byte that starts at or after
     * {@code stopBitOffset}.
     *
     * @return the index in {@link #output} of the first new byte
     */
    int inflateChunk(long stopBitOffset) throws IOException, DataFormatException {
        if (outputEnd >= OUTPUT_LIMIT) {
            System.arraycopy(output, outputEnd - WINDOW_BYTES, output, 0, WINDOW_BYTES);
            outputEnd = WINDOW_BYTES;
        }
        int start = outputEnd;
        do {
            continueBlock(stopBitOffset);
        } while (!isFinished()
                && outputEnd < OUTPUT_LIMIT
                && input.getBitOffset() < stopBitOffset
                && input.countBufferedBits() >= MAX_SYMBOL_BITS);
        return start;
    }

    private void continueBlock(long stopBitOffset) throws IOException, DataFormatException {
        if (storedByteCount == 0 && literalCodeLengths.length == 0) {
            readBlockHeader();
        }
        // A gzip trailer follows the last symbol, so a valid file always has these bits.
        input.requireBits(MAX_SYMBOL_BITS);
        long allowedBitCount = Math.max(0, stopBitOffset - input.getBitOffset());
        if (storedByteCount > 0) {
            copyStoredBytes((int) Math.min(allowedBitCount, input.countBufferedBits()) / Byte.SIZE);
        } else if (literalCodeLengths.length > 0) {
            int safeBitCount = input.countBufferedBits() - MAX_SYMBOL_BITS + 1;
            inflateSymbols(input.bitIndex + (int) Math.min(allowedBitCount, safeBitCount));
        }
    }

    private void readBlockHeader() throws IOException, DataFormatException {
        isFinalBlock = input.readBits(1) == 1;
        switch (input.readBits(2)) {
            case 0 -> {
                input.skipToByteBoundary();
                storedByteCount = input.readBits(Short.SIZE);
                if ((storedByteCount ^ input.readBits(Short.SIZE)) != 0xFFFF) {
                    throw new DataFormatException("invalid stored block length");
                }
            }
            case 1 -> assignFixedCodes();
            case 2 -> readDynamicCodes();
            default -> throw new DataFormatException("invalid block type");
        }
    }

    private void assignFixedCodes() throws DataFormatException {
        byte[] literals = new byte[288];
        Arrays.fill(literals, (byte) 8);
        Arrays.fill(literals, 144, 256, (byte) 9);
        Arrays.fill(literals, 256, 280, (byte) 7);
        byte[] distances = new byte[32];
        Arrays.fill(distances, (byte) 5);
        assignCodes(literals, distances);
    }

    private void readDynamicCodes() throws IOException, DataFormatException {
        int literalCount = 257 + input.readBits(5);
        int distanceCount = 1 + input.readBits(5);
        int codeLengthCount = 4 + input.readBits(4);
        if (literalCount > 286 || distanceCount > 30) {
            throw new DataFormatException("too many length or distance symbols");
        }
        byte[] lengths = new byte[CODE_LENGTH_ORDER.length];
        for (int index = 0; index < codeLengthCount; index++) {
            lengths[CODE_LENGTH_ORDER[index]] = (byte) input.readBits(3);
        }
        codeLengthTable.assignCodes(lengths);
        lengths = readCodeLengths(literalCount + distanceCount);
        assignCodes(
                Arrays.copyOf(lengths, literalCount),
                Arrays.copyOfRange(lengths, literalCount, lengths.length));
    }

    private byte[] readCodeLengths(int symbolCount) throws IOException, DataFormatException {
        byte[] lengths = new byte[symbolCount];
        for (int index = 0; index < symbolCount; ) {
            input.requireBits(HuffmanTable.MAX_CODE_BITS);
            int entry = HuffmanTable.findEntry(codeLengthTable.entries, input.peekBits());
            input.bitIndex += entry & BIT_COUNT_MASK;
            int symbol = entry >>> VALUE_SHIFT;
            int repeatCount =
                    switch (symbol) {
                        case 16 -> 3 + input.readBits(2);
                        case 17 -> 3 + input.readBits(3);
                        case 18 -> 11 + input.readBits(7);
                        default -> 1;
                    };
            if ((entry & INVALID) != 0
                    || index + repeatCount > symbolCount
                    || (symbol == 16 && index == 0)) {
                throw new DataFormatException("invalid Huffman code lengths");
            }
            int length = symbol < 16 ? symbol : symbol == 16 ? lengths[index - 1] : 0;
            Arrays.fill(lengths, index, index + repeatCount, (byte) length);
            index += repeatCount;
        }
        return lengths;
    }

    private void assignCodes(byte[] literals, byte[] distances) throws DataFormatException {
        literalCodeLengths = literals;
        distanceCodeLengths = distances;
        if (literals.length > 0) {
            literalTable.assignCodes(literals);
            distanceTable.assignCodes(distances);
        }
    }

    private void copyStoredBytes(int maxByteCount) {
        int byteCount = Math.min(Math.min(maxByteCount, storedByteCount), OUTPUT_LIMIT - outputEnd);
        System.arraycopy(input.buffer, input.bitIndex / Byte.SIZE, output, outputEnd, byteCount);
        input.bitIndex += Byte.SIZE * byteCount;
        outputEnd += byteCount;
        storedByteCount -= byteCount;
    }

    /** Inflates the symbols of the current block that start before {@code endBitIndex}. */
    private void inflateSymbols(int endBitIndex) throws DataFormatException {
        byte[] source = input.buffer;
        byte[] target = output;
        int[] literals = literalTable.entries;
        int[] distances = distanceTable.entries;
        int bitIndex = input.bitIndex;
        int end = outputEnd;
        long bits = (long) WORDS.get(source, bitIndex >>> 3) >>> (bitIndex & 7);
        int entry = HuffmanTable.findEntry(literals, bits);
        while (bitIndex < endBitIndex && end < OUTPUT_LIMIT) {
            // At least 57 bits. The lookup of entry has not waited for this load.
            bits = (long) WORDS.get(source, bitIndex >>> 3) >>> (bitIndex & 7);
            bitIndex += entry & BIT_COUNT_MASK;
            if ((entry & LITERAL) != 0) {
                target[end++] = (byte) (entry >>> VALUE_SHIFT);
                entry = HuffmanTable.findEntry(literals, bits >>> entry);
                continue;
            }
            if ((entry & (END_OF_BLOCK | INVALID)) != 0) {
                if ((entry & INVALID) != 0) {
                    throw new DataFormatException("invalid literal or length code");
                }
                literalCodeLengths = NO_CODES;
                distanceCodeLengths = NO_CODES;
                break;
            }
            int length = HuffmanTable.decodeValue(entry, bits);
            entry = HuffmanTable.findEntry(distances, bits >>> entry);
            bits = (long) WORDS.get(source, bitIndex >>> 3) >>> (bitIndex & 7);
            bitIndex += entry & BIT_COUNT_MASK;
            int distance = HuffmanTable.decodeValue(entry, bits);
            if ((entry & INVALID) != 0 || distance > end) {
                throw new DataFormatException("invalid distance");
            }
            entry = HuffmanTable.findEntry(literals, bits >>> entry);
            copyMatch(target, end, distance, length);
            end += length;
        }
        input.bitIndex = bitIndex;
        outputEnd = end;
    }

    /** Can write up to 15 bytes beyond the match. */
    private static void copyMatch(byte[] bytes, int start, int distance, int length) {
        int index = start;
        int end = start + length;
        if (distance >= Long.BYTES) {
            do {
                WORDS.set(bytes, index, (long) WORDS.get(bytes, index - distance));
                WORDS.set(bytes, index + 8, (long) WORDS.get(bytes, index + 8 - distance));
                index += 2 * Long.BYTES;
            } while (index < end);
        } else if (distance == 1) {
            long word = Byte.toUnsignedLong(bytes[index - 1]) * 0x0101010101010101L;
            do {
                WORDS.set(bytes, index, word);
                WORDS.set(bytes, index + 8, word);
                index += 2 * Long.BYTES;
            } while (index < end);
        } else {
            do {
                WORDS.set(bytes, index, (long) WORDS.get(bytes, index - distance));
                index += distance;
            } while (index < end);
        }
    }
}
