package io.spotline.execution.operator;

import static io.spotline.execution.operator.Operator.requireRecord;

import io.spotline.api.Emitter;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.Copiers;
import io.spotline.format.column.Schema;
import java.util.Comparator;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A keyed operator that can do part of its work before the shuffle: it maps records {@code T} to
 * partial values {@code P}, folds those, and maps the remaining ones to results {@code R}.
 */
public final class Aggregation<K, T, P, R> {
    final KeyDefinition<K, T> key;
    final Class<P> partialType;
    final Supplier<UnaryOperator<P>> getPartialCopier;
    final Supplier<Codec<P>> getPartialCodec;
    // Null if the partial codec has no schema.
    private final Supplier<@Nullable Schema> getPartialSchema;
    // Null if the records are the partial values.
    private final @Nullable Function<? super T, ? extends P> createPartial;
    final Fold<P, ?> fold;
    // Whether this is the combiner of a SharedCombiner.
    boolean isShared;
    // Null if the partial values are the results.
    private final @Nullable BiFunction<? super K, ? super P, ? extends R> createResult;

    private Aggregation(
            KeyDefinition<K, T> key,
            Class<P> partialType,
            Supplier<UnaryOperator<P>> getPartialCopier,
            Supplier<Codec<P>> getPartialCodec,
            Supplier<@Nullable Schema> getPartialSchema,
            @Nullable Function<? super T, ? extends P> createPartial,
            Fold<P, ?> fold,
            @Nullable BiFunction<? super K, ? super P, ? extends R> createResult) {
        this.key = key;
        this.partialType = partialType;
        this.getPartialCopier = getPartialCopier;
        this.getPartialCodec = getPartialCodec;
        this.getPartialSchema = getPartialSchema;
        this.createPartial = createPartial;
        this.fold = fold;
        this.createResult = createResult;
    }

    public static <K, T, A, R> Aggregation<K, T, A, R> defineAggregate(
            KeyDefinition<K, T> key,
            Class<A> accumulatorType,
            Function<? super T, ? extends A> createAccumulator,
            BinaryOperator<A> merge,
            BiFunction<? super K, ? super A, ? extends R> createResult) {
        return new Aggregation<>(
                key,
                accumulatorType,
                () -> Copiers.getCopier(accumulatorType),
                () -> Codecs.getCodec(accumulatorType),
                () -> Schema.describeCodec(accumulatorType),
                createAccumulator,
                createCopyingMerge(accumulatorType, merge),
                createResult);
    }

    public static <K, T> Aggregation<K, T, T, T> defineReduce(
            KeyDefinition<K, T> key, BinaryOperator<T> merge) {
        return defineRecordFold(key, createCopyingMerge(key.recordType(), merge));
    }

    public static <K, T> Aggregation<K, T, T, T> defineTop(
            KeyDefinition<K, T> key, int count, Comparator<? super T> order) {
        return count == 1
                ? defineReduce(key, (best, next) -> order.compare(next, best) < 0 ? next : best)
                : defineRecordFold(key, new Fold.Top<>(count, order));
    }

    /** A partial count fits in a varint, because the combiner flushes after a bounded input. */
    public static <K, T, R> Aggregation<K, T, Long, R> defineCount(
            KeyDefinition<K, T> key, BiFunction<? super K, Long, ? extends R> createResult) {
        Codec<Long> codec =
                Codecs.composeCodec(
                        (ByteWriter writer, Long count) ->
                                writer.writeVarint(Math.toIntExact(count)),
                        (ByteReader reader) -> (long) reader.readVarint());
        return new Aggregation<>(
                key,
                Long.class,
                () -> Copiers.getCopier(Long.class),
                () -> codec,
                () -> Schema.VARINT,
                _ -> 1L,
                new Fold.Merge<>(Long::sum),
                createResult);
    }

    /** The records are their own keys, so the partial values are empty. */
    public static <T> Aggregation<T, T, Boolean, T> defineDistinct(KeyDefinition<T, T> key) {
        Codec<Boolean> codec = Codecs.<Boolean>composeCodec((_, _) -> {}, _ -> true);
        return new Aggregation<>(
                key,
                Boolean.class,
                () -> Copiers.getCopier(Boolean.class),
                () -> codec,
                () -> Schema.EMPTY,
                _ -> true,
                new Fold.Merge<>((first, _) -> first),
                (record, _) -> record);
    }

