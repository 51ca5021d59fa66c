package io.spotline.format.source;

import java.util.stream.IntStream;

/** Finds the bit offsets at which a deflate block with dynamic codes may start. */
final class BlockFinder {
    private static final int DYNAMIC_BLOCK_TYPE = 2;
    private static final int MAX_EXTRA_SYMBOL_COUNT = 29;
    private static final int COUNT_BITS = 17;
    private static final int MAX_CODE_LENGTH = 7;

    private BlockFinder() {}

    /** Returns, lazily, the offsets with valid counts and a complete code for the code lengths. */
    static IntStream streamCandidates(byte[] bytes) {
        return IntStream.range(0, Byte.SIZE * Math.max(0, bytes.length - 2 * Long.BYTES))
                .filter(bitIndex -> isCandidate(bytes, bitIndex));
    }

    private static boolean isCandidate(byte[] bytes, int bitIndex) {
        long header = readBits(bytes, bitIndex);
        if (((header >>> 1) & 3) != DYNAMIC_BLOCK_TYPE
                || ((header >>> 3) & 31) > MAX_EXTRA_SYMBOL_COUNT
                || ((header >>> 8) & 31) > MAX_EXTRA_SYMBOL_COUNT) {
            return false;
        }
        long lengths = readBits(bytes, bitIndex + COUNT_BITS);
        int usedCodeSpace = 0;
        for (long count = 4 + ((header >>> 13) & 15); count > 0; count--, lengths >>>= 3) {
            int length = (int) lengths & MAX_CODE_LENGTH;
            usedCodeSpace += length == 0 ? 0 : 1 << (MAX_CODE_LENGTH - length);
        }
        return usedCodeSpace == 1 << MAX_CODE_LENGTH;
    }

    /** Returns at least 57 bits. */
    private static long readBits(byte[] bytes, int bitIndex) {
        return (long) BitInput.WORDS.get(bytes, bitIndex >>> 3) >>> (bitIndex & 7);
    }
}
