package io.spotline.execution.plan;

import io.spotline.api.CoGroupFunction;
import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.GroupCommandFunction;
import io.spotline.api.GroupFunction;
import io.spotline.api.KeyedDataset;
import io.spotline.api.LeftJoinFunction;
import io.spotline.execution.operator.Aggregation;
import io.spotline.execution.operator.BroadcastOperators;
import io.spotline.execution.operator.JoinDefinition;
import io.spotline.execution.operator.JoinReader;
import io.spotline.execution.operator.KeyDefinition;
import io.spotline.execution.operator.KeyedReaders;
import io.spotline.execution.operator.PartitionedLookup;
import io.spotline.execution.operator.StageReader;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.pipe.GroupCommands;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A keyed dataset as a shuffle node, which is planned only if an operator reads it. */
final class GraphKeyedDataset<K, T> implements KeyedDataset<K, T> {
    final GraphDataset<T> dataset;
    final transient Node shuffle;
    final KeyDefinition<K, T> key;
    private final transient Graph graph;
    private final boolean isBroadcast;

    GraphKeyedDataset(
            GraphDataset<T> dataset, Node shuffle, KeyDefinition<K, T> key, boolean isBroadcast) {
        this.dataset = dataset;
        this.shuffle = shuffle;
        this.key = key;
        this.graph = dataset.graph;
        this.isBroadcast = isBroadcast;
    }

    static <K, T> GraphKeyedDataset<K, T> requireInGraph(Graph graph, KeyedDataset<K, T> other) {
        if (other instanceof GraphKeyedDataset<K, T> keyed && keyed.graph == graph) {
            return keyed;
        }
        throw new IllegalArgumentException("The keyed dataset does not belong to this pipeline");
    }

    @Override
    public GraphKeyedDataset<K, T> broadcast() {
        return new GraphKeyedDataset<>(dataset, shuffle, key, true);
    }

    @Override
    public KeyedDataset<K, T> withUnchangedKeys() {
        return addDerivedShuffle(
                "withUnchangedKeys", key.valueOrder(), /* hasUnchangedKeys= */ true);
    }

    @Override
    public <O> KeyedDataset<K, T> orderValuesBy(
            Class<O> orderType, Function<? super T, ? extends O> getOrder) {
        return addDerivedShuffle(
                        "orderValuesBy",
                        new KeyDefinition.ValueOrder<O, T>(Graph.wrapType(orderType), getOrder),
                        ((Operation.Shuffle) shuffle.operation).hasUnchangedKeys())
                .addFunctions(getOrder);
    }

    /** Adds another shuffle of the same records by the same key function. */
    private GraphKeyedDataset<K, T> addDerivedShuffle(
            String kind, KeyDefinition.@Nullable ValueOrder<?, T> order, boolean hasUnchangedKeys) {
        KeyCalls<K, T> calls = createKeyCalls();
        GraphKeyedDataset<K, T> derived =
                getRecords()
                        .addShuffle(
                                kind,
                                calls.createDefinition().withValueOrder(order),
                                hasUnchangedKeys)
                        .addFunctions(shuffle.functions.toArray());
        derived.shuffle.keyCalls = calls;
        return isBroadcast ? derived.broadcast() : derived;
    }

    @Override
    public Dataset<T> getValues() {
        Operation values = new Operation.Values(StageReaders.createValueReader(key));
        return graph.addDataset("getValues", values, dataset.type, List.of(shuffle));
    }

    @Override
    public <U, R> GraphDataset<R> join(
            KeyedDataset<K, U> other,
            Class<R> resultType,
            BiFunction<? super T, ? super U, ? extends R> function) {
        return addJoin("join", other, resultType, new JoinDefinition<T, U, R>(function, null))
                .addFunctions(function);
    }

    @Override
    public <U, R> Dataset<R> leftJoin(
            KeyedDataset<K, U> other, Class<R> resultType, LeftJoinFunction<T, U, R> function) {
        JoinDefinition<T, U, R> join =
                new JoinDefinition<>(function::apply, record -> function.apply(record, null));
        return addJoin("leftJoin", other, resultType, join).addFunctions(function);
    }

