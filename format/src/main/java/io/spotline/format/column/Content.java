package io.spotline.format.column;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/** The concatenated bytes of the arrays of one column: the code of an encoding, and its output. */
final class Content {
    private static final int RAW = 0;
    private static final int WORDS = 1;
    private static final int FOUR_NIBBLES = 2;
    private static final int FOUR_BYTES = 3;
    private static final int ZSTD = 4;

    // The time of packing, as a share of the input's bytes.
    private static final int PACKING_COST_DIVISOR = 32;

    private final BlockContext context;
    private final Numbers words;
    private final SymbolPacker nibbleSymbols;
    private final SymbolPacker byteSymbols;
    private byte[] bytes = new byte[0];
    private int encoding = RAW;

    Content(BlockContext context) {
        this.context = context;
        words = new Numbers(context);
        nibbleSymbols = new SymbolPacker(context, 4);
        byteSymbols = new SymbolPacker(context, Byte.SIZE);
    }

    /** Returns the padded array for the content. */
    byte[] reserveBytes(int byteCount) {
        if (bytes.length < byteCount + Bytes.PADDING_BYTES) {
            bytes = new byte[byteCount + byteCount / 2 + Bytes.PADDING_BYTES];
        }
        return bytes;
    }

    byte[] getBytes() {
        return bytes;
    }

    void writeContent(int length) {
        if (length == 0) {
            return;
        }
        // The last word is filled with a byte that adds no varying bit and no symbol.
        Arrays.fill(bytes, length, length + SymbolPacker.ALIGNMENT_BYTES, bytes[length - 1]);
        if (context.isProbe) {
            nibbleSymbols.chooseSymbols(bytes, length);
            byteSymbols.chooseSymbols(bytes, length);
            Choices<Integer> choices = new Choices<>(context.buffer, RAW);
            for (int code = RAW; code <= (context.allowsZstd ? ZSTD : FOUR_BYTES); code++) {
                int candidate = code;
                int timeCost = code == RAW ? 0 : length / PACKING_COST_DIVISOR;
                choices.offer(candidate, timeCost, () -> writeContent(candidate, length));
            }
            encoding = choices.getBest();
        }
        writeContent(encoding, length);
    }

    private void writeContent(int code, int length) {
        ColumnBuffer output = context.buffer;
        int startPosition = output.position;
        output.writeByte(code);
        boolean isWritten =
                switch (code) {
                    case WORDS -> writeWords(length);
                    case FOUR_NIBBLES -> nibbleSymbols.tryWriteSymbols(bytes, length);
                    case FOUR_BYTES -> byteSymbols.tryWriteSymbols(bytes, length);
                    case ZSTD -> writeZstd(length);
                    default -> false;
                };
        if (!isWritten || output.position - startPosition > length) {
            output.position = startPosition;
            output.writeByte(RAW);
            output.writeBytes(bytes, length);
        }
    }

    private boolean writeWords(int length) {
        int wordCount = Math.ceilDiv(length, Long.BYTES);
        long[] values = words.setCount(wordCount);
        for (int index = 0; index < wordCount; index++) {
            values[index] = Bytes.getLong(bytes, index * Long.BYTES);
        }
        words.writeValues();
        return true;
    }

    private boolean writeZstd(int length) {
        ColumnBuffer output = context.buffer;
        byte[] target = output.reserveBytes(Integer.BYTES + Zstd.computeMaxLength(length));
        int storedLength = Zstd.compress(bytes, 0, length, target, output.position + Integer.BYTES);
        Bytes.putInt(target, output.position, storedLength);
        output.position += Integer.BYTES + storedLength;
        output.timeCost += Zstd.estimateTimeCost(length);
        return true;
    }

    void readContent(int length) {
        MalformedBlockException.check(length >= 0, "the content has a negative length");
        byte[] target = reserveBytes(length);
        if (length == 0) {
            return;
        }
        ColumnBuffer input = context.buffer;
        int code = input.readByte();
        switch (code) {
            case RAW -> {
                System.arraycopy(input.bytes, input.position, target, 0, length);
                input.position += length;
            }
            case WORDS -> {
                words.readValues(Math.ceilDiv(length, Long.BYTES));
                for (int index = 0; index < words.count; index++) {
                    Bytes.putLong(target, index * Long.BYTES, words.values[index]);
                }
            }
            case FOUR_NIBBLES -> nibbleSymbols.readSymbols(target, length);
            case FOUR_BYTES -> byteSymbols.readSymbols(target, length);
            case ZSTD -> {
                int storedLength = Bytes.getInt(input.bytes, input.position);
                input.position += Integer.BYTES;
                int rawLength =
                        Zstd.decompress(
                                input.bytes, input.position, storedLength, target, 0, length);
                MalformedBlockException.check(rawLength == length, "the content is too short");
                input.position += storedLength;
            }
            default ->
                    throw new MalformedBlockException("the content has the unknown code=" + code);
        }
    }
}
