package io.spotline.api;

import java.util.SortedMap;

/**
 * The arithmetic of approximate aggregates. Each value maps to one of a bounded number of cells,
 * and a result depends only on the set of cells or on their counts, so never on the values' order.
 */
public final class Sketches {
    private static final int INDEX_BITS = 12;
    private static final int RANK_BITS = 6;
    private static final int SIGNIFICANT_BITS = 8;

    private Sketches() {}

    /** Returns the HyperLogLog register and rank of a uniformly distributed {@code hash}. */
    public static int getDistinctCell(long hash) {
        int rank =
                Math.min(Long.numberOfLeadingZeros(hash << INDEX_BITS), Long.SIZE - INDEX_BITS) + 1;
        return ((int) (hash >>> (Long.SIZE - INDEX_BITS)) << RANK_BITS) | rank;
    }

    /** Uses Ertl's estimator, whose standard error is 1.6% at any count. */
    public static long estimateDistinctCount(Iterable<Integer> cells) {
        int[] ranks = new int[1 << INDEX_BITS];
        for (int cell : cells) {
            ranks[cell >> RANK_BITS] = Math.max(ranks[cell >> RANK_BITS], cell % (1 << RANK_BITS));
        }
        double sum = 0;
        double emptyShare = 0;
        for (int rank : ranks) {
            sum += rank == 0 ? 0 : Math.scalb(1.0, -rank);
            emptyShare += rank == 0 ? 1.0 / ranks.length : 0;
        }
        if (emptyShare == 1) {
            return 0;
        }
        double correction = emptyShare;
        for (double power = emptyShare * emptyShare, weight = 1;
                power > 0;
                power *= power, weight *= 2) {
            correction += power * weight;
        }
        return Math.round(
                (double) ranks.length
                        * ranks.length
                        / (2 * StrictMath.log(2))
                        / (sum + ranks.length * correction));
    }

    /** Rounds toward zero by under 0.8%. Integers up to 256 stay exact. */
    public static double getQuantileCell(double value) {
        long bits = Double.doubleToLongBits(value);
        // The mantissa of a subnormal value is shorter.
        int bitCount =
                Math.min(
                        Long.SIZE - Long.numberOfLeadingZeros(bits & Long.MAX_VALUE),
                        Double.PRECISION);
        return Double.longBitsToDouble(bits & (-1L << Math.max(bitCount - SIGNIFICANT_BITS, 0)))
                + 0.0;
    }

    /** Returns the first cell up to which there is at least {@code fraction} of all values. */
    public static double findQuantile(SortedMap<Double, Long> countsByCell, double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new MalformedRecordException("fraction=" + fraction + " is not between 0 and 1");
        }
        double remainingCount =
                fraction * countsByCell.values().stream().mapToDouble(Long::doubleValue).sum();
        for (var entry : countsByCell.entrySet()) {
            remainingCount -= entry.getValue().doubleValue();
            if (remainingCount <= 0) {
                return entry.getKey();
            }
        }
        return countsByCell.lastKey();
    }
}
