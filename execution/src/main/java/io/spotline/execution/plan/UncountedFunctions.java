package io.spotline.execution.plan;

import io.spotline.api.FlatMapFunction;
import io.spotline.execution.task.SideOutputCollector;
import java.util.Comparator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes counters throw in the functions that the engine calls a varying number of times. It wraps
 * them in every job, because a job can create a counter after the operator.
 */
final class UncountedFunctions {
    private UncountedFunctions() {}

    static <T, R extends @Nullable Object> Function<? super T, ? extends R> wrapFunction(
            Function<? super T, ? extends R> function) {
        return record -> SideOutputCollector.callWithCollector(null, () -> function.apply(record));
    }

    static <T> ToLongFunction<? super T> wrapLongKeyFunction(ToLongFunction<? super T> getKey) {
        return record ->
                SideOutputCollector.callWithCollector(null, () -> getKey.applyAsLong(record));
    }

    static <T, K> FlatMapFunction<T, K> wrapEmitKeys(FlatMapFunction<T, K> emitKeys) {
        return (record, keys) ->
                SideOutputCollector.runWithCollector(null, () -> emitKeys.apply(record, keys));
    }

    static <T> Comparator<? super T> wrapComparator(Comparator<? super T> order) {
        return (left, right) ->
                SideOutputCollector.callWithCollector(null, () -> order.compare(left, right));
    }
}