    @Override
    public <U, R> Dataset<R> overlapJoin(
            KeyedDataset<K, U> other,
            ToLongFunction<? super T> getStart,
            ToLongFunction<? super T> getEnd,
            ToLongFunction<? super U> getOtherStart,
            ToLongFunction<? super U> getOtherEnd,
            Class<R> resultType,
            BiFunction<? super T, ? super U, ? extends R> function) {
        GraphKeyedDataset<K, U> right = requireSameKeyType(other);
        OverlapJoin<T, U, R> join =
                new OverlapJoin<>(
                        new OverlapJoin.Side<>(dataset.type, getStart, getEnd),
                        new OverlapJoin.Side<>(right.dataset.type, getOtherStart, getOtherEnd),
                        resultType,
                        function);
        return right.isBroadcast
                ? join.addBroadcastJoin(this, right)
                : join.addShuffledJoin(this, right);
    }

    @Override
    public <U> Dataset<T> semiJoin(KeyedDataset<K, U> other) {
        JoinDefinition<T, U, T> join =
                new JoinDefinition<>((record, _) -> record, null, /* usesFirstMatchOnly= */ true);
        return addJoin("semiJoin", other, dataset.type, join);
    }

    @Override
    public <U> Dataset<T> antiJoin(KeyedDataset<K, U> other) {
        return addJoin(
                "antiJoin",
                other,
                dataset.type,
                new JoinDefinition<T, U, T>(null, record -> record));
    }

    @Override
    public <U, R> Dataset<R> coGroup(
            KeyedDataset<K, U> other, Class<R> resultType, CoGroupFunction<K, T, U, R> function) {
        GraphKeyedDataset<K, U> right = requireSameKeyType(other);
        StageReader<R> reader = KeyedReaders.createCoGroupReader(key, right.key, function);
        return graph.addDataset(
                        "coGroup",
                        new Operation.Keyed(reader),
                        resultType,
                        List.of(shuffle, right.shuffle))
                .addFunctions(function);
    }

    @Override
    public <R> Dataset<R> groupByKey(Class<R> resultType, GroupFunction<K, T, R> function) {
        Operation group = new Operation.Keyed(KeyedReaders.createGroupReader(key, function));
        return graph.addDataset("groupByKey", group, resultType, List.of(shuffle))
                .addFunctions(function);
    }

    @Override
    public <R> Dataset<R> pipeByKey(
            Command command, Class<R> resultType, GroupCommandFunction<K, T, R> function) {
        GraphDataset<R> piped =
                graph.addDataset(
                                "pipeByKey",
                                new Operation.Keyed(
                                        GroupCommands.createReader(key, command, function)),
                                resultType,
                                CommandNodes.addSideFiles(graph, shuffle, command),
                                CommandNodes.describeCommand(command))
                        .addFunctions(function);
        piped.node.command = command;
        return piped;
    }

    @Override
    public Dataset<T> topByKey(int count, Comparator<? super T> order) {
        if (count < 1) {
            throw new IllegalArgumentException("count=" + count + " is not positive");
        }
        return addAggregate(
                        "topByKey",
                        dataset.type,
                        Aggregation.defineTop(
                                getKeyDefinition(),
                                count,
                                UncountedFunctions.<T>wrapComparator(order)),
                        count)
                .addFunctions(order);
    }

    @Override
    public Dataset<T> reduceByKey(BinaryOperator<T> merge) {
        return addAggregate(
                        "reduceByKey",
                        dataset.type,
                        Aggregation.defineReduce(getKeyDefinition(), merge))
                .addFunctions(merge);
    }

    @Override
    public <A, R> Dataset<R> aggregateByKey(
            Class<A> accumulatorType,
            Function<? super T, ? extends A> createAccumulator,
            BinaryOperator<A> merge,
            Class<R> resultType,
            BiFunction<? super K, ? super A, ? extends R> createResult) {
        Aggregation<K, T, A, R> aggregation =
                Aggregation.defineAggregate(
                        getKeyDefinition(),
                        accumulatorType,
                        createAccumulator,
                        merge,
                        createResult);
        GraphDataset<R> result =
                addAggregate("aggregateByKey", resultType, aggregation, accumulatorType);
        result.node.combiner = describeCombiner("aggregateByKey", accumulatorType);
        return result.addFunctions(createAccumulator, merge, createResult);
    }

