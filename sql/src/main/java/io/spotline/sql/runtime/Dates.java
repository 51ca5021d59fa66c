package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates, as days since 1970, and timestamps, as microseconds since 1970 in UTC. */
public final class Dates {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

    private static final Pattern TIMESTAMP =
            Pattern.compile(
                    "(\\d{4})-(\\d\\d?)-(\\d\\d?)"
                            + "(?:[ T](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?) ?(Z|[-+]\\d\\d(?::?\\d\\d)?)?)?");

    private Dates() {}

    public static LocalDate toLocalDate(int date) {
        return LocalDate.ofEpochDay(date);
    }

    public static int fromLocalDate(LocalDate date) {
        return Integers.toInteger(date.toEpochDay());
    }

    public static Instant toInstant(long timestamp) {
        return Instant.EPOCH.plus(timestamp, ChronoUnit.MICROS);
    }

    public static long fromInstant(Instant time) {
        return Integers.add(
                Integers.multiply(time.getEpochSecond(), MICROS_PER_SECOND),
                time.getNano() / 1000L);
    }

    public static long toTimestamp(int date) {
        return Integers.multiply((long) date, MICROS_PER_DAY);
    }

    public static int toDate(long timestamp) {
        return (int) Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    public static long fromEpochSeconds(double seconds) {
        return Doubles.toLong(seconds * MICROS_PER_SECOND);
    }

    public static int createDate(int year, int month, int day) {
        try {
            return fromLocalDate(LocalDate.of(year, month, day));
        } catch (DateTimeException _) {
            throw new MalformedRecordException(
                    "%d-%d-%d is not a date".formatted(year, month, day));
        }
    }

    public static int parseDate(String text) {
        return toDate(fromInstant(parseInstant(text, /* appliesOffset= */ false)));
    }

    /** Rounds to microseconds. */
    public static long parseTimestamp(String text) {
        Instant time = parseInstant(text, /* appliesOffset= */ true);
        return fromInstant(time.with(ChronoField.NANO_OF_SECOND, 0))
                + (long) Math.rint(time.get(ChronoField.NANO_OF_SECOND) / 1000.0);
    }

    static Instant parseInstant(String text, boolean appliesOffset) {
        Matcher parts = TIMESTAMP.matcher(text.strip());
        String expected = "a date or time such as 2024-12-31 or 2024-12-31 23:59:00";
        if (!parts.matches()) {
            throw Values.createCastException(text, expected);
        }
        try {
            LocalDate date =
                    LocalDate.of(
                            Integer.parseInt(parts.group(1)),
                            Integer.parseInt(parts.group(2)),
                            Integer.parseInt(parts.group(3)));
            LocalTime time =
                    parts.group(4) == null ? LocalTime.MIN : LocalTime.parse(parts.group(4));
            boolean hasOffset = appliesOffset && parts.group(5) != null;
            return date.atTime(time)
                    .toInstant(hasOffset ? ZoneOffset.of(parts.group(5)) : ZoneOffset.UTC);
        } catch (DateTimeException _) {
            throw Values.createCastException(text, expected);
        }
    }

    static String formatInstant(Instant instant) {
        LocalDateTime time = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
        return time.toLocalDate() + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    }

    /** The day of the month is reduced if the resulting month is too short. */
    public static long addInterval(long timestamp, Interval interval) {
        long result = timestamp;
        if (interval.monthCount() != 0) {
            LocalDate date =
                    toLocalDate(toDate(timestamp))
                            .plusMonths(Integers.toInteger(interval.monthCount()));
            result =
                    Integers.add(
                            toTimestamp(fromLocalDate(date)),
                            Math.floorMod(timestamp, MICROS_PER_DAY));
        }
        return Integers.add(result, interval.micros());
    }

    public static long extractField(String field, long timestamp) {
        LocalDate date = toLocalDate(toDate(timestamp));
        long secondOfDay = Math.floorMod(timestamp, MICROS_PER_DAY) / MICROS_PER_SECOND;
        return switch (field) {
            case "year" -> date.getYear();
            case "isoyear" -> date.get(IsoFields.WEEK_BASED_YEAR);
            case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
            case "month" -> date.getMonthValue();
            case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "day" -> date.getDayOfMonth();
            case "dow" -> date.getDayOfWeek().getValue() % 7;
            case "isodow" -> date.getDayOfWeek().getValue();
            case "doy" -> date.getDayOfYear();
            case "hour" -> secondOfDay / 3600;
            case "minute" -> secondOfDay / 60 % 60;
            case "microsecond" -> Math.floorMod(timestamp, 60 * MICROS_PER_SECOND);
            default -> throw createFieldException(field);
        };
    }

    public static long truncateTimestamp(String field, long timestamp) {
        LocalDate date = toLocalDate(toDate(timestamp));
        return switch (field) {
            case "year" -> toTimestamp(fromLocalDate(date.withDayOfYear(1)));
            case "quarter" -> toTimestamp(fromLocalDate(date.with(IsoFields.DAY_OF_QUARTER, 1)));
            case "month" -> toTimestamp(fromLocalDate(date.withDayOfMonth(1)));
            case "week" -> toTimestamp(toDate(timestamp) - date.getDayOfWeek().getValue() + 1);
            case "day" -> toTimestamp(toDate(timestamp));
            case "hour" -> timestamp - Math.floorMod(timestamp, 3600 * MICROS_PER_SECOND);
            case "minute" -> timestamp - Math.floorMod(timestamp, 60 * MICROS_PER_SECOND);
            case "second" -> timestamp - Math.floorMod(timestamp, MICROS_PER_SECOND);
            default -> throw createFieldException(field);
        };
    }

    private static MalformedRecordException createFieldException(String field) {
        return new MalformedRecordException("the field " + field + " is unsupported");
    }
}
