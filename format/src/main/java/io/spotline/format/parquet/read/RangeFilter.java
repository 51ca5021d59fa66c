package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.MalformedRecordException;
import io.spotline.api.ParquetOptions;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@link ParquetOptions.Range}, for values, statistics and batches. */
record RangeFilter(
        int componentIndex, @Nullable Object min, @Nullable Object max, boolean isInteger) {
    static RangeFilter createFilter(ParquetOptions.Range range, Class<?> recordType) {
        RecordComponent[] components = recordType.getRecordComponents();
        List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
        int index = names.indexOf(range.componentName());
        if (index < 0) {
            throw new IllegalArgumentException(
                    "componentName=%s is none of %s".formatted(range.componentName(), names));
        }
        Class<?> type = methodType(components[index].getType()).wrap().returnType();
        if (!Comparable.class.isAssignableFrom(type) || type.isEnum() || type.isRecord()) {
            throw new IllegalArgumentException(
                    "componentName=%s has the type %s, which cannot have a range"
                            .formatted(range.componentName(), type.getSimpleName()));
        }
        for (Object bound : Arrays.asList(range.min(), range.max())) {
            if (bound != null && !type.isInstance(bound)) {
                throw new IllegalArgumentException(
                        "the bound %s of componentName=%s has the type %s, expected %s"
                                .formatted(
                                        bound,
                                        range.componentName(),
                                        bound.getClass().getSimpleName(),
                                        type.getSimpleName()));
            }
        }
        return new RangeFilter(
                index, range.min(), range.max(), type == Long.class || type == Integer.class);
    }

    boolean containsValue(@Nullable Object value) {
        return value != null && overlapsRange(value, value);
    }

    boolean overlapsBounds(ParquetFile.Bounds bounds, ValueConverter converter) {
        try {
            return overlapsRange(
                    converter.decodeBound(bounds.min()), converter.decodeBound(bounds.max()));
        } catch (MalformedRecordException | ArithmeticException | NumberFormatException _) {
            // A bound need not be a value: writers truncate long ones.
            return true;
        }
    }

    /** Keeps those of the first {@code count} {@code rows} that match, and returns their number. */
    int selectRows(Vector values, int[] rows, int count) {
        int selectedCount = 0;
        if (isInteger && !values.hasObjects && !values.hasNulls) {
            long low = min == null ? Long.MIN_VALUE : ((Number) min).longValue();
            long high = max == null ? Long.MAX_VALUE : ((Number) max).longValue();
            for (int index = 0; index < count; index++) {
                long value = values.numbers[rows[index]];
                rows[selectedCount] = rows[index];
                selectedCount += (value >= low ? 1 : 0) & (value <= high ? 1 : 0);
            }
            return selectedCount;
        }
        for (int index = 0; index < count; index++) {
            if (containsValue(values.getObject(rows[index]))) {
                rows[selectedCount++] = rows[index];
            }
        }
        return selectedCount;
    }

    private boolean overlapsRange(Object low, Object high) {
        return (min == null || compareValues(high, min) >= 0)
                && (max == null || compareValues(low, max) <= 0);
    }

    @SuppressWarnings("unchecked") // createFilter has checked the type.
    private static int compareValues(Object first, Object second) {
        return first instanceof String text && !text.equals(second)
                ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) second).getBytes(UTF_8))
                : ((Comparable<Object>) first).compareTo(second);
    }
}
