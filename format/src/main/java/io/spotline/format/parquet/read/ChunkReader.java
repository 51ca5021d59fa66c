package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the chunks of one primitive column in batches. An entry is a value or a null, with its
 * levels. The plain and dictionary encodings are decoded here, and the others by parquet-column.
 */
final class ChunkReader {
    private static final int MAX_PAGE_BYTES = 1 << 30;

    final ParquetColumn column;
    final ValueConverter converter;
    final Vector values;
    final int[] definitionLevels = new int[Vector.CAPACITY];
    final int[] repetitionLevels = new int[Vector.CAPACITY];

    private final Type storedType;
    private final int[] dictionaryIndexes = new int[Vector.CAPACITY];
    private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private ByteBuffer page = ByteBuffer.allocate(0);
    private long remainingEntryCount;
    private int remainingPageEntryCount;
    private @Nullable Vector dictionary;
    private @Nullable HybridDecoder definitionDecoder;
    private @Nullable HybridDecoder repetitionDecoder;
    private @Nullable HybridDecoder indexDecoder;
    private @Nullable ValuesReader libraryReader;

    ChunkReader(ParquetColumn column, ValueConverter converter) {
        this.column = column;
        this.converter = converter;
        storedType = requireNonNull(column.getElement().getType());
        values = new Vector(converter, Vector.CAPACITY);
    }

    void openChunk(ColumnMetaData metadata, byte[] content) {
        codec = requireNonNull(metadata.getCodec());
        chunk = ByteBuffer.wrap(content);
        remainingEntryCount = metadata.getNum_values();
        remainingPageEntryCount = 0;
        dictionary = null;
    }

    long getRemainingEntryCount() {
        return remainingEntryCount;
    }

    /** Reads {@code count} entries, at most {@link Vector#CAPACITY}. */
    void readEntries(int count) {
        try {
            values.hasNulls = false;
            for (int index = 0; index < count; ) {
                if (remainingPageEntryCount == 0) {
                    readPage();
                } else {
                    int pageCount = Math.min(count - index, remainingPageEntryCount);
                    readPageEntries(index, pageCount);
                    remainingPageEntryCount -= pageCount;
                    index += pageCount;
                }
            }
            remainingEntryCount -= count;
        } catch (MalformedRecordException | ArithmeticException cause) {
            throw new MalformedRecordException(
                    "column \"%s\": %s".formatted(column.name(), cause.getMessage()));
        } catch (IOException | RuntimeException cause) {
            throw new MalformedRecordException(
                    "column \"%s\" is damaged: %s".formatted(column.name(), cause));
        }
    }

    private void readPageEntries(int start, int count) {
        int end = start + count;
        int valueCount = count;
        int maxLevel = column.definitionLevel();
        if (repetitionDecoder != null) {
            repetitionDecoder.readValues(repetitionLevels, start, count);
        }
        if (definitionDecoder != null) {
            definitionDecoder.readValues(definitionLevels, start, count);
            for (int index = start; index < end; index++) {
                valueCount -= (definitionLevels[index] - maxLevel) >>> 31;
            }
        }
        readValues(start, valueCount);
        if (valueCount < count && !values.hasNulls) {
            values.hasNulls = true;
            Arrays.fill(values.isNull, false);
        }
        // Moves each value to its entry. Those before the first null are there already.
        for (int index = end - 1, source = start + valueCount - 1; source < index; index--) {
            if (definitionLevels[index] < maxLevel) {
                values.isNull[index] = true;
            } else if (values.hasObjects) {
                values.objects[index] = values.objects[source--];
            } else {
                values.numbers[index] = values.numbers[source--];
            }
        }
    }

    private void readValues(int start, int count) {
        if (indexDecoder == null) {
            decodeValues(values, start, count);
            return;
        }
        Vector entries = requireNonNull(dictionary, "the dictionary page is missing");
        indexDecoder.readValues(dictionaryIndexes, 0, count);
        if (values.hasObjects) {
            for (int index = 0; index < count; index++) {
                values.objects[start + index] = entries.objects[dictionaryIndexes[index]];
            }
        } else {
            for (int index = 0; index < count; index++) {
                values.numbers[start + index] = entries.numbers[dictionaryIndexes[index]];
            }
        }
    }

    private void decodeValues(Vector target, int start, int count) {
        long[] numbers = target.numbers;
        int end = start + count;
        if (libraryReader != null) {
            for (int index = start; index < end; index++) {
                decodeWithLibrary(libraryReader, target, index);
            }
        } else if (storedType == Type.INT64 || storedType == Type.DOUBLE) {
            page.asLongBuffer().get(numbers, start, count);
            page.position(page.position() + count * Long.BYTES);
        } else if (storedType == Type.INT32) {
            for (int index = start; index < end; index++) {
                numbers[index] = page.getInt();
            }
        } else if (storedType == Type.FLOAT) {
            for (int index = start; index < end; index++) {
                numbers[index] = Double.doubleToRawLongBits(page.getFloat());
            }
        } else {
            int fixedLength = storedType == Type.INT96 ? 12 : column.getElement().getType_length();
            for (int index = start; index < end; index++) {
                int length = storedType == Type.BYTE_ARRAY ? page.getInt() : fixedLength;
                int offset = page.position();
                page.position(offset + length);
                decodeBytes(page.array(), offset, length, target, index);
            }
        }
        LongUnaryOperator mapNumber = converter.mapNumber();
        for (int index = start; mapNumber != null && index < end; index++) {
            numbers[index] = mapNumber.applyAsLong(numbers[index]);
        }
    }

