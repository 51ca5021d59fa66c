package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.execution.task.ClassSpecializer;
import java.util.function.BiFunction;

/** Maps the partial values of the current key to results. A {@link ClassSpecializer} template. */
final class ResultEmitter<K, P, R> implements Emitter<P> {
    private final KeyedInput<K, ?> input;
    private final BiFunction<? super K, ? super P, ? extends R> createResult;
    private final Operator<R> output;

    ResultEmitter(
            KeyedInput<K, ?> input,
            BiFunction<? super K, ? super P, ? extends R> createResult,
            Operator<R> output) {
        this.input = input;
        this.createResult = createResult;
        this.output = output;
    }

    @Override
    public void emit(P partial) {
        output.emit(Operator.requireRecord(createResult.apply(input.decodeKey(), partial)));
    }
}
