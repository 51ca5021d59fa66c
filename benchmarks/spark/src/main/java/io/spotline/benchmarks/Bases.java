package io.spotline.benchmarks;

/**
 * Base sequences packed at 4 bits per base, as in BAM. The codes are 0 to 3 for ACGT and 4 for N;
 * an odd length is padded with 15. The base at an even index is in the low bits of its byte.
 */
final class Bases {
    static final int N = 4;
    private static final int PADDING = 15;
    private static final byte[] CODE_BY_LETTER = new byte[128];

    static {
        for (int code = 0; code <= N; code++) {
            CODE_BY_LETTER["ACGTN".charAt(code)] = (byte) code;
        }
    }

    private Bases() {}

    static byte[] packLetters(byte[] letters, int offset, int length) {
        byte[] packed = new byte[(length + 1) / 2];
        for (int index = 0; index < length; index += 2) {
            int high = index + 1 < length ? CODE_BY_LETTER[letters[offset + index + 1]] : PADDING;
            packed[index >> 1] = (byte) (CODE_BY_LETTER[letters[offset + index]] | high << 4);
        }
        return packed;
    }

    static int getLength(byte[] packed) {
        return 2 * packed.length - (getCode(packed, 2 * packed.length - 1) == PADDING ? 1 : 0);
    }

    static int getCode(byte[] packed, int index) {
        return (packed[index >> 1] >> ((index & 1) << 2)) & 15;
    }

    /**
     * Returns the code at index of the sequence (strand 0) or of its reverse complement (strand 1).
     */
    static int getOrientedCode(byte[] packed, int length, int strand, int index) {
        if (strand == 0) {
            return getCode(packed, index);
        }
        int code = getCode(packed, length - 1 - index);
        return code == N ? N : 3 - code;
    }
}
