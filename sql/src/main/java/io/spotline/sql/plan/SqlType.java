package io.spotline.sql.plan;

import io.spotline.sql.runtime.Interval;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;

/** The type of an expression. Whether a value can be null is derived, and not part of it. */
public sealed interface SqlType {
    /** Returns the class of the values in generated code; a primitive where one is enough. */
    Class<?> getJavaType();

    /** Returns the type that holds these values in lists, structs and output records. */
    default SqlType toExternal() {
        return this == Scalar.DATE
                        || this == Scalar.TIMESTAMP
                        || (this instanceof Decimal decimal && decimal.isShort())
                ? new External(this)
                : this;
    }

    /**
     * Returns the external type of a column of Parquet or Arrow, whose decimals have 38 digits. A
     * value that needs more fails the job.
     */
    default SqlType toStored() {
        return switch (this) {
            case ListType(SqlType elementType) -> new ListType(elementType.toStored());
            case Decimal decimal when decimal.precision() > Decimal.MAX_PRECISION ->
                    new Decimal(
                            Decimal.MAX_PRECISION,
                            Decimal.MAX_PRECISION - decimal.getIntegerDigitCount());
            default -> toExternal();
        };
    }

    default boolean isInteger() {
        return this == Scalar.INTEGER || this == Scalar.BIGINT;
    }

    /** Includes decimals without a fraction, such as the fields of dates. */
    default boolean isIntegral() {
        return isInteger() || (this instanceof Decimal decimal && decimal.scale() == 0);
    }

    default boolean isFloatingPoint() {
        return this == Scalar.REAL || this == Scalar.DOUBLE;
    }

    default boolean isNumeric() {
        return isInteger() || isFloatingPoint() || this instanceof Decimal;
    }

    /** Returns whether an int or a long holds the values, in their order. */
    default boolean isStoredAsInteger() {
        return getJavaType() == int.class || getJavaType() == long.class;
    }

    enum Scalar implements SqlType {
        /** A quoted literal, a parameter or NULL, which takes the type that its context needs. */
        UNKNOWN(String.class),
        BOOLEAN(boolean.class),
        INTEGER(int.class),
        BIGINT(long.class),
        REAL(float.class),
        DOUBLE(double.class),
        VARCHAR(String.class),
        BLOB(byte[].class),
        /** Days since 1970. */
        DATE(int.class),
        /** Microseconds since 1970, in UTC. */
        TIMESTAMP(long.class),
        INTERVAL(Interval.class);

        private final Class<?> javaType;

        Scalar(Class<?> javaType) {
            this.javaType = javaType;
        }

        @Override
        public Class<?> getJavaType() {
            return javaType;
        }
    }

    /**
     * An unscaled long up to 18 digits. Otherwise a {@link BigDecimal} of exactly this scale, which
     * may exceed the precision, so that arithmetic never overflows.
     */
    record Decimal(int precision, int scale) implements SqlType {
        public static final int MAX_SHORT_PRECISION = 18;
        public static final int MAX_PRECISION = 38;

        // The product of two DECIMAL(38, 18) has a scale that leaves no room for its integer
        // digits.
        private static final int MAX_CAPPED_SCALE = 32;
        private static final int STORED_INTEGER_DIGIT_COUNT = 14;

        public static Decimal createCapped(int precision, int scale) {
            if (scale > MAX_CAPPED_SCALE && precision - scale >= STORED_INTEGER_DIGIT_COUNT) {
                return new Decimal(scale + STORED_INTEGER_DIGIT_COUNT, scale);
            }
            return new Decimal(Math.max(Math.clamp(precision, 1, MAX_PRECISION), scale), scale);
        }

        public boolean isShort() {
            return precision <= MAX_SHORT_PRECISION;
        }

        public int getIntegerDigitCount() {
            return precision - scale;
        }

        @Override
        public Class<?> getJavaType() {
            return isShort() ? long.class : BigDecimal.class;
        }

        @Override
        public String toString() {
            return "DECIMAL(" + precision + ", " + scale + ")";
        }
    }

    record ListType(SqlType elementType) implements SqlType {
        @Override
        public Class<?> getJavaType() {
            return List.class;
        }

        @Override
        public String toString() {
            return elementType + " ARRAY";
        }
    }

    /** Its values are instances of a generated record. */
    record Struct(List<Field> fields) implements SqlType {
        public record Field(String name, SqlType type) {}

        @Override
        public Class<?> getJavaType() {
            return Record.class;
        }

        @Override
        public String toString() {
            return fields.stream()
                    .map(field -> field.name() + " " + field.type())
                    .collect(Collectors.joining(", ", "STRUCT(", ")"));
        }
    }

    /** A date, timestamp or short decimal as an object of the JDK. Queries never see it. */
    record External(SqlType type) implements SqlType {
        @Override
        public Class<?> getJavaType() {
            return type == Scalar.DATE
                    ? LocalDate.class
                    : type == Scalar.TIMESTAMP ? Instant.class : BigDecimal.class;
        }
    }

    /** A stored column that fails the query if it is read. */
    record Unreadable(String cause) implements SqlType {
        @Override
        public Class<?> getJavaType() {
            return Void.class;
        }

        @Override
        public String toString() {
            return "an unreadable column (" + cause + ")";
        }
    }

    /** A value that only runtime functions use, such as a pattern. Queries never see it. */
    record Opaque(Class<?> javaType) implements SqlType {
        @Override
        public Class<?> getJavaType() {
            return javaType;
        }
    }
}
