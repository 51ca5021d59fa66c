package io.spotline.format.parquet;

import io.spotline.format.codec.DataType;
import io.spotline.format.codec.Utf8;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.jspecify.annotations.Nullable;

/** Passes the values of records to the column writers of one row group, with their levels. */
final class RecordShredder {
    /** Writes a value that is not null. */
    @FunctionalInterface
    private interface ValueWriter {
        void writeValue(Object value, int repetitionLevel) throws Throwable;
    }

    /**
     * Writes a field, whose null has {@code nullLevel} as its definition level in {@code columns}.
     */
    private record FieldWriter(ValueWriter values, List<ColumnWriter> columns, int nullLevel) {
        void writeField(@Nullable Object value, int repetitionLevel) throws Throwable {
            if (value == null) {
                writeNulls(columns, repetitionLevel, nullLevel);
            } else {
                values.writeValue(value, repetitionLevel);
            }
        }
    }

    private final List<ColumnWriter> columns;
    private final FieldWriter rootWriter;
    private final BitSet columnsWithNan = new BitSet();
    private int nextColumnIndex;
    private long binaryBytes;
    private long valueCount;

    /** {@code columns} are in schema order. */
    RecordShredder(Field root, List<ColumnWriter> columns) {
        this.columns = columns;
        rootWriter =
                createWriter(
                        root.type() instanceof DataType.Composite
                                ? root
                                : root.children().getFirst(),
                        0,
                        0);
    }

    void writeRecord(Object record) {
        try {
            rootWriter.writeField(record, 0);
            valueCount += columns.size();
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
    }

    /** Returns an estimate of the plain size of the values, which depends on nothing else. */
    long getValueBytes() {
        return binaryBytes + valueCount * Long.BYTES;
    }

    boolean hasNan(int columnIndex) {
        return columnsWithNan.get(columnIndex);
    }

    private FieldWriter createWriter(Field field, int nullLevel, int listDepth) {
        int firstColumnIndex = nextColumnIndex;
        int definitionLevel = nullLevel + (field.isNullable() ? 1 : 0);
        ValueWriter values;
        if (field.children().isEmpty()) {
            values = createColumnWriter(field, nextColumnIndex++, definitionLevel);
        } else if (field.isList()) {
            values =
                    createListWriter(
                            createWriter(
                                    field.children().getFirst(),
                                    definitionLevel + 1,
                                    listDepth + 1),
                            definitionLevel,
                            listDepth + 1);
        } else {
            values = createRecordWriter(field, definitionLevel, listDepth);
        }
        return new FieldWriter(
                values, List.copyOf(columns.subList(firstColumnIndex, nextColumnIndex)), nullLevel);
    }

    private ValueWriter createListWriter(FieldWriter elements, int emptyLevel, int listDepth) {
        return (value, repetitionLevel) -> {
            int size = value instanceof List<?> list ? list.size() : Array.getLength(value);
            valueCount += (long) size * elements.columns().size();
            if (size == 0) {
                writeNulls(elements.columns(), repetitionLevel, emptyLevel);
            }
            Iterator<?> iterator = value instanceof List<?> list ? list.iterator() : null;
            for (int index = 0; index < size; index++) {
                elements.writeField(
                        iterator == null ? Array.get(value, index) : iterator.next(),
                        index == 0 ? repetitionLevel : listDepth);
            }
        };
    }

    private ValueWriter createRecordWriter(Field field, int definitionLevel, int listDepth) {
        MethodHandle copyComponents = Objects.requireNonNull(field.copyComponents());
        FieldWriter[] components =
                field.children().stream()
                        .map(component -> createWriter(component, definitionLevel, listDepth))
                        .toArray(FieldWriter[]::new);
        return (record, repetitionLevel) -> {
            Object[] values = new Object[components.length];
            copyComponents.invokeExact(values, record);
            for (int index = 0; index < values.length; index++) {
                components[index].writeField(values[index], repetitionLevel);
            }
        };
    }

    /** Every NaN is written with the same bits, as the engine's own encoding does it. */
    private ValueWriter createColumnWriter(Field field, int columnIndex, int definitionLevel) {
        ColumnWriter column = columns.get(columnIndex);
        Class<?> type = field.getValueClass();
        if (type == boolean.class) {
            return (value, level) -> column.write((boolean) value, level, definitionLevel);
        } else if (type == byte.class || type == short.class || type == int.class) {
            return (value, level) ->
                    column.write(((Number) value).intValue(), level, definitionLevel);
        } else if (type == long.class) {
            return (value, level) -> column.write((long) value, level, definitionLevel);
        } else if (type == float.class) {
            return (value, level) ->
                    column.write(
                            recordNan((float) value, columnIndex) ? Float.NaN : (float) value,
                            level,
                            definitionLevel);
        } else if (type == double.class) {
            return (value, level) ->
                    column.write(
                            recordNan((double) value, columnIndex) ? Double.NaN : (double) value,
                            level,
                            definitionLevel);
        } else if (type == LocalDate.class) {
            return (value, level) ->
                    column.write(field.convertDate((LocalDate) value), level, definitionLevel);
        } else if (type == Instant.class) {
            return (value, level) ->
                    column.write(field.convertInstant((Instant) value), level, definitionLevel);
        } else if (type == BigDecimal.class
                && field.precision() <= ParquetSchemas.MAX_LONG_PRECISION) {
            return (value, level) ->
                    column.write(
                            field.unscaleDecimal((BigDecimal) value).longValue(),
                            level,
                            definitionLevel);
        }
        return (value, level) -> {
            byte[] bytes =
                    switch (value) {
                        case String text -> Utf8.encodeText(text);
                        // The job may reuse its array.
                        case byte[] array -> array.clone();
                        case Enum<?> constant -> Utf8.encodeText(constant.name());
                        case BigDecimal decimal -> extendSign(field.unscaleDecimal(decimal));
                        default -> Utf8.encodeText(value.toString());
                    };
            binaryBytes += bytes.length;
            column.write(Binary.fromConstantByteArray(bytes), level, definitionLevel);
        };
    }

    /** Returns whether {@code value} is NaN. */
    private boolean recordNan(double value, int columnIndex) {
        if (Double.isNaN(value)) {
            columnsWithNan.set(columnIndex);
        }
        return Double.isNaN(value);
    }

    private static void writeNulls(
            List<ColumnWriter> columns, int repetitionLevel, int definitionLevel) {
        for (ColumnWriter column : columns) {
            column.writeNull(repetitionLevel, definitionLevel);
        }
    }

    private static byte[] extendSign(BigInteger value) {
        byte[] digits = value.toByteArray();
        byte[] bytes = new byte[ParquetSchemas.WIDE_DECIMAL_BYTES];
        Arrays.fill(bytes, (byte) (value.signum() < 0 ? -1 : 0));
        System.arraycopy(digits, 0, bytes, bytes.length - digits.length, digits.length);
        return bytes;
    }
}
