package io.spotline.format.parquet.read;

import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A node of a file's schema, without the wrappers of lists. A map is a list of structs.
 *
 * @param precision the digits of a decimal; the bits of the smallest signed type for an integer
 * @param scale the fractional digits of a decimal, or of the seconds of a timestamp
 * @param children the fields of a struct, or the element of a list
 * @param definitionLevel the least level at which the value is not null
 * @param repetitionLevel the number of lists around the value
 * @param chunkIndex the index of a primitive column in each row group; otherwise -1
 */
public record ParquetColumn(
        String name,
        Kind kind,
        int precision,
        int scale,
        List<ParquetColumn> children,
        int definitionLevel,
        int repetitionLevel,
        int chunkIndex,
        @Nullable SchemaElement element) {
    public enum Kind {
        /** Has only nulls. */
        NULL,
        BOOLEAN,
        INTEGER,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIMESTAMP,
        STRING,
        BINARY,
        LIST,
        STRUCT,
        UNSUPPORTED
    }

    SchemaElement getElement() {
        return Objects.requireNonNull(element);
    }

    public String describeType() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(%d, %d)".formatted(precision, scale);
            case UNSUPPORTED ->
                    String.valueOf(
                            getElement().isSetLogicalType()
                                    ? Objects.requireNonNull(getElement().getLogicalType())
                                            .getSetField()
                                    : getElement().getConverted_type());
            default -> kind.name();
        };
    }
}
