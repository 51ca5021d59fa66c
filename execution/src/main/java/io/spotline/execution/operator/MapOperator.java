package io.spotline.execution.operator;

import io.spotline.execution.task.ClassSpecializer;
import java.util.function.Function;

/** Emits one result per record. A {@link ClassSpecializer} template. */
final class MapOperator<T, R> extends Operator<T> {
    private final OperatorContext context;
    private final Function<? super T, ? extends R> function;
    private final Operator<R> output;

    MapOperator(
            OperatorContext context,
            Function<? super T, ? extends R> function,
            Operator<R> output) {
        this.context = context;
        this.function = function;
        this.output = output;
    }

    @Override
    public void emit(T record) {
        try {
            output.emit(requireRecord(function.apply(record)));
        } catch (Throwable cause) {
            context.rejectOrFail(record, cause);
        }
    }
}
