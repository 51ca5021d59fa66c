package io.spotline.format.codec;

import java.lang.reflect.Array;
import java.util.List;

/**
 * Creates encoders whose output, compared as unsigned bytes, orders as the values do. No encoding
 * is a prefix of another, so encodings can be concatenated and inverted.
 */
public final class OrderEncoders {
    private static final ClassValue<Encoder<?>> ENCODERS =
            new ClassValue<>() {
                @Override
                protected Encoder<?> computeValue(Class<?> type) {
                    return createEncoder(DataType.analyzeType(type));
                }
            };

    private OrderEncoders() {}

    /** Returns the encoder of {@code type}, which is generated on first use. */
    @SuppressWarnings("unchecked")
    public static <T> Encoder<T> getEncoder(Class<T> type) {
        return (Encoder<T>) ENCODERS.get(type);
    }

    @SuppressWarnings("EnumOrdinal") // Enums order by declaration, as Enum.compareTo does.
    static Encoder<Object> createEncoder(DataType dataType) {
        return switch (dataType) {
            case DataType.Primitive(Class<?> type) -> createPrimitiveEncoder(type);
            case DataType.PrimitiveArray(Class<?> type) -> createArrayEncoder(type);
            case DataType.Text _ -> (writer, value) -> writer.writeOrderedString((String) value);
            case DataType.Value(Class<?> type) -> ValueCodecs.getEncodings(type).orderEncoder();
            case DataType.Enumeration _ ->
                    (writer, value) -> writer.writeOrderedChar((char) ((Enum<?>) value).ordinal());
            case DataType.Sequence(DataType element) -> createListEncoder(createEncoder(element));
            case DataType.Composite composite ->
                    RecordCodecGenerator.generateOrderEncoder(composite);
        };
    }

    private static Encoder<Object> createPrimitiveEncoder(Class<?> type) {
        return switch (type.getName()) {
            case "boolean" -> (writer, value) -> writer.writeOrderedBoolean((Boolean) value);
            case "byte" -> (writer, value) -> writer.writeOrderedByte((Byte) value);
            case "short" -> (writer, value) -> writer.writeOrderedShort((Short) value);
            case "char" -> (writer, value) -> writer.writeOrderedChar((Character) value);
            case "int" -> (writer, value) -> writer.writeOrderedInt((Integer) value);
            case "long" -> (writer, value) -> writer.writeOrderedLong((Long) value);
            case "float" -> (writer, value) -> writer.writeOrderedFloat((Float) value);
            case "double" -> (writer, value) -> writer.writeOrderedDouble((Double) value);
            default -> throw new IllegalArgumentException("type=" + type + " is not a primitive");
        };
    }

    private static Encoder<Object> createArrayEncoder(Class<?> elementType) {
        if (elementType == byte.class) {
            return (writer, value) -> writer.writeOrderedByteArray((byte[]) value);
        }
        Encoder<Object> elementEncoder = createPrimitiveEncoder(elementType);
        return (writer, array) -> {
            for (int index = 0; index < Array.getLength(array); index++) {
                writer.writeBoolean(true);
                elementEncoder.encode(writer, Array.get(array, index));
            }
            writer.writeBoolean(false);
        };
    }

    private static Encoder<Object> createListEncoder(Encoder<Object> elementEncoder) {
        return (writer, list) -> {
            for (Object element : (List<?>) list) {
                writer.writeBoolean(true);
                elementEncoder.encodeNullable(writer, element);
            }
            writer.writeBoolean(false);
        };
    }
}
