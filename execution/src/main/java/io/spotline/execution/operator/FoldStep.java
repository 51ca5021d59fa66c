package io.spotline.execution.operator;

import static io.spotline.execution.operator.Operator.requireRecord;

import io.spotline.api.Emitter;
import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.Codec;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reduce side of an {@link Aggregation}. A {@link ClassSpecializer} template. */
final class FoldStep<K, V, P, A> extends KeyedStep {
    private final OperatorContext context;
    private final KeyedInput<K, V> input;
    private final Codec<V> codec;
    private final @Nullable Function<? super V, ? extends P> convert;
    private final Fold<P, A> fold;
    private final BiFunction<A, P, A> addValue;
    private final Emitter<P> output;

    FoldStep(
            OperatorContext context,
            KeyedInput<K, V> input,
            Codec<V> codec,
            @Nullable Function<? super V, ? extends P> convert,
            Fold<P, A> fold,
            BiFunction<A, P, A> addValue,
            Emitter<P> output) {
        super(input, null);
        this.context = context;
        this.input = input;
        this.codec = codec;
        this.convert = convert;
        this.fold = fold;
        this.addValue = addValue;
        this.output = output;
    }

    @Override
    @SuppressWarnings("unchecked") // The accumulator of a merge is its value.
    void emitResults(boolean isInLeft, boolean isInRight) {
        try {
            input.nextValue();
            A accumulator = fold.createAccumulator(readPartial());
            while (input.nextValue()) {
                accumulator = requireRecord(addValue.apply(accumulator, readPartial()));
            }
            if (fold instanceof Fold.Merge) {
                output.emit((P) accumulator);
            } else {
                fold.emitValues(accumulator, output);
            }
        } catch (Throwable cause) {
            throw context.recordFailure(new KeyedReaders.WithKey(input.decodeKey()), cause);
        }
    }

    @SuppressWarnings("unchecked") // Without convert, V is P.
    private P readPartial() {
        V value = codec.decode(input.openValue());
        return convert == null ? (P) value : requireRecord(convert.apply(value));
    }
}
