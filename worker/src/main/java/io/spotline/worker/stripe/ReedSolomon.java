package io.spotline.worker.stripe;

import java.util.Arrays;
import java.util.List;

/**
 * The coefficients of a systematic Reed-Solomon code over GF(256). The parity rows form a Cauchy
 * matrix, so any {@code dataCount} shards determine the data, and no row depends on the others.
 */
final class ReedSolomon {
    /** The field's polynomial, without its leading term. */
    static final int POLYNOMIAL = 0x1d;

    private static final int GROUP_ORDER = 255;
    private static final int[] POWERS = new int[2 * GROUP_ORDER];
    private static final int[] LOGARITHMS = new int[GROUP_ORDER + 1];

    static {
        for (int exponent = 0, power = 1; exponent < POWERS.length; exponent++) {
            POWERS[exponent] = power;
            LOGARITHMS[power] = exponent % GROUP_ORDER;
            power = ((power << 1) & 0xff) ^ (power < 0x80 ? 0 : POLYNOMIAL);
        }
    }

    private ReedSolomon() {}

    /** Returns, for each of {@code shardIndexes}, its coefficients of the data shards. */
    static int[][] createEncodingMatrix(int dataCount, List<Integer> shardIndexes) {
        int[][] matrix = new int[shardIndexes.size()][dataCount];
        for (int row = 0; row < matrix.length; row++) {
            int shardIndex = shardIndexes.get(row);
            if (shardIndex < dataCount) {
                matrix[row][shardIndex] = 1;
            } else {
                Arrays.setAll(matrix[row], column -> invertElement(shardIndex ^ column));
            }
        }
        return matrix;
    }

    /**
     * Returns, for each of {@code dataIndexes}, its coefficients of {@code shardIndexes}, which are
     * distinct and as many as the code has data shards.
     */
    static int[][] createDecodingMatrix(List<Integer> shardIndexes, List<Integer> dataIndexes) {
        int size = shardIndexes.size();
        int[][] rows = createEncodingMatrix(size, shardIndexes);
        for (int row = 0; row < size; row++) {
            rows[row] = Arrays.copyOf(rows[row], 2 * size);
            rows[row][size + row] = 1;
        }
        for (int column = 0; column < size; column++) {
            eliminateColumn(rows, column);
        }
        return dataIndexes.stream()
                .map(row -> Arrays.copyOfRange(rows[row], size, 2 * size))
                .toArray(int[][]::new);
    }

    /** One step of Gauss-Jordan elimination. */
    private static void eliminateColumn(int[][] rows, int column) {
        int pivotIndex = column;
        while (rows[pivotIndex][column] == 0) {
            pivotIndex++;
        }
        int[] pivot = rows[pivotIndex];
        rows[pivotIndex] = rows[column];
        rows[column] = pivot;
        int scale = invertElement(pivot[column]);
        Arrays.setAll(pivot, index -> multiplyElements(pivot[index], scale));
        for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
            int[] row = rows[rowIndex];
            int factor = rowIndex == column ? 0 : row[column];
            Arrays.setAll(row, index -> row[index] ^ multiplyElements(pivot[index], factor));
        }
    }

    static int multiplyElements(int left, int right) {
        return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
    }

    private static int invertElement(int element) {
        return POWERS[GROUP_ORDER - LOGARITHMS[element]];
    }
}
