package io.spotline.worker.stripe;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Multiplies a matrix over GF(256) with byte arrays, in loops that the JIT compiler vectorizes.
 *
 * <p>An output is a polynomial in the field's generator, evaluated by Horner's rule. Its
 * coefficient for one bit is the XOR of the inputs whose matrix element has that bit. The XORs of
 * all subsets of four inputs are computed once for all outputs. See journal/erasure-code.md.
 */
final class MatrixMultiplier {
    /** The tables of 32 inputs then take 0.5 MiB, which fits in the L2 cache. */
    static final int TILE_BYTES = 4096;

    private static final int TILE_WORDS = TILE_BYTES / Long.BYTES;
    private static final int GROUP_SIZE = 4;
    private static final int GROUPS_PER_PASS = 4;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long[] ZERO_TILE = new long[TILE_WORDS];

    /** By group of inputs and subset. Each is its own array, or the loops would stay scalar. */
    private final long[][][] subsetSums;

    /** By output and bit: the subset sums of the coefficient, padded with zero tiles. */
    private final long[][][][] terms;

    private final long[] accumulator = new long[TILE_WORDS];

    /** {@code matrix} has one row per output, and {@code inputCount} columns. */
    MatrixMultiplier(int[][] matrix, int inputCount) {
        subsetSums = new long[Math.ceilDiv(inputCount, GROUP_SIZE)][][];
        for (int group = 0; group < subsetSums.length; group++) {
            subsetSums[group] =
                    new long[1 << Math.min(GROUP_SIZE, inputCount - GROUP_SIZE * group)][];
            Arrays.setAll(
                    subsetSums[group], subset -> subset == 0 ? ZERO_TILE : new long[TILE_WORDS]);
        }
        terms = new long[matrix.length][Byte.SIZE][][];
        for (int output = 0; output < matrix.length; output++) {
            int[] row = matrix[output];
            Arrays.setAll(terms[output], bit -> selectTerms(row, bit));
        }
    }

    private long[][] selectTerms(int[] row, int bit) {
        int[] subsets = new int[subsetSums.length];
        for (int input = 0; input < row.length; input++) {
            subsets[input / GROUP_SIZE] |= ((row[input] >> bit) & 1) << (input % GROUP_SIZE);
        }
        long[][] selected =
                new long[Math.ceilDiv(subsets.length, GROUPS_PER_PASS) * GROUPS_PER_PASS][];
        Arrays.setAll(
                selected,
                group -> group < subsets.length ? subsetSums[group][subsets[group]] : ZERO_TILE);
        return selected;
    }

    /** Computes at least {@code length} bytes. The arrays' lengths are multiples of a tile. */
    void multiplyArrays(byte[][] inputs, byte[][] outputs, int length) {
        for (int offset = 0; offset < length; offset += TILE_BYTES) {
            for (int input = 0; input < inputs.length; input++) {
                addInput(
                        subsetSums[input / GROUP_SIZE],
                        1 << (input % GROUP_SIZE),
                        inputs[input],
                        offset);
            }
            for (int output = 0; output < outputs.length; output++) {
                evaluatePolynomial(terms[output]);
                MemorySegment.copy(
                        MemorySegment.ofArray(accumulator),
                        ValueLayout.JAVA_BYTE,
                        0,
                        outputs[output],
                        offset,
                        TILE_BYTES);
            }
        }
    }

    private static void addInput(long[][] sums, int inputBit, byte[] input, int offset) {
        MemorySegment.copy(
                input,
                offset,
                MemorySegment.ofArray(sums[inputBit]),
                ValueLayout.JAVA_BYTE,
                0,
                TILE_BYTES);
        for (int subset = 1; subset < inputBit; subset++) {
            setSum(sums[inputBit + subset], sums[inputBit], sums[subset]);
        }
    }

    private void evaluatePolynomial(long[][][] termsByBit) {
        Arrays.fill(accumulator, 0);
        for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
            long[][] tiles = termsByBit[bit];
            for (int index = 0; index < tiles.length; index += GROUPS_PER_PASS) {
                addTiles(
                        accumulator,
                        tiles[index],
                        tiles[index + 1],
                        tiles[index + 2],
                        tiles[index + 3]);
            }
            if (bit > 0) {
                multiplyByGenerator(accumulator);
            }
        }
    }

    private static void setSum(long[] target, long[] left, long[] right) {
        for (int index = 0; index < target.length; index++) {
            target[index] = left[index] ^ right[index];
        }
    }

    private static void addTiles(
            long[] target, long[] first, long[] second, long[] third, long[] fourth) {
        for (int index = 0; index < target.length; index++) {
            target[index] ^= first[index] ^ second[index] ^ third[index] ^ fourth[index];
        }
    }

    private static void multiplyByGenerator(long[] words) {
        for (int index = 0; index < words.length; index++) {
            long highBits = words[index] & (LOW_BITS << 7);
            // The subtraction sets the low seven bits of each byte whose high bit is set.
            words[index] =
                    ((words[index] ^ highBits) << 1)
                            ^ ((highBits - (highBits >>> 7)) & (LOW_BITS * ReedSolomon.POLYNOMIAL));
        }
    }
}
