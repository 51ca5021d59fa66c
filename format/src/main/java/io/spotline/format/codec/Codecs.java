package io.spotline.format.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates codecs. They are composed of records, whose fields the JIT compiler treats as constants,
 * so a generated record codec inlines the codecs of its components.
 */
public final class Codecs {
    private static final ClassValue<Codec<?>> CODECS =
            new ClassValue<>() {
                @Override
                protected Codec<?> computeValue(Class<?> type) {
                    return type.isRecord()
                            ? RecordCodecGenerator.generateCodec(
                                    (DataType.Composite) DataType.analyzeType(type),
                                    /* isKey= */ false)
                            : createCodec(DataType.analyzeType(type));
                }
            };

    private static final ClassValue<Codec<?>> KEY_CODECS =
            new ClassValue<>() {
                @Override
                protected Codec<?> computeValue(Class<?> type) {
                    return type.isRecord()
                            ? createKeyCodec(DataType.analyzeType(type))
                            : getCodec(type);
                }
            };

    private Codecs() {}

    /** Returns the codec of {@code type}, which is generated on first use. */
    @SuppressWarnings("unchecked")
    public static <T> Codec<T> getCodec(Class<T> type) {
        return (Codec<T>) CODECS.get(type);
    }

    /** Like {@link #getCodec}, which decodes its bytes, but applies {@code ComparedByAccessor}. */
    @SuppressWarnings("unchecked")
    public static <T> Encoder<T> getKeyEncoder(Class<T> type) {
        return (Codec<T>) KEY_CODECS.get(type);
    }

    /** Returns whether the bytes of {@link #getKeyEncoder} can decode to another value. */
    public static boolean hasLossyKeyEncoding(Class<?> type) {
        return usesAccessor(DataType.analyzeType(type));
    }

    static Codec<?> createKeyCodec(DataType dataType) {
        return switch (dataType) {
            case DataType.Sequence(DataType element) -> new ListCodec<>(createKeyCodec(element));
            case DataType.Composite record when usesAccessor(record) ->
                    RecordCodecGenerator.generateCodec(record, /* isKey= */ true);
            default -> createCodec(dataType);
        };
    }

    private static boolean usesAccessor(DataType dataType) {
        return switch (dataType) {
            case DataType.Sequence(DataType element) -> usesAccessor(element);
            case DataType.Composite record ->
                    record.components().stream()
                            .anyMatch(
                                    component ->
                                            component.isComparedByAccessor()
                                                    || usesAccessor(component.type()));
            default -> false;
        };
    }

    public static <T> Codec<T> composeCodec(Encoder<T> encoder, Function<ByteReader, T> decoder) {
        return new ComposedCodec<>(encoder, decoder);
    }

    static Codec<?> createCodec(DataType dataType) {
        return switch (dataType) {
            case DataType.Primitive(Class<?> type) -> createPrimitiveCodec(type);
            case DataType.PrimitiveArray(Class<?> type) -> ArrayCodecs.createCodec(type);
            case DataType.Text _ -> composeCodec(ByteWriter::writeString, ByteReader::readString);
            case DataType.Value(Class<?> type) -> ValueCodecs.getEncodings(type).codec();
            case DataType.Enumeration(Class<?> type, _) -> createEnumCodec(type);
            case DataType.Sequence(DataType element) -> new ListCodec<>(createCodec(element));
            case DataType.Composite(Class<?> type, _) -> getCodec(type);
        };
    }

    private static Codec<?> createPrimitiveCodec(Class<?> type) {
        return switch (type.getName()) {
            case "boolean" -> composeCodec(ByteWriter::writeBoolean, ByteReader::readBoolean);
            case "byte" -> composeCodec(ByteWriter::writeByte, ByteReader::readByte);
            case "short" -> composeCodec(ByteWriter::writeShort, ByteReader::readShort);
            case "char" -> composeCodec(ByteWriter::writeChar, ByteReader::readChar);
            case "int" -> composeCodec(ByteWriter::writeInt, ByteReader::readInt);
            case "long" -> composeCodec(ByteWriter::writeLong, ByteReader::readLong);
            case "float" -> composeCodec(ByteWriter::writeFloat, ByteReader::readFloat);
            case "double" -> composeCodec(ByteWriter::writeDouble, ByteReader::readDouble);
            default -> throw new IllegalArgumentException("type=" + type + " is not a primitive");
        };
    }

    @SuppressWarnings("EnumOrdinal") // The job's fingerprint covers the order of the constants.
    private static Codec<Object> createEnumCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        return composeCodec(
                (writer, value) -> writer.writeVarint(((Enum<?>) value).ordinal()),
                reader -> constants[reader.readVarint()]);
    }

    private record ComposedCodec<T>(Encoder<T> encoder, Function<ByteReader, T> decoder)
            implements Codec<T> {
        @Override
        public void encode(ByteWriter writer, T value) {
            encoder.encode(writer, value);
        }

        @Override
        public T decode(ByteReader reader) {
            return decoder.apply(reader);
        }
    }

    private record ListCodec<T>(Codec<T> elementCodec) implements Codec<List<@Nullable T>> {
        @Override
        public void encode(ByteWriter writer, List<@Nullable T> elements) {
            if (writer.isExact() && !ListClasses.isReplaceable(elements)) {
                throw new UnsupportedDataException(
                        "A list of "
                                + elements.getClass()
                                + " overrides toString or can be cast to another type than ArrayList, which decoding would lose");
            }
            writer.writeVarint(elements.size());
            for (T element : elements) {
                elementCodec.encodeNullable(writer, element);
            }
        }

        @Override
        public List<@Nullable T> decode(ByteReader reader) {
            int size = reader.readVarint();
            List<@Nullable T> elements = new ArrayList<>(size);
            for (int index = 0; index < size; index++) {
                elements.add(elementCodec.decodeNullable(reader));
            }
            return Collections.unmodifiableList(elements);
        }
    }
}
