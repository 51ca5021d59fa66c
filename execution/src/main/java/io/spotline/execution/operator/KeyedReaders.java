package io.spotline.execution.operator;

import io.spotline.api.CoGroupFunction;
import io.spotline.api.GroupFunction;

/** The readers that sort their shuffle inputs: the left one is input 0, the right one input 1. */
public final class KeyedReaders {
    private KeyedReaders() {}

    static <K, T> StageReader<T> createSortedReader(KeyDefinition<K, T> key) {
        return (context, output) -> {
            KeyedInput<K, T> input =
                    KeyedInput.openInput(KeyedReader.readShuffles(context), 0, key);
            while (input.nextKey() && input.loadValues()) {
                while (input.nextValue()) {
                    output.emit(input.decodeValue());
                }
            }
        };
    }

    public static <K, T, R> KeyedReader<R> createGroupReader(
            KeyDefinition<K, T> key, GroupFunction<K, T, R> function) {
        return (context, sources, output) -> {
            KeyedInput<K, T> input = KeyedInput.openInput(sources, 0, key);
            return context.specializeTemplate(
                    GroupStep.class,
                    context,
                    input,
                    input.createValueSupplier(context),
                    function,
                    SerialEmitter.createEmitter(context, output));
        };
    }

    public static <K, T, U, R> KeyedReader<R> createCoGroupReader(
            KeyDefinition<K, T> leftKey,
            KeyDefinition<K, U> rightKey,
            CoGroupFunction<K, T, U, R> function) {
        return (context, sources, output) -> {
            KeyedInput<K, T> left = KeyedInput.openInput(sources, 0, leftKey);
            KeyedInput<K, U> right = KeyedInput.openInput(sources, 1, rightKey);
            return context.specializeTemplate(
                    CoGroupStep.class,
                    context,
                    left,
                    right,
                    left.createValueSupplier(context),
                    right.createValueSupplier(context),
                    function,
                    SerialEmitter.createEmitter(context, output));
        };
    }

    /** Stands for the values of a key in a failure's input. */
    public record WithKey(Object key) {
        @Override
        public String toString() {
            return "with key " + key;
        }
    }
}
