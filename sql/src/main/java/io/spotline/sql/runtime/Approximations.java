package io.spotline.sql.runtime;

import io.spotline.api.Sketches;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Connects SQL's values with {@link Sketches}. */
public final class Approximations {
    private Approximations() {}

    public static int getDistinctCell(long value) {
        return Sketches.getDistinctCell(mixBits(value));
    }

    public static int getDistinctCell(String text) {
        long hash = text.length();
        for (int index = 0; index < text.length(); index++) {
            hash = mixBits(hash) ^ text.charAt(index);
        }
        return getDistinctCell(hash);
    }

    public static long estimateDistinctCount(List<Integer> cells) {
        return Sketches.estimateDistinctCount(cells);
    }

    /** {@code cellsAndCounts} has each cell followed by its number of values. */
    public static double findQuantile(List<Double> cellsAndCounts, double fraction) {
        SortedMap<Double, Long> counts = new TreeMap<>();
        for (int index = 0; index < cellsAndCounts.size(); index += 2) {
            counts.put(cellsAndCounts.get(index), cellsAndCounts.get(index + 1).longValue());
        }
        return Sketches.findQuantile(counts, fraction);
    }

    /** The step of SplitMix64. */
    private static long mixBits(long value) {
        long bits = value + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
