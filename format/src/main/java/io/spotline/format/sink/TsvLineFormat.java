package io.spotline.format.sink;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spotline.api.TsvOptions;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Formats a record's components as columns, through one method handle that the JIT inlines. */
final class TsvLineFormat<T> extends LineFormat<T> {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final Set<Class<?>> TEXT_TYPES =
            Set.of(String.class, byte[].class, Character.class, char.class);

    private final byte[] nullMarker;
    // An explicit null marker asks for a round trip.
    private final boolean checksRoundTrip;
    private final boolean tracksValues;
    private final MethodHandle appendFields;

    TsvLineFormat(Class<T> type, TsvOptions options) {
        this.nullMarker = options.nullMarker().orElse(".").getBytes(US_ASCII);
        this.checksRoundTrip = options.nullMarker().isPresent();
        this.tracksValues =
                !checksRoundTrip
                        && (type.isRecord()
                                ? Stream.of(type.getRecordComponents())
                                        .map(RecordComponent::getType)
                                        .anyMatch(TEXT_TYPES::contains)
                                : TEXT_TYPES.contains(type));
        if (type.isRecord() && type.getRecordComponents().length == 0) {
            throw new IllegalArgumentException("type=" + type.getName() + " has no components");
        }
        try {
            MethodHandle appender =
                    type.isRecord()
                            ? createRecordAppender(type)
                            : createColumnAppender(type, 0, "the dataset");
            this.appendFields =
                    appender.asType(methodType(void.class, LineBuffer.class, Object.class));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access " + type.getName(), exception);
        }
    }

    @Override
    public boolean tracksValues() {
        return tracksValues;
    }

    @Override
    void appendLine(T record, LineBuffer buffer) {
        int rowStart = buffer.getLength();
        try {
            appendFields.invokeExact(buffer, (Object) record);
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
        if (checksRoundTrip) {
            buffer.checkRow(rowStart);
        }
        buffer.endRow();
    }

    private MethodHandle createRecordAppender(Class<?> type) throws ReflectiveOperationException {
        MethodHandle appender = MethodHandles.empty(methodType(void.class, LineBuffer.class, type));
        int columnIndex = 0;
        for (RecordComponent component : type.getRecordComponents()) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            String description = "component " + component.getName() + " of " + type.getName();
            MethodHandle appendField =
                    MethodHandles.filterArguments(
                            createColumnAppender(component.getType(), columnIndex++, description),
                            1,
                            LOOKUP.unreflect(accessor));
            appender = MethodHandles.foldArguments(appendField, appender);
        }
        return appender;
    }

    /** Like {@link #createFieldAppender}, and also tracks the values of a text column. */
    private MethodHandle createColumnAppender(Class<?> type, int columnIndex, String description)
            throws ReflectiveOperationException {
        MethodHandle appender = createFieldAppender(type, description);
        if (!tracksValues || !TEXT_TYPES.contains(type)) {
            return appender;
        }
        MethodHandle trackValue =
                MethodHandles.insertArguments(
                        findAppender("trackValue", int.class, Object.class), 1, columnIndex);
        return MethodHandles.foldArguments(appender, trackValue.asType(appender.type()));
    }

    /** Returns a handle that takes a {@link LineBuffer} and a value of {@code type}. */
    private MethodHandle createFieldAppender(Class<?> type, String description)
            throws ReflectiveOperationException {
        Class<?> valueType = methodType(type).unwrap().returnType();
        MethodHandle appender;
        if (valueType == long.class
                || valueType == int.class
                || valueType == short.class
                || valueType == byte.class) {
            appender = findAppender("appendIntegerField", long.class);
        } else if (type == byte[].class) {
            appender = findAppender("appendBytesField", byte[].class);
        } else if (type.isEnum()) {
            appender = findAppender("appendEnumField", Enum.class);
        } else if (type == BigDecimal.class) {
            appender = findAppender("appendDecimalField", BigDecimal.class);
        } else if (valueType.isPrimitive()
                || type == String.class
                || type == LocalDate.class
                || type == Instant.class) {
            appender = findAppender("appendTextField", Object.class);
        } else {
            throw new IllegalArgumentException(
                    description
                            + " has type "
                            + type.getSimpleName()
                            + "; a TSV column must be a primitive, a wrapper, String, byte[], BigDecimal, LocalDate, Instant or an"
                            + " enum. Use writeText for other types");
        }
        appender = appender.asType(methodType(void.class, LineBuffer.class, type));
        if (checksRoundTrip) {
            appender =
                    MethodHandles.foldArguments(bindNullMarker("checkLastField", type), appender);
        }
        if (type.isPrimitive()) {
            return appender;
        }
        MethodHandle isNull =
                LOOKUP.findStatic(Objects.class, "isNull", methodType(boolean.class, Object.class))
                        .asType(methodType(boolean.class, type));
        return MethodHandles.guardWithTest(
                MethodHandles.dropArguments(isNull, 0, LineBuffer.class),
                bindNullMarker("appendNullField", type),
                appender);
    }

    /** Returns a handle that takes a {@link LineBuffer} and ignores a value of {@code type}. */
    private MethodHandle bindNullMarker(String name, Class<?> type)
            throws ReflectiveOperationException {
        MethodHandle method =
                MethodHandles.insertArguments(
                        findAppender(name, byte[].class), 1, (Object) nullMarker);
        return MethodHandles.dropArguments(method, 1, type);
    }

    private static MethodHandle findAppender(String name, Class<?>... parameterTypes)
            throws ReflectiveOperationException {
        return LOOKUP.findVirtual(LineBuffer.class, name, methodType(void.class, parameterTypes));
    }
}
