package io.spotline.format.parquet;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.Decimal;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.codec.DataType;
import io.spotline.format.source.ColumnNames;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node of a Parquet or Arrow schema.
 *
 * @param path names the field in errors
 * @param copyComponents for a record, takes an array and the record, and stores each component
 *     there
 * @param children the components of a record, or the element of a list or an array
 */
public record Field(
        String name,
        String path,
        DataType type,
        boolean isNullable,
        @Nullable MethodHandle copyComponents,
        int precision,
        int scale,
        List<Field> children) {
    private static final int MAX_PRECISION = 38;
    private static final int DEFAULT_SCALE = 18;

    /** Any other type than a record is the only column, {@code value}, of its file. */
    public static Field createRoot(Class<?> type) {
        DataType dataType = DataType.analyzeType(type);
        Field field = createField("value", type.getSimpleName(), dataType, false, null);
        return dataType instanceof DataType.Composite
                ? field
                : new Field("schema", field.path, dataType, false, null, 0, 0, List.of(field));
    }

    /** For a field that has children. */
    public boolean isList() {
        return !(type instanceof DataType.Composite);
    }

    /** Returns the class of a column's values; for a wrapper, the primitive. */
    public Class<?> getValueClass() {
        return switch (type) {
            case DataType.Primitive(Class<?> primitive) -> primitive;
            case DataType.Value(Class<?> valueClass) -> valueClass;
            case DataType.PrimitiveArray _ -> byte[].class;
            case DataType.Text _ -> String.class;
            case DataType.Enumeration _ -> Enum.class;
            case DataType.Sequence _, DataType.Composite _ ->
                    throw new IllegalStateException(path + " is not a column");
        };
    }

    /** Returns a text that covers what the file depends on besides the {@link DataType}. */
    String describeDecimals() {
        return children.isEmpty() && getValueClass() == BigDecimal.class
                ? "(%d,%d)".formatted(precision, scale)
                : children.stream().map(Field::describeDecimals).collect(Collectors.joining());
    }

    /** Returns the days since 1970. */
    public int convertDate(LocalDate date) {
        long day = date.toEpochDay();
        if (day != (int) day) {
            throw createException(date, "DATE; use a date within 5 million years of 1970");
        }
        return (int) day;
    }

    /** Returns the microseconds since 1970. */
    public long convertInstant(Instant time) {
        if (time.getNano() % 1000 != 0) {
            throw createException(time, "TIMESTAMP; call truncatedTo(ChronoUnit.MICROS)");
        }
        try {
            return Math.addExact(
                    Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
        } catch (ArithmeticException _) {
            throw createException(time, "TIMESTAMP; use a time within 290,000 years of 1970");
        }
    }

    public BigInteger unscaleDecimal(BigDecimal value) {
        if (value.signum() == 0) {
            return BigInteger.ZERO;
        }
        // The checks precede setScale, which takes unbounded time for an extreme exponent.
        if ((value.scale() > scale && value.stripTrailingZeros().scale() > scale)
                || (long) value.precision() - value.scale() > precision - scale) {
            throw createException(
                    value,
                    "DECIMAL(%d, %d); round the value, or annotate the component with @Decimal"
                            .formatted(precision, scale));
        }
        return value.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue();
    }

    private MalformedRecordException createException(Object value, String advice) {
        return new MalformedRecordException(
                "%s=%.80s does not fit the column type %s".formatted(path, value, advice));
    }

    private static Field createField(
            String name,
            String path,
            DataType type,
            boolean isNullable,
            @Nullable RecordComponent component) {
        Decimal decimal = component == null ? null : component.getAnnotation(Decimal.class);
        int precision = decimal == null ? MAX_PRECISION : decimal.precision();
        int scale = decimal == null ? DEFAULT_SCALE : decimal.scale();
        if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
            throw new IllegalArgumentException(
                    "%s has precision=%d and scale=%d; @Decimal requires 0 <= scale <= precision and 1 <= precision <= %d"
                            .formatted(path, precision, scale, MAX_PRECISION));
        }
        List<Field> children =
                switch (type) {
                    case DataType.Composite record -> createComponentFields(record, path);
                    case DataType.Sequence(DataType elementType) ->
                            List.of(
                                    createField(
                                            "element", path + "[]", elementType, true, component));
                    case DataType.PrimitiveArray(Class<?> elementType)
                            when elementType != byte.class ->
                            List.of(
                                    createField(
                                            "element",
                                            path + "[]",
                                            new DataType.Primitive(elementType),
                                            false,
                                            null));
                    default -> List.of();
                };
        MethodHandle copyComponents =
                type instanceof DataType.Composite record
                        ? createComponentCopier(record.type())
                        : null;
        return new Field(name, path, type, isNullable, copyComponents, precision, scale, children);
    }

    private static List<Field> createComponentFields(DataType.Composite record, String path) {
        RecordComponent[] components = record.type().getRecordComponents();
        if (components.length == 0) {
            throw new IllegalArgumentException(path + " has no components, which Parquet requires");
        }
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < components.length; index++) {
            RecordComponent component = components[index];
            fields.add(
                    createField(
                            ColumnNames.getName(component),
                            path + "." + component.getName(),
                            record.components().get(index).type(),
                            !component.getType().isPrimitive(),
                            component));
        }
        return fields;
    }

    /**
     * One handle for all components and all tasks, so that the JIT compiles it once and inlines the
     * accessors.
     */
    private static MethodHandle createComponentCopier(Class<?> recordType) {
        MethodHandle copier =
                MethodHandles.empty(methodType(void.class, Object[].class, Object.class));
        RecordComponent[] components = recordType.getRecordComponents();
        for (int index = 0; index < components.length; index++) {
            Method accessor = components[index].getAccessor();
            accessor.setAccessible(true);
            try {
                MethodHandle getComponent =
                        MethodHandles.lookup()
                                .unreflect(accessor)
                                .asType(methodType(Object.class, Object.class));
                MethodHandle setElement =
                        MethodHandles.insertArguments(
                                MethodHandles.arrayElementSetter(Object[].class), 1, index);
                copier =
                        MethodHandles.foldArguments(
                                MethodHandles.filterArguments(setElement, 1, getComponent), copier);
            } catch (IllegalAccessException exception) {
                throw new IllegalArgumentException("cannot access " + accessor, exception);
            }
        }
        return copier;
    }
}
