package io.spotline.sql.runtime;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes window functions in time linear in the rows, or with a further logarithmic factor for a
 * percentile. Only that, and the fold of a frame whose start moves, hold the frame in memory.
 */
public final class Windows {
    // A smaller partition is decoded once, and a larger one by each cursor.
    private static final long MAX_BUFFERED_BYTES = 4 << 20;
    // For a row's object, and its columns of fixed size.
    private static final long ROW_BYTES = 1024;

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
        FOLD,
        PERCENTILE_CONT,
        PERCENTILE_DISC
    }

    /**
     * An inclusive end of a frame.
     *
     * @param comparator compares any row with the current row's bound; null for a row offset
     */
    public record Bound(long offset, @Nullable Comparator<Object> comparator) {
        /**
         * Moves {@code cursor} to the first row of the frame or after it, and returns its index.
         */
        private long findIndex(Cursor cursor, Object currentRow, long currentIndex, boolean isEnd) {
            int step = isEnd ? 1 : 0;
            if (comparator == null) {
                cursor.advanceTo(Math.min(offset, Long.MAX_VALUE / 2) + currentIndex + step);
            } else {
                for (Object row = cursor.advanceTo(0);
                        row != null && comparator.compare(row, currentRow) < step; ) {
                    row = cursor.advanceTo(cursor.index + 1);
                }
            }
            return cursor.index;
        }

        private boolean isPartitionStart() {
            return offset == Long.MIN_VALUE;
        }
    }

    /** See {@code WindowCall} of the plan. */
    public record Call(
            Kind kind,
            Function<Object, @Nullable Object> getArgument,
            BinaryOperator<@Nullable Object> merge,
            long index,
            double fraction,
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
            double fraction,
            Bound start,
            Bound end) {
        return new Call(Kind.valueOf(kind), getArgument, merge, index, fraction, start, end);
    }

    /**
     * {@code combine} receives a row, and an array with the result of each of {@code calls}. {@code
     * estimateBytes} measures a row's columns of variable size.
     */
    public static Dataset<Object> computeWindows(
            KeyedDataset<Object, Object> partitions,
            ToLongFunction<Object> estimateBytes,
            Object[] calls,
            Class<Object> resultType,
            BiFunction<Object, Object, Object> combine) {
        return partitions.groupByKey(
                resultType,
                (_, values, output) -> {
                    Iterable<Object> rows = bufferIfSmall(values, estimateBytes);
                    Frame[] frames = new Frame[calls.length];
                    Arrays.setAll(frames, index -> new Frame((Call) calls[index], rows));
                    @Nullable Object[] results = new Object[calls.length];
                    long rowIndex = 0;
                    for (Object row : rows) {
                        for (int index = 0; index < frames.length; index++) {
                            results[index] = frames[index].computeResult(row, rowIndex);
                        }
                        output.emit(combine.apply(row, results));
                        rowIndex++;
                    }
                });
    }

    static Iterable<Object> bufferIfSmall(
            Iterable<Object> values, ToLongFunction<Object> estimateBytes) {
        long bufferedBytes = 0;
        List<Object> rows = new ArrayList<>();
        for (Object row : values) {
            bufferedBytes += ROW_BYTES + estimateBytes.applyAsLong(row);
            if (bufferedBytes > MAX_BUFFERED_BYTES) {
                return values;
            }
            rows.add(row);
        }
        return rows;
    }

    /** An index in a partition, which only increases, up to the number of rows. */
    private static final class Cursor {
        private final Iterable<Object> rows;
        private @Nullable Iterator<Object> iterator;
        private @Nullable Object row;
        private long index;

        Cursor(Iterable<Object> rows) {
            this.rows = rows;
        }

        /** Returns the row at the new index, or null after the last one. */
        @Nullable Object advanceTo(long targetIndex) {
            if (iterator == null) {
                iterator = rows.iterator();
                row = iterator.next();
            }
            for (; index < targetIndex && row != null; index++) {
                row = iterator.hasNext() ? iterator.next() : null;
            }
            return row;
        }
    }

    /** The frame of one call, which only moves forward. */
    private static final class Frame {
        private final Call call;
        private final Cursor startCursor;
        private final Cursor endCursor;
        private final Cursor argumentCursor;
        private long start;
        private long end;
        private long startCount = 1;
        // For the rows before middle, the fold of each row up to there, from the last row down.
        private final List<@Nullable Object> suffixFolds = new ArrayList<>();
        private long middle;
        // The fold of the rows from middle to foldedEnd and, if the start can move, their
        // arguments.
        private @Nullable Object tailFold;
        private final List<@Nullable Object> tailArguments = new ArrayList<>();
        private long foldedEnd;
        // For a percentile: the arguments from the start to foldedEnd.
        private @Nullable RankedValues rankedValues;

        Frame(Call call, Iterable<Object> rows) {
            this.call = call;
            startCursor = new Cursor(rows);
            endCursor = new Cursor(rows);
            argumentCursor = new Cursor(rows);
        }

        @Nullable Object computeResult(Object row, long rowIndex) {
            long previousStart = start;
            if (!call.start.isPartitionStart()) {
                start = call.start.findIndex(startCursor, row, rowIndex, /* isEnd= */ false);
            }
            if (call.kind != Kind.ROW_NUMBER
                    && call.kind != Kind.RANK
                    && call.kind != Kind.DENSE_RANK) {
                end = call.end.findIndex(endCursor, row, rowIndex, /* isEnd= */ true);
            }
            return switch (call.kind) {
                case ROW_NUMBER -> rowIndex + 1;
                case RANK -> start + 1;
                case DENSE_RANK -> start == previousStart ? startCount : ++startCount;
                case COUNT -> Math.max(0, end - start);
                case NTH -> call.index < end - start ? readArgument(start + call.index) : null;
                case LAST -> start < end ? readArgument(end - 1) : null;
                case FOLD -> start < end ? computeFold() : null;
                case PERCENTILE_CONT, PERCENTILE_DISC -> computePercentile();
            };
        }

        private @Nullable Object computePercentile() {
            RankedValues values = rankedValues == null ? new RankedValues() : rankedValues;
            rankedValues = values;
            values.removeRowsBefore(start);
            for (foldedEnd = Math.max(foldedEnd, start); foldedEnd < end; foldedEnd++) {
                values.addValue(readArgument(foldedEnd), foldedEnd);
            }
            int count = values.countValues();
            if (count == 0) {
                return null;
            }
            return call.kind == Kind.PERCENTILE_DISC
                    ? values.findValue(Aggregates.findPercentileRank(count, call.fraction))
                    : Aggregates.interpolateRanks(count, call.fraction, values::findValue);
        }

        private @Nullable Object computeFold() {
            if (start > middle) {
                foldSuffixes();
            }
            for (; foldedEnd < end; foldedEnd++) {
                Object argument = readArgument(foldedEnd);
                tailFold = call.merge.apply(tailFold, argument);
                if (!call.start.isPartitionStart()) {
                    tailArguments.add(argument);
                }
            }
            return start == middle
                    ? tailFold
                    : call.merge.apply(suffixFolds.get((int) (middle - 1 - start)), tailFold);
        }

        /** Moves {@code middle} to the end of the frame. */
        private void foldSuffixes() {
            for (long index = Math.max(start, foldedEnd); index < end; index++) {
                tailArguments.add(readArgument(index));
            }
            suffixFolds.clear();
            Object fold = null;
            while (suffixFolds.size() < end - start) {
                fold = call.merge.apply(tailArguments.removeLast(), fold);
                suffixFolds.add(fold);
            }
            middle = end;
            foldedEnd = end;
            tailFold = null;
            tailArguments.clear();
        }

        private @Nullable Object readArgument(long index) {
            return call.getArgument.apply(Objects.requireNonNull(argumentCursor.advanceTo(index)));
        }
    }
}
