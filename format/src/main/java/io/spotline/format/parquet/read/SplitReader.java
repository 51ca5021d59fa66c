package io.spotline.format.parquet.read;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.source.ColumnNames;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/** Reads the row groups of one split, as one vector per record component. */
final class SplitReader {
    @FunctionalInterface
    interface BatchConsumer {
        /** The first {@code count} {@code rows} are the indexes of the selected rows. */
        void acceptBatch(Vector[] vectors, int[] rows, int count);
    }

    private static final int BATCHES_PER_REORDERING = 32;

    private final FileSplit split;
    // The most selective one first. The order affects only the time.
    private final List<RowSelector> selectors = new ArrayList<>();
    private final ParquetFile file;
    private final RecordComponent[] components;
    private final NestedReader[] readers;
    private final Vector[] vectors;
    private final boolean[] isDecoded;
    private int batchCount;

    SplitReader(
            FileSplit split,
            ParquetFile file,
            Class<?> type,
            boolean allowsMissingColumns,
            List<ValueFilter> filters) {
        this.split = split;
        this.file = file;
        components = type.getRecordComponents();
        readers = new NestedReader[components.length];
        vectors = new Vector[components.length];
        isDecoded = new boolean[components.length];
        filters.forEach(
                filter ->
                        selectors.add(
                                new RowSelector(
                                        filter, components[filter.componentIndex()].getType())));
        ColumnBinder binder = new ColumnBinder(allowsMissingColumns);
        for (int index = 0; index < components.length; index++) {
            RecordComponent component = components[index];
            readers[index] =
                    ColumnBinder.findColumn(component, file.getColumns())
                            .map(column -> binder.bindColumn(component, column))
                            .orElseGet(NestedReader.Absent::new);
            vectors[index] =
                    switch (readers[index]) {
                        case NestedReader.Leaf leaf -> leaf.chunk.values;
                        case NestedReader.Absent _ -> createConstantVector(component, binder);
                        default -> new Vector();
                    };
        }
    }

    private Vector createConstantVector(RecordComponent component, ColumnBinder binder) {
        Map<String, Optional<String>> texts = PartitionValues.parseUri(split.getFileUri());
        Optional<String> key = ColumnNames.findName(component, List.copyOf(texts.keySet()));
        if (key.isEmpty()) {
            binder.checkMissingColumn(component, file.getColumns());
        }
        Object value =
                key.flatMap(name -> texts.getOrDefault(name, Optional.empty()))
                        .map(
                                text ->
                                        PartitionValues.parseValue(
                                                key.orElseThrow(),
                                                text,
                                                component,
                                                file.getWriter()))
                        .orElse(null);
        Vector vector = new Vector();
        Arrays.fill(vector.objects, value);
        Arrays.fill(vector.isNull, value == null);
        vector.hasNulls = value == null;
        return vector;
    }

    void readBatches(BatchConsumer consumer) {
        int[] rows = new int[Vector.CAPACITY];
        for (RowGroup group : file.getRowGroups()) {
            if (group.getNum_rows() == 0 || !isInSplit(group) || !mayMatchFilters(group)) {
                continue;
            }
            openRowGroup(group);
            for (long remaining = group.getNum_rows(); remaining > 0; remaining -= rows.length) {
                int count = readBatch((int) Math.min(remaining, rows.length), rows);
                checkPrimitives(rows, count);
                consumer.acceptBatch(vectors, rows, count);
            }
        }
    }

    private boolean isInSplit(RowGroup group) {
        long byteCount = 0;
        for (int index = 0; index < group.getColumnsSize(); index++) {
            byteCount += ParquetFile.getChunk(group, index).getTotal_compressed_size();
        }
        long middle = ParquetFile.getStartOffset(ParquetFile.getChunk(group, 0)) + byteCount / 2;
        // Even with a damaged footer, exactly one split reads the row group.
        middle = Math.clamp(middle, 0, split.getStoredFile().length() - 1);
        return middle >= split.getStartOffset() && middle < split.getEndOffset();
    }

    private boolean mayMatchFilters(RowGroup group) {
        for (RowSelector selector : selectors) {
            ValueFilter filter = selector.filter;
            int index = filter.componentIndex();
            boolean mayMatch =
                    readers[index] instanceof NestedReader.Leaf leaf
                            ? file.findBounds(group, leaf.chunk.column)
                                    .map(
                                            bounds ->
                                                    overlapsBounds(
                                                            filter, bounds, leaf.chunk.converter))
                                    .orElse(true)
                            : selector.selectRows(vectors[index], new int[1], 1) > 0;
            if (!mayMatch) {
                return false;
            }
        }
        return true;
    }

    private static boolean overlapsBounds(
            ValueFilter filter, ParquetFile.Bounds bounds, ValueConverter converter) {
        try {
            Object min = converter.decodeBound(bounds.min());
            Object max = converter.decodeBound(bounds.max());
            // For an ordered categorical, fastparquet stores the bounds in the categories' order.
            return ValueFilter.compareValues(min, max) > 0 || filter.overlapsRange(min, max);
        } catch (MalformedRecordException | ArithmeticException | NumberFormatException _) {
            // A bound need not be a value: writers truncate long ones.
            return true;
        }
    }

    private void openRowGroup(RowGroup group) {
        for (NestedReader reader : readers) {
            for (NestedReader.Leaf leaf : reader.leaves) {
                ParquetColumn column = leaf.chunk.column;
                ColumnMetaData chunk = ParquetFile.getChunk(group, column.chunkIndex());
                if (column.repetitionLevel() == 0 && chunk.getNum_values() != group.getNum_rows()) {
                    throw new MalformedRecordException(
                            "column \"%s\" has %d values in a row group of %d rows"
                                    .formatted(
                                            column.name(),
                                            chunk.getNum_values(),
                                            group.getNum_rows()));
                }
                leaf.chunk.openChunk(
                        chunk,
                        buffer ->
                                ParquetFile.readRange(
                                        split,
                                        ParquetFile.getStartOffset(chunk),
                                        chunk.getTotal_compressed_size(),
                                        buffer));
            }
        }
    }

    /** Each column is decoded only for the rows that the filters before it have selected. */
    private int readBatch(int rowCount, int[] rows) {
        ChunkReader.selectAllRows(rows);
        Arrays.fill(isDecoded, false);
        int count = rowCount;
        for (RowSelector selector : selectors) {
            int index = selector.filter.componentIndex();
            readVector(index, rowCount, rows, count);
            count = selector.selectRows(vectors[index], rows, count);
        }
        for (int index = 0; index < readers.length; index++) {
            readVector(index, rowCount, rows, count);
        }
        if (batchCount++ % BATCHES_PER_REORDERING == 0) {
            selectors.sort(Comparator.comparingDouble(RowSelector::getKeptShare));
        }
        return count;
    }

    private void readVector(int index, int rowCount, int[] rows, int selectedCount) {
        if (isDecoded[index]) {
            return;
        }
        isDecoded[index] = true;
        NestedReader reader = readers[index];
        if (reader instanceof NestedReader.Leaf leaf) {
            leaf.chunk.readEntries(rowCount, rows, selectedCount);
        } else if (!reader.leaves.isEmpty()) {
            for (int row = 0; row < rowCount; row++) {
                vectors[index].objects[row] = reader.readValue();
            }
        }
    }

    private void checkPrimitives(int[] rows, int count) {
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            for (int row = 0; type.isPrimitive() && vectors[index].hasNulls && row < count; row++) {
                if (vectors[index].isNull[rows[row]]) {
                    throw NestedReader.createNullException(
                            ColumnNames.getName(components[index]), type);
                }
            }
        }
    }
}
