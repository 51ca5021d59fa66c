package io.spotline.execution.plan;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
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

    <K> Dataset<R> addBroadcastJoin(GraphKeyedDataset<K, T> left, GraphKeyedDataset<K, U> right) {
        Function<? super T, ? extends K> getLeftKey = left.key.getKey();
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
        return left.dataset.flatMapWithLookup(
                keyByRow(tree, IntervalNodes::copyKeyRow, right),
                resultType,
                (row, table, output) ->
                        emitMatches(row, table.getAll(getLeftKey.apply(row)), output));
    }

    <K> Dataset<R> addShuffledJoin(GraphKeyedDataset<K, T> left, GraphKeyedDataset<K, U> right) {
        Function<? super T, ? extends K> getLeftKey = left.key.getKey();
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
        Dataset<byte[]> tree =
                keyByRow(bounds, Bounds::firstRow, right)
                        .groupByKey(byte[].class, (_, items, output) -> buildTree(items, output));
        return left.dataset
                .<K, byte[], Probe>flatMapWithLookup(
                        keyByRow(tree, IntervalNodes::copyKeyRow, right),
                        Probe.class,
                        (row, table, output) ->
                                emitProbes(row, table.getAll(getLeftKey.apply(row)), output))
                .keyByLong(Probe::leafIndex)
                .join(leaves.keyByLong(Leaf::index), Candidate.class, Candidate::new)
                .flatMap(
                        resultType,
                        (candidate, output) -> {
                            Probe probe = candidate.probe;
                            T row = EmbeddedRecords.decodeRecord(leftSide.type, probe.row, 0);
                            IntervalNodes.visitOverlaps(
                                    List.of(),
                                    candidate.leaf.node,
                                    0,
                                    probe.start,
                                    probe.end,
                                    createMatchVisitor(row, output));
                        });
    }

    private <K> KeyedDataset<K, U> sortRows(GraphKeyedDataset<K, U> right) {
        return right.orderValuesBy(Long.class, row -> rightSide.getStart.applyAsLong(row));
    }

    private <K, V> KeyedDataset<K, V> keyByRow(
            Dataset<V> items, Function<V, byte[]> getRow, GraphKeyedDataset<K, U> right) {
        Function<? super U, ? extends K> getKey = right.key.getKey();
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

    private static void buildTree(Iterable<Bounds> leaves, Emitter<byte[]> output) {
        IntervalNodes.TreeBuilder builder = new IntervalNodes.TreeBuilder(output);
        leaves.forEach(
                leaf -> builder.addLeaf(leaf.minStart, leaf.maxEnd, leaf.leafIndex, leaf.firstRow));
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
