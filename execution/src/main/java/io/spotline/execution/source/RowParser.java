package io.spotline.execution.source;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.TabFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Arrays;
import java.util.List;

/** Builds records from the fields of a row, through one method handle that the JIT inlines. */
final class RowParser<T> {
    private final Class<T> type;
    private final MethodHandle parseRow;

    /** Component {@code i} of {@code type} is read from field {@code fieldIndexes[i]}. */
    RowParser(Class<T> type, int[] fieldIndexes) {
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        try {
            MethodHandle[] parsers = new MethodHandle[components.length];
            Class<?>[] componentTypes = new Class<?>[components.length];
            for (int index = 0; index < components.length; index++) {
                componentTypes[index] = components[index].getType();
                parsers[index] =
                        MethodHandles.insertArguments(
                                createFieldParser(components[index]), 1, fieldIndexes[index]);
            }
            Constructor<T> constructor = type.getDeclaredConstructor(componentTypes);
            constructor.setAccessible(true);
            MethodHandle createRecord =
                    MethodHandles.filterArguments(
                            MethodHandles.lookup().unreflectConstructor(constructor), 0, parsers);
            this.parseRow =
                    MethodHandles.permuteArguments(
                                    createRecord,
                                    methodType(type, TabFields.class),
                                    new int[components.length])
                            .asType(methodType(Object.class, TabFields.class));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot construct " + type.getName(), exception);
        }
    }

    static List<String> getComponentNames(Class<?> type) {
        if (!type.isRecord()) {
            throw new IllegalArgumentException("type=" + type.getName() + " is not a record");
        }
        return Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList();
    }

    T parseRow(TabFields fields) {
        try {
            return type.cast((Object) parseRow.invokeExact(fields));
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
    }

    /** Returns a handle from the fields and a field index to the component's type. */
    private static MethodHandle createFieldParser(RecordComponent component)
            throws ReflectiveOperationException {
        Class<?> type = component.getType();
        Class<?> valueType = methodType(type).unwrap().returnType();
        MethodHandle parser;
        if (type.isEnum()) {
            parser =
                    findParser("parseEnum", Enum.class, Enum[].class)
                            .bindTo(type.getEnumConstants());
        } else if (valueType.isPrimitive() || type == String.class || type == byte[].class) {
            String name = valueType == byte[].class ? "Bytes" : valueType.getSimpleName();
            parser =
                    findParser(
                            "parse" + Character.toUpperCase(name.charAt(0)) + name.substring(1),
                            valueType);
        } else {
            throw new IllegalArgumentException(
                    "component %s of %s has type %s; a column must be a primitive, a wrapper,"
                                    .formatted(
                                            component.getName(),
                                            component.getDeclaringRecord().getName(),
                                            type.getSimpleName())
                            + " String, byte[] or an enum");
        }
        parser = parser.asType(parser.type().changeReturnType(type));
        return type.isPrimitive()
                ? parser
                : MethodHandles.guardWithTest(
                        findParser("isNull", boolean.class),
                        MethodHandles.empty(parser.type()),
                        parser);
    }

    private static MethodHandle findParser(String name, Class<?> result, Class<?>... leadingTypes)
            throws ReflectiveOperationException {
        return MethodHandles.lookup()
                .findStatic(
                        FieldParsers.class,
                        name,
                        methodType(result, leadingTypes)
                                .appendParameterTypes(TabFields.class, int.class));
    }
}
