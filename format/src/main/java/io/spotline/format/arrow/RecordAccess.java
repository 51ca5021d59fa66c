package io.spotline.format.arrow;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import io.spotline.format.codec.DataType;
import io.spotline.format.codec.HiddenClassBuilder;
import io.spotline.format.parquet.Field;
import io.spotline.format.source.RecordHandles;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Composes the code that moves a record to or from its columns. One method handle covers all
 * components, so the JIT compiler inlines their accessors and boxes no primitive.
 */
public final class RecordAccess {
    /** Public only for its generated implementations. */
    public interface Appender {
        void appendValue(Object columnWriter, @Nullable Object value);
    }

    /** Public only for its generated implementations. */
    public interface Getter {
        @Nullable Object getValue(Object columnReader, int row);
    }

    private RecordAccess() {}

    static Appender createAppender(Field field) throws ReflectiveOperationException {
        return HiddenClassBuilder.implementInterface(
                "ArrowAppender",
                Appender.class,
                composeAppender(field, Object.class)
                        .asType(methodType(void.class, Object.class, Object.class)));
    }

    static Getter createGetter(Field field) throws ReflectiveOperationException {
        return HiddenClassBuilder.implementInterface(
                "ArrowGetter",
                Getter.class,
                composeGetter(field, Object.class)
                        .asType(methodType(Object.class, Object.class, int.class)));
    }

    /** The result takes a {@link ColumnWriter} and a {@code valueType}. */
    private static MethodHandle composeAppender(Field field, Class<?> valueType)
            throws ReflectiveOperationException {
        ColumnKind kind = ColumnKind.getKind(field);
        MethodHandle append =
                switch (kind) {
                    case STRUCT -> composeStructAppender(field);
                    case LIST ->
                            insertArguments(
                                    findWriterMethod("appendList", Appender.class, Object.class),
                                    1,
                                    createAppender(field.children().getFirst()));
                    default -> findWriterMethod("append" + kind.methodSuffix, kind.valueClass);
                };
        append = append.asType(methodType(void.class, ColumnWriter.class, valueType));
        if (!field.isNullable()) {
            return append;
        }
        MethodHandle isNull =
                MethodHandles.lookup()
                        .findStatic(
                                Objects.class, "isNull", methodType(boolean.class, Object.class))
                        .asType(methodType(boolean.class, valueType));
        return guardWithTest(
                dropArguments(isNull, 0, ColumnWriter.class),
                dropArguments(findWriterMethod("appendNull"), 1, valueType),
                append);
    }

    private static MethodHandle composeStructAppender(Field field)
            throws ReflectiveOperationException {
        Class<?> type = field.type() instanceof DataType.Composite record ? record.type() : null;
        MethodHandle append =
                dropArguments(findWriterMethod("endStruct"), 1, type == null ? Object.class : type);
        RecordComponent[] components = type == null ? null : type.getRecordComponents();
        for (int index = 0; index < field.children().size(); index++) {
            MethodHandle getValue =
                    components == null
                            ? MethodHandles.identity(Object.class)
                            : findAccessor(components[index]);
            MethodHandle appendValue =
                    composeAppender(field.children().get(index), getValue.type().returnType());
            append =
                    foldArguments(
                            append,
                            filterArguments(
                                    appendValue,
                                    0,
                                    findChild(ColumnWriter.class, index),
                                    getValue));
        }
        return append;
    }

    /** The result takes a {@link ColumnReader} and a row, and returns a {@code valueType}. */
    private static MethodHandle composeGetter(Field field, Class<?> valueType)
            throws ReflectiveOperationException {
        ColumnKind kind = ColumnKind.getKind(field);
        MethodHandle get =
                switch (kind) {
                    case STRUCT -> composeStructGetter(field);
                    case LIST ->
                            insertArguments(
                                    findReaderMethod(
                                            "getList", Object.class, Getter.class, int.class),
                                    1,
                                    createGetter(field.children().getFirst()));
                    default ->
                            findReaderMethod("get" + kind.methodSuffix, kind.valueClass, int.class);
                };
        get = get.asType(methodType(valueType, ColumnReader.class, int.class));
        return field.isNullable()
                ? guardWithTest(
                        findReaderMethod("isNull", boolean.class, int.class),
                        MethodHandles.empty(get.type()),
                        get)
                : foldArguments(get, findReaderMethod("checkNotNull", void.class, int.class));
    }

    private static MethodHandle composeStructGetter(Field field)
            throws ReflectiveOperationException {
        if (!(field.type() instanceof DataType.Composite record)) {
            return composeChildGetter(field, 0, Object.class);
        }
        Constructor<?> constructor = RecordHandles.getConstructor(record.type());
        MethodHandle[] getters = new MethodHandle[field.children().size()];
        for (int index = 0; index < getters.length; index++) {
            getters[index] =
                    composeChildGetter(field, index, constructor.getParameterTypes()[index]);
        }
        return RecordHandles.composeConstructor(
                constructor, getters, ColumnReader.class, int.class);
    }

    private static MethodHandle composeChildGetter(Field parent, int index, Class<?> valueType)
            throws ReflectiveOperationException {
        return filterArguments(
                composeGetter(parent.children().get(index), valueType),
                0,
                findChild(ColumnReader.class, index));
    }

    private static MethodHandle findAccessor(RecordComponent component)
            throws IllegalAccessException {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        return MethodHandles.lookup().unreflect(accessor);
    }

    private static MethodHandle findChild(Class<?> owner, int index)
            throws ReflectiveOperationException {
        return insertArguments(
                MethodHandles.lookup().findVirtual(owner, "getChild", methodType(owner, int.class)),
                1,
                index);
    }

    private static MethodHandle findWriterMethod(String name, Class<?>... parameterTypes)
            throws ReflectiveOperationException {
        return MethodHandles.lookup()
                .findVirtual(ColumnWriter.class, name, methodType(void.class, parameterTypes));
    }

    private static MethodHandle findReaderMethod(
            String name, Class<?> returnType, Class<?>... parameterTypes)
            throws ReflectiveOperationException {
        return MethodHandles.lookup()
                .findVirtual(ColumnReader.class, name, methodType(returnType, parameterTypes));
    }
}
