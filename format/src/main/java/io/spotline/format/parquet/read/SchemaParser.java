package io.spotline.format.parquet.read;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import io.spotline.api.MalformedRecordException;
import io.spotline.format.parquet.read.ParquetColumn.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;

/** Converts a footer's preorder list of schema elements to a tree. */
final class SchemaParser {
    private static final int MAX_DEPTH = 100;
    private static final int UNSIGNED_LONG_DIGITS = 20;

    private record ValueType(Kind kind, int precision, int scale) {
        ValueType(Kind kind) {
            this(kind, 0, 0);
        }
    }

    private final List<SchemaElement> elements;
    private int elementIndex;
    private int chunkCount;

    private SchemaParser(List<SchemaElement> elements) {
        this.elements = elements;
    }

    static ParquetColumn parseSchema(List<SchemaElement> elements) {
        return new SchemaParser(elements).parseValue(0, 0, 0);
    }

    private ParquetColumn parseField(int definitionLevel, int repetitionLevel, int depth) {
        SchemaElement element = elements.get(elementIndex);
        if (element.getRepetition_type() == REPEATED) {
            ParquetColumn item = parseValue(definitionLevel + 1, repetitionLevel + 1, depth);
            return createList(element, item, definitionLevel, repetitionLevel);
        }
        int ownLevel = element.getRepetition_type() == OPTIONAL ? 1 : 0;
        return parseValue(definitionLevel + ownLevel, repetitionLevel, depth);
    }

    private ParquetColumn parseValue(int definitionLevel, int repetitionLevel, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedRecordException("the schema has over " + MAX_DEPTH + " levels");
        }
        SchemaElement element = elements.get(elementIndex++);
        if (element.isSetType() && element.getNum_children() == 0) {
            ValueType type = identifyType(element);
            return new ParquetColumn(
                    getName(element),
                    type.kind(),
                    type.precision(),
                    type.scale(),
                    List.of(),
                    definitionLevel,
                    repetitionLevel,
                    chunkCount++,
                    element);
        }
        if (depth > 0 && isListWrapper(element)) {
            SchemaElement repeated = elements.get(elementIndex);
            ParquetColumn item = parseValue(definitionLevel + 1, repetitionLevel + 1, depth + 1);
            // In the two-level lists of older writers, the repeated node is the element itself.
            boolean isThreeLevel =
                    item.kind() == Kind.STRUCT
                            && item.children().size() == 1
                            && !getName(repeated).equals("array")
                            && !getName(repeated).equals(getName(element) + "_tuple");
            return createList(
                    element,
                    isThreeLevel ? item.children().getFirst() : item,
                    definitionLevel,
                    repetitionLevel);
        }
        List<ParquetColumn> fields = new ArrayList<>();
        while (fields.size() < element.getNum_children()) {
            fields.add(parseField(definitionLevel, repetitionLevel, depth + 1));
        }
        return new ParquetColumn(
                getName(element),
                Kind.STRUCT,
                0,
                0,
                fields,
                definitionLevel,
                repetitionLevel,
                -1,
                null);
    }

    private static String getName(SchemaElement element) {
        return Objects.requireNonNull(element.getName());
    }

    private boolean isListWrapper(SchemaElement element) {
        LogicalType logical = element.getLogicalType();
        boolean isAnnotated =
                logical != null
                        ? logical.isSetLIST() || logical.isSetMAP()
                        : element.getConverted_type() == ConvertedType.LIST
                                || element.getConverted_type() == ConvertedType.MAP
                                || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE;
        return isAnnotated
                && element.getNum_children() == 1
                && elements.get(elementIndex).getRepetition_type() == REPEATED;
    }

    private static ParquetColumn createList(
            SchemaElement element, ParquetColumn item, int definitionLevel, int repetitionLevel) {
        return new ParquetColumn(
                getName(element),
                Kind.LIST,
                0,
                0,
                List.of(item),
                definitionLevel,
                repetitionLevel,
                -1,
                null);
    }

    private static ValueType identifyType(SchemaElement element) {
        LogicalType logical = element.getLogicalType();
        if (logical != null && logical.getSetField() != null) {
            return switch (logical.getSetField()) {
                case STRING, ENUM, JSON, UUID -> new ValueType(Kind.STRING);
                case DECIMAL ->
                        new ValueType(
                                Kind.DECIMAL,
                                logical.getDECIMAL().getPrecision(),
                                logical.getDECIMAL().getScale());
                case DATE -> new ValueType(Kind.DATE);
                case TIMESTAMP -> {
                    TimeUnit unit = Objects.requireNonNull(logical.getTIMESTAMP().getUnit());
                    yield new ValueType(
                            Kind.TIMESTAMP, 0, unit.isSetMILLIS() ? 3 : unit.isSetMICROS() ? 6 : 9);
                }
                case INTEGER ->
                        createInteger(
                                logical.getINTEGER().getBitWidth(),
                                logical.getINTEGER().isIsSigned());
                case FLOAT16 -> new ValueType(Kind.FLOAT);
                case UNKNOWN -> new ValueType(Kind.NULL);
                case BSON, GEOMETRY, GEOGRAPHY -> new ValueType(Kind.BINARY);
                default -> new ValueType(Kind.UNSUPPORTED);
            };
        }
        ConvertedType converted = element.getConverted_type();
        if (converted != null) {
            return switch (converted) {
                case UTF8, ENUM, JSON -> new ValueType(Kind.STRING);
                case DECIMAL ->
                        new ValueType(Kind.DECIMAL, element.getPrecision(), element.getScale());
                case DATE -> new ValueType(Kind.DATE);
                case TIMESTAMP_MILLIS -> new ValueType(Kind.TIMESTAMP, 0, 3);
                case TIMESTAMP_MICROS -> new ValueType(Kind.TIMESTAMP, 0, 6);
                case INT_8, INT_16, INT_32, INT_64, UINT_8, UINT_16, UINT_32, UINT_64 ->
                        createInteger(
                                Integer.parseInt(converted.name().replaceFirst(".*_", "")),
                                converted.name().startsWith("INT"));
                case BSON -> new ValueType(Kind.BINARY);
                default -> new ValueType(Kind.UNSUPPORTED);
            };
        }
        return switch (Objects.requireNonNull(element.getType())) {
            case BOOLEAN -> new ValueType(Kind.BOOLEAN);
            case INT32 -> createInteger(Integer.SIZE, true);
            case INT64 -> createInteger(Long.SIZE, true);
            case INT96 -> new ValueType(Kind.TIMESTAMP, 0, 9);
            case FLOAT -> new ValueType(Kind.FLOAT);
            case DOUBLE -> new ValueType(Kind.DOUBLE);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new ValueType(Kind.BINARY);
        };
    }

    private static ValueType createInteger(int bitCount, boolean isSigned) {
        return !isSigned && bitCount == Long.SIZE
                ? new ValueType(Kind.DECIMAL, UNSIGNED_LONG_DIGITS, 0)
                : new ValueType(Kind.INTEGER, isSigned ? bitCount : 2 * bitCount, 0);
    }

    static boolean isUnsigned(SchemaElement element) {
        LogicalType logical = element.getLogicalType();
        return (logical != null && logical.isSetINTEGER())
                ? !logical.getINTEGER().isIsSigned()
                : String.valueOf(element.getConverted_type()).startsWith("UINT");
    }
}
