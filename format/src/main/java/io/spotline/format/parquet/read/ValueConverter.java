package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Decimal;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.parquet.read.ParquetColumn.Kind;
import io.spotline.format.source.FieldParsers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts the stored values of one column to one Java type. A value is an object if there is a
 * {@code decodeObject}. Otherwise it is a number: an integer, 0 or 1, or the bits of a double.
 *
 * @param decodeNumber for a column of bytes whose values are numbers
 * @param mapNumber applies to each number, and throws {@link ArithmeticException} if it is inexact
 * @param boxNumber gives the Java value of a mapped number
 */
record ValueConverter(
        @Nullable ObjectDecoder decodeObject,
        @Nullable NumberDecoder decodeNumber,
        @Nullable LongUnaryOperator mapNumber,
        LongFunction<Object> boxNumber) {
    private static final long JULIAN_EPOCH_DAY = 2_440_588;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final int MICROS_SCALE = 6;
    private static final int NANOS_SCALE = 9;
    private static final int EXACT_DOUBLE_DIGIT_COUNT = 15;

    @FunctionalInterface
    interface ObjectDecoder {
        Object decodeValue(byte[] bytes, int offset, int length);
    }

    @FunctionalInterface
    interface NumberDecoder {
        long decodeValue(byte[] bytes, int offset, int length);
    }

    /**
     * Returns null if {@code javaType} cannot hold the column's values.
     *
     * @param decimal the scale of a {@code BigDecimal}, or of an unscaled {@code long}
     */
    static @Nullable ValueConverter createConverter(
            ParquetColumn column, Class<?> javaType, @Nullable Decimal decimal) {
        Class<?> type = methodType(javaType).unwrap().returnType();
        return switch (column.kind()) {
            case BOOLEAN -> type == boolean.class ? mapNumbers(null, value -> value != 0) : null;
            case INTEGER, DECIMAL -> createExactConverter(column, type, decimal);
            case FLOAT, DOUBLE -> createFloatConverter(column, type);
            case DATE ->
                    type == LocalDate.class
                            ? mapNumbers(null, LocalDate::ofEpochDay)
                            : type == int.class ? mapNumbers(null, value -> (int) value) : null;
            case TIMESTAMP -> createTimestampConverter(column, type);
            case STRING, BINARY -> createBytesConverter(column, type);
            case NULL, LIST, STRUCT, UNSUPPORTED -> null;
        };
    }

    /** Converts a bound of a chunk's statistics. */
    Object decodeBound(byte[] bytes) {
        if (decodeObject != null) {
            return decodeObject.decodeValue(bytes, 0, bytes.length);
        }
        long number =
                decodeNumber != null
                        ? decodeNumber.decodeValue(bytes, 0, bytes.length)
                        : ParquetFile.decodeInteger(bytes);
        return boxNumber.apply(mapNumber == null ? number : mapNumber.applyAsLong(number));
    }

    private static @Nullable ValueConverter createExactConverter(
            ParquetColumn column, Class<?> type, @Nullable Decimal decimal) {
        int scale = column.scale();
        Type storedType = column.getElement().getType();
        boolean hasBytes = storedType != Type.INT32 && storedType != Type.INT64;
        boolean isUnsigned = SchemaParser.isUnsigned(column.getElement());
        boolean isUnsignedLong = isUnsigned && storedType == Type.INT64;
        LongUnaryOperator widen =
                isUnsigned && !isUnsignedLong ? value -> value & 0xffffffffL : null;
        if (type == BigDecimal.class || type == double.class) {
            int targetScale = decimal == null ? scale : decimal.scale();
            if (targetScale < scale) {
                return null;
            } else if (hasBytes) {
                return decodeObjects(
                        (bytes, offset, length) -> {
                            var value =
                                    new BigDecimal(new BigInteger(bytes, offset, length), scale);
                            return type == double.class
                                    ? (Object) convertToDouble(value)
                                    : value.setScale(targetScale);
                        });
            }
            LongFunction<BigDecimal> createDecimal =
                    value ->
                            isUnsignedLong && value < 0
                                    ? new BigDecimal(Long.toUnsignedString(value))
                                    : BigDecimal.valueOf(
                                            widen == null ? value : widen.applyAsLong(value),
                                            scale);
            return type == double.class
                    ? mapNumbers(
                            value ->
                                    Double.doubleToRawLongBits(
                                            convertToDouble(createDecimal.apply(value))),
                            Double::longBitsToDouble)
                    : mapNumbers(null, value -> createDecimal.apply(value).setScale(targetScale));
        }
        int addedScale = (decimal == null ? 0 : decimal.scale()) - scale;
        LongFunction<Object> box;
        int bitCount;
        if (addedScale < 0) {
            return null;
        } else if (type == long.class) {
            box = value -> value;
            bitCount = Long.SIZE;
        } else if (type == int.class) {
            box = value -> (int) value;
            bitCount = Integer.SIZE;
        } else if (type == short.class) {
            box = value -> (short) value;
            bitCount = Short.SIZE;
        } else if (type == byte.class) {
            box = value -> (byte) value;
            bitCount = Byte.SIZE;
        } else {
            return null;
        }
        long factor = Math.powExact(10L, addedScale);
        int storedBitCount = storedType == Type.INT32 ? Integer.SIZE : Long.SIZE;
        LongUnaryOperator map =
                value -> {
                    long result =
                            Math.multiplyExact(
                                    widen == null ? value : widen.applyAsLong(value), factor);
                    if (result >> (bitCount - 1) != result >> (Long.SIZE - 1)
                            || (isUnsignedLong && value < 0)) {
                        throw new ArithmeticException("a value exceeds the range of " + type);
                    }
                    return result;
                };
        return new ValueConverter(
                null,
                hasBytes ? ValueConverter::decodeBigEndian : null,
                isUnsigned || addedScale > 0 || bitCount < storedBitCount ? map : null,
                box);
    }

    /** A fraction, such as 0.1, is exact if the double has it as its shortest notation. */
    private static double convertToDouble(BigDecimal value) {
        double result = value.doubleValue();
        if (value.precision() > EXACT_DOUBLE_DIGIT_COUNT
                && (Double.isInfinite(result)
                        || (value.compareTo(new BigDecimal(result)) != 0
                                && (Math.rint(result) == result
                                        || value.compareTo(BigDecimal.valueOf(result)) != 0)))) {
            throw new ArithmeticException(
                    "a double cannot hold the value %s exactly".formatted(value.toPlainString()));
        }
        return result;
    }

    private static long decodeBigEndian(byte[] bytes, int offset, int length) {
        if (length > Long.BYTES) {
            return new BigInteger(bytes, offset, length).longValueExact();
        }
        long value = bytes[offset];
        for (int index = 1; index < length; index++) {
            value = (value << Byte.SIZE) | Byte.toUnsignedInt(bytes[offset + index]);
        }
        return value;
    }

    private static @Nullable ValueConverter createFloatConverter(
            ParquetColumn column, Class<?> type) {
        NumberDecoder decodeHalf =
                column.getElement().getType() != Type.FIXED_LEN_BYTE_ARRAY
                        ? null
                        : (bytes, offset, _) ->
                                Double.doubleToRawLongBits(
                                        Float.float16ToFloat(
                                                ByteBuffer.wrap(bytes)
                                                        .order(LITTLE_ENDIAN)
                                                        .getShort(offset)));
        if (type == double.class) {
            return new ValueConverter(null, decodeHalf, null, Double::longBitsToDouble);
        }
        return type == float.class && column.kind() == Kind.FLOAT
                ? new ValueConverter(
                        null, decodeHalf, null, bits -> (float) Double.longBitsToDouble(bits))
                : null;
    }

    private static @Nullable ValueConverter createTimestampConverter(
            ParquetColumn column, Class<?> type) {
        boolean isInt96 = column.getElement().getType() == Type.INT96;
        long unitsPerSecond = Math.powExact(10L, column.scale());
        long nanosPerUnit = Math.powExact(10L, NANOS_SCALE - column.scale());
        if (type == Instant.class) {
            return isInt96
                    ? decodeObjects((bytes, offset, _) -> decodeInt96(bytes, offset))
                    : mapNumbers(
                            null,
                            value ->
                                    Instant.ofEpochSecond(
                                            Math.floorDiv(value, unitsPerSecond),
                                            Math.floorMod(value, unitsPerSecond) * nanosPerUnit));
        } else if (type != long.class) {
            return null;
        } else if (isInt96) {
            NumberDecoder decodeMicros =
                    (bytes, offset, _) -> convertToMicros(decodeInt96(bytes, offset));
            return new ValueConverter(null, decodeMicros, null, value -> value);
        }
        LongUnaryOperator scaleToMicros =
                column.scale() < MICROS_SCALE
                        ? millis -> Math.multiplyExact(millis, 1000)
                        : nanos ->
                                nanos % 1000 == 0
                                        ? nanos / 1000
                                        : convertToMicros(Instant.EPOCH.plusNanos(nanos));
        return mapNumbers(column.scale() == MICROS_SCALE ? null : scaleToMicros, value -> value);
    }

    /** Throws {@link ArithmeticException} unless a long holds {@code time} exactly. */
    static long convertToMicros(Instant time) {
        if (time.getNano() % 1000 != 0) {
            throw new ArithmeticException(
                    "the time %s has nanoseconds, which only a component of type Instant can hold"
                            .formatted(time));
        }
        return Math.addExact(
                Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
    }

    private static Instant decodeInt96(byte[] bytes, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        return Instant.ofEpochSecond(
                (buffer.getInt(offset + Long.BYTES) - JULIAN_EPOCH_DAY) * SECONDS_PER_DAY,
                buffer.getLong(offset));
    }

    private static @Nullable ValueConverter createBytesConverter(
            ParquetColumn column, Class<?> type) {
        LogicalType logical = column.getElement().getLogicalType();
        if (type == byte[].class) {
            return decodeObjects(
                    (bytes, offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length));
        } else if (type == String.class && logical != null && logical.isSetUUID()) {
            return decodeObjects(
                    (bytes, offset, length) -> {
                        ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
                        return new UUID(buffer.getLong(), buffer.getLong()).toString();
                    });
        } else if (type == String.class) {
            return decodeObjects(ValueConverter::decodeText);
        } else if (type == char.class || type.isEnum()) {
            return decodeObjects(
                    (bytes, offset, length) ->
                            FieldParsers.parseText(decodeText(bytes, offset, length), type));
        }
        return null;
    }

    private static String decodeText(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf('\uFFFD') >= 0) {
            try {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
            } catch (CharacterCodingException _) {
                throw new MalformedRecordException("a value is not UTF-8; read it as byte[]");
            }
        }
        return text;
    }

    private static ValueConverter mapNumbers(
            @Nullable LongUnaryOperator mapNumber, LongFunction<Object> boxNumber) {
        return new ValueConverter(null, null, mapNumber, boxNumber);
    }

    private static ValueConverter decodeObjects(ObjectDecoder decodeObject) {
        return new ValueConverter(decodeObject, null, null, value -> value);
    }
}
