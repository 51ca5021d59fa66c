package io.spotline.execution.plan;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.FlatMapFunction;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.operator.NarrowOperators;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codecs;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * An interval join from other operators. The right rows of each key form a tree of {@link
 * IntervalNodes}, in which each left row finds the leaves that it may overlap. All of those but the
 * last have a match, so the work is linear in the input and the result. Either the whole tree is
 * broadcast, or only its upper levels, and an ordinary join, which divides frequent keys, brings
 * the left rows to the leaves.
 */
record OverlapJoin<T, U, R>(
        Side<T> leftSide,
        Side<U> rightSide,
        Class<R> resultType,
        BiFunction<? super T, ? super U, ? extends R> function) {
    /** The interval of one side's records, which other records hold in their encoding. */
    record Side<T>(
            Class<T> type, ToLongFunction<? super T> getStart, ToLongFunction<? super T> getEnd) {}

    record Leaf(long index, byte[] node) {}

    /** {@code firstRow} supplies the key. */
    record Bounds(long leafIndex, long minStart, long maxEnd, byte[] firstRow) {}

    record Probe(long leafIndex, long start, long end, byte[] row) {}

    record Candidate(Probe probe, Leaf leaf) {}

    @FunctionalInterface
    private interface TreeSearch<T, V> {
        void emitResults(T row, List<byte[]> nodes, Emitter<V> output);
    }

    // Earlier plans can fuse the join of the leaves with the job's next keyed operator.
    private static final int MIN_INTERNAL_KEYS_PLAN_VERSION = 6;

    <K> Dataset<R> addBroadcastJoin(GraphKeyedDataset<K, T> left, GraphKeyedDataset<K, U> right) {
        Dataset<byte[]> tree =
                sortRows(right)
                        .groupByKey(
                                byte[].class,
                                (_, rows, output) -> {
                                    IntervalNodes.TreeBuilder builder =
                                            new IntervalNodes.TreeBuilder(output);
                                    cutLeaves(rows, builder::emitLeaf);
                                    builder.finishTree();
                                });
        return nameResult(
                addLookup(
                        left,
                        keyByRow(tree, IntervalNodes::copyKeyRow, right),
                        resultType,
                        this::emitMatches));
    }

    <K> Dataset<R> addShuffledJoin(GraphKeyedDataset<K, T> left, GraphKeyedDataset<K, U> right) {
        Dataset<Leaf> leaves =
                sortRows(right)
                        .<byte[]>groupByKey(
                                byte[].class, (_, rows, output) -> cutLeaves(rows, output))
                        .mapWithIndex(Leaf.class, Leaf::new);
        Dataset<Bounds> bounds =
                leaves.map(
                        Bounds.class,
                        leaf ->
                                new Bounds(
                                        leaf.index,
                                        IntervalNodes.getMinStart(leaf.node),
                                        IntervalNodes.getMaxEnd(leaf.node),
                                        IntervalNodes.copyKeyRow(leaf.node)));
        Class<K> keyType = right.key.keyType();
        // Every worker loads these nodes, so they hold the key instead of a whole row.
        KeyedDataset<K, byte[]> tree =
                keyByRow(bounds, Bounds::firstRow, right)
                        .<byte[]>groupByKey(
                                byte[].class,
                                (key, items, output) ->
                                        buildTree(
                                                EmbeddedRecords.encodeUnpadded(keyType, key),
                                                items,
                                                output))
                        .keyBy(
                                keyType,
                                node ->
                                        EmbeddedRecords.decodeRecord(
                                                keyType, IntervalNodes.copyKeyRow(node), 0));
        GraphDataset<Candidate> candidates =
                addLookup(left, tree, Probe.class, this::emitProbes)
                        .keyByLong(Probe::leafIndex)
                        .join(leaves.keyByLong(Leaf::index), Candidate.class, Candidate::new);
        candidates.node.hasInternalKeys =
                candidates.graph.planVersion >= MIN_INTERNAL_KEYS_PLAN_VERSION;
        return nameResult(
                candidates
                        .addNarrow(
                                "flatMap",
                                Operation.State.NONE,
                                resultType,
                                this::createPairOperator)
                        .addFunctions(this));
    }

    /** A candidate has many pairs, so a bad pair fails the job instead of rejecting it. */
    private Operator<Candidate> createPairOperator(OperatorContext context, Operator<R> output) {
        FlatMapFunction<Candidate, R> emitPairs =
                (candidate, emitter) -> {
                    Probe probe = candidate.probe;
                    T row = EmbeddedRecords.decodeRecord(leftSide.type, probe.row, 0);
                    try {
                        IntervalNodes.visitOverlaps(
                                List.of(),
                                candidate.leaf.node,
                                0,
                                probe.start,
                                probe.end,
                                createMatchVisitor(row, emitter));
                    } catch (Throwable cause) {
                        throw context.recordFailure(row, cause);
                    }
                };
        return NarrowOperators.createFlatMap(emitPairs)
                .withRejection(OperatorContext.Rejection.FORBIDDEN)
                .createOperator(context, output);
    }

    /** Names the node that calls {@link #function} after the job's operator. */
    private Dataset<R> nameResult(GraphDataset<R> result) {
        result.node.name = result.node.name.replaceFirst("\\w+", "overlapJoin");
        return result;
    }

    private <K, V> GraphDataset<V> addLookup(
            GraphKeyedDataset<K, T> left,
            KeyedDataset<K, byte[]> tree,
            Class<V> type,
            TreeSearch<T, V> search) {
        KeyCalls<K, T> calls = left.createKeyCalls();
        Function<T, K> getKey = calls.getKeyFunction();
        GraphDataset<V> results =
                left.getRecords()
                        .flatMapWithLookup(
                                tree,
                                type,
                                (row, table, output) ->
                                        search.emitResults(
                                                row, table.getAll(getKey.apply(row)), output));
        results.node.keyCalls = calls;
        return results;
    }

    /** {@link #cutLeaves} makes the counted call of {@code getStart}. */
    private <K> KeyedDataset<K, U> sortRows(GraphKeyedDataset<K, U> right) {
        return right.orderValuesBy(
                Long.class,
                row ->
                        SideOutputCollector.callIgnoringCounts(
                                () -> rightSide.getStart.applyAsLong(row)));
    }

    private <K, V> KeyedDataset<K, V> keyByRow(
            Dataset<V> items, Function<V, byte[]> getRow, GraphKeyedDataset<K, U> right) {
        Function<? super U, ? extends K> getKey = KeyCalls.ignoreCounts(right.key).getKey();
        return items.keyBy(
                right.key.keyType(),
                item ->
                        getKey.apply(
                                EmbeddedRecords.decodeRecord(
                                        rightSide.type, getRow.apply(item), 0)));
    }

    private void cutLeaves(Iterable<U> rows, Emitter<byte[]> output) {
        IntervalNodes.cutLeaves(rows, rightSide, Codecs.getCodec(rightSide.type), output);
    }

    private static void buildTree(
            byte[] encodedKey, Iterable<Bounds> leaves, Emitter<byte[]> output) {
        IntervalNodes.TreeBuilder builder = new IntervalNodes.TreeBuilder(output);
        leaves.forEach(
                leaf -> builder.addLeaf(leaf.minStart, leaf.maxEnd, leaf.leafIndex, encodedKey));
        builder.finishTree();
    }

    private void emitMatches(T row, List<byte[]> nodes, Emitter<R> output) {
        if (!nodes.isEmpty()) {
            long start = leftSide.getStart.applyAsLong(row);
            long end = leftSide.getEnd.applyAsLong(row);
            IntervalNodes.visitOverlaps(
                    nodes, nodes.getLast(), 0, start, end, createMatchVisitor(row, output));
        }
    }

    private void emitProbes(T row, List<byte[]> nodes, Emitter<Probe> output) {
        if (!nodes.isEmpty()) {
            long start = leftSide.getStart.applyAsLong(row);
            long end = leftSide.getEnd.applyAsLong(row);
            IntervalNodes.visitOverlaps(
                    nodes,
                    nodes.getLast(),
                    1,
                    start,
                    end,
                    (node, offset) ->
                            output.emit(
                                    new Probe(
                                            Bytes.getLong(node, offset),
                                            start,
                                            end,
                                            EmbeddedRecords.encodeRecord(leftSide.type, row))));
        }
    }

    private IntervalNodes.EntryVisitor createMatchVisitor(T row, Emitter<R> output) {
        return (leaf, offset) ->
                output.emit(
                        function.apply(
                                row, EmbeddedRecords.decodeRecord(rightSide.type, leaf, offset)));
    }
}