    @Override
    public <R> Dataset<R> countByKey(
            Class<R> resultType, BiFunction<? super K, Long, ? extends R> createResult) {
        GraphDataset<R> result =
                addAggregate(
                        "countByKey",
                        resultType,
                        Aggregation.<K, T, R>defineCount(getKeyDefinition(), createResult));
        result.node.combiner = describeCombiner("countByKey", Long.class);
        return result.addFunctions(createResult);
    }

    @Override
    public <V, R> Dataset<R> estimateDistinctCountByKey(
            Class<V> valueType,
            Function<? super T, ? extends V> getValue,
            Class<R> resultType,
            BiFunction<? super K, Long, ? extends R> createResult) {
        return ApproximateAggregates.addDistinctCount(
                this, Graph.wrapType(valueType), getValue, resultType, createResult);
    }

    @Override
    public <R> Dataset<R> estimateQuantilesByKey(
            ToDoubleFunction<? super T> getValue,
            List<Double> fractions,
            Class<R> resultType,
            BiFunction<? super K, List<Double>, ? extends R> createResult) {
        return ApproximateAggregates.addQuantiles(
                this, getValue, List.copyOf(fractions), resultType, createResult);
    }

    private Node.Combiner describeCombiner(String kind, Class<?> accumulatorType) {
        return new Node.Combiner(graph.formatSignature(kind, accumulatorType), accumulatorType);
    }

    /** Returns the input of a new operator that calls the key function. See {@link SharedKeys}. */
    GraphDataset<T> getRecords() {
        Node countingNode = findCountingNode();
        return countingNode == null
                ? dataset
                : new GraphDataset<>(graph, countingNode, dataset.type);
    }

    /** The new operator must read {@link #getRecords}, and have the result as its key calls. */
    KeyCalls<K, T> createKeyCalls() {
        return new KeyCalls<>(graph, shuffle, getKeyDefinition());
    }

    private KeyDefinition<K, T> getKeyDefinition() {
        return findCountingNode() == null ? key : KeyCalls.ignoreCounts(key);
    }

    private @Nullable Node findCountingNode() {
        return graph.findBranch() == null ? null : graph.sharedKeys.findCountingNode(shuffle);
    }

    /** See {@link Node#addFunctions}. */
    GraphKeyedDataset<K, T> addFunctions(Object... functions) {
        shuffle.addFunctions(functions);
        return this;
    }

    <R> GraphDataset<R> addAggregate(
            String kind,
            Class<R> resultType,
            Aggregation<K, T, ?, R> aggregation,
            Object... parameters) {
        return graph.addDataset(
                kind,
                new Operation.Aggregate(aggregation),
                resultType,
                List.of(shuffle),
                parameters);
    }

    private <U, R> GraphDataset<R> addJoin(
            String kind,
            KeyedDataset<K, U> other,
            Class<R> resultType,
            JoinDefinition<T, U, R> join) {
        GraphKeyedDataset<K, U> right = requireSameKeyType(other);
        if (right.isBroadcast) {
            KeyCalls<K, T> calls = createKeyCalls();
            GraphDataset<R> result =
                    getRecords()
                            .addBroadcast(
                                    kind,
                                    right,
                                    resultType,
                                    (context, output) ->
                                            BroadcastOperators.createJoin(
                                                            calls.getDefinition(), right.key, join)
                                                    .createOperator(context, output),
                                    new PartitionedLookup<T, K, U>(
                                            right.key,
                                            (record, keys) -> keys.emit(key.getKey().apply(record)),
                                            join.usesOnlyRightKeys()));
            result.node.keyCalls = calls;
            return result.addFunctions(shuffle.functions.toArray());
        }
        JoinReader<K, T, U, R> reader = new JoinReader<>(key, right.key, join);
        // Only a single task per key can emit its results in a value order.
        Operation keyed =
                key.valueOrder() == null ? new Operation.Join(reader) : new Operation.Keyed(reader);
        return graph.addDataset(kind, keyed, resultType, List.of(shuffle, right.shuffle));
    }

    private <U> GraphKeyedDataset<K, U> requireSameKeyType(KeyedDataset<K, U> other) {
        GraphKeyedDataset<K, U> right = requireInGraph(graph, other);
        if (right.key.keyType() != key.keyType()) {
            throw new IllegalArgumentException(
                    "Both sides require one key type, but have %s and %s"
                            .formatted(key.keyType().getName(), right.key.keyType().getName()));
        }
        return right;
    }
}
