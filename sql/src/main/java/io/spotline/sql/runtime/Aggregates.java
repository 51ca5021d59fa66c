package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The merge functions and results of aggregates, other than sums. */
public final class Aggregates {
    /** The count, the means and the sums of products of deviations of pairs of numbers. */
    public record Moments(
            long count, double meanX, double meanY, double xx, double yy, double xy) {}

    private Aggregates() {}

    public static int selectMin(int left, int right) {
        return Math.min(left, right);
    }

    public static long selectMin(long left, long right) {
        return Math.min(left, right);
    }

    public static Object selectMin(Object left, Object right) {
        return Values.compareValues(left, right) > 0 ? right : left;
    }

    public static int selectMax(int left, int right) {
        return Math.max(left, right);
    }

    public static long selectMax(long left, long right) {
        return Math.max(left, right);
    }

    public static Object selectMax(Object left, Object right) {
        return Values.compareValues(left, right) < 0 ? right : left;
    }

    public static Object selectFirst(Object left, Object right) {
        return left;
    }

    public static Object selectLast(Object left, Object right) {
        return right;
    }

    public static Moments createMoments(double x, double y) {
        // An infinite value makes the deviations NaN.
        return new Moments(1, x, y, x * 0, y * 0, x * y * 0);
    }

    /** Chan's update, which does not subtract large sums of squares. */
    public static Moments mergeMoments(Moments left, Moments right) {
        long count = left.count + right.count;
        double deltaX = right.meanX - left.meanX;
        double deltaY = right.meanY - left.meanY;
        double share = (double) right.count / count;
        double weight = share * left.count;
        return new Moments(
                count,
                left.meanX + deltaX * share,
                left.meanY + deltaY * share,
                left.xx + right.xx + deltaX * deltaX * weight,
                left.yy + right.yy + deltaY * deltaY * weight,
                left.xy + right.xy + deltaX * deltaY * weight);
    }

    /** The {@code correction} is 1 for a sample, and 0 for a population. */
    public static @Nullable Double computeCovariance(Moments moments, int correction) {
        return moments.count > correction ? moments.xy / (moments.count - correction) + 0.0 : null;
    }

    public static @Nullable Double computeCorrelation(Moments moments) {
        return moments.xx == 0 || moments.yy == 0
                ? null
                : moments.xy / Math.sqrt(moments.xx * moments.yy);
    }

    /** Interpolates between the two nearest of the doubles in {@code values}. */
    public static double interpolatePercentile(
            List<?> values, double fraction, boolean isDescending) {
        return interpolateRanks(values.size(), fraction, sortValues(values, isDescending)::get);
    }

    /** {@code getValue} returns the double with a rank below {@code valueCount}. */
    static double interpolateRanks(int valueCount, double fraction, IntFunction<?> getValue) {
        checkFraction(fraction);
        double position = fraction * (valueCount - 1);
        double low = (Double) getValue.apply((int) position);
        double high = (Double) getValue.apply((int) Math.ceil(position));
        return low == high ? low : low + (position - Math.floor(position)) * (high - low);
    }

    public static Object selectPercentile(List<?> values, double fraction, boolean isDescending) {
        int rank = findPercentileRank(values.size(), fraction);
        return Objects.requireNonNull(sortValues(values, isDescending).get(rank));
    }

    static int findPercentileRank(int valueCount, double fraction) {
        checkFraction(fraction);
        return Math.max(0, (int) Math.ceil(fraction * valueCount) - 1);
    }

    private static void checkFraction(double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new MalformedRecordException(
                    "the percentile " + fraction + " is not between 0 and 1");
        }
    }

    private static List<?> sortValues(List<?> values, boolean isDescending) {
        List<?> sorted = values.stream().sorted(Values::compareValues).toList();
        return isDescending ? sorted.reversed() : sorted;
    }
}
