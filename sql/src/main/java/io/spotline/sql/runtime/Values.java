package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions of values of any type. */
public final class Values {
    static final Pattern INTEGER_SYNTAX = Pattern.compile("[-+]?\\d+");
    static final Pattern NUMBER_SYNTAX =
            Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");

    private static final long OBJECT_BYTES = 32;

    private Values() {}

    /** Compares two values of one type. Inside a list or a struct, null is greatest. */
    @SuppressWarnings("unchecked")
    public static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text -> Strings.compareValues(text, (String) right);
            case Double number -> Doubles.compareValues(number, (Double) right);
            case Float number -> Doubles.compareValues(number, (Float) right);
            case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
            case List<?> list -> compareLists(list, (List<?>) right);
            case Record struct -> compareLists(listFields(struct), listFields((Record) right));
            default -> ((Comparable<Object>) left).compareTo(right);
        };
    }

    /** Returns roughly the heap that {@code value} occupies. */
    public static long estimateBytes(Object value) {
        return OBJECT_BYTES
                + switch (value) {
                    case String text -> text.length();
                    case byte[] bytes -> bytes.length;
                    case List<?> list ->
                            list.stream()
                                    .mapToLong(
                                            item -> item == null ? Long.BYTES : estimateBytes(item))
                                    .sum();
                    case Record struct -> estimateBytes(listFields(struct));
                    default -> 0;
                };
    }

    private static int compareLists(List<?> left, List<?> right) {
        for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
            Object first = left.get(index);
            Object second = right.get(index);
            int order =
                    first == null || second == null
                            ? Boolean.compare(first == null, second == null)
                            : compareValues(first, second);
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(left.size(), right.size());
    }

    /** Applies {@link Doubles#normalizeZero} to each number inside a list or a struct. */
    public static Object normalizeZero(Object value) throws ReflectiveOperationException {
        return switch (value) {
            case Double number -> Doubles.normalizeZero(number);
            case Float number -> Doubles.normalizeZero(number);
            case List<?> list -> {
                List<@Nullable Object> items = new ArrayList<>(list.size());
                for (Object item : list) {
                    items.add(item == null ? null : normalizeZero(item));
                }
                yield items;
            }
            case Record struct ->
                    struct.getClass()
                            .getConstructors()[0]
                            .newInstance(((List<?>) normalizeZero(listFields(struct))).toArray());
            default -> value;
        };
    }

    public static String describeRow(Record row) {
        return Arrays.deepToString(listFields(row).toArray());
    }

    public static int hashRow(Record row) {
        return Arrays.deepHashCode(listFields(row).toArray());
    }

    public static boolean equalsRow(Record row, @Nullable Object other) {
        return row.getClass().isInstance(other)
                && other instanceof Record record
                && Arrays.deepEquals(listFields(row).toArray(), listFields(record).toArray());
    }

    static List<@Nullable Object> listFields(Record struct) {
        List<@Nullable Object> values = new ArrayList<>();
        try {
            for (RecordComponent component : struct.getClass().getRecordComponents()) {
                values.add(component.getAccessor().invoke(struct));
            }
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
        return values;
    }

    public static boolean parseBoolean(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "on", "1" -> true;
            case "false", "f", "no", "n", "off", "0" -> false;
            default -> throw createCastException(text, "true or false");
        };
    }

    /** Returns true, unless a subquery that stands for one value has several rows. */
    public static boolean checkSingleRow(long rowCount) {
        if (rowCount > 1) {
            throw new MalformedRecordException(
                    "a subquery that is used as a value returned " + rowCount + " rows");
        }
        return true;
    }

    /** Returns {@code text} without surrounding white space. */
    static String checkSyntax(String text, Pattern syntax, String expected) {
        String stripped = text.strip();
        if (!syntax.matcher(stripped).matches()) {
            throw createCastException(text, expected);
        }
        return stripped;
    }

    static MalformedRecordException createCastException(String text, String expected) {
        return new MalformedRecordException("'%.80s' is not %s".formatted(text, expected));
    }
}
