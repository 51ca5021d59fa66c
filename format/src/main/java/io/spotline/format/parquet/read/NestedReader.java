package io.spotline.format.parquet.read;

import io.spotline.api.MalformedRecordException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles lists and records from the levels of their primitive columns. */
abstract sealed class NestedReader {
    /** The primitive columns below this node. Empty if the file lacks it. */
    final List<Leaf> leaves = new ArrayList<>();

    abstract @Nullable Object readValue();

    /** Consumes the one entry that each column has for a null or an empty list. */
    final void skipEntry() {
        leaves.forEach(Leaf::readValue);
    }

    static final class Absent extends NestedReader {
        @Override
        @Nullable Object readValue() {
            return null;
        }
    }

    static final class Leaf extends NestedReader {
        final ChunkReader chunk;
        private int index;
        private int count;

        Leaf(ChunkReader chunk) {
            this.chunk = chunk;
            leaves.add(this);
        }

        private boolean hasEntry() {
            if (index == count) {
                index = 0;
                count = (int) Math.min(Vector.CAPACITY, chunk.getRemainingEntryCount());
                chunk.readEntries(count);
            }
            return index < count;
        }

        private int getDefinitionLevel() {
            if (!hasEntry()) {
                throw new MalformedRecordException(
                        "column \"%s\" has fewer rows than its row group"
                                .formatted(chunk.column.name()));
            }
            return chunk.definitionLevels[index];
        }

        @Override
        @Nullable Object readValue() {
            boolean isNull = getDefinitionLevel() < chunk.column.definitionLevel();
            index++;
            return isNull ? null : chunk.values.getObject(index - 1);
        }
    }

    /** Reads a {@code List}, or an array of a primitive type. */
    static final class Sequence extends NestedReader {
        private final ParquetColumn column;
        private final NestedReader element;
        private final Class<?> type;

        Sequence(ParquetColumn column, NestedReader element, Class<?> type) {
            this.column = column;
            this.element = element;
            this.type = type;
            leaves.addAll(element.leaves);
        }

        @Override
        @Nullable Object readValue() {
            Leaf first = leaves.getFirst();
            int level = first.getDefinitionLevel();
            List<@Nullable Object> items = new ArrayList<>();
            if (level <= column.definitionLevel()) {
                skipEntry();
                if (level < column.definitionLevel()) {
                    return null;
                }
            } else {
                do {
                    items.add(element.readValue());
                } while (first.hasEntry()
                        && first.chunk.repetitionLevels[first.index] > column.repetitionLevel());
            }
            if (!type.isArray()) {
                return items;
            }
            Object array = Array.newInstance(type.getComponentType(), items.size());
            for (int index = 0; index < items.size(); index++) {
                Object item = items.get(index);
                if (item == null) {
                    throw createNullException(column.name(), type);
                }
                Array.set(array, index, item);
            }
            return array;
        }
    }

    static final class Struct extends NestedReader {
        private final ParquetColumn column;
        private final List<NestedReader> fields;
        private final Constructor<?> constructor;
        private final Class<?>[] fieldTypes;

        /**
         * Any {@code fields} after the parameters of {@code constructor} are read and discarded.
         */
        Struct(ParquetColumn column, List<NestedReader> fields, Constructor<?> constructor) {
            this.column = column;
            this.fields = fields;
            this.constructor = constructor;
            fieldTypes = constructor.getParameterTypes();
            fields.forEach(field -> leaves.addAll(field.leaves));
        }

        @Override
        @Nullable Object readValue() {
            if (leaves.getFirst().getDefinitionLevel() < column.definitionLevel()) {
                skipEntry();
                return null;
            }
            @Nullable Object[] values = new Object[fieldTypes.length];
            for (int index = 0; index < values.length; index++) {
                values[index] = fields.get(index).readValue();
                if (values[index] == null && fieldTypes[index].isPrimitive()) {
                    throw createNullException(column.name(), fieldTypes[index]);
                }
            }
            for (int index = values.length; index < fields.size(); index++) {
                fields.get(index).readValue();
            }
            try {
                return constructor.newInstance(values);
            } catch (InvocationTargetException exception) {
                throw new MalformedRecordException(
                        "%s threw %s".formatted(constructor, exception.getCause()));
            } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
            }
        }
    }

    static MalformedRecordException createNullException(String columnName, Class<?> type) {
        return new MalformedRecordException(
                "column \"%s\" has a null, which %s cannot hold; use a wrapper type"
                        .formatted(columnName, type.getSimpleName()));
    }
}
