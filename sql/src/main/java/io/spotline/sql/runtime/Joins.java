package io.spotline.sql.runtime;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins with a condition beyond equal keys, and joins that only mark their left rows.
 *
 * @param combine receives null for the absent side of a row without a match
 * @param maxMatchCount the matches of a left row that give a result: 0, 1 or all
 */
public record Joins(
        BiPredicate<Object, Object> condition,
        BiFunction<@Nullable Object, @Nullable Object, Object> combine,
        long maxMatchCount,
        boolean keepsLeft,
        boolean keepsRight) {
    public static Joins createJoin(
            BiPredicate<Object, Object> condition,
            BiFunction<@Nullable Object, @Nullable Object, Object> combine,
            long maxMatchCount,
            boolean keepsLeft,
            boolean keepsRight) {
        return new Joins(condition, combine, maxMatchCount, keepsLeft, keepsRight);
    }

    public Dataset<Object> joinByLookup(
            Dataset<Object> left,
            Function<Object, Object> getKey,
            KeyedDataset<Object, Object> right,
            Class<Object> resultType) {
        return left.flatMapWithLookup(
                right,
                (row, keys) -> keys.emit(getKey.apply(row)),
                resultType,
                (row, table, output) ->
                        matchRow(row, table.getAll(getKey.apply(row)), null, output));
    }

    public Dataset<Object> joinByShuffle(
            KeyedDataset<Object, Object> left,
            KeyedDataset<Object, Object> right,
            Class<Object> resultType) {
        return left.coGroup(
                right,
                resultType,
                (_, leftRows, rightRows, output) -> {
                    BitSet matchedIndexes = keepsRight ? new BitSet() : null;
                    leftRows.forEach(row -> matchRow(row, rightRows, matchedIndexes, output));
                    if (matchedIndexes != null) {
                        int index = 0;
                        for (Object row : rightRows) {
                            if (!matchedIndexes.get(index++)) {
                                output.emit(combine.apply(null, row));
                            }
                        }
                    }
                });
    }

    private void matchRow(
            Object row,
            Iterable<Object> candidates,
            @Nullable BitSet matchedIndexes,
            Emitter<Object> output) {
        long matchCount = 0;
        int index = 0;
        for (Object candidate : candidates) {
            if (condition.test(row, candidate)) {
                if (++matchCount <= maxMatchCount) {
                    output.emit(combine.apply(row, candidate));
                }
                if (matchCount >= maxMatchCount) {
                    return;
                }
                if (matchedIndexes != null) {
                    matchedIndexes.set(index);
                }
            }
            index++;
        }
        if (matchCount == 0 && keepsLeft) {
            output.emit(combine.apply(row, null));
        }
    }
}
