package io.spotline.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of {@link Pipeline#readParquet}. Start from {@link #DEFAULT}.
 *
 * <p>Files and row groups that cannot meet the conditions are not read, and the other columns are
 * decoded only for the rows that do. Null meets no condition, -0.0 equals 0.0, and NaN is the
 * greatest number.
 *
 * @param allowsMissingColumns whether a column that a file lacks is null, rather than an error
 */
public record ParquetOptions(List<Condition> conditions, boolean allowsMissingColumns) {
    /** All rows of files that have all columns. */
    public static final ParquetOptions DEFAULT = new ParquetOptions(List.of(), false);

    /** A condition on one component of the records. */
    public sealed interface Condition {
        String componentName();
    }

    /** See {@link #withRange}. */
    public record Range(String componentName, @Nullable Object min, @Nullable Object max)
            implements Condition {}

    /** See {@link #withValues}. */
    public record Values(String componentName, List<?> values) implements Condition {}

    /** See {@link #withKeysOf}. */
    public record Keys<U>(
            String componentName, Dataset<U> dataset, ToLongFunction<? super U> getKey)
            implements Condition {}

    public ParquetOptions {
        conditions = List.copyOf(conditions);
    }

    /**
     * Keeps only the rows in which the component is between {@code min} and {@code max}, inclusive.
     *
     * @param min a value of the component's type, or null for no lower bound
     */
    public ParquetOptions withRange(
            String componentName, @Nullable Object min, @Nullable Object max) {
        return withCondition(new Range(componentName, min, max));
    }

    /** Keeps only the rows in which the component is one of {@code values}, which have its type. */
    public ParquetOptions withValues(String componentName, List<?> values) {
        return withCondition(new Values(componentName, List.copyOf(values)));
    }

    /**
     * Drops most rows whose int or long component is no key of {@code dataset}, before a join with
     * it. Every worker loads the dataset first, unless it exceeds the {@linkplain
     * Pipeline#setBroadcastLimit broadcast limit}. Which other rows remain depends only on the
     * data.
     */
    public <U> ParquetOptions withKeysOf(
            String componentName, Dataset<U> dataset, ToLongFunction<? super U> getKey) {
        return withCondition(new Keys<>(componentName, dataset, getKey));
    }

    /** Reads null for a column that some files lack. */
    public ParquetOptions withMissingColumns() {
        return new ParquetOptions(conditions, true);
    }

    private ParquetOptions withCondition(Condition condition) {
        List<Condition> allConditions = new ArrayList<>(conditions);
        allConditions.add(condition);
        return new ParquetOptions(allConditions, allowsMissingColumns);
    }
}
