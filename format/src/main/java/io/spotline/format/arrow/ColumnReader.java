package io.spotline.format.arrow;

import static io.spotline.format.arrow.LittleEndian.INTS;
import static io.spotline.format.arrow.LittleEndian.LONGS;
import static io.spotline.format.arrow.LittleEndian.SHORTS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.MalformedRecordException;
import io.spotline.format.codec.DataType;
import io.spotline.format.parquet.Field;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.jspecify.annotations.Nullable;

/** One column in the body of a message. {@link RecordAccess} calls the methods by their names. */
final class ColumnReader {
    private static final int NO_BITMAP = -1;

    final ColumnReader[] children;
    private final Field field;
    private final ColumnKind kind;
    private byte[] body = new byte[0];
    private int validityStart = NO_BITMAP;
    private int offsetsStart;
    private int valuesStart;

    ColumnReader(Field field) {
        this.field = field;
        kind = ColumnKind.getKind(field);
        children = field.children().stream().map(ColumnReader::new).toArray(ColumnReader[]::new);
    }

    /** Takes the nodes and the buffers of this column and of its descendants. */
    void bindBuffers(byte[] newBody, Iterator<FieldNode> nodes, Iterator<Buffer> buffers) {
        body = newBody;
        int bitmapStart = (int) buffers.next().offset();
        validityStart = nodes.next().nullCount() == 0 ? NO_BITMAP : bitmapStart;
        offsetsStart = kind.hasOffsets() ? (int) buffers.next().offset() : 0;
        valuesStart = kind.hasValues() ? (int) buffers.next().offset() : 0;
        for (ColumnReader child : children) {
            child.bindBuffers(body, nodes, buffers);
        }
    }

    ColumnReader getChild(int index) {
        return children[index];
    }

    boolean isNull(int row) {
        return validityStart != NO_BITMAP && !getBit(validityStart, row);
    }

    void checkNotNull(int row) {
        if (isNull(row)) {
            throw new MalformedRecordException(
                    "the result has a null in column \"%s\", which has a primitive type; declare its wrapper"
                            .formatted(field.name()));
        }
    }

    private boolean getBit(int start, int row) {
        return (body[start + (row >>> 3)] >> (row & 7) & 1) != 0;
    }

    boolean getBoolean(int row) {
        return getBit(valuesStart, row);
    }

    byte getByte(int row) {
        return body[valuesStart + row];
    }

    short getShort(int row) {
        return (short) SHORTS.get(body, valuesStart + row * Short.BYTES);
    }

    int getInt(int row) {
        return (int) INTS.get(body, valuesStart + row * Integer.BYTES);
    }

    long getLong(int row) {
        return (long) LONGS.get(body, valuesStart + row * Long.BYTES);
    }

    float getFloat(int row) {
        return Float.intBitsToFloat(getInt(row));
    }

    double getDouble(int row) {
        return Double.longBitsToDouble(getLong(row));
    }

    LocalDate getDate(int row) {
        return LocalDate.ofEpochDay(getInt(row));
    }

    Instant getInstant(int row) {
        return Instant.EPOCH.plus(getLong(row), ChronoUnit.MICROS);
    }

    BigDecimal getDecimal(int row) {
        long low = getLong(2 * row);
        long high = getLong(2 * row + 1);
        if (high == low >> (Long.SIZE - 1)) {
            return BigDecimal.valueOf(low, field.scale());
        }
        // A negative low word has borrowed from the high one.
        BigInteger unscaled =
                BigInteger.valueOf(high)
                        .add(low < 0 ? BigInteger.ONE : BigInteger.ZERO)
                        .shiftLeft(Long.SIZE)
                        .add(BigInteger.valueOf(low));
        return new BigDecimal(unscaled, field.scale());
    }

    String getText(int row) {
        int start = getOffset(row);
        return new String(body, valuesStart + start, getOffset(row + 1) - start, UTF_8);
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    Enum<?> getEnum(int row) {
        DataType.Enumeration type = (DataType.Enumeration) field.type();
        String name = getText(row);
        try {
            return Enum.valueOf((Class) type.type(), name);
        } catch (IllegalArgumentException _) {
            throw new MalformedRecordException(
                    "the result has \"%.80s\" in column \"%s\", expected one of %.500s"
                            .formatted(name, field.name(), type.constantNames()));
        }
    }

    byte[] getBytes(int row) {
        return Arrays.copyOfRange(
                body, valuesStart + getOffset(row), valuesStart + getOffset(row + 1));
    }

    /** Returns a {@code List}, or an array of primitives. */
    Object getList(RecordAccess.Getter elementGetter, int row) {
        int start = getOffset(row);
        int size = getOffset(row + 1) - start;
        if (field.type() instanceof DataType.PrimitiveArray(Class<?> elementType)) {
            Object array = Array.newInstance(elementType, size);
            for (int index = 0; index < size; index++) {
                Array.set(array, index, elementGetter.getValue(children[0], start + index));
            }
            return array;
        }
        List<@Nullable Object> list = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            list.add(elementGetter.getValue(children[0], start + index));
        }
        return list;
    }

    private int getOffset(int row) {
        return (int) INTS.get(body, offsetsStart + row * Integer.BYTES);
    }
}
