package io.spotline.execution.operator;

import io.spotline.api.FlatMapFunction;
import io.spotline.execution.task.ClassSpecializer;

/** Lets a function emit any number of results per record. A {@link ClassSpecializer} template. */
final class FlatMapOperator<T, R> extends Operator<T> {
    private final OperatorContext context;
    private final FlatMapFunction<T, R> function;
    private final SerialEmitter<R> emitter;

    FlatMapOperator(
            OperatorContext context, FlatMapFunction<T, R> function, SerialEmitter<R> emitter) {
        this.context = context;
        this.function = function;
        this.emitter = emitter;
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        emitter.beginCall();
        try {
            function.apply(record, emitter);
        } catch (Throwable cause) {
            emitter.rejectOrFail(record, cause);
        } finally {
            emitter.endCall();
        }
    }
}
