package io.spotline.api;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * A dataset with a key function. Operators that use the same instance share one shuffle.
 *
 * <p>The values of a key are in dataset order unless {@link #orderValuesBy} sets another. An {@code
 * Iterable} of values may exceed memory, can be iterated repeatedly, and is valid only during the
 * call that receives it.
 */
public interface KeyedDataset<K, T> {
    /**
     * Marks this dataset as a lookup table. As the {@code other} side of {@link #join}, {@link
     * #leftJoin}, {@link #semiJoin} or {@link #antiJoin}, it leaves the left records in their
     * partitions and in order. Every worker loads it, unless it exceeds the {@linkplain
     * Pipeline#setBroadcastLimit broadcast limit}; then each task receives only the rows of its own
     * keys.
     */
    KeyedDataset<K, T> broadcast();

    /**
     * Declares that each record has the key for which the previous keyed operator produced it. The
     * next keyed operator then runs in the same stage, so these records are neither shuffled nor
     * sorted, and one with another key fails the task.
     *
     * <p>That requires the same key type, only {@code map}, {@code filter} and {@code flatMap} in
     * between, and one consumer for each dataset on the way. Otherwise this has no effect.
     */
    KeyedDataset<K, T> withUnchangedKeys();

    /** Orders the values of each key as {@link Dataset#sortBy} would. */
    <O> KeyedDataset<K, T> orderValuesBy(
            Class<O> orderType, Function<? super T, ? extends O> getOrder);

    /**
     * Returns the records, read from the shuffle that the keyed operators of this instance use. If
     * they only enter another shuffle, they are read on the workers that wrote them.
     */
    Dataset<T> getValues();

    /** Emits one result for each pair of records with equal keys. */
    <U, R> Dataset<R> join(
            KeyedDataset<K, U> other,
            Class<R> resultType,
            BiFunction<? super T, ? super U, ? extends R> function);

    /** Like {@link #join}; a record without a match is passed once, with null. */
    <U, R> Dataset<R> leftJoin(
            KeyedDataset<K, U> other, Class<R> resultType, LeftJoinFunction<T, U, R> function);

    /**
     * Like {@link #join}; a record of either side without a match is passed once, with null. Both
     * sides are shuffled, and one task handles all records of a key.
     */
    default <U, R> Dataset<R> fullJoin(
            KeyedDataset<K, U> other, Class<R> resultType, FullJoinFunction<T, U, R> function) {
        return coGroup(
                other,
                resultType,
                (_, lefts, rights, output) -> {
                    boolean hasLeft = false;
                    for (T left : lefts) {
                        hasLeft = true;
                        boolean hasRight = false;
                        for (U right : rights) {
                            hasRight = true;
                            output.emit(function.apply(left, right));
                        }
                        if (!hasRight) {
                            output.emit(function.apply(left, null));
                        }
                    }
                    if (!hasLeft) {
                        rights.forEach(right -> output.emit(function.apply(null, right)));
                    }
                });
    }

    /**
     * Emits one result for each pair of records with equal keys in which each starts before the
     * other ends, so ends are exclusive. The time is linear in the records and the results, however
     * long or dense the intervals are. Every worker loads a few bytes per record of {@code other}
     * and each of its keys with about 80 bytes, or all of a {@link #broadcast} one, whatever its
     * size.
     */
    <U, R> Dataset<R> overlapJoin(
            KeyedDataset<K, U> other,
            ToLongFunction<? super T> getStart,
            ToLongFunction<? super T> getEnd,
            ToLongFunction<? super U> getOtherStart,
            ToLongFunction<? super U> getOtherEnd,
            Class<R> resultType,
            BiFunction<? super T, ? super U, ? extends R> function);

    /** Keeps, once each, the records whose key occurs in {@code other}. */
    <U> Dataset<T> semiJoin(KeyedDataset<K, U> other);

    /** Keeps the records whose key does not occur in {@code other}. */
    <U> Dataset<T> antiJoin(KeyedDataset<K, U> other);

    /** Calls {@code function} once for each key that occurs on either side. */
    <U, R> Dataset<R> coGroup(
            KeyedDataset<K, U> other, Class<R> resultType, CoGroupFunction<K, T, U, R> function);

    /** Calls {@code function} once for each key. */
    <R> Dataset<R> groupByKey(Class<R> resultType, GroupFunction<K, T, R> function);

    /**
     * Calls {@code function} once for each key, with a new working directory in which it can run
     * {@code command} on files. The command's batch size does not apply.
     */
    <R> Dataset<R> pipeByKey(
            Command command, Class<R> resultType, GroupCommandFunction<K, T, R> function);

    /** Keeps the first {@code count} values of each key by {@code order}; ties keep value order. */
    Dataset<T> topByKey(int count, Comparator<? super T> order);

    /** Merges the values of each key with an associative function, partly before the shuffle. */
    Dataset<T> reduceByKey(BinaryOperator<T> merge);

    /**
     * Maps each value to an accumulator, merges the accumulators of each key with an associative
     * function, partly before the shuffle, and emits one result per key.
     */
    <A, R> Dataset<R> aggregateByKey(
            Class<A> accumulatorType,
            Function<? super T, ? extends A> createAccumulator,
            BinaryOperator<A> merge,
            Class<R> resultType,
            BiFunction<? super K, ? super A, ? extends R> createResult);

    /** Estimates the number of different values of each key, with a standard error of 1.6%. */
    <V, R> Dataset<R> estimateDistinctCountByKey(
            Class<V> valueType,
            Function<? super T, ? extends V> getValue,
            Class<R> resultType,
            BiFunction<? super K, Long, ? extends R> createResult);

    /** Finds the values at the {@code fractions} of each key's sorted values, within 0.8%. */
    <R> Dataset<R> estimateQuantilesByKey(
            ToDoubleFunction<? super T> getValue,
            List<Double> fractions,
            Class<R> resultType,
            BiFunction<? super K, List<Double>, ? extends R> createResult);

    /** Emits one result per key from the key and its number of values. */
    <R> Dataset<R> countByKey(
            Class<R> resultType, BiFunction<? super K, Long, ? extends R> createResult);
}