    /**
     * The partial values are the records, until {@code retainRecord} converts one for the table.
     */
    static <K, T> Aggregation<K, T, Object, Object> defineLazyMerge(
            KeyDefinition<K, T> key,
            Codec<Object> codec,
            UnaryOperator<Object> retainRecord,
            Fold<Object, Object> fold) {
        Aggregation<K, T, Object, Object> aggregation =
                new Aggregation<>(
                        key,
                        Object.class,
                        () -> retainRecord,
                        () -> codec,
                        () -> null,
                        null,
                        fold,
                        null);
        aggregation.isShared = true;
        return aggregation;
    }

    /** The fold retains the result of {@code merge}, which may reuse its arrays and lists. */
    @SuppressWarnings("ReferenceEquality") // The fold already owns the arguments.
    private static <P> Fold<P, P> createCopyingMerge(Class<P> type, BinaryOperator<P> merge) {
        return Copiers.isImmutable(type)
                ? new Fold.Merge<>(merge)
                : new Fold.Merge<>(
                        (left, right) -> {
                            P result = merge.apply(left, right);
                            return result == left || result == right
                                    ? result
                                    : Copiers.getCopier(type).apply(result);
                        });
    }

    private static <K, T> Aggregation<K, T, T, T> defineRecordFold(
            KeyDefinition<K, T> key, Fold<T, ?> fold) {
        return new Aggregation<>(
                key,
                key.recordType(),
                () -> Copiers.getCopier(key.recordType()),
                () -> Codecs.getCodec(key.recordType()),
                () -> Schema.describeCodec(key.recordType()),
                null,
                fold,
                null);
    }

    /** Describes the entries that the combiner shuffles, if it can. */
    @Nullable Schema describeEntries() {
        Schema partial = getPartialSchema.get();
        return partial == null ? null : key.withValueOrder(null).describeEntries(partial);
    }

    /** Returns the map side, which shuffles partial values; merge failures get {@code name}. */
    public OutputFactory<T> createCombiner(String name) {
        return context ->
                context.specializeTemplate(
                        CombiningOutput.class,
                        context,
                        name,
                        this,
                        fold,
                        KeyEncoder.createEncoder(context, key),
                        createPartial,
                        fold.getAdder(),
                        getPartialCodec.get());
    }

    /** Returns the reduce side, for the output of the combiner or else of a plain shuffle. */
    public KeyedReader<R> createReader(boolean isCombined) {
        return (context, sources, output) -> {
            if (isCombined) {
                KeyedInput<K, P> input =
                        new KeyedInput<>(sources.openSource(0, key), key, getPartialCodec.get());
                return foldInput(context, input, null, output);
            }
            return foldInput(
                    context,
                    KeyedInput.openInput(sources, 0, key),
                    createPartial == null ? null : createPartial.andThen(getPartialCopier.get()),
                    output);
        };
    }

    @SuppressWarnings("unchecked") // Without a function, the two types are the same.
    P createPartial(T record) {
        return createPartial == null ? (P) record : requireRecord(createPartial.apply(record));
    }

    /** The fold must be a {@link Fold.Top}. */
    @SuppressWarnings("unchecked")
    SpillingTop<P> createSpillingTop(OperatorContext context) {
        return new SpillingTop<>(
                context.task(), (Fold.Top<P>) (Object) fold, partialType, getPartialCodec.get());
    }

    private <V> KeyedStep foldInput(
            OperatorContext context,
            KeyedInput<K, V> input,
            @Nullable Function<? super V, ? extends P> convert,
            Operator<R> output) {
        Fold<P, ?> reducer = fold instanceof Fold.Top ? createSpillingTop(context) : fold;
        return context.specializeTemplate(
                FoldStep.class,
                context,
                input,
                input.getValueCodec(),
                convert,
                reducer,
                reducer.getAdder(),
                createResultEmitter(context, input, output));
    }

    @SuppressWarnings("unchecked") // Without createResult, P is R.
    private Emitter<P> createResultEmitter(
            OperatorContext context, KeyedInput<K, ?> input, Operator<R> output) {
        return createResult == null
                ? (Emitter<P>) output
                : context.specializeTemplate(ResultEmitter.class, input, createResult, output);
    }

    /**
     * For each key of {@code input}, the step emits the results of the values from {@code
     * foldGroup}.
     */
    KeyedStep createStep(
            OperatorContext context,
            KeyedInput<K, ?> input,
            Consumer<Emitter<P>> foldGroup,
            Operator<R> output) {
        Emitter<P> emitResult = createResultEmitter(context, input, output);
        return new KeyedStep(input, null) {
            @Override
            void emitResults(boolean isInLeft, boolean isInRight) {
                try {
                    foldGroup.accept(emitResult);
                } catch (Throwable cause) {
                    throw context.recordFailure(new KeyedReaders.WithKey(input.decodeKey()), cause);
                }
            }
        };
    }
}