    private void decodeWithLibrary(ValuesReader reader, Vector target, int index) {
        long[] numbers = target.numbers;
        switch (storedType) {
            case BOOLEAN -> numbers[index] = reader.readBoolean() ? 1 : 0;
            case INT32 -> numbers[index] = reader.readInteger();
            case INT64 -> numbers[index] = reader.readLong();
            case FLOAT -> numbers[index] = Double.doubleToRawLongBits(reader.readFloat());
            case DOUBLE -> numbers[index] = Double.doubleToRawLongBits(reader.readDouble());
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                byte[] bytes = reader.readBytes().getBytesUnsafe();
                decodeBytes(bytes, 0, bytes.length, target, index);
            }
        }
    }

    private void decodeBytes(byte[] bytes, int offset, int length, Vector target, int index) {
        if (converter.decodeObject() != null) {
            target.objects[index] = converter.decodeObject().decodeValue(bytes, offset, length);
        } else {
            target.numbers[index] =
                    requireNonNull(converter.decodeNumber()).decodeValue(bytes, offset, length);
        }
    }

    private void readPage() throws IOException {
        var input = new ByteArrayInputStream(chunk.array(), chunk.position(), chunk.remaining());
        PageHeader header = Util.readPageHeader(input);
        int offset = chunk.limit() - input.available();
        ByteBuffer stored =
                ByteBuffer.wrap(chunk.array(), offset, header.getCompressed_page_size());
        chunk.position(stored.limit());
        if (header.isSetCrc()) {
            CRC32 checksum = new CRC32();
            checksum.update(stored.duplicate());
            if ((int) checksum.getValue() != header.getCrc()) {
                throw new MalformedRecordException("a page has an incorrect checksum");
            }
        }
        int length = header.getUncompressed_page_size();
        if (length > MAX_PAGE_BYTES) {
            throw new MalformedRecordException(
                    "a page has %d bytes, but the limit is %d".formatted(length, MAX_PAGE_BYTES));
        }
        if (page.capacity() < length + Long.BYTES) {
            page = ByteBuffer.allocate(length + Long.BYTES).order(LITTLE_ENDIAN);
        }
        page.clear().limit(length);
        indexDecoder = null;
        libraryReader = null;
        switch (requireNonNull(header.getType())) {
            case DICTIONARY_PAGE -> {
                PageDecompressor.decompressPage(codec, stored, page.duplicate());
                int count = requireNonNull(header.getDictionary_page_header()).getNum_values();
                dictionary = new Vector(converter, Math.min(count, length));
                decodeValues(dictionary, 0, count);
            }
            case DATA_PAGE ->
                    openFirstVersion(requireNonNull(header.getData_page_header()), stored);
            case DATA_PAGE_V2 ->
                    openSecondVersion(requireNonNull(header.getData_page_header_v2()), stored);
            case INDEX_PAGE -> {}
        }
    }

    private void openFirstVersion(DataPageHeader header, ByteBuffer stored) throws IOException {
        PageDecompressor.decompressPage(codec, stored, page.duplicate());
        repetitionDecoder =
                openPrefixedLevels(column.repetitionLevel(), header.getRepetition_level_encoding());
        definitionDecoder =
                openPrefixedLevels(column.definitionLevel(), header.getDefinition_level_encoding());
        openValues(requireNonNull(header.getEncoding()), header.getNum_values());
    }

    private void openSecondVersion(DataPageHeaderV2 header, ByteBuffer stored) throws IOException {
        int repetitionBytes = header.getRepetition_levels_byte_length();
        int definitionBytes = header.getDefinition_levels_byte_length();
        stored.get(page.array(), 0, repetitionBytes + definitionBytes);
        repetitionDecoder = openLevels(column.repetitionLevel(), repetitionBytes);
        definitionDecoder = openLevels(column.definitionLevel(), definitionBytes);
        PageDecompressor.decompressPage(
                header.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED,
                stored,
                page.duplicate());
        openValues(requireNonNull(header.getEncoding()), header.getNum_values());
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

    private void openValues(Encoding encoding, int entryCount) throws IOException {
        if (entryCount < 0) {
            throw new MalformedRecordException("a page has " + entryCount + " values");
        }
        remainingPageEntryCount = entryCount;
        if (!page.hasRemaining()) {
            return;
        }
        if (encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY) {
            int bitWidth = page.get();
            indexDecoder = new HybridDecoder(page.array(), page.position(), page.limit(), bitWidth);
        } else if (encoding != Encoding.PLAIN || storedType == Type.BOOLEAN) {
            PrimitiveTypeName typeName =
                    storedType == Type.BYTE_ARRAY
                            ? PrimitiveTypeName.BINARY
                            : PrimitiveTypeName.valueOf(storedType.name());
            var type = Types.required(typeName).length(column.getElement().getType_length());
            libraryReader =
                    org.apache.parquet.column.Encoding.valueOf(encoding.name())
                            .getValuesReader(
                                    new ColumnDescriptor(new String[] {"c"}, type.named("c"), 0, 0),
                                    ValuesType.VALUES);
            libraryReader.initFromPage(entryCount, ByteBufferInputStream.wrap(page.slice()));
        }
    }
}
