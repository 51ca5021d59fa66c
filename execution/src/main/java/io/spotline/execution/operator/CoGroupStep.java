package io.spotline.execution.operator;

import io.spotline.api.CoGroupFunction;
import io.spotline.execution.task.ClassSpecializer;
import java.util.List;
import java.util.function.Supplier;

/**
 * Calls a function with the values of each key in two inputs. A {@link ClassSpecializer} template.
 */
final class CoGroupStep<K, T, U, R> extends KeyedStep {
    private final OperatorContext context;
    private final KeyedInput<K, T> left;
    private final KeyedInput<K, U> right;
    private final Supplier<Iterable<T>> leftValues;
    private final Supplier<Iterable<U>> rightValues;
    private final CoGroupFunction<K, T, U, R> function;
    private final SerialEmitter<R> emitter;

    CoGroupStep(
            OperatorContext context,
            KeyedInput<K, T> left,
            KeyedInput<K, U> right,
            Supplier<Iterable<T>> leftValues,
            Supplier<Iterable<U>> rightValues,
            CoGroupFunction<K, T, U, R> function,
            SerialEmitter<R> emitter) {
        super(left, right);
        this.context = context;
        this.left = left;
        this.right = right;
        this.leftValues = leftValues;
        this.rightValues = rightValues;
        this.function = function;
        this.emitter = emitter;
    }

    @Override
    void emitResults(boolean isInLeft, boolean isInRight) {
        K key = isInLeft ? left.decodeKey() : right.decodeKey();
        emitter.beginCall();
        try {
            function.apply(
                    key,
                    isInLeft ? leftValues.get() : List.of(),
                    isInRight ? rightValues.get() : List.of(),
                    emitter);
        } catch (Throwable cause) {
            throw context.recordFailure(new KeyedReaders.WithKey(key), cause);
        } finally {
            emitter.endCall();
        }
    }
}
