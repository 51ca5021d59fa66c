package io.spotline.execution.operator;

import io.spotline.api.FlatMapFunction;
import io.spotline.api.PartitionProcessor;
import io.spotline.format.codec.Copiers;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The operators that need only the records of their own task. */
public final class NarrowOperators {
    private NarrowOperators() {}

    public static <T, R> OperatorFactory<T, R> createMap(
            Function<? super T, ? extends R> function) {
        return (context, output) ->
                context.specializeTemplate(MapOperator.class, context, function, output);
    }

    public static <T> OperatorFactory<T, T> createFilter(Predicate<? super T> predicate) {
        return (context, output) ->
                context.specializeTemplate(FilterOperator.class, context, predicate, output);
    }

    public static <T, R> OperatorFactory<T, R> createFlatMap(FlatMapFunction<T, R> function) {
        return (context, output) ->
                context.specializeTemplate(
                        FlatMapOperator.class,
                        context,
                        function,
                        SerialEmitter.createEmitter(context, output));
    }

    /** The processor may retain its records, so it receives copies of mutable ones. */
    public static <T, R> OperatorFactory<T, R> createMapPartitions(
            Class<T> inputType, IntFunction<PartitionProcessor<T, R>> createProcessor) {
        return (context, output) -> {
            PartitionProcessor<T, R> processor =
                    createProcessor.apply(context.task().getPartitionIndex());
            UnaryOperator<T> copier = Copiers.getCopier(inputType);
            SerialEmitter<R> emitter = SerialEmitter.createEmitter(context, output);
            return new Operator<>() {
                @Override
                public void emit(T record) {
                    context.task().recordActivity();
                    emitter.beginCall();
                    try {
                        processor.process(copier.apply(record), emitter);
                    } catch (Throwable cause) {
                        emitter.rejectOrFail(record, cause);
                    } finally {
                        emitter.endCall();
                    }
                }

                @Override
                public void finishInput() {
                    emitter.beginCall();
                    try {
                        processor.finish(emitter);
                    } finally {
                        emitter.endCall();
                    }
                }
            };
        };
    }

    /** The operator must directly follow the reader of input 0, whose summary is its side input. */
    public static <T, R> OperatorFactory<T, R> createMapWithIndex(
            int summaryId, BiFunction<Long, ? super T, ? extends R> function) {
        return (context, output) -> {
            int firstPartition = context.task().getTask().getInputs(0).getFirstPartition();
            long firstIndex = Summaries.countRecordsBefore(context, summaryId, firstPartition);
            return NarrowOperators.<T, R>createMap(
                            new Function<T, R>() {
                                private long nextIndex = firstIndex;

                                @Override
                                public R apply(T record) {
                                    return function.apply(nextIndex++, record);
                                }
                            })
                    .createOperator(context, output);
        };
    }

    public static <T> OperatorFactory<T, T> createSample(double fraction, long seed) {
        return (context, output) -> {
            long taskSeed =
                    new SplittableRandom(seed).nextLong() + context.task().getPartitionIndex();
            SplittableRandom random = new SplittableRandom(taskSeed).split();
            return NarrowOperators.<T>createFilter(_ -> random.nextDouble() < fraction)
                    .createOperator(context, output);
        };
    }
}
