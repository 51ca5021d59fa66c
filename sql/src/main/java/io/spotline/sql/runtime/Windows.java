package io.spotline.sql.runtime;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes window functions over partitions in memory, in time linear in their rows. */
public final class Windows {
    public enum Kind {
        ROW_NUMBER,
        /** The number of the first row of the frame. */
        RANK,
        /** The number of different frame starts so far. */
        DENSE_RANK,
        /** The number of rows in the frame. */
        COUNT,
        NTH,
        LAST,
        FOLD
    }

    /**
     * An inclusive end of a frame.
     *
     * @param comparator compares any row with the current row's bound; null for a row offset
     */
    public record Bound(long offset, @Nullable Comparator<Object> comparator) {
        /** Returns the index of the first row of the frame, or of the first row after it. */
        int findIndex(List<Object> rows, int current, int previousIndex, boolean isEnd) {
            int step = isEnd ? 1 : 0;
            if (comparator == null) {
                return Math.clamp(
                        Math.clamp(offset, -rows.size(), rows.size()) + (long) current + step,
                        0,
                        rows.size());
            }
            int index = previousIndex;
            while (index < rows.size()
                    && comparator.compare(rows.get(index), rows.get(current)) < step) {
                index++;
            }
            return index;
        }
    }

    /** See {@code WindowCall} of the plan. */
    public record Call(
            Kind kind,
            Function<Object, @Nullable Object> getArgument,
            BinaryOperator<@Nullable Object> merge,
            long index,
            Bound start,
            Bound end) {}

    private Windows() {}

    public static Bound createBound(long offset, @Nullable Comparator<Object> comparator) {
        return new Bound(offset, comparator);
    }

    public static Call createCall(
            String kind,
            Function<Object, @Nullable Object> getArgument,
            BinaryOperator<@Nullable Object> merge,
            long index,
            Bound start,
            Bound end) {
        return new Call(Kind.valueOf(kind), getArgument, merge, index, start, end);
    }

    /** {@code combine} receives a row, and an array with the result of each of {@code calls}. */
    public static Dataset<Object> computeWindows(
            KeyedDataset<Object, Object> partitions,
            Object[] calls,
            Class<Object> resultType,
            BiFunction<Object, Object, Object> combine) {
        return partitions.groupByKey(
                resultType,
                (_, values, output) -> {
                    List<Object> rows = new ArrayList<>();
                    values.forEach(rows::add);
                    Frame[] frames = new Frame[calls.length];
                    Arrays.setAll(frames, index -> new Frame((Call) calls[index], rows));
                    @Nullable Object[] results = new Object[calls.length];
                    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
                        for (int index = 0; index < frames.length; index++) {
                            results[index] = frames[index].computeResult(rowIndex);
                        }
                        output.emit(combine.apply(rows.get(rowIndex), results));
                    }
                });
    }

    /** The frame of one call, which only moves forward. */
    private static final class Frame {
        private final Call call;
        private final List<Object> rows;
        private int start;
        private int end;
        private long startCount = 1;
        // For the rows before middle, the fold of each row up to there, from the last row down.
        private final List<@Nullable Object> suffixFolds = new ArrayList<>();
        private int middle;
        // The fold of the rows from middle to foldedEnd.
        private @Nullable Object tailFold;
        private int foldedEnd;

        Frame(Call call, List<Object> rows) {
            this.call = call;
            this.rows = rows;
        }

        @Nullable Object computeResult(int current) {
            int previousStart = start;
            start = call.start.findIndex(rows, current, start, /* isEnd= */ false);
            end = call.end.findIndex(rows, current, end, /* isEnd= */ true);
            return switch (call.kind) {
                case ROW_NUMBER -> current + 1L;
                case RANK -> start + 1L;
                case DENSE_RANK -> start == previousStart ? startCount : ++startCount;
                case COUNT -> (long) Math.max(0, end - start);
                case NTH -> call.index < end - start ? getArgument(start + (int) call.index) : null;
                case LAST -> start < end ? getArgument(end - 1) : null;
                case FOLD -> start < end ? computeFold() : null;
            };
        }

        private @Nullable Object computeFold() {
            if (start > middle) {
                suffixFolds.clear();
                Object fold = null;
                for (int index = end - 1; index >= start; index--) {
                    fold = call.merge.apply(getArgument(index), fold);
                    suffixFolds.add(fold);
                }
                middle = end;
                foldedEnd = end;
                tailFold = null;
            }
            while (foldedEnd < end) {
                tailFold = call.merge.apply(tailFold, getArgument(foldedEnd++));
            }
            return start == middle
                    ? tailFold
                    : call.merge.apply(suffixFolds.get(middle - 1 - start), tailFold);
        }

        private @Nullable Object getArgument(int index) {
            return call.getArgument.apply(rows.get(index));
        }
    }
}
