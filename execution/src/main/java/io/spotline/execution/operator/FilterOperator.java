package io.spotline.execution.operator;

import io.spotline.execution.task.ClassSpecializer;
import java.util.function.Predicate;

/** Emits the records that satisfy a predicate. A {@link ClassSpecializer} template. */
final class FilterOperator<T> extends Operator<T> {
    private final OperatorContext context;
    private final Predicate<? super T> predicate;
    private final Operator<T> output;

    FilterOperator(OperatorContext context, Predicate<? super T> predicate, Operator<T> output) {
        this.context = context;
        this.predicate = predicate;
        this.output = output;
    }

    @Override
    public void emit(T record) {
        try {
            if (predicate.test(record)) {
                output.emit(record);
            } else {
                context.task().recordActivity();
            }
        } catch (Throwable cause) {
            context.rejectOrFail(record, cause);
        }
    }
}
