package io.spotline.execution.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.Dataset;
import io.spotline.api.Sketches;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codecs;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Counts the {@link Sketches} cells of each key, which the combiner does, and then reads them. */
final class ApproximateAggregates {
    record Cell(byte[] key, double value) {}

    record CellCount(Cell cell, long count) {}

    private ApproximateAggregates() {}

    static <K, T, V, R> Dataset<R> addDistinctCount(
            GraphKeyedDataset<K, T> keyed,
            Class<V> valueType,
            Function<? super T, ? extends V> getValue,
            Class<R> resultType,
            BiFunction<? super K, Long, ? extends R> createResult) {
        return countCells(
                keyed,
                record -> {
                    ByteWriter writer = new ByteWriter();
                    Codecs.getKeyEncoder(valueType).encode(writer, getValue.apply(record));
                    return Sketches.getDistinctCell(
                            Hashing.xxh3_64()
                                    .hashBytesToLong(writer.getBuffer(), 0, writer.getPosition()));
                },
                resultType,
                (key, counts) ->
                        createResult.apply(
                                key,
                                Sketches.estimateDistinctCount(
                                        counts.keySet().stream().map(Double::intValue).toList())));
    }

    static <K, T, R> Dataset<R> addQuantiles(
            GraphKeyedDataset<K, T> keyed,
            ToDoubleFunction<? super T> getValue,
            List<Double> fractions,
            Class<R> resultType,
            BiFunction<? super K, List<Double>, ? extends R> createResult) {
        if (!fractions.stream().allMatch(fraction -> fraction >= 0 && fraction <= 1)) {
            throw new IllegalArgumentException("fractions=" + fractions + " must be from 0 to 1");
        }
        return countCells(
                keyed,
                record -> Sketches.getQuantileCell(getValue.applyAsDouble(record)),
                resultType,
                (key, counts) ->
                        createResult.apply(
                                key,
                                fractions.stream()
                                        .map(fraction -> Sketches.findQuantile(counts, fraction))
                                        .toList()));
    }

    private static <K, T, R> Dataset<R> countCells(
            GraphKeyedDataset<K, T> keyed,
            ToDoubleFunction<T> getCell,
            Class<R> resultType,
            BiFunction<K, SortedMap<Double, Long>, R> createResult) {
        Class<K> keyType = keyed.key.keyType();
        KeyCalls<K, T> calls = keyed.createKeyCalls();
        Function<T, K> getKey = calls.getKeyFunction();
        GraphKeyedDataset<Cell, T> recordsByCell =
                keyed.getRecords()
                        .keyBy(
                                Cell.class,
                                record ->
                                        new Cell(
                                                EmbeddedRecords.encodeRecord(
                                                        keyType, getKey.apply(record)),
                                                getCell.applyAsDouble(record)));
        recordsByCell.shuffle.keyCalls = calls;
        return recordsByCell
                .countByKey(CellCount.class, CellCount::new)
                .keyBy(
                        keyType,
                        counted -> EmbeddedRecords.decodeRecord(keyType, counted.cell.key, 0))
                .groupByKey(
                        resultType,
                        (key, cells, output) -> {
                            SortedMap<Double, Long> counts = new TreeMap<>();
                            cells.forEach(
                                    counted ->
                                            counts.merge(
                                                    counted.cell.value, counted.count, Long::sum));
                            output.emit(createResult.apply(key, counts));
                        });
    }
}
