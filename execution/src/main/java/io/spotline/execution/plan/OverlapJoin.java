package io.spotline.execution.plan;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codecs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * An interval join from other operators. The right rows of each key are sorted by their start and
 * cut into chunks. A broadcast tree over the chunks' bounds gives each left row the chunks that it
 * may overlap, and an ordinary join by chunk, which divides frequent keys, finds the rows. All of
 * those chunks but the last have a match, so the work is linear in the input and the result.
 */
final class OverlapJoin {
    private static final int MAX_CHUNK_ROW_COUNT = 32;
    private static final int MAX_CHUNK_BYTES = 16 << 10;

    /** The interval of one side's records, which other records hold in their encoding. */
    record Side<T>(
            Class<T> type, ToLongFunction<? super T> getStart, ToLongFunction<? super T> getEnd) {}

    record Chunk(long index, long[] starts, long[] ends, int[] offsets, byte[] rows) {}

    /** {@code firstRow} supplies the key. */
    record Bounds(long chunkIndex, long minStart, long maxEnd, byte[] firstRow) {}

    /** Node {@code i} of {@code maxEnds} has the children {@code 2i} and {@code 2i + 1}. */
    record Tree(long firstChunkIndex, long[] minStarts, long[] maxEnds, byte[] firstRow) {
        void visitChunks(
                int node, int firstLeaf, int leafCount, long start, long end, LongConsumer visit) {
            if (maxEnds[node] <= start || minStarts[firstLeaf] >= end) {
                return;
            } else if (leafCount == 1) {
                visit.accept(firstChunkIndex + firstLeaf);
                return;
            }
            int half = leafCount / 2;
            visitChunks(2 * node, firstLeaf, half, start, end, visit);
            visitChunks(2 * node + 1, firstLeaf + half, half, start, end, visit);
        }
    }

    record Probe(long chunkIndex, long start, long end, byte[] row) {}

    record Candidate(Probe probe, Chunk chunk) {}

    private OverlapJoin() {}

    static <K, T, U, R> Dataset<R> addJoin(
            GraphKeyedDataset<K, T> left,
            Side<T> leftSide,
            GraphKeyedDataset<K, U> right,
            Side<U> rightSide,
            boolean isBroadcast,
            Class<R> resultType,
            BiFunction<? super T, ? super U, ? extends R> function) {
        Class<K> keyType = right.key.keyType();
        Function<? super T, ? extends K> getLeftKey = left.key.getKey();
        Function<? super U, ? extends K> getRightKey = right.key.getKey();
        Dataset<Chunk> chunks =
                right.orderValuesBy(Long.class, row -> rightSide.getStart.applyAsLong(row))
                        .<Chunk>groupByKey(
                                Chunk.class,
                                (_, rows, output) -> cutChunks(rows, rightSide, output))
                        .mapWithIndex(
                                Chunk.class,
                                (index, chunk) ->
                                        new Chunk(
                                                index,
                                                chunk.starts,
                                                chunk.ends,
                                                chunk.offsets,
                                                chunk.rows));
        KeyedDataset<K, Tree> trees =
                chunks.map(Bounds.class, OverlapJoin::computeBounds)
                        .keyBy(
                                keyType,
                                bounds ->
                                        getRightKey.apply(
                                                EmbeddedRecords.decodeRecord(
                                                        rightSide.type, bounds.firstRow, 0)))
                        .<Tree>groupByKey(
                                Tree.class, (_, bounds, output) -> output.emit(buildTree(bounds)))
                        .keyBy(
                                keyType,
                                tree ->
                                        getRightKey.apply(
                                                EmbeddedRecords.decodeRecord(
                                                        rightSide.type, tree.firstRow, 0)));
        KeyedDataset<Long, Chunk> chunksByIndex = chunks.keyByLong(Chunk::index);
        return left.dataset
                .flatMapWithLookup(
                        trees,
                        Probe.class,
                        (row, table, output) -> {
                            Tree tree = table.getFirst(getLeftKey.apply(row));
                            if (tree != null) {
                                long start = leftSide.getStart.applyAsLong(row);
                                long end = leftSide.getEnd.applyAsLong(row);
                                tree.visitChunks(
                                        1,
                                        0,
                                        tree.maxEnds.length / 2,
                                        start,
                                        end,
                                        index ->
                                                output.emit(
                                                        new Probe(
                                                                index,
                                                                start,
                                                                end,
                                                                EmbeddedRecords.encodeRecord(
                                                                        leftSide.type, row))));
                            }
                        })
                .keyByLong(Probe::chunkIndex)
                .join(
                        isBroadcast ? chunksByIndex.broadcast() : chunksByIndex,
                        Candidate.class,
                        Candidate::new)
                .flatMap(
                        resultType,
                        (candidate, output) -> {
                            Probe probe = candidate.probe;
                            Chunk chunk = candidate.chunk;
                            T row = EmbeddedRecords.decodeRecord(leftSide.type, probe.row, 0);
                            for (int index = 0;
                                    index < chunk.starts.length && chunk.starts[index] < probe.end;
                                    index++) {
                                if (probe.start < chunk.ends[index]) {
                                    output.emit(
                                            function.apply(
                                                    row,
                                                    EmbeddedRecords.decodeRecord(
                                                            rightSide.type,
                                                            chunk.rows,
                                                            chunk.offsets[index])));
                                }
                            }
                        });
    }

