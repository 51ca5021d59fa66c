package io.spotline.execution.operator;

import io.spotline.api.Emitter;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.HeapSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One combiner for several aggregations of one keyed dataset, so a key is hashed and shuffled once.
 * A value in its table is an array with the accumulator of each aggregation. A record that bypasses
 * the table is shuffled as it is. The last byte of a value says which it is, because a first byte
 * would keep a long key from sharing a word with its record.
 */
public final class SharedCombiner<K, T> {
    private static final byte ACCUMULATORS_FLAG = 0;
    private static final byte RECORD_FLAG = 1;

    /** In UTF-8, text can take three times its estimate, which must fit one record. */
    private static final long MAX_ENTRY_HEAP_BYTES = 16 << 20;

    private static final int MIN_PLAN_VERSION_WITH_ENTRY_LIMIT = 6;

    private final KeyDefinition<K, T> key;
    private final List<Aggregation<K, T, ?, ?>> aggregations;

    /** All {@code aggregations} have the same key. */
    public SharedCombiner(List<Aggregation<K, T, ?, ?>> aggregations) {
        this.key = aggregations.getFirst().key;
        this.aggregations = aggregations;
    }

    /** Returns the map side; merge failures get {@code name}. */
    public OutputFactory<T> createCombiner(String name) {
        return context -> {
            Values values = new Values(context);
            return Aggregation.defineLazyMerge(key, values, values::createAccumulators, values)
                    .createCombiner(name)
                    .createOperator(context);
        };
    }

    /** Returns the reduce side of the aggregation at {@code index}. */
    public KeyedReader<?> createReader(int index) {
        return createReader(aggregations.get(index), index);
    }

    private <P, R> KeyedReader<R> createReader(Aggregation<K, T, P, R> aggregation, int index) {
        return (context, sources, output) -> {
            Values values = new Values(context);
            KeyedInput<K, Object> input = new KeyedInput<>(sources.openSource(0, key), key, values);
            Fold<P, Object> fold = eraseAccumulatorType(aggregation.fold);
            if (aggregation.fold instanceof Fold.Top) {
                SpillingTop<P> reducer = aggregation.createSpillingTop(context);
                return aggregation.createStep(
                        context,
                        input,
                        partials -> {
                            while (input.nextValue()) {
                                Object later = values.readAccumulator(input, index);
                                if (later != null) {
                                    fold.emitValues(
                                            later, value -> reducer.addValue(reducer, value));
                                }
                            }
                            reducer.emitValues(reducer, partials);
                        },
                        output);
            }
            return aggregation.createStep(
                    context,
                    input,
                    partials -> {
                        Object accumulator = null;
                        while (input.nextValue()) {
                            Object later = values.readAccumulator(input, index);
                            if (later != null) {
                                accumulator =
                                        accumulator == null
                                                ? later
                                                : fold.mergeAccumulators(accumulator, later);
                            }
                        }
                        fold.emitValues(Objects.requireNonNull(accumulator), partials);
                    },
                    output);
        };
    }

    @SuppressWarnings("unchecked") // A fold receives only the accumulators that it has created.
    private static <P> Fold<P, Object> eraseAccumulatorType(Fold<P, ?> fold) {
        return (Fold<P, Object>) fold;
    }

    /** The operations on values. No record type is an array of objects. */
    private final class Values implements Codec<Object>, Fold<Object, Object> {
        private final Codec<T> recordCodec = Codecs.getCodec(key.recordType());
        private final List<Component<T, ?>> components =
                aggregations.stream().<Component<T, ?>>map(Component::createComponent).toList();

        private final boolean limitsEntries;

        Values(OperatorContext context) {
            limitsEntries = context.task().getPlanVersion() >= MIN_PLAN_VERSION_WITH_ENTRY_LIMIT;
        }

        Object createAccumulators(Object record) {
            Object[] accumulators = new Object[components.size()];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] =
                        components.get(index).createAccumulator(key.recordType().cast(record));
            }
            return accumulators;
        }

        @Override
        public Object createAccumulator(Object accumulators) {
            return accumulators;
        }

        @Override
        public Object addValue(Object accumulators, Object later) {
            return mergeAccumulators(accumulators, later);
        }

        /** Spreads large accumulators over consecutive entries, in which some of them are null. */
        @Override
        public void emitValues(Object accumulators, Emitter<Object> output) {
            if (!limitsEntries || HeapSizes.estimateBytes(accumulators) <= MAX_ENTRY_HEAP_BYTES) {
                output.emit(accumulators);
                return;
            }
            for (int index = 0; index < components.size(); index++) {
                for (Object part :
                        components.get(index).splitAccumulator(((Object[]) accumulators)[index])) {
                    Object[] entry = new Object[components.size()];
                    entry[index] = part;
                    output.emit(entry);
                }
            }
        }

        @Override
        public Object mergeAccumulators(Object left, Object right) {
            Object[] accumulators = (Object[]) left;
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] =
                        components
                                .get(index)
                                .fold
                                .mergeAccumulators(accumulators[index], ((Object[]) right)[index]);
            }
            return accumulators;
        }

        /** Returns null if the entry has only the accumulators of other aggregations. */
        @Nullable Object readAccumulator(KeyedInput<K, Object> input, int index) {
            return input.getLastValueByte() == RECORD_FLAG
                    ? components.get(index).createAccumulator(input.decodeValue(recordCodec))
                    : ((Object[]) input.decodeValue())[index];
        }

        @Override
        public void encode(ByteWriter writer, Object value) {
            if (value instanceof Object[] accumulators) {
                for (int index = 0; index < accumulators.length; index++) {
                    components.get(index).encodeAccumulator(writer, accumulators[index]);
                }
                writer.writeByte(ACCUMULATORS_FLAG);
            } else {
                recordCodec.encode(writer, key.recordType().cast(value));
                writer.writeByte(RECORD_FLAG);
            }
        }

        /** Decodes a value that has {@code ACCUMULATORS_FLAG}. */
        @Override
        public Object decode(ByteReader reader) {
            @Nullable Object[] accumulators = new Object[components.size()];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] = components.get(index).decodeAccumulator(reader);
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

        /**
         * Returns one accumulator for each partial value. Merged in order, they equal the original.
         */
        List<Object> splitAccumulator(Object accumulator) {
            List<Object> parts = new ArrayList<>();
            fold.emitValues(accumulator, partial -> parts.add(fold.createAccumulator(partial)));
            return parts;
        }

        /** Writes each partial value after the flag true, and then the flag false. */
        void encodeAccumulator(ByteWriter writer, @Nullable Object accumulator) {
            if (accumulator != null) {
                fold.emitValues(
                        accumulator,
                        partial -> {
                            writer.writeBoolean(true);
                            codec.encode(writer, partial);
                        });
            }
            writer.writeBoolean(false);
        }

        @Nullable Object decodeAccumulator(ByteReader reader) {
            if (!reader.readBoolean()) {
                return null;
            }
            Object accumulator = fold.createAccumulator(codec.decode(reader));
            while (reader.readBoolean()) {
                accumulator = fold.addValue(accumulator, codec.decode(reader));
            }
            return accumulator;
        }
    }
}
