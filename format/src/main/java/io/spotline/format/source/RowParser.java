package io.spotline.format.source;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteFields;
import io.spotline.api.ColumnName;
import io.spotline.api.Fields;
import io.spotline.api.MalformedRecordException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds records from the fields of a row, through one method handle that the JIT inlines. */
final class RowParser<T> {
    private static final Set<Class<?>> PARSED_CLASSES =
            Set.of(String.class, byte[].class, BigDecimal.class, LocalDate.class, Instant.class);
    private static final Pattern SECTION_TITLE = Pattern.compile("\\[\\w+]");

    private final Class<T> type;
    private final MethodHandle parseRow;
    private final @Nullable IntegerRowFactory<T> integerRows;

    /** Throws {@link IllegalArgumentException} unless {@code type} is a record of scalars. */
    RowParser(Class<T> type) {
        if (!type.isRecord()) {
            throw new IllegalArgumentException("type=" + type.getName() + " is not a record");
        }
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        try {
            MethodHandle[] parsers = new MethodHandle[components.length];
            for (int index = 0; index < components.length; index++) {
                MethodHandle getFieldIndex =
                        MethodHandles.insertArguments(
                                MethodHandles.arrayElementGetter(int[].class), 1, index);
                parsers[index] =
                        MethodHandles.filterArguments(
                                createFieldParser(components[index]), 1, getFieldIndex);
            }
            Constructor<T> constructor = RecordHandles.getConstructor(type);
            this.integerRows = IntegerRowFactory.createFactory(constructor);
            this.parseRow =
                    RecordHandles.composeConstructor(
                            constructor, parsers, Fields.class, int[].class);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot construct " + type.getName(), exception);
        }
    }

    /** Returns null unless all components are integers. */
    @Nullable IntegerRowFactory<T> getIntegerRowFactory() {
        return integerRows;
    }

    List<String> getComponentNames() {
        return Arrays.stream(type.getRecordComponents()).map(ColumnNames::getName).toList();
    }

    /**
     * Returns the index in {@code header} of each component, by the rules of {@link ColumnNames}.
     */
    int[] findFieldIndexes(List<String> header) {
        RecordComponent[] components = type.getRecordComponents();
        // Some writers put a space after each separator.
        List<String> strippedNames = header.stream().map(String::strip).toList();
        int[] fieldIndexes = new int[components.length];
        for (int index = 0; index < fieldIndexes.length; index++) {
            String name = ColumnNames.getName(components[index]);
            List<String> names = header.contains(name) ? header : strippedNames;
            // Only an explicit name selects one of several similar columns.
            List<String> matches =
                    components[index].isAnnotationPresent(ColumnName.class)
                            ? ColumnNames.listMatches(components[index], names)
                            : ColumnNames.listSimilarNames(components[index], names);
            fieldIndexes[index] = matches.isEmpty() ? -1 : names.indexOf(matches.getFirst());
            if (matches.isEmpty() && SECTION_TITLE.matcher(header.getFirst()).lookingAt()) {
                throw new MalformedRecordException(
                        "the file starts with the section %.80s, as an Illumina sample sheet does; select its table with loadCsv(glob, type, CsvOptions.DEFAULT.withSection(\"Data\")), or \"BCLConvert_Data\" for version 2"
                                .formatted(header.getFirst()));
            }
            if (matches.size() != 1) {
                throw new MalformedRecordException(
                        "the header has %s column \"%s\"; check the separator and that the header is the first line. Found %d columns: %.500s"
                                .formatted(
                                        matches.isEmpty() ? "no" : "more than one",
                                        name,
                                        header.size(),
                                        header));
            }
        }
        return fieldIndexes;
    }

    /** Reads component {@code i} from field {@code fieldIndexes[i]}. */
    T parseRow(ByteFields fields, int[] fieldIndexes) {
        try {
            return type.cast((Object) parseRow.invokeExact((Fields) fields, fieldIndexes));
        } catch (MalformedRecordException | UncheckedIOException | Error exception) {
            throw exception;
        } catch (RuntimeException exception) {
            throw createConstructorException(fields, fieldIndexes, exception);
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
    }

    private MalformedRecordException createConstructorException(
            ByteFields fields, int[] fieldIndexes, RuntimeException cause) {
        List<String> names = getComponentNames();
        StringJoiner values = new StringJoiner(", ");
        for (int index = 0; index < fieldIndexes.length; index++) {
            int fieldIndex = fieldIndexes[index];
            values.add(
                    fields.isNull(fieldIndex)
                            ? "%s=null (column %d has no value)"
                                    .formatted(names.get(index), fieldIndex + 1)
                            : "%s=%.80s"
                                    .formatted(
                                            names.get(index),
                                            new String(fields.copyBytes(fieldIndex), UTF_8)));
        }
        MalformedRecordException exception =
                fields.createRowException(
                        "the constructor of %s threw %s for %s"
                                .formatted(type.getSimpleName(), cause, values));
        exception.setStackTrace(cause.getStackTrace());
        return exception;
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
        } else if (valueType.isPrimitive() || PARSED_CLASSES.contains(type)) {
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
                            + " String, byte[], BigDecimal, LocalDate, Instant or an enum");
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
                                .appendParameterTypes(Fields.class, int.class));
    }
}