    private static <U> void cutChunks(Iterable<U> rows, Side<U> side, Emitter<Chunk> output) {
        long[] starts = new long[MAX_CHUNK_ROW_COUNT];
        long[] ends = new long[MAX_CHUNK_ROW_COUNT];
        int[] offsets = new int[MAX_CHUNK_ROW_COUNT];
        ByteWriter writer = new ByteWriter();
        int count = 0;
        for (var iterator = rows.iterator(); iterator.hasNext(); ) {
            U row = iterator.next();
            starts[count] = side.getStart.applyAsLong(row);
            ends[count] = side.getEnd.applyAsLong(row);
            offsets[count++] = writer.getPosition();
            Codecs.getCodec(side.type).encode(writer, row);
            if (count == MAX_CHUNK_ROW_COUNT
                    || writer.getPosition() >= MAX_CHUNK_BYTES
                    || !iterator.hasNext()) {
                output.emit(
                        new Chunk(
                                0,
                                Arrays.copyOf(starts, count),
                                Arrays.copyOf(ends, count),
                                Arrays.copyOf(offsets, count),
                                EmbeddedRecords.copyPadded(writer)));
                writer.setPosition(0);
                count = 0;
            }
        }
    }

    private static Bounds computeBounds(Chunk chunk) {
        int length =
                chunk.offsets.length > 1
                        ? chunk.offsets[1] + Bytes.PADDING_BYTES
                        : chunk.rows.length;
        return new Bounds(
                chunk.index,
                chunk.starts[0],
                Arrays.stream(chunk.ends).max().orElseThrow(),
                Arrays.copyOf(chunk.rows, length));
    }

    /** The chunks of a key have consecutive indexes. */
    private static Tree buildTree(Iterable<Bounds> chunks) {
        Bounds first = null;
        List<long[]> leaves = new ArrayList<>();
        for (Bounds chunk : chunks) {
            first = first == null ? chunk : first;
            leaves.add(new long[] {chunk.minStart, chunk.maxEnd});
        }
        int leafCount = Integer.highestOneBit(2 * leaves.size() - 1);
        long[] maxEnds = new long[2 * leafCount];
        for (int node = maxEnds.length - 1; node > 0; node--) {
            if (node < leafCount) {
                maxEnds[node] = Math.max(maxEnds[2 * node], maxEnds[2 * node + 1]);
            } else {
                maxEnds[node] =
                        node - leafCount < leaves.size()
                                ? leaves.get(node - leafCount)[1]
                                : Long.MIN_VALUE;
            }
        }
        Objects.requireNonNull(first);
        return new Tree(
                first.chunkIndex,
                leaves.stream().mapToLong(leaf -> leaf[0]).toArray(),
                maxEnds,
                first.firstRow);
    }
}
