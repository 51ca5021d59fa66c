package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ParquetOptions;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A condition on the values of one component, which null never meets. Immutable. */
sealed interface ValueFilter {
    int componentIndex();

    /** Returns false only if no value from {@code low} to {@code high} meets the condition. */
    boolean overlapsRange(Object low, Object high);

    default boolean containsValue(Object value) {
        return overlapsRange(value, value);
    }

    /**
     * For an int or a long component, keeps those of the first {@code count} {@code rows} whose
     * {@code numbers} meet the condition, and returns their number.
     */
    int selectIntegers(long[] numbers, int[] rows, int count);

    /** Throws {@link IllegalArgumentException} if {@code condition} does not suit its component. */
    static ValueFilter createFilter(ParquetOptions.Condition condition, Class<?> recordType) {
        RecordComponent[] components = recordType.getRecordComponents();
        List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
        String name = condition.componentName();
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException(
                    "componentName=%s is none of %s".formatted(name, names));
        }
        Class<?> type = methodType(components[index].getType()).wrap().returnType();
        boolean hasKeys = condition instanceof ParquetOptions.Keys<?>;
        if (hasKeys
                ? !isInteger(type)
                : !Comparable.class.isAssignableFrom(type) || type.isEnum() || type.isRecord()) {
            throw new IllegalArgumentException(
                    "componentName=%s has the type %s, which cannot have %s"
                            .formatted(
                                    name,
                                    type.getSimpleName(),
                                    hasKeys ? "keys" : "a range or values"));
        }
        return switch (condition) {
            case ParquetOptions.Range range -> {
                checkTypes(Arrays.asList(range.min(), range.max()), "bound", name, type);
                yield new Range(index, range.min(), range.max());
            }
            case ParquetOptions.Values(_, List<?> values) -> {
                checkTypes(values, "value", name, type);
                NavigableSet<Object> sorted = new TreeSet<>(ValueFilter::compareValues);
                sorted.addAll(values);
                long[] numbers =
                        isInteger(type)
                                ? sorted.stream().mapToLong(ValueFilter::toLong).toArray()
                                : new long[0];
                yield new Values(index, sorted, numbers);
            }
            case ParquetOptions.Keys<?> _ -> new Keys(index, KeySet.ALL);
        };
    }

    static boolean isInteger(Class<?> type) {
        return List.of(long.class, Long.class, int.class, Integer.class).contains(type);
    }

    private static void checkTypes(
            List<? extends @Nullable Object> values,
            String role,
            String componentName,
            Class<?> type) {
        for (Object value : values) {
            if (value != null && !type.isInstance(value)) {
                throw new IllegalArgumentException(
                        "the %s %s of componentName=%s has the type %s, expected %s"
                                .formatted(
                                        role,
                                        value,
                                        componentName,
                                        value.getClass().getSimpleName(),
                                        type.getSimpleName()));
            }
        }
    }

    private static long toLong(Object integer) {
        return ((Number) integer).longValue();
    }

    /** As in SQL, -0.0 equals 0.0, and NaN is the greatest number. */
    @SuppressWarnings("unchecked") // createFilter has checked the type.
    static int compareValues(Object first, Object second) {
        if (first instanceof Double || first instanceof Float) {
            // The addition turns -0.0 into 0.0.
            return Double.compare(
                    ((Number) first).doubleValue() + 0.0, ((Number) second).doubleValue() + 0.0);
        }
        return first instanceof String text && !text.equals(second)
                ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) second).getBytes(UTF_8))
                : ((Comparable<Object>) first).compareTo(second);
    }

    record Range(int componentIndex, @Nullable Object min, @Nullable Object max)
            implements ValueFilter {
        @Override
        public boolean overlapsRange(Object low, Object high) {
            return (min == null || compareValues(high, min) >= 0)
                    && (max == null || compareValues(low, max) <= 0);
        }

        @Override
        public int selectIntegers(long[] numbers, int[] rows, int count) {
            long low = min == null ? Long.MIN_VALUE : toLong(min);
            long high = max == null ? Long.MAX_VALUE : toLong(max);
            long span = high - low;
            int selectedCount = 0;
            for (int index = 0; low <= high && index < count; index++) {
                int row = rows[index];
                long distance = numbers[row] - low;
                // The borrow of span - distance, as unsigned numbers. A branch would be
                // mispredicted.
                long borrow = (~span & distance) | (~(span ^ distance) & (span - distance));
                rows[selectedCount] = row;
                selectedCount += (int) (~borrow >>> 63);
            }
            return selectedCount;
        }
    }

    /** The {@code sortedNumbers} are the {@code values} of an int or a long component. */
    @SuppressWarnings("ArrayRecordComponent") // Filters are never compared.
    record Values(int componentIndex, NavigableSet<Object> values, long[] sortedNumbers)
            implements ValueFilter {
        private static final int MAX_SEARCHED_VALUE_COUNT = 16;

        @Override
        public boolean overlapsRange(Object low, Object high) {
            Object next = values.ceiling(low);
            return next != null && compareValues(next, high) <= 0;
        }

        @Override
        public boolean containsValue(Object value) {
            // Ordering two strings would encode both.
            if (value instanceof String && values.size() <= MAX_SEARCHED_VALUE_COUNT) {
                return values.stream().anyMatch(value::equals);
            }
            return values.contains(value);
        }

        @Override
        public int selectIntegers(long[] numbers, int[] rows, int count) {
            int selectedCount = 0;
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                rows[selectedCount] = row;
                selectedCount += ~Arrays.binarySearch(sortedNumbers, numbers[row]) >>> 31;
            }
            return selectedCount;
        }
    }

    record Keys(int componentIndex, KeySet keys) implements ValueFilter {
        @Override
        public boolean overlapsRange(Object low, Object high) {
            return keys.overlapsRange(toLong(low), toLong(high));
        }

        @Override
        public int selectIntegers(long[] numbers, int[] rows, int count) {
            int selectedCount = 0;
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                rows[selectedCount] = row;
                selectedCount += keys.countKey(numbers[row]);
            }
            return selectedCount;
        }
    }
}
