package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the chunks of one primitive column in batches. An entry is a value or a null, with its
 * levels. It fetches no chunk and decompresses no page without a selected entry.
 */
final class ChunkReader {
    private static final int MAX_PAGE_BYTES = 1 << 30;

    private static final int[] ALL_ROWS = IntStream.range(0, Vector.CAPACITY).toArray();

    /** Reads a chunk's stored bytes. */
    @FunctionalInterface
    interface ChunkLoader {
        /** The result may be {@code buffer}, and has padding. */
        byte[] loadChunk(byte[] buffer) throws IOException;
    }

    final ParquetColumn column;
    final ValueConverter converter;
    final Vector values;
    final int[] definitionLevels = new int[Vector.CAPACITY];
    final int[] repetitionLevels = new int[Vector.CAPACITY];
    private final PageValues pageValues;
    // For a page with nulls: the selected rows that have a value, and its index among the values.
    private final int[] presentRows = new int[Vector.CAPACITY];
    private final int[] positions = new int[Vector.CAPACITY];
    private final int[] positionsByRow = new int[Vector.CAPACITY];
    private ColumnMetaData metadata = new ColumnMetaData();
    private @Nullable ChunkLoader pendingLoader;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private ByteBuffer page = ByteBuffer.allocate(0);
    private long remainingEntryCount;
    private long pendingSkipCount;
    private int remainingPageEntryCount;
    private @Nullable Vector dictionary;
    private @Nullable HybridDecoder definitionDecoder;
    private @Nullable HybridDecoder repetitionDecoder;

    ChunkReader(ParquetColumn column, ValueConverter converter) {
        this.column = column;
        this.converter = converter;
        values = new Vector(converter, Vector.CAPACITY);
        pageValues = new PageValues(column, converter);
    }

    /** Sets {@code rows} to 0, 1, 2 and so on. */
    static void selectAllRows(int[] rows) {
        System.arraycopy(ALL_ROWS, 0, rows, 0, rows.length);
    }

    void openChunk(ColumnMetaData chunkMetadata, ChunkLoader loader) {
        metadata = chunkMetadata;
        pendingLoader = loader;
        remainingEntryCount = metadata.getNum_values();
        pendingSkipCount = 0;
        remainingPageEntryCount = 0;
        dictionary = null;
        values.dictionary = null;
    }

    long getRemainingEntryCount() {
        return remainingEntryCount;
    }

    /** Reads {@code count} entries, at most {@link Vector#CAPACITY}. */
    void readEntries(int count) {
        readEntries(count, ALL_ROWS, count);
    }

    /** Of {@code count} entries, decodes those in the first {@code selectedCount} {@code rows}. */
    void readEntries(int count, int[] rows, int selectedCount) {
        remainingEntryCount -= count;
        if (selectedCount == 0) {
            pendingSkipCount += count;
            return;
        }
        if (pendingLoader != null) {
            loadChunk(pendingLoader);
        }
        try {
            while (pendingSkipCount > 0) {
                if (remainingPageEntryCount == 0) {
                    readPage();
                } else {
                    int skipCount =
                            (int)
                                    Math.min(
                                            pendingSkipCount,
                                            Math.min(remainingPageEntryCount, Vector.CAPACITY));
                    readPageEntries(0, skipCount, rows, 0, 0);
                    pendingSkipCount -= skipCount;
                }
            }
            values.hasNulls = false;
            for (int row = 0, index = 0; row < count; ) {
                if (remainingPageEntryCount == 0) {
                    readPage();
                } else {
                    int endRow = row + Math.min(count - row, remainingPageEntryCount);
                    int endIndex =
                            endRow == count
                                    ? selectedCount
                                    : findIndex(rows, selectedCount, endRow);
                    readPageEntries(row, endRow, rows, index, endIndex);
                    row = endRow;
                    index = endIndex;
                }
            }
        } catch (MalformedRecordException | ArithmeticException cause) {
            throw new MalformedRecordException(
                    "column \"%s\": %s".formatted(column.name(), cause.getMessage()));
        } catch (IOException | RuntimeException cause) {
            throw new MalformedRecordException(
                    "column \"%s\" is damaged: %s".formatted(column.name(), cause));
        }
    }

