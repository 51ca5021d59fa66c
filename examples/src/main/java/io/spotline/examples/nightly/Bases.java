package io.spotline.examples.nightly;

import io.spotline.api.MalformedRecordException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Base sequences packed at 4 bits per base, 16 to a {@code long}, with the first base in the lowest
 * bits. The nibbles are those of BAM: A=1, C=2, G=4, T=8 and N=15, with 0 after the last base. So
 * two bases match if their AND is not 0, and reversing the bits gives the reverse complement.
 *
 * <p>A <i>code</i> is 0 to 3 for A, C, G and T.
 */
final class Bases {
    static final int KMER_LENGTH = 21;
    static final int BASES_PER_WORD = 16;

    /** Stands for N where a code or a k-mer is expected. */
    static final int UNKNOWN = -1;

    private static final VarHandle WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long BYTE_LOW_BITS = 0x0101010101010101L;
    private static final long NIBBLE_LOW_BITS = 0x1111111111111111L;
    private static final long KMER_MASK = (1L << (2 * KMER_LENGTH)) - 1;
    private static final long N = 15;

    private Bases() {}

    /** Packs the first {@code length} ASCII {@code letters}, which must be from ACGTN. */
    static long[] packLetters(byte[] letters, int length) {
        long[] bases = new long[Math.ceilDiv(length, BASES_PER_WORD)];
        for (int index = 0; index < length; index += Long.BYTES) {
            long word = readBytes(letters, index, length);
            // Bit 6 is set in every letter, and bits 1 to 3 tell the five letters apart.
            long isLetter = word >>> 6 & BYTE_LOW_BITS;
            long bit1 = word >>> 1 & isLetter;
            long bit2 = word >>> 2 & isLetter;
            long isN = word >>> 3 & bit1 & bit2;
            long isA = isLetter & ~bit1 & ~bit2;
            long isC = bit1 & ~bit2;
            long isG = bit1 & bit2 & ~isN;
            long isT = bit2 & ~bit1;
            if (word != isA * 'A' + isC * 'C' + isG * 'G' + isT * 'T' + isN * 'N') {
                throw new MalformedRecordException(
                        "bases %d to %d contain a letter other than A, C, G, T and N"
                                .formatted(index + 1, Math.min(index + Long.BYTES, length)));
            }
            long nibbles = isA | isC << 1 | isG << 2 | isT << 3 | isN * N;
            bases[index >> 4] |= Long.compress(nibbles, BYTE_LOW_BITS * 15) << getShift(index);
        }
        return bases;
    }

    /** Returns the 8 bytes from {@code index} in little-endian order, with 0 from {@code end}. */
    static long readBytes(byte[] bytes, int index, int end) {
        if (index + Long.BYTES <= end) {
            return (long) WORDS.get(bytes, index);
        }
        long word = 0;
        for (int byteIndex = end - 1; byteIndex >= index; byteIndex--) {
            word = word << 8 | Byte.toUnsignedLong(bytes[byteIndex]);
        }
        return word;
    }

    static int getLength(long[] bases) {
        return bases.length == 0
                ? 0
                : BASES_PER_WORD * bases.length
                        - Long.numberOfLeadingZeros(bases[bases.length - 1]) / 4;
    }

    /** Returns the code at {@code index}, or {@link #UNKNOWN}. */
    static int getCode(long[] bases, int index) {
        long nibble = bases[index >> 4] >>> getShift(index) & 15;
        return nibble == N ? UNKNOWN : Long.numberOfTrailingZeros(nibble);
    }

    /** Replaces the base at {@code index} by N. */
    static void maskBase(long[] bases, int index) {
        bases[index >> 4] |= N << getShift(index);
    }

    static int countUnknownBases(long[] bases) {
        int count = 0;
        for (long word : bases) {
            count += Long.bitCount(findUnknownBases(word));
        }
        return count;
    }

    static long[] reverseComplement(long[] bases) {
        int length = getLength(bases);
        long[] result = new long[bases.length];
        for (int wordIndex = 0; wordIndex < result.length; wordIndex++) {
            int start = length - BASES_PER_WORD * (wordIndex + 1);
            result[wordIndex] =
                    Long.reverse(start >= 0 ? getWord(bases, start) : bases[0] << (-4 * start));
        }
        return result;
    }

    /**
     * Returns {@code 2 * kmer + flipped} for the 21 bases from {@code index}, or {@link #UNKNOWN}
     * if one of them is N. The k-mer has one code per base, first base highest.
     */
    static long getKmer(long[] bases, int index) {
        long head = getWord(bases, index);
        long tail =
                getWord(bases, index + BASES_PER_WORD)
                        & (1L << (4 * (KMER_LENGTH - BASES_PER_WORD))) - 1;
        if ((findUnknownBases(head) | findUnknownBases(tail)) != 0) {
            return UNKNOWN;
        }
        // With the first base lowest, the complement of the codes is the reverse complement.
        long reverse = ~(convertToCodes(head) | convertToCodes(tail) << 32) & KMER_MASK;
        long swappedCodes = Long.reverse(~reverse) >>> (Long.SIZE - 2 * KMER_LENGTH);
        long forward =
                (swappedCodes & 0x5555555555555555L) << 1
                        | (swappedCodes >>> 1 & 0x5555555555555555L);
        return Math.min(forward << 1, reverse << 1 | 1);
    }

    /** Counts the indexes at which {@code read} differs from {@code reference} at {@code start}. */
    static int countDifferences(long[] read, long[] reference, int start) {
        int count = 0;
        for (int wordIndex = 0; wordIndex < read.length; wordIndex++) {
            count += Long.bitCount(findDifferences(read, wordIndex, reference, start));
        }
        return count;
    }

    /**
     * Returns a mask with bit {@code 4 * i} set if {@code read} differs at index {@code 16 *
     * wordIndex + i} from {@code reference} at {@code start}. N differs from no base.
     */
    static long findDifferences(long[] read, int wordIndex, long[] reference, int start) {
        long word = read[wordIndex];
        long matches = word & getWord(reference, start + BASES_PER_WORD * wordIndex);
        return findNonZeroNibbles(word) & ~findNonZeroNibbles(matches);
    }

    /** Returns the 16 bases from {@code index}, which must be less than the length. */
    private static long getWord(long[] bases, int index) {
        int wordIndex = index >> 4;
        int shift = getShift(index);
        long nextWord = wordIndex + 1 < bases.length ? bases[wordIndex + 1] : 0;
        // Two shifts, because a shift by 64 has no effect.
        return bases[wordIndex] >>> shift | nextWord << 1 << (63 - shift);
    }

    private static int getShift(int index) {
        return 4 * (index & 15);
    }

    private static long convertToCodes(long word) {
        long lowBits = (word >>> 1 | word >>> 3) & NIBBLE_LOW_BITS;
        long highBits = (word >>> 2 | word >>> 3) & NIBBLE_LOW_BITS;
        return Long.compress(lowBits | highBits << 1, NIBBLE_LOW_BITS * 3);
    }

    private static long findUnknownBases(long word) {
        return word & word >>> 1 & NIBBLE_LOW_BITS;
    }

    private static long findNonZeroNibbles(long word) {
        long pairs = word | word >>> 2;
        return (pairs | pairs >>> 1) & NIBBLE_LOW_BITS;
    }
}
