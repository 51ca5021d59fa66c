package io.spotline.format.column;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Restores the rows of blocks from a {@link ColumnEncoder}, which can have different schemas. */
public final class ColumnDecoder {
    // A task alternates between the blocks of a few inputs.
    private static final int MAX_CACHED_SCHEMA_COUNT = 4;

    private final BlockContext context = new BlockContext();
    private final List<CachedSchema> cachedSchemas = new ArrayList<>();
    private int[] positions = new int[0];

    private record CachedSchema(byte[] storedSchema, Schema schema, Column root) {}

    /**
     * Decodes the start of {@code source}, which is padded. It changes only {@code rawLength} bytes
     * of {@code target}, but needs 8 more, which no other thread may write meanwhile.
     *
     * @return the schema of the rows
     * @throws RuntimeException if no encoder has written {@code source}
     */
    public Schema decodeRows(byte[] source, byte[] target, int offset, int rawLength) {
        MalformedBlockException.check(
                rawLength <= ColumnEncoder.MAX_BLOCK_BYTES, "the block is too long");
        context.buffer.bytes = source;
        context.buffer.position = 0;
        context.rows = target;
        context.unclaimedBytes = rawLength;
        context.columns.clear();
        try {
            CachedSchema cached = readSchema();
            Column root = cached.root();
            int rowCount = context.buffer.readCount(rawLength);
            root.readColumn(rowCount);
            positions = BlockContext.ensureLength(positions, rowCount);
            Arrays.fill(positions, 0, rowCount, 0);
            int end = locateRows(offset, root.addSizes(positions, rowCount), rowCount);
            MalformedBlockException.check(
                    end - offset == rawLength, "the rows have another length than the block");
            root.joinRows(positions, 0, rowCount);
            return cached.schema();
        } finally {
            // A decoder outlives the task whose buffer this is.
            context.rows = source;
        }
    }

    /** Replaces the size of each row with its start, and returns the end of the last. */
    private int locateRows(int offset, int commonSize, int rowCount) {
        int[] starts = positions;
        int position = offset;
        for (int index = 0; index < rowCount; index++) {
            int size = starts[index] + commonSize;
            starts[index] = position;
            position += size;
        }
        return position;
    }

    private CachedSchema readSchema() {
        ColumnBuffer input = context.buffer;
        int length = input.readCount(SchemaCodec.MAX_BYTES);
        int start = input.position;
        input.position += length;
        for (int index = 0; index < cachedSchemas.size(); index++) {
            byte[] stored = cachedSchemas.get(index).storedSchema();
            if (Arrays.equals(stored, 0, stored.length, input.bytes, start, start + length)) {
                return cachedSchemas.get(index);
            }
        }
        byte[] stored = Arrays.copyOfRange(input.bytes, start, start + length);
        Schema schema = SchemaCodec.decodeSchema(stored);
        Column root = Column.createColumn(schema, context);
        if (cachedSchemas.size() == MAX_CACHED_SCHEMA_COUNT) {
            cachedSchemas.removeLast();
        }
        cachedSchemas.addFirst(new CachedSchema(stored, schema, root));
        return cachedSchemas.getFirst();
    }
}
