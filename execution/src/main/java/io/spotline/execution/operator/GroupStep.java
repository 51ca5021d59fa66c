package io.spotline.execution.operator;

import io.spotline.api.GroupFunction;
import io.spotline.execution.task.ClassSpecializer;
import java.util.function.Supplier;

/** Calls a function with the values of each key. A {@link ClassSpecializer} template. */
final class GroupStep<K, T, R> extends KeyedStep {
    private final OperatorContext context;
    private final KeyedInput<K, T> input;
    private final Supplier<Iterable<T>> values;
    private final GroupFunction<K, T, R> function;
    private final SerialEmitter<R> emitter;

    GroupStep(
            OperatorContext context,
            KeyedInput<K, T> input,
            Supplier<Iterable<T>> values,
            GroupFunction<K, T, R> function,
            SerialEmitter<R> emitter) {
        super(input, null);
        this.context = context;
        this.input = input;
        this.values = values;
        this.function = function;
        this.emitter = emitter;
    }

    @Override
    void emitResults(boolean isInLeft, boolean isInRight) {
        K key = input.decodeKey();
        emitter.beginCall();
        try {
            function.apply(key, values.get(), emitter);
        } catch (Throwable cause) {
            throw context.recordFailure(new KeyedReaders.WithKey(key), cause);
        } finally {
            emitter.endCall();
        }
    }
}
