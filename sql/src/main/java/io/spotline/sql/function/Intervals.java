package io.spotline.sql.function;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Interval;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals of whole units. */
public final class Intervals {
    private static final Pattern TERM = Pattern.compile("\\G\\s*([-+]?\\d+)\\s*([A-Za-z]+)\\s*");

    private Intervals() {}

    /** Parses a text such as {@code 1 year -2 days}. */
    static Expression parseInterval(String text) {
        Expression sum = createUnit(0, 0);
        int end = 0;
        for (Matcher term = TERM.matcher(text); term.find(); end = term.end()) {
            Expression part =
                    createInterval(new Literal(term.group(1), Scalar.UNKNOWN), term.group(2));
            sum = Call.create(Interval.class, "add", Scalar.INTERVAL, sum, part);
        }
        if (end == 0 || end < text.length()) {
            throw new QueryException(
                    "'%.80s' is not an interval such as '1 year 2 days'".formatted(text));
        }
        return sum;
    }

    public static Expression createInterval(Expression count, String unitName) {
        Expression unit =
                switch (normalizeUnit(unitName)) {
                    case "year" -> createUnit(12, 0);
                    case "quarter" -> createUnit(3, 0);
                    case "month" -> createUnit(1, 0);
                    case "week" -> createUnit(0, 7 * Dates.MICROS_PER_DAY);
                    case "day" -> createUnit(0, Dates.MICROS_PER_DAY);
                    case "hour" -> createUnit(0, 3600 * Dates.MICROS_PER_SECOND);
                    case "minute" -> createUnit(0, 60 * Dates.MICROS_PER_SECOND);
                    case "second" -> createUnit(0, Dates.MICROS_PER_SECOND);
                    case "millisecond" -> createUnit(0, 1000);
                    case "microsecond" -> createUnit(0, 1);
                    default -> throw new QueryException("the unit " + unitName + " is unsupported");
                };
        return multiplyInterval(unit, count);
    }

    static String normalizeUnit(String name) {
        return name.toLowerCase(Locale.ROOT).replaceFirst("s$", "");
    }

    static Expression multiplyInterval(Expression interval, Expression factor) {
        return Call.create(
                Interval.class,
                "multiply",
                Scalar.INTERVAL,
                interval,
                factor.type().isNumeric() && !factor.type().isIntegral()
                        ? Call.create(
                                Doubles.class,
                                "toExactLong",
                                Scalar.BIGINT,
                                Casts.castValue(factor, Scalar.DOUBLE))
                        : Casts.coerceValue(factor, Scalar.BIGINT));
    }

    private static Expression createUnit(long monthCount, long micros) {
        return Call.create(
                Interval.class,
                "createInterval",
                Scalar.INTERVAL,
                Literal.createLong(monthCount),
                Literal.createLong(micros));
    }
}
