package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.execution.task.ClassSpecializer;

/**
 * The one method of a {@link SerialEmitter} that calls its output. A {@link ClassSpecializer}
 * template.
 */
final class ForwardingEmitter<T> extends SerialEmitter<T> {
    private final Emitter<T> output;

    ForwardingEmitter(OperatorContext context, Emitter<T> output) {
        super(context);
        this.output = output;
    }

    @Override
    public void emit(T record) {
        boolean isBiased = acquireLock();
        try {
            hasEmittedInCall = true;
            if (isBiased) {
                output.emit(record);
            } else {
                emitFromAnyThread(output, record);
            }
        } finally {
            releaseLock(isBiased);
        }
    }
}
