package io.spotline.execution.operator;

import io.spotline.format.codec.Codec;
import java.util.function.Consumer;

/** Passes the plain records of a step's side input to a consumer. */
final class RecordCollector<T> extends Operator<T> {
    private final Consumer<T> consumer;

    private RecordCollector(Consumer<T> consumer) {
        this.consumer = consumer;
    }

    static <T> void readSideInput(OperatorContext context, Codec<T> codec, Consumer<T> consumer) {
        StageReaders.readInput(
                context.task(),
                context.sideInputIndex(),
                codec,
                null,
                new RecordCollector<>(consumer));
    }

    @Override
    public void emit(T record) {
        consumer.accept(record);
    }
}
