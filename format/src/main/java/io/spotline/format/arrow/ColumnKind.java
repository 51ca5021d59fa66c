package io.spotline.format.arrow;

import io.spotline.format.parquet.Field;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;

/** The Arrow types that hold the values of a {@link Field}. */
enum ColumnKind {
    BOOLEAN(boolean.class, 0, "Boolean"),
    INT8(byte.class, 1, "Byte"),
    INT16(short.class, 2, "Short"),
    INT32(int.class, 4, "Int"),
    INT64(long.class, 8, "Long"),
    FLOAT32(float.class, 4, "Float"),
    FLOAT64(double.class, 8, "Double"),
    DATE(LocalDate.class, 4, "Date"),
    TIMESTAMP(Instant.class, 8, "Instant"),
    DECIMAL(BigDecimal.class, 16, "Decimal"),
    TEXT(String.class, 0, "Text"),
    ENUM(Enum.class, 0, "Enum"),
    BINARY(byte[].class, 0, "Bytes"),
    LIST(List.class, 0, ""),
    STRUCT(Record.class, 0, "");

    final Class<?> valueClass;

    /** The bytes of one value, or 0 if they are not fixed. */
    final int width;

    /** Ends the names of the methods of {@link ColumnWriter} and {@link ColumnReader}. */
    final String methodSuffix;

    ColumnKind(Class<?> valueClass, int width, String methodSuffix) {
        this.valueClass = valueClass;
        this.width = width;
        this.methodSuffix = methodSuffix;
    }

    static ColumnKind getKind(Field field) {
        if (!field.children().isEmpty()) {
            // The root of another type than a record has the type of its only column.
            return field.isList() && !field.type().equals(field.children().getFirst().type())
                    ? LIST
                    : STRUCT;
        }
        for (ColumnKind kind : values()) {
            if (kind.valueClass == field.getValueClass()) {
                return kind;
            }
        }
        throw new IllegalArgumentException(
                "%s has the type %s, which has no Arrow type; use a String"
                        .formatted(field.path(), field.getValueClass()));
    }

    boolean hasOffsets() {
        return this == TEXT || this == ENUM || this == BINARY || this == LIST;
    }

    boolean hasValues() {
        return this != LIST && this != STRUCT;
    }
}
