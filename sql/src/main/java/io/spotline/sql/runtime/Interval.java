package io.spotline.sql.runtime;

/** A number of months, and a duration in which every day has 24 hours. */
public record Interval(long monthCount, long micros) {
    public static Interval createInterval(long monthCount, long micros) {
        return new Interval(monthCount, micros);
    }

    public static Interval add(Interval left, Interval right) {
        return new Interval(
                Integers.add(left.monthCount, right.monthCount),
                Integers.add(left.micros, right.micros));
    }

    public static Interval multiply(Interval interval, long factor) {
        return new Interval(
                Integers.multiply(interval.monthCount, factor),
                Integers.multiply(interval.micros, factor));
    }
}