    private void loadChunk(ChunkLoader loader) {
        pendingLoader = null;
        try {
            chunk =
                    ByteBuffer.wrap(
                            loader.loadChunk(chunk.array()),
                            0,
                            (int) metadata.getTotal_compressed_size());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns how many of the first {@code count} {@code rows} precede {@code row}. */
    private static int findIndex(int[] rows, int count, int row) {
        int index = Arrays.binarySearch(rows, 0, count, row);
        return index < 0 ? ~index : index;
    }

    /**
     * Reads from {@code startRow} to {@code endRow}, whose selected rows are in a range of {@code
     * rows}.
     */
    private void readPageEntries(
            int startRow, int endRow, int[] rows, int startIndex, int endIndex) {
        int count = endRow - startRow;
        remainingPageEntryCount -= count;
        if (repetitionDecoder != null) {
            repetitionDecoder.readValues(repetitionLevels, startRow, count);
        }
        boolean mayHaveNulls = false;
        if (definitionDecoder != null) {
            mayHaveNulls = !definitionDecoder.hasRun(column.definitionLevel(), count);
            definitionDecoder.readValues(definitionLevels, startRow, count);
        }
        pageValues.decodeValues(
                mayHaveNulls
                        ? selectPresentRows(startRow, endRow, rows, startIndex, endIndex)
                        : new PageValues.Selection(
                                count, rows, startRow, rows, startIndex, endIndex),
                dictionary,
                values);
    }

    /** Also marks the selected rows that are null. */
    private PageValues.Selection selectPresentRows(
            int startRow, int endRow, int[] rows, int startIndex, int endIndex) {
        int maxLevel = column.definitionLevel();
        int valueCount = 0;
        for (int row = startRow; row < endRow; row++) {
            positionsByRow[row] = valueCount;
            valueCount += ~(definitionLevels[row] - maxLevel) >>> 31;
        }
        if (!values.hasNulls) {
            values.hasNulls = true;
            Arrays.fill(values.isNull, false);
        }
        int presentCount = 0;
        for (int index = startIndex; index < endIndex; index++) {
            int row = rows[index];
            values.isNull[row] = definitionLevels[row] < maxLevel;
            presentRows[presentCount] = row;
            positions[presentCount] = positionsByRow[row];
            presentCount += ~(definitionLevels[row] - maxLevel) >>> 31;
        }
        return new PageValues.Selection(valueCount, positions, 0, presentRows, 0, presentCount);
    }

    /** Opens the next page, unless all of its entries are skipped. */
    private void readPage() throws IOException {
        var input = new ByteArrayInputStream(chunk.array(), chunk.position(), chunk.remaining());
        PageHeader header = Util.readPageHeader(input);
        int offset = chunk.limit() - input.available();
        ByteBuffer stored =
                ByteBuffer.wrap(chunk.array(), offset, header.getCompressed_page_size());
        chunk.position(stored.limit());
        int entryCount =
                switch (requireNonNull(header.getType())) {
                    case DATA_PAGE -> requireNonNull(header.getData_page_header()).getNum_values();
                    case DATA_PAGE_V2 ->
                            requireNonNull(header.getData_page_header_v2()).getNum_values();
                    case DICTIONARY_PAGE, INDEX_PAGE -> 0;
                };
        if (entryCount < 0) {
            throw new MalformedRecordException("a page has " + entryCount + " values");
        }
        checkPage(header, stored);
        if (entryCount <= pendingSkipCount && header.getType() != PageType.DICTIONARY_PAGE) {
            pendingSkipCount -= entryCount;
            return;
        }
        int length = header.getUncompressed_page_size();
        if (page.capacity() < length + PageDecompressor.PADDING_BYTES) {
            page =
                    ByteBuffer.allocate(length + length / 8 + PageDecompressor.PADDING_BYTES)
                            .order(LITTLE_ENDIAN);
        }
        page.clear().limit(length);
        remainingPageEntryCount = entryCount;
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            readDictionary(
                    requireNonNull(header.getDictionary_page_header()).getNum_values(), stored);
        } else if (header.getType() == PageType.DATA_PAGE) {
            openFirstVersion(requireNonNull(header.getData_page_header()), stored);
        } else {
            openSecondVersion(requireNonNull(header.getData_page_header_v2()), stored);
        }
    }

    private static void checkPage(PageHeader header, ByteBuffer stored) {
        if (header.isSetCrc()) {
            CRC32 checksum = new CRC32();
            checksum.update(stored.duplicate());
            if ((int) checksum.getValue() != header.getCrc()) {
                throw new MalformedRecordException("a page has an incorrect checksum");
            }
        }
        if (header.getUncompressed_page_size() > MAX_PAGE_BYTES) {
            throw new MalformedRecordException(
                    "a page has %d bytes, but the limit is %d"
                            .formatted(header.getUncompressed_page_size(), MAX_PAGE_BYTES));
        }
    }

    private void readDictionary(int count, ByteBuffer stored) throws IOException {
        PageDecompressor.decompressPage(getCodec(), stored, page.duplicate());
        dictionary = pageValues.decodeDictionary(page, count);
        values.dictionary = values.hasObjects ? dictionary : null;
    }

    private CompressionCodec getCodec() {
        return requireNonNull(metadata.getCodec());
    }

    private void openFirstVersion(DataPageHeader header, ByteBuffer stored) throws IOException {
        PageDecompressor.decompressPage(getCodec(), stored, page.duplicate());
        repetitionDecoder =
                openPrefixedLevels(column.repetitionLevel(), header.getRepetition_level_encoding());
        definitionDecoder =
                openPrefixedLevels(column.definitionLevel(), header.getDefinition_level_encoding());
        pageValues.openPage(page, requireNonNull(header.getEncoding()), header.getNum_values());
    }

    private void openSecondVersion(DataPageHeaderV2 header, ByteBuffer stored) throws IOException {
        int repetitionBytes = header.getRepetition_levels_byte_length();
        int definitionBytes = header.getDefinition_levels_byte_length();
        stored.get(page.array(), 0, repetitionBytes + definitionBytes);
        repetitionDecoder = openLevels(column.repetitionLevel(), repetitionBytes);
        definitionDecoder = openLevels(column.definitionLevel(), definitionBytes);
        PageDecompressor.decompressPage(
                header.isIs_compressed() ? getCodec() : CompressionCodec.UNCOMPRESSED,
                stored,
                page.duplicate());
        pageValues.openPage(page, requireNonNull(header.getEncoding()), header.getNum_values());
    }

    private @Nullable HybridDecoder openPrefixedLevels(int maxLevel, @Nullable Encoding encoding) {
        if (maxLevel > 0 && encoding != Encoding.RLE) {
            throw new MalformedRecordException("levels in " + encoding + " are unsupported");
        }
        return maxLevel == 0 ? null : openLevels(maxLevel, page.getInt());
    }

    private @Nullable HybridDecoder openLevels(int maxLevel, int byteCount) {
        int offset = page.position();
        page.position(offset + byteCount);
        int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
        return maxLevel == 0
                ? null
                : new HybridDecoder(page.array(), offset, offset + byteCount, bitWidth);
    }
}
