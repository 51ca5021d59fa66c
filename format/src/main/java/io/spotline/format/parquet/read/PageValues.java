package io.spotline.format.parquet.read;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decodes selected values of one page. The plain and dictionary encodings are decoded here, and the
 * others by parquet-column.
 */
@SuppressWarnings("ByteBufferBackingArray") // No buffer is a slice.
final class PageValues {
    private static final VarHandle LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final VarHandle INTS =
            MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final int INT96_BYTES = 12;
    // In a denser selection, unpacking all indexes is faster than finding each.
    private static final int MAX_VALUES_PER_UNPACKED_SELECTION = 3;

    /**
     * Of the page's next {@code valueCount} values, the one at {@code positions[i] - firstPosition}
     * goes to {@code rows[i]}, for each {@code i} from {@code start} to {@code end}. Both ascend.
     */
    @SuppressWarnings("ArrayRecordComponent") // Selections are never compared.
    record Selection(
            int valueCount, int[] positions, int firstPosition, int[] rows, int start, int end) {}

    private final ParquetColumn column;
    private final ValueConverter converter;
    private final Type storedType;
    private final int[] entryIndexes = new int[Vector.CAPACITY];
    private final int[] allEntryIndexes = new int[Vector.CAPACITY];
    private ByteBuffer page = ByteBuffer.allocate(0);
    private @Nullable HybridDecoder indexDecoder;
    private @Nullable ValuesReader libraryReader;

    PageValues(ParquetColumn column, ValueConverter converter) {
        this.column = column;
        this.converter = converter;
        storedType = requireNonNull(column.getElement().getType());
    }

