package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.parquet.read.ParquetColumn.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** The footer of one file. */
public final class ParquetFile {
    private static final int TRAILER_BYTES = 8;
    private static final int MAGIC_BYTES = 4;
    private static final int TAIL_BYTES = 64 << 10;
    private static final int MAX_RANGE_BYTES = 1 << 30;

    /**
     * What the footer says about a top-level column, for estimates.
     *
     * @param distinctCount the highest count of a row group, if all have one
     * @param hasAllBounds whether {@code min} and {@code max} cover every row group with a value
     * @param min absent unless the column is stored as signed integers
     */
    public record ColumnSummary(
            long uncompressedBytes,
            boolean mayHaveNulls,
            OptionalLong distinctCount,
            boolean hasAllBounds,
            OptionalLong min,
            OptionalLong max) {}

    /** The plain encodings of a chunk's least and greatest value. */
    record Bounds(byte[] min, byte[] max) {}

    private final FileMetaData footer;
    private final ParquetColumn root;

    private ParquetFile(FileMetaData footer) {
        this.footer = footer;
        this.root = SchemaParser.parseSchema(Objects.requireNonNull(footer.getSchema()));
    }

    /** Throws {@link MalformedRecordException} unless {@code file} ends with a valid footer. */
    public static ParquetFile readFooter(FileSplit file) throws IOException {
        long length = file.getStoredFile().length();
        long tailLength = Math.min(length, TAIL_BYTES);
        byte[] tail = readRange(file, length - tailLength, tailLength);
        String magic =
                length < TRAILER_BYTES + MAGIC_BYTES
                        ? ""
                        : new String(tail, tail.length - MAGIC_BYTES, MAGIC_BYTES, US_ASCII);
        if (!magic.equals("PAR1")) {
            throw new MalformedRecordException(
                    magic.equals("PARE")
                            ? "the Parquet file is encrypted, which is unsupported"
                            : "the file does not end with PAR1, so it is truncated or not Parquet");
        }
        int footerLength =
                ByteBuffer.wrap(tail).order(LITTLE_ENDIAN).getInt(tail.length - TRAILER_BYTES);
        int tailOffset = tail.length - TRAILER_BYTES - footerLength;
        InputStream content =
                footerLength >= 0 && tailOffset >= 0
                        ? new ByteArrayInputStream(tail, tailOffset, footerLength)
                        : new ByteArrayInputStream(
                                readRange(
                                        file, length - TRAILER_BYTES - footerLength, footerLength));
        try {
            return new ParquetFile(Util.readFileMetaData(content));
        } catch (IOException | RuntimeException cause) {
            throw new MalformedRecordException("the Parquet footer is damaged: " + cause);
        }
    }

    private static byte[] readRange(FileSplit file, long offset, long length) throws IOException {
        return Arrays.copyOf(readRange(file, offset, length, new byte[0]), (int) length);
    }

    /** Returns {@code buffer} or a longer array, with the bytes and then padding. */
    static byte[] readRange(FileSplit file, long offset, long length, byte[] buffer)
            throws IOException {
        if (offset < 0 || length < 0 || length > file.getStoredFile().length() - offset) {
            throw new MalformedRecordException(
                    "the Parquet footer is damaged: %d bytes at offset %d are outside the file"
                            .formatted(length, offset));
        }
        if (length > MAX_RANGE_BYTES) {
            throw new MalformedRecordException(
                    "a column chunk has %d bytes, but the limit is %d; write smaller row groups"
                            .formatted(length, MAX_RANGE_BYTES));
        }
        // The next chunk of a column is often slightly longer.
        int spareBytes = buffer.length / 8;
        int paddedLength = (int) length + PageDecompressor.PADDING_BYTES;
        byte[] bytes = buffer.length >= paddedLength ? buffer : new byte[paddedLength + spareBytes];
        try (InputStream input = file.openPinnedRange(file.getStoredFile(), offset, length)) {
            input.readNBytes(bytes, 0, (int) length);
        }
        return bytes;
    }

    /** Returns the top-level columns. */
    public List<ParquetColumn> getColumns() {
        return root.children();
    }

    /** Throws {@link MalformedRecordException} if the footer has a damaged schema of Arrow. */
    public DurationUnits parseDurationUnits() {
        return DurationUnits.parseMetadata(
                Objects.requireNonNullElse(footer.getKey_value_metadata(), List.of()));
    }

    /** Returns the name and version of the program that wrote the file, or an empty text. */
    String getWriter() {
        return Objects.requireNonNullElse(footer.getCreated_by(), "");
    }

    public long getRowCount() {
        return getRowGroups().stream().mapToLong(RowGroup::getNum_rows).sum();
    }

