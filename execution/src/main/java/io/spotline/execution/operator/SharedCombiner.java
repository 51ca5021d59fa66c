package io.spotline.execution.operator;

import io.spotline.execution.codec.ByteReader;
import io.spotline.execution.codec.ByteWriter;
import io.spotline.execution.codec.Codec;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One combiner for several aggregations of one keyed dataset. Its partial value is an array with
 * the accumulator of each, so a key is hashed and shuffled once.
 */
public final class SharedCombiner<K, T> {
    private final List<Aggregation<K, T, ?, ?>> aggregations;

    /** All {@code aggregations} have the same key. */
    public SharedCombiner(List<Aggregation<K, T, ?, ?>> aggregations) {
        this.aggregations = aggregations;
    }

    /** Returns the map side; merge failures get {@code name}. */
    public OutputFactory<T> createCombiner(String name) {
        return context -> {
            Components<T> components = createComponents();
            return Aggregation.defineOwnedPartials(
                            aggregations.getFirst().key,
                            components,
                            components::createAccumulators,
                            components::mergeAccumulators)
                    .createCombiner(name)
                    .createOperator(context);
        };
    }

    /** Returns the reduce side of the aggregation at {@code index}. */
    public StageReader<?> createReader(int index) {
        return createReader(aggregations.get(index), index);
    }

    private <P, R> StageReader<R> createReader(Aggregation<K, T, P, R> aggregation, int index) {
        return (context, output) -> {
            Components<T> components = createComponents();
            Component<T, ?> component = components.elements.get(index);
            KeyedInput<K, Object[]> input =
                    new KeyedInput<>(context, 0, aggregation.key, components);
            Fold<P, Object> fold = eraseAccumulatorType(aggregation.fold);
            aggregation.emitResults(
                    context,
                    input,
                    partials -> {
                        input.nextValue();
                        Object accumulator = input.decodeValue()[index];
                        while (input.nextValue()) {
                            accumulator =
                                    component.mergeAccumulators(
                                            accumulator, input.decodeValue()[index]);
                        }
                        fold.emitValues(accumulator, partials);
                    },
                    output);
        };
    }

    private Components<T> createComponents() {
        return new Components<>(
                aggregations.stream().<Component<T, ?>>map(Component::createComponent).toList());
    }

    @SuppressWarnings("unchecked") // A fold receives only the accumulators that it has created.
    private static <P> Fold<P, Object> eraseAccumulatorType(Fold<P, ?> fold) {
        return (Fold<P, Object>) fold;
    }

    /** The operations on the arrays of accumulators. */
    private record Components<T>(List<Component<T, ?>> elements) implements Codec<Object[]> {
        Object[] createAccumulators(T record) {
            Object[] accumulators = new Object[elements.size()];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] = elements.get(index).createAccumulator(record);
            }
            return accumulators;
        }

        Object[] mergeAccumulators(Object[] left, Object[] right) {
            for (int index = 0; index < left.length; index++) {
                left[index] = elements.get(index).mergeAccumulators(left[index], right[index]);
            }
            return left;
        }

        @Override
        public void encode(ByteWriter writer, Object[] accumulators) {
            for (int index = 0; index < accumulators.length; index++) {
                elements.get(index).encodeAccumulator(writer, accumulators[index]);
            }
        }

        @Override
        public Object[] decode(ByteReader reader) {
            Object[] accumulators = new Object[elements.size()];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] = elements.get(index).decodeAccumulator(reader);
            }
            return accumulators;
        }
    }

    /** The operations on the accumulator of one aggregation. */
    private record Component<T, P>(
            Aggregation<?, T, P, ?> aggregation,
            Fold<P, Object> fold,
            Codec<P> codec,
            UnaryOperator<P> copier) {
        static <T, P> Component<T, P> createComponent(Aggregation<?, T, P, ?> aggregation) {
            return new Component<>(
                    aggregation,
                    eraseAccumulatorType(aggregation.fold),
                    aggregation.getPartialCodec.get(),
                    aggregation.getPartialCopier.get());
        }

        Object createAccumulator(T record) {
            return fold.createAccumulator(copier.apply(aggregation.createPartial(record)));
        }

        Object mergeAccumulators(Object left, Object right) {
            return fold.mergeAccumulators(left, right);
        }

        /** Writes each partial value after the flag true, and then the flag false. */
        void encodeAccumulator(ByteWriter writer, Object accumulator) {
            fold.emitValues(
                    accumulator,
                    partial -> {
                        writer.writeBoolean(true);
                        codec.encode(writer, partial);
                    });
            writer.writeBoolean(false);
        }

        Object decodeAccumulator(ByteReader reader) {
            reader.readBoolean(); // An accumulator has at least one value.
            Object accumulator = fold.createAccumulator(codec.decode(reader));
            while (reader.readBoolean()) {
                accumulator = fold.addValue(accumulator, codec.decode(reader));
            }
            return accumulator;
        }
    }
}