    /** The values start at the position of {@code content}, which is little-endian. */
    void openPage(ByteBuffer content, Encoding encoding, int entryCount) throws IOException {
        page = content;
        indexDecoder = null;
        libraryReader = null;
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

    /** Decodes the dictionary page {@code content}, which has {@code entryCount} values. */
    Vector decodeDictionary(ByteBuffer content, int entryCount) throws IOException {
        int[] rows = IntStream.range(0, Math.min(entryCount, content.limit())).toArray();
        Vector dictionary = new Vector(converter, rows.length);
        int offset = content.position();
        try {
            openPage(content, Encoding.PLAIN, entryCount);
            decodeValues(new Selection(entryCount, rows, 0, rows, 0, entryCount), null, dictionary);
        } catch (MalformedRecordException | ArithmeticException _) {
            openPage(content.position(offset), Encoding.PLAIN, entryCount);
            for (int index = 0; index < entryCount; index++) {
                try {
                    decodeValues(
                            new Selection(1, rows, index, rows, index, index + 1),
                            null,
                            dictionary);
                } catch (MalformedRecordException | ArithmeticException failure) {
                    dictionary.failuresByEntry.put(index, failure);
                }
            }
        }
        return dictionary;
    }

    void decodeValues(Selection selection, @Nullable Vector dictionary, Vector target) {
        if (indexDecoder != null) {
            decodeEntries(
                    indexDecoder,
                    selection,
                    requireNonNull(dictionary, "the dictionary page is missing"),
                    target);
            return;
        }
        if (libraryReader != null) {
            decodeWithLibrary(libraryReader, selection, target);
        } else {
            switch (storedType) {
                case INT64, DOUBLE -> decodeLongs(selection, target.numbers);
                case INT32, FLOAT -> decodeInts(selection, target.numbers);
                default -> decodeByteStrings(selection, target);
            }
        }
        LongUnaryOperator mapNumber = converter.mapNumber();
        for (int index = selection.start; mapNumber != null && index < selection.end; index++) {
            int row = selection.rows[index];
            target.numbers[row] = mapNumber.applyAsLong(target.numbers[row]);
        }
    }

    private void decodeEntries(
            HybridDecoder decoder, Selection selection, Vector dictionary, Vector target) {
        int start = selection.start;
        int end = selection.end;
        int[] rows = selection.rows;
        int[] indexes = entryIndexes;
        if (end - start == selection.valueCount) {
            decoder.readValues(indexes, start, selection.valueCount);
        } else if (end - start > selection.valueCount / MAX_VALUES_PER_UNPACKED_SELECTION) {
            decoder.readValues(allEntryIndexes, selection.firstPosition, selection.valueCount);
            for (int index = start; index < end; index++) {
                indexes[index] = allEntryIndexes[selection.positions[index]];
            }
        } else {
            decoder.readSelected(selection, indexes);
        }
        for (int index = start; !dictionary.failuresByEntry.isEmpty() && index < end; index++) {
            RuntimeException failure = dictionary.failuresByEntry.get(indexes[index]);
            if (failure != null) {
                throw failure;
            }
        }
        if (target.hasObjects) {
            for (int index = start; index < end; index++) {
                target.entryIndexes[rows[index]] =
                        Objects.checkIndex(indexes[index], dictionary.objects.length);
            }
        } else {
            long[] entries = dictionary.numbers;
            long[] numbers = target.numbers;
            for (int index = start; index < end; index++) {
                numbers[rows[index]] = entries[indexes[index]];
            }
        }
    }

    /** Consumes the values, and returns the offset that position 0 would have. */
    private int consumeValues(Selection selection, int valueBytes) {
        int offset = page.position();
        page.position(offset + selection.valueCount * valueBytes);
        return offset - selection.firstPosition * valueBytes;
    }

    private void decodeLongs(Selection selection, long[] numbers) {
        byte[] bytes = page.array();
        int offset = consumeValues(selection, Long.BYTES);
        int[] positions = selection.positions;
        int[] rows = selection.rows;
        for (int index = selection.start; index < selection.end; index++) {
            numbers[rows[index]] = (long) LONGS.get(bytes, offset + positions[index] * Long.BYTES);
        }
    }

    private void decodeInts(Selection selection, long[] numbers) {
        byte[] bytes = page.array();
        int offset = consumeValues(selection, Integer.BYTES);
        boolean isFloat = storedType == Type.FLOAT;
        for (int index = selection.start; index < selection.end; index++) {
            int value = (int) INTS.get(bytes, offset + selection.positions[index] * Integer.BYTES);
            numbers[selection.rows[index]] =
                    isFloat ? Double.doubleToRawLongBits(Float.intBitsToFloat(value)) : value;
        }
    }

    private void decodeByteStrings(Selection selection, Vector target) {
        int fixedLength =
                storedType == Type.INT96 ? INT96_BYTES : column.getElement().getType_length();
        int index = selection.start;
        for (int position = 0; position < selection.valueCount; position++) {
            int length = storedType == Type.BYTE_ARRAY ? page.getInt() : fixedLength;
            int offset = page.position();
            page.position(offset + Objects.checkIndex(length, page.remaining() + 1));
            if (isSelected(selection, index, position)) {
                decodeBytes(page.array(), offset, length, target, selection.rows[index++]);
            }
        }
    }

    private static boolean isSelected(Selection selection, int index, int position) {
        return index < selection.end
                && selection.positions[index] - selection.firstPosition == position;
    }

    private void decodeWithLibrary(ValuesReader reader, Selection selection, Vector target) {
        long[] numbers = target.numbers;
        int index = selection.start;
        for (int position = 0; position < selection.valueCount; position++) {
            if (!isSelected(selection, index, position)) {
                reader.skip();
                continue;
            }
            int row = selection.rows[index++];
            switch (storedType) {
                case BOOLEAN -> numbers[row] = reader.readBoolean() ? 1 : 0;
                case INT32 -> numbers[row] = reader.readInteger();
                case INT64 -> numbers[row] = reader.readLong();
                case FLOAT -> numbers[row] = Double.doubleToRawLongBits(reader.readFloat());
                case DOUBLE -> numbers[row] = Double.doubleToRawLongBits(reader.readDouble());
                case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                    byte[] bytes = reader.readBytes().getBytesUnsafe();
                    decodeBytes(bytes, 0, bytes.length, target, row);
                }
            }
        }
    }

    private void decodeBytes(byte[] bytes, int offset, int length, Vector target, int row) {
        if (converter.decodeObject() != null) {
            target.objects[row] = converter.decodeObject().decodeValue(bytes, offset, length);
            target.entryIndexes[row] = Vector.NO_ENTRY;
        } else {
            target.numbers[row] =
                    requireNonNull(converter.decodeNumber()).decodeValue(bytes, offset, length);
        }
    }
}
