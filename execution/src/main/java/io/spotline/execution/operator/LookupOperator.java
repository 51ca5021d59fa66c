package io.spotline.execution.operator;

import io.spotline.api.Lookup;
import io.spotline.api.LookupFunction;
import io.spotline.execution.task.ClassSpecializer;

/** Calls a function with each record and a table. A {@link ClassSpecializer} template. */
final class LookupOperator<T, K, V, R> extends Operator<T> {
    private final OperatorContext context;
    private final LookupFunction<T, K, V, R> function;
    private final Lookup<K, V> table;
    private final SerialEmitter<R> emitter;

    LookupOperator(
            OperatorContext context,
            LookupFunction<T, K, V, R> function,
            Lookup<K, V> table,
            SerialEmitter<R> emitter) {
        this.context = context;
        this.function = function;
        this.table = table;
        this.emitter = emitter;
    }

    @Override
    public void emit(T record) {
        emitter.beginCall();
        try {
            function.apply(record, table, emitter);
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        } finally {
            emitter.endCall();
        }
    }
}
