package io.spotline.format.column;

import java.util.Arrays;

/**
 * Encodes consecutive blocks of rows with one schema. Each column keeps the encoding that won the
 * last probe.
 *
 * <pre>
 * the length of the schema; the schema; the number of rows; the columns
 * </pre>
 */
public final class ColumnEncoder {
    /** The limit on the raw size of a block, which bounds the memory of encoders and decoders. */
    public static final int MAX_BLOCK_BYTES = 256 << 10;

    private final BlockContext context = new BlockContext();
    private final byte[] storedSchema;
    private final Column root;
    // The start of each row, and the end of the last.
    private int[] starts = new int[256];
    private int[] positions = new int[0];

    public ColumnEncoder(Schema schema, boolean allowsZstd) {
        storedSchema = SchemaCodec.encodeSchema(schema);
        root = Column.createColumn(schema, context);
        context.allowsZstd = allowsZstd;
    }

    /**
     * Chooses the encodings on a sample of the rows, which it also encodes.
     *
     * @return the length of the sample, or 0 if {@link #encodeRows} would fail for it
     */
    public int probeRows(byte[] rows, int offset, int length, int minSampleBytes) {
        context.isProbe = true;
        return tryEncode(rows, offset, length, Math.min(length, minSampleBytes));
    }

    /**
     * Encodes whole rows from a padded array. Returns false if they do not match the schema, or if
     * they or the schema are too long.
     */
    public boolean encodeRows(byte[] rows, int offset, int length) {
        context.isProbe = false;
        return tryEncode(rows, offset, length, length) > 0;
    }

    /** Returns the array that starts with the last result. */
    public byte[] getEncodedBytes() {
        return context.buffer.bytes;
    }

    public int getEncodedLength() {
        return context.buffer.position;
    }

    /** Returns the time that compressing columns of the last result took, expressed in bytes. */
    public int getTimeCost() {
        return context.buffer.timeCost;
    }

    /** Encodes the rows that start within {@code minBytes}, and returns their length or 0. */
    private int tryEncode(byte[] rows, int offset, int length, int minBytes) {
        if (length > MAX_BLOCK_BYTES || storedSchema.length > SchemaCodec.MAX_BYTES) {
            return 0;
        }
        context.rows = rows;
        int rowCount;
        try {
            rowCount = findRows(rows, offset, offset + minBytes, offset + length);
            context.unclaimedBytes = starts[rowCount] - offset;
            positions = BlockContext.ensureLength(positions, rowCount);
            System.arraycopy(starts, 0, positions, 0, rowCount);
            Column.checkEnds(
                    positions, root.splitRows(positions, 0, rowCount), starts, 1, rowCount);
        } catch (MalformedBlockException | IndexOutOfBoundsException _) {
            return 0;
        }
        ColumnBuffer output = context.buffer;
        output.position = 0;
        output.timeCost = 0;
        context.columns.clear();
        output.writeUnsigned(storedSchema.length);
        output.writeBytes(storedSchema, storedSchema.length);
        output.writeUnsigned(rowCount);
        root.writeColumn();
        return starts[rowCount] - offset;
    }

    private int findRows(byte[] rows, int offset, int minEnd, int maxEnd) {
        int rowCount = 0;
        int position = offset;
        while (position < minEnd) {
            if (rowCount + 2 > starts.length) {
                starts = Arrays.copyOf(starts, 2 * starts.length);
            }
            starts[rowCount++] = position;
            int end = root.skipValue(rows, position);
            MalformedBlockException.check(
                    end > position && end <= maxEnd, "a row is outside the block");
            position = end;
        }
        starts[rowCount] = position;
        return rowCount;
    }
}
