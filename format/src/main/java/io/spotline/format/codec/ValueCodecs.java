package io.spotline.format.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.Objects;

/** The encodings of the supported value classes of the JDK. */
final class ValueCodecs {
    private static final int MAX_INT_PRECISION = 9;
    private static final int MAX_LONG_PRECISION = 18;
    private static final byte INT_DIGITS = 0;
    private static final byte LONG_DIGITS = 1;
    private static final byte LARGE_DIGITS = 2;
    private static final int DAY_BITS = 5;

    record Encodings<T>(Codec<T> codec, Encoder<T> orderEncoder) {}

    private static final Map<Class<?>, Encodings<?>> ENCODINGS_BY_TYPE =
            Map.of(
                    BigDecimal.class,
                    new Encodings<>(
                            Codecs.composeCodec(
                                    ValueCodecs::writeDecimal, ValueCodecs::readDecimal),
                            ValueCodecs::writeOrderedDecimal),
                    LocalDate.class,
                    new Encodings<>(
                            Codecs.composeCodec(ValueCodecs::writeDate, ValueCodecs::readDate),
                            ValueCodecs::writeOrderedDate),
                    Instant.class,
                    new Encodings<>(
                            Codecs.composeCodec(
                                    ValueCodecs::writeInstant, ValueCodecs::readInstant),
                            ValueCodecs::writeOrderedInstant));

    private ValueCodecs() {}

    static boolean supportsType(Class<?> type) {
        return ENCODINGS_BY_TYPE.containsKey(type);
    }

    @SuppressWarnings("unchecked")
    static Encodings<Object> getEncodings(Class<?> type) {
        return (Encodings<Object>) Objects.requireNonNull(ENCODINGS_BY_TYPE.get(type));
    }

    /** Keeps the scale, so two encodings are equal exactly if {@link BigDecimal#equals} holds. */
    private static void writeDecimal(ByteWriter writer, BigDecimal value) {
        writer.writeInt(value.scale());
        int precision = value.precision();
        if (precision > MAX_LONG_PRECISION) {
            writer.writeByte(LARGE_DIGITS);
            writer.writeByteArray(value.unscaledValue().toByteArray());
            return;
        }
        // Unlike unscaledValue, this creates no BigInteger.
        long digits = value.scaleByPowerOfTen(value.scale()).longValue();
        if (precision <= MAX_INT_PRECISION) {
            writer.writeByte(INT_DIGITS);
            writer.writeInt((int) digits);
        } else {
            writer.writeByte(LONG_DIGITS);
            writer.writeLong(digits);
        }
    }

    private static BigDecimal readDecimal(ByteReader reader) {
        int scale = reader.readInt();
        return switch (reader.readByte()) {
            case INT_DIGITS -> BigDecimal.valueOf(reader.readInt(), scale);
            case LONG_DIGITS -> BigDecimal.valueOf(reader.readLong(), scale);
            default -> new BigDecimal(new BigInteger(reader.readByteArray()), scale);
        };
    }

    /** Writes the sign, the exponent, and pairs of digits without trailing zeros. */
    private static void writeOrderedDecimal(ByteWriter writer, BigDecimal value) {
        writer.writeOrderedByte((byte) value.signum());
        if (value.signum() == 0) {
            return;
        }
        int startPosition = writer.getPosition();
        long exponent = (long) value.precision() - value.scale();
        // A short exponent leaves room for digits in the prefix that sorting compares first.
        byte shortExponent = (byte) Math.clamp(exponent, Byte.MIN_VALUE, Byte.MAX_VALUE);
        writer.writeOrderedByte(shortExponent);
        if (shortExponent == Byte.MIN_VALUE || shortExponent == Byte.MAX_VALUE) {
            writer.writeOrderedLong(exponent);
        }
        String digits = value.unscaledValue().abs().toString();
        int length = digits.length();
        while (digits.charAt(length - 1) == '0') {
            length--;
        }
        for (int index = 0; index < length; index += 2) {
            int secondDigit = index + 1 < length ? digits.charAt(index + 1) - '0' : 0;
            writer.writeByte((byte) (1 + 10 * (digits.charAt(index) - '0') + secondDigit));
        }
        writer.writeByte((byte) 0);
        if (value.signum() < 0) {
            writer.invertBytesFrom(startPosition);
        }
    }

    private static void writeDate(ByteWriter writer, LocalDate date) {
        writer.writeInt(date.getYear());
        writer.writeChar(packMonthAndDay(date));
    }

    private static LocalDate readDate(ByteReader reader) {
        int year = reader.readInt();
        int monthAndDay = reader.readChar();
        return LocalDate.of(year, monthAndDay >> DAY_BITS, monthAndDay % (1 << DAY_BITS));
    }

    private static void writeOrderedDate(ByteWriter writer, LocalDate date) {
        writer.writeOrderedInt(date.getYear());
        writer.writeOrderedChar(packMonthAndDay(date));
    }

    private static char packMonthAndDay(LocalDate date) {
        return (char) ((date.getMonthValue() << DAY_BITS) | date.getDayOfMonth());
    }

    private static void writeInstant(ByteWriter writer, Instant instant) {
        writer.writeLong(instant.getEpochSecond());
        writer.writeVarint(instant.getNano());
    }

    private static Instant readInstant(ByteReader reader) {
        return Instant.ofEpochSecond(reader.readLong(), reader.readVarint());
    }

    private static void writeOrderedInstant(ByteWriter writer, Instant instant) {
        writer.writeOrderedLong(instant.getEpochSecond());
        writer.writeOrderedInt(instant.getNano());
    }
}
