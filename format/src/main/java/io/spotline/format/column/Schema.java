package io.spotline.format.column;

import io.spotline.format.codec.DataType;
import java.util.Comparator;
import java.util.List;

/** The structure of encoded rows. It affects how well they are packed, but never their bytes. */
public sealed interface Schema {
    Schema EMPTY = new Struct(List.of());
    Numeric VARINT = new Varint();
    Schema BYTES = new Array(VARINT, 1);

    /** A number. */
    sealed interface Numeric extends Schema {}

    /** A number of 1, 2, 4 or 8 bytes. */
    record Fixed(int byteCount, boolean isBigEndian) implements Numeric {
        public Fixed(int byteCount) {
            this(byteCount, false);
        }
    }

    /** See {@link io.spotline.format.codec.Bytes}. */
    record Varint() implements Numeric {}

    /** A length, and that many elements of 1, 2, 4 or 8 bytes. */
    record Array(Numeric length, int elementBytes) implements Schema {}

    /** A varint, and that many elements. */
    record Repeated(Schema element) implements Schema {}

    /** A byte, and the alternative with that index. */
    record Choice(List<Schema> alternatives) implements Schema {}

    record Struct(List<Schema> fields) implements Schema {}

    /**
     * The header of a shuffle entry, then {@code key} if the header's key slot is 0, and then
     * {@code value}.
     */
    record Entry(Schema key, Schema value) implements Schema {}

    /** Describes the output of the codec of {@code type}. */
    static Schema describeCodec(Class<?> type) {
        return describeCodec(DataType.analyzeType(type));
    }

    private static Schema describeCodec(DataType dataType) {
        return switch (dataType) {
            case DataType.Primitive(Class<?> type) ->
                    type == int.class ? VARINT : new Fixed(getByteCount(type));
            case DataType.PrimitiveArray(Class<?> type) ->
                    type == int.class
                            ? new Repeated(VARINT)
                            : new Array(VARINT, getByteCount(type));
            case DataType.Text _ -> BYTES;
            case DataType.Enumeration _ -> VARINT;
            case DataType.Value(Class<?> type) -> describeValueCodec(type);
            case DataType.Sequence(DataType element) ->
                    new Repeated(allowNull(describeCodec(element)));
            case DataType.Composite record when record.components().isEmpty() -> new Fixed(1);
            case DataType.Composite record ->
                    new Struct(
                            record.components().stream()
                                    .sorted(
                                            Comparator.comparing(
                                                    field -> field.declaredType() != long.class))
                                    .map(Schema::describeComponent)
                                    .toList());
        };
    }

    private static Schema describeComponent(DataType.Component component) {
        Schema schema = describeCodec(component.type());
        return component.declaredType().isPrimitive() ? schema : allowNull(schema);
    }

    private static Schema describeValueCodec(Class<?> type) {
        return new Struct(
                switch (type.getSimpleName()) {
                    case "BigDecimal" ->
                            List.of(VARINT, new Choice(List.of(VARINT, new Fixed(8), BYTES)));
                    case "LocalDate" -> List.of(VARINT, new Fixed(2));
                    case "Instant" -> List.of(new Fixed(8), VARINT);
                    default -> throw new IllegalArgumentException(type + " has no schema");
                });
    }

    /** Describes {@code length} and then that many bytes from the order encoder of {@code type}. */
    static Schema describeOrder(Numeric length, Class<?> type) {
        List<DataType> types = List.of(DataType.analyzeType(type));
        if (types.getFirst() instanceof DataType.Composite record
                && record.components().stream()
                        .allMatch(component -> component.declaredType().isPrimitive())) {
            types = record.components().stream().map(DataType.Component::type).toList();
        }
        if (!types.stream().allMatch(DataType.Primitive.class::isInstance)) {
            return new Array(length, 1);
        }
        List<Schema> fields =
                types.stream()
                        .map(field -> getByteCount(((DataType.Primitive) field).type()))
                        .<Schema>map(byteCount -> new Fixed(byteCount, true))
                        .toList();
        return new Struct(List.of(length, new Struct(fields)));
    }

    private static Schema allowNull(Schema schema) {
        return new Choice(List.of(EMPTY, schema));
    }

    private static int getByteCount(Class<?> primitive) {
        return switch (primitive.getName()) {
            case "long", "double" -> 8;
            case "int", "float" -> 4;
            case "short", "char" -> 2;
            default -> 1;
        };
    }
}
