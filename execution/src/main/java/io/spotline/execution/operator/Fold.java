package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/**
 * Condenses consecutive values of one key. Folding the results of consecutive folds gives the same
 * values as one fold over everything, so it can run on both sides of a shuffle.
 */
interface Fold<P, A> {
    A createAccumulator(P value);

    A addValue(A accumulator, P value);

    /**
     * Returns {@link #addValue} without its null check, so that a template calls job code itself.
     */
    default BiFunction<A, P, A> getAdder() {
        return this::addValue;
    }

    /** Adds the values of {@code later} to {@code accumulator}. */
    A mergeAccumulators(A accumulator, A later);

    void emitValues(A accumulator, Emitter<P> output);

    /** Merges all values into one. */
    record Merge<P>(BinaryOperator<P> merge) implements Fold<P, P> {
        @Override
        public P createAccumulator(P value) {
            return value;
        }

        @Override
        public P addValue(P accumulator, P value) {
            return Operator.requireRecord(merge.apply(accumulator, value));
        }

        @Override
        public BiFunction<P, P, P> getAdder() {
            return merge;
        }

        @Override
        public P mergeAccumulators(P accumulator, P later) {
            return addValue(accumulator, later);
        }

        @Override
        public void emitValues(P accumulator, Emitter<P> output) {
            output.emit(accumulator);
        }
    }

    /** Keeps the first {@code count} values by {@code order}; the sort keeps ties in order. */
    record Top<P>(int count, Comparator<? super P> order) implements Fold<P, List<P>> {
        @Override
        public List<P> createAccumulator(P value) {
            List<P> values = new ArrayList<>(4);
            values.add(value);
            return values;
        }

        @Override
        public List<P> addValue(List<P> values, P value) {
            values.add(value);
            if (values.size() / 2 >= count) {
                trimValues(values);
            }
            return values;
        }

        void trimValues(List<P> values) {
            values.sort(order);
            while (values.size() > count) {
                values.removeLast();
            }
        }

        @Override
        public List<P> mergeAccumulators(List<P> values, List<P> later) {
            later.forEach(value -> addValue(values, value));
            return values;
        }

        @Override
        public void emitValues(List<P> values, Emitter<P> output) {
            values.sort(order);
            for (int index = 0; index < Math.min(count, values.size()); index++) {
                output.emit(values.get(index));
            }
        }
    }
}
