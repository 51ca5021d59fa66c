package io.spotline.format.parquet;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** Converts a root {@link Field} to the footer's schema, and that to the column writers' schema. */
final class ParquetSchemas {
    static final int MAX_LONG_PRECISION = 18;
    static final int WIDE_DECIMAL_BYTES = 16;

    private ParquetSchemas() {}

    /** Returns the nodes in preorder. */
    static List<SchemaElement> createElements(Field root) {
        List<SchemaElement> elements = new ArrayList<>();
        elements.add(new SchemaElement("schema").setNum_children(root.children().size()));
        root.children().forEach(field -> addElements(field, elements));
        return elements;
    }

    static MessageType createMessageType(Field root) {
        return new MessageType(
                "schema",
                convertElement(createElements(root).iterator()).asGroupType().getFields());
    }

    private static void addElements(Field field, List<SchemaElement> elements) {
        SchemaElement element =
                new SchemaElement(field.name())
                        .setRepetition_type(
                                field.isNullable()
                                        ? FieldRepetitionType.OPTIONAL
                                        : FieldRepetitionType.REQUIRED);
        elements.add(element);
        if (field.children().isEmpty()) {
            setColumnType(field, element);
            return;
        }
        element.setNum_children(field.children().size());
        if (field.isList()) {
            element.setConverted_type(ConvertedType.LIST)
                    .setLogicalType(LogicalType.LIST(new ListType()));
            elements.add(
                    new SchemaElement("list")
                            .setRepetition_type(FieldRepetitionType.REPEATED)
                            .setNum_children(1));
        }
        field.children().forEach(child -> addElements(child, elements));
    }

    private static void setColumnType(Field field, SchemaElement element) {
        Class<?> type = field.getValueClass();
        if (type == boolean.class) {
            element.setType(Type.BOOLEAN);
        } else if (type == byte.class || type == short.class) {
            element.setType(Type.INT32)
                    .setConverted_type(
                            type == byte.class ? ConvertedType.INT_8 : ConvertedType.INT_16)
                    .setLogicalType(
                            LogicalType.INTEGER(
                                    new IntType(
                                            (byte) (type == byte.class ? Byte.SIZE : Short.SIZE),
                                            true)));
        } else if (type == int.class) {
            element.setType(Type.INT32);
        } else if (type == long.class) {
            element.setType(Type.INT64);
        } else if (type == float.class) {
            element.setType(Type.FLOAT);
        } else if (type == double.class) {
            element.setType(Type.DOUBLE);
        } else if (type == byte[].class) {
            element.setType(Type.BYTE_ARRAY);
        } else if (type == LocalDate.class) {
            element.setType(Type.INT32)
                    .setConverted_type(ConvertedType.DATE)
                    .setLogicalType(LogicalType.DATE(new DateType()));
        } else if (type == Instant.class) {
            element.setType(Type.INT64)
                    .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
                    .setLogicalType(
                            LogicalType.TIMESTAMP(
                                    new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
        } else if (type == BigDecimal.class) {
            element.setType(Type.INT64)
                    .setConverted_type(ConvertedType.DECIMAL)
                    .setPrecision(field.precision())
                    .setScale(field.scale())
                    .setLogicalType(
                            LogicalType.DECIMAL(new DecimalType(field.scale(), field.precision())));
            if (field.precision() > MAX_LONG_PRECISION) {
                element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(WIDE_DECIMAL_BYTES);
            }
        } else {
            element.setType(Type.BYTE_ARRAY)
                    .setConverted_type(ConvertedType.UTF8)
                    .setLogicalType(LogicalType.STRING(new StringType()));
        }
    }

    /** Keeps only the annotation that affects the order of statistics. */
    private static org.apache.parquet.schema.Type convertElement(Iterator<SchemaElement> elements) {
        SchemaElement element = elements.next();
        Repetition repetition =
                element.getRepetition_type() != null
                        ? Repetition.valueOf(element.getRepetition_type().name())
                        : Repetition.REQUIRED;
        if (element.getType() == null) {
            var children = new ArrayList<org.apache.parquet.schema.Type>();
            for (int index = 0; index < element.getNum_children(); index++) {
                children.add(convertElement(elements));
            }
            return new GroupType(repetition, element.getName(), children);
        }
        return Types.primitive(
                        element.getType() == Type.BYTE_ARRAY
                                ? PrimitiveTypeName.BINARY
                                : PrimitiveTypeName.valueOf(element.getType().name()),
                        repetition)
                .length(element.getType_length())
                .as(
                        element.isSetPrecision()
                                ? LogicalTypeAnnotation.decimalType(
                                        element.getScale(), element.getPrecision())
                                : null)
                .named(element.getName());
    }
}
