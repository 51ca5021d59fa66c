package io.spotline.format.parquet;

import io.spotline.api.FileEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Writes records as row groups, whose boundaries depend only on the records. */
final class RowGroupWriter {
    private static final long MAX_VALUE_BYTES = 32 << 20;
    // A column of distinct values is hashed until its dictionary has this size.
    private static final int MAX_DICTIONARY_BYTES = 128 << 10;

    /** The columns of the open row group. */
    private record Columns(
            ColumnWriteStore store, List<ColumnChunkBuffer> chunks, RecordShredder shredder) {}

    private final Field root;
    private final MessageType schema;
    private final FileEncoder.SectionOutput output;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private @Nullable Columns columns;
    private long rowCount;

    RowGroupWriter(Field root, FileEncoder.SectionOutput output) {
        this.root = root;
        this.output = output;
        schema = ParquetSchemas.createMessageType(root);
    }

    void writeRecord(Object record) throws IOException {
        if (columns == null) {
            columns = createColumns();
        }
        columns.shredder().writeRecord(record);
        columns.store().endRecord();
        rowCount++;
        if (columns.shredder().getValueBytes() >= MAX_VALUE_BYTES) {
            writeRowGroup(columns);
        }
    }

    /** Writes the last row group, and returns the summary for {@link Footers#encodeFooter}. */
    byte[] finishRowGroups() throws IOException {
        if (columns != null) {
            writeRowGroup(columns);
        }
        return Footers.encodeSummary(rowGroups);
    }

    private Columns createColumns() {
        Map<ColumnDescriptor, ColumnChunkBuffer> chunksByColumn = new LinkedHashMap<>();
        schema.getColumns()
                .forEach(column -> chunksByColumn.put(column, new ColumnChunkBuffer(column)));
        ColumnWriteStore store =
                ParquetProperties.builder()
                        // The default factory is one mutable object for the whole process.
                        .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
                        .withDictionaryPageSize(MAX_DICTIONARY_BYTES)
                        .withSizeStatisticsEnabled(false)
                        .build()
                        .newColumnWriteStore(
                                schema,
                                column -> Objects.requireNonNull(chunksByColumn.get(column)));
        return new Columns(
                store,
                List.copyOf(chunksByColumn.values()),
                new RecordShredder(
                        root, schema.getColumns().stream().map(store::getColumnWriter).toList()));
    }

    private void writeRowGroup(Columns group) throws IOException {
        group.store().close();
        long offset = output.getPosition();
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnChunkBuffer chunk : group.chunks()) {
            chunks.add(chunk.writeChunk(output, group.shredder().hasNan(chunks.size())));
        }
        long uncompressedBytes =
                chunks.stream()
                        .mapToLong(
                                chunk ->
                                        Objects.requireNonNull(chunk.getMeta_data())
                                                .getTotal_uncompressed_size())
                        .sum();
        rowGroups.add(
                new RowGroup(chunks, uncompressedBytes, rowCount)
                        .setFile_offset(offset)
                        .setTotal_compressed_size(output.getPosition() - offset));
        columns = null;
        rowCount = 0;
    }
}
