package io.spotline.format.arrow;

import static io.spotline.format.arrow.LittleEndian.INTS;
import static io.spotline.format.arrow.LittleEndian.LONGS;
import static io.spotline.format.arrow.LittleEndian.SHORTS;

import io.spotline.format.codec.Utf8;
import io.spotline.format.parquet.Field;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The buffers of one column of a batch. Their bytes depend only on the values: every NaN has the
 * same bits, as in the engine's own encoding, and a null has zeros. {@link RecordAccess} calls the
 * methods by their names.
 */
final class ColumnWriter {
    final ColumnWriter[] children;

    /** The bytes of one row, without those of its text and of its lists' elements. */
    final int fixedBytes;

    private final BatchWriter<?> batch;
    private final Field field;
    private final ColumnKind kind;
    private final BitSet nullRows = new BitSet();
    private final BitSet trueRows = new BitSet();
    private byte[] offsets = new byte[Long.BYTES];
    private byte[] values = new byte[0];
    private int valueBytes;
    private int rowCount;

    ColumnWriter(BatchWriter<?> batch, Field field) {
        this.batch = batch;
        this.field = field;
        kind = ColumnKind.getKind(field);
        children =
                field.children().stream()
                        .map(child -> new ColumnWriter(batch, child))
                        .toArray(ColumnWriter[]::new);
        fixedBytes =
                switch (kind) {
                    case STRUCT ->
                            Arrays.stream(children).mapToInt(child -> child.fixedBytes).sum();
                    case BOOLEAN -> 1;
                    default -> kind.hasOffsets() ? Integer.BYTES : kind.width;
                };
    }

    int getRowCount() {
        return rowCount;
    }

    int getNullCount() {
        return nullRows.cardinality();
    }

    ColumnWriter getChild(int index) {
        return children[index];
    }

    /** Adds the buffers in the order of the IPC format. */
    void addBuffers(List<MessagePart> buffers) {
        BitSet validRows = new BitSet();
        if (!nullRows.isEmpty()) {
            validRows.set(0, rowCount);
            validRows.andNot(nullRows);
        }
        buffers.add(encodeBits(validRows, nullRows.isEmpty() ? 0 : rowCount));
        if (kind.hasOffsets()) {
            buffers.add(new MessagePart(offsets, (rowCount + 1) * Integer.BYTES));
        }
        if (kind == ColumnKind.BOOLEAN) {
            buffers.add(encodeBits(trueRows, rowCount));
        } else if (kind.hasValues()) {
            buffers.add(new MessagePart(values, valueBytes));
        }
    }

    private static MessagePart encodeBits(BitSet bits, int bitCount) {
        return new MessagePart(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(bitCount, 8)));
    }

    void clearRows() {
        nullRows.clear();
        trueRows.clear();
        valueBytes = 0;
        rowCount = 0;
    }

    void appendNull() {
        nullRows.set(rowCount);
        if (kind.hasOffsets()) {
            endVariableRow(kind == ColumnKind.LIST ? children[0].rowCount : valueBytes);
            return;
        }
        for (ColumnWriter child : children) {
            child.appendNull();
        }
        int offset = addFixedRow(kind.width);
        Arrays.fill(values, offset, valueBytes, (byte) 0);
    }

    void appendBoolean(boolean value) {
        trueRows.set(rowCount++, value);
    }

    void appendByte(byte value) {
        int offset = addFixedRow(Byte.BYTES);
        values[offset] = value;
    }

    void appendShort(short value) {
        int offset = addFixedRow(Short.BYTES);
        SHORTS.set(values, offset, value);
    }

    void appendInt(int value) {
        int offset = addFixedRow(Integer.BYTES);
        INTS.set(values, offset, value);
    }

    void appendLong(long value) {
        int offset = addFixedRow(Long.BYTES);
        LONGS.set(values, offset, value);
    }

    void appendFloat(float value) {
        appendInt(Float.floatToIntBits(value));
    }

    void appendDouble(double value) {
        appendLong(Double.doubleToLongBits(value));
    }

    void appendDate(LocalDate value) {
        appendInt(field.convertDate(value));
    }

    void appendInstant(Instant value) {
        appendLong(field.convertInstant(value));
    }

    void appendDecimal(BigDecimal value) {
        BigInteger unscaled = field.unscaleDecimal(value);
        int offset = addFixedRow(ColumnKind.DECIMAL.width);
        LONGS.set(values, offset, unscaled.longValue());
        LONGS.set(values, offset + Long.BYTES, unscaled.shiftRight(Long.SIZE).longValue());
    }

    void appendText(String value) {
        appendBytes(Utf8.encodeText(value));
    }

    void appendEnum(Enum<?> value) {
        appendText(value.name());
    }

    void appendBytes(byte[] value) {
        int offset = reserveBytes(value.length);
        System.arraycopy(value, 0, values, offset, value.length);
        batch.addVariableBytes(value.length);
        endVariableRow(valueBytes);
    }

    /** {@code value} is a {@code List}, or an array of primitives. */
    void appendList(RecordAccess.Appender elementAppender, Object value) {
        ColumnWriter elements = children[0];
        int firstIndex = elements.rowCount;
        if (value instanceof List<?> list) {
            for (Object element : list) {
                elementAppender.appendValue(elements, element);
            }
        } else {
            for (int index = 0; index < Array.getLength(value); index++) {
                elementAppender.appendValue(elements, Array.get(value, index));
            }
        }
        batch.addVariableBytes((long) (elements.rowCount - firstIndex) * elements.fixedBytes);
        endVariableRow(elements.rowCount);
    }

    /** Call after each child has got its value. */
    void endStruct() {
        rowCount++;
    }

    private int addFixedRow(int width) {
        rowCount++;
        return reserveBytes(width);
    }

    /** Returns their offset. It can replace {@code values}. */
    private int reserveBytes(int byteCount) {
        int offset = valueBytes;
        if (byteCount > values.length - offset) {
            values = growArray(values, Math.addExact(offset, byteCount));
        }
        valueBytes = offset + byteCount;
        return offset;
    }

    private void endVariableRow(int endOffset) {
        int offset = ++rowCount * Integer.BYTES;
        if (offset >= offsets.length) {
            offsets = growArray(offsets, offset + Integer.BYTES);
        }
        INTS.set(offsets, offset, endOffset);
    }

    private static byte[] growArray(byte[] array, int minLength) {
        return Arrays.copyOf(array, Math.max(minLength, array.length * 2));
    }
}