    List<RowGroup> getRowGroups() {
        return Objects.requireNonNull(footer.getRow_groups());
    }

    static ColumnMetaData getChunk(RowGroup group, int chunkIndex) {
        List<ColumnChunk> chunks = Objects.requireNonNull(group.getColumns());
        ColumnChunk chunk = chunkIndex < chunks.size() ? chunks.get(chunkIndex) : new ColumnChunk();
        ColumnMetaData metadata = chunk.getMeta_data();
        if (metadata == null || chunk.isSetCrypto_metadata() || chunk.isSetFile_path()) {
            throw new MalformedRecordException(
                    "column %d is encrypted, absent or in another file".formatted(chunkIndex + 1));
        }
        return metadata;
    }

    /** Some writers store 0 as the offset of an absent dictionary. */
    static long getStartOffset(ColumnMetaData chunk) {
        long dictionaryOffset = chunk.getDictionary_page_offset();
        return dictionaryOffset > 0 && dictionaryOffset < chunk.getData_page_offset()
                ? dictionaryOffset
                : chunk.getData_page_offset();
    }

    /**
     * Returns only reliable bounds. Those of floating-point numbers ignore NaN, INT96 has no
     * defined order, and the deprecated fields compare everything as signed.
     */
    synchronized Optional<Bounds> findBounds(RowGroup group, ParquetColumn column) {
        // Tasks share the footer, and the getters of its bounds replace their fields.
        if (column.chunkIndex() < 0
                || column.kind() == Kind.FLOAT
                || column.kind() == Kind.DOUBLE
                || column.getElement().getType() == Type.INT96) {
            return Optional.empty();
        }
        Statistics statistics = getChunk(group, column.chunkIndex()).getStatistics();
        if (statistics == null) {
            return Optional.empty();
        }
        if (statistics.isSetMin_value()
                && statistics.isSetMax_value()
                && (footer.isSetColumn_orders() || isSignedInteger(column))) {
            return Optional.of(new Bounds(statistics.getMin_value(), statistics.getMax_value()));
        }
        return statistics.isSetMin() && statistics.isSetMax() && isSignedInteger(column)
                ? Optional.of(new Bounds(statistics.getMin(), statistics.getMax()))
                : Optional.empty();
    }

    private static boolean isSignedInteger(ParquetColumn column) {
        Type type = column.getElement().getType();
        return (type == Type.INT32 || type == Type.INT64)
                && !SchemaParser.isUnsigned(column.getElement());
    }

    public ColumnSummary summarizeColumn(ParquetColumn column) {
        if (column.chunkIndex() < 0) {
            long byteCount =
                    column.children().stream()
                            .mapToLong(child -> summarizeColumn(child).uncompressedBytes())
                            .sum();
            OptionalLong absent = OptionalLong.empty();
            return new ColumnSummary(byteCount, true, absent, false, absent, absent);
        }
        long byteCount = 0;
        long distinctCount = 0;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        boolean mayHaveNulls = false;
        boolean hasDistinctCount = true;
        boolean hasAllBounds = true;
        for (RowGroup group : getRowGroups()) {
            ColumnMetaData chunk = getChunk(group, column.chunkIndex());
            Statistics statistics =
                    Objects.requireNonNullElseGet(chunk.getStatistics(), Statistics::new);
            byteCount += chunk.getTotal_uncompressed_size();
            mayHaveNulls |= !statistics.isSetNull_count() || statistics.getNull_count() != 0;
            hasDistinctCount &= statistics.isSetDistinct_count();
            distinctCount = Math.max(distinctCount, statistics.getDistinct_count());
            Bounds bounds = isSignedInteger(column) ? findBounds(group, column).orElse(null) : null;
            hasAllBounds &= bounds != null || statistics.getNull_count() == group.getNum_rows();
            if (bounds != null) {
                min = Math.min(min, decodeInteger(bounds.min()));
                max = Math.max(max, decodeInteger(bounds.max()));
            }
        }
        return new ColumnSummary(
                byteCount,
                mayHaveNulls && column.definitionLevel() > 0,
                hasDistinctCount ? OptionalLong.of(distinctCount) : OptionalLong.empty(),
                hasAllBounds,
                min <= max ? OptionalLong.of(min) : OptionalLong.empty(),
                min <= max ? OptionalLong.of(max) : OptionalLong.empty());
    }

    static long decodeInteger(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        return switch (bytes.length) {
            case 1 -> buffer.get();
            case Integer.BYTES -> buffer.getInt();
            case Long.BYTES -> buffer.getLong();
            default ->
                    throw new MalformedRecordException(
                            "the Parquet footer is damaged: a bound has %d bytes"
                                    .formatted(bytes.length));
        };
    }
}
