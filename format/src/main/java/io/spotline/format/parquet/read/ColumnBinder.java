package io.spotline.format.parquet.read;

import io.spotline.api.Decimal;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.parquet.read.ParquetColumn.Kind;
import io.spotline.format.source.ColumnNames;
import io.spotline.format.source.RecordHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Matches record components with the columns of one file. */
record ColumnBinder(boolean allowsMissingColumns) {
    private static final ValueConverter DISCARDING_CONVERTER =
            new ValueConverter(null, (_, _, _) -> 0, null, value -> value);

    static Optional<ParquetColumn> findColumn(
            RecordComponent component, List<ParquetColumn> columns) {
        List<String> names = columns.stream().map(ParquetColumn::name).toList();
        return ColumnNames.findName(component, names).map(name -> columns.get(names.indexOf(name)));
    }

    /** Throws unless {@code component}, which none of {@code columns} matches, may be null. */
    void checkMissingColumn(RecordComponent component, List<ParquetColumn> columns) {
        if (!allowsMissingColumns || component.getType().isPrimitive()) {
            throw new MalformedRecordException(
                    "the file has no column \"%s\", only %.500s; to read null instead, use ParquetOptions.withMissingColumns and no primitive type"
                            .formatted(
                                    ColumnNames.getName(component),
                                    columns.stream().map(ParquetColumn::name).toList()));
        }
    }

    NestedReader bindColumn(RecordComponent component, ParquetColumn column) {
        return bindValue(
                component.getGenericType(), component.getAnnotation(Decimal.class), column);
    }

    private NestedReader bindValue(Type type, @Nullable Decimal decimal, ParquetColumn column) {
        Class<?> rawType =
                (Class<?>) (type instanceof ParameterizedType list ? list.getRawType() : type);
        if (column.kind() == Kind.LIST && type instanceof ParameterizedType list) {
            return bindList(list.getActualTypeArguments()[0], decimal, column, rawType);
        } else if (column.kind() == Kind.LIST && rawType.isArray()) {
            return bindList(rawType.getComponentType(), decimal, column, rawType);
        } else if (column.kind() == Kind.STRUCT && rawType.isRecord()) {
            return bindStruct(rawType, column);
        }
        ValueConverter converter =
                column.kind() == Kind.NULL
                        ? DISCARDING_CONVERTER
                        : ValueConverter.createConverter(column, rawType, decimal);
        if (converter == null) {
            throw new MalformedRecordException(
                    "column \"%s\" has the type %s, which cannot be read as %s"
                            .formatted(
                                    column.name(), column.describeType(), rawType.getSimpleName()));
        }
        return new NestedReader.Leaf(new ChunkReader(column, converter));
    }

    private NestedReader bindList(
            Type elementType, @Nullable Decimal decimal, ParquetColumn column, Class<?> type) {
        NestedReader element = bindValue(elementType, decimal, column.children().getFirst());
        return new NestedReader.Sequence(column, element, type);
    }

    private NestedReader bindStruct(Class<?> type, ParquetColumn column) {
        List<NestedReader> fields = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            Optional<ParquetColumn> field = findColumn(component, column.children());
            if (field.isEmpty()) {
                checkMissingColumn(component, column.children());
            }
            fields.add(
                    field.map(found -> bindColumn(component, found))
                            .orElseGet(NestedReader.Absent::new));
        }
        if (fields.stream().allMatch(field -> field.leaves.isEmpty())) {
            fields.add(bindLevels(column));
        }
        return new NestedReader.Struct(column, fields, RecordHandles.getConstructor(type));
    }

    /**
     * Returns a reader of one primitive column in {@code column}, whose levels tell which rows are
     * null.
     */
    private static NestedReader bindLevels(ParquetColumn column) {
        if (column.chunkIndex() >= 0) {
            return new NestedReader.Leaf(new ChunkReader(column, DISCARDING_CONVERTER));
        } else if (column.children().isEmpty()) {
            throw new MalformedRecordException(
                    "column \"%s\" has no readable field".formatted(column.name()));
        }
        NestedReader child = bindLevels(column.children().getFirst());
        return column.kind() == Kind.LIST
                ? new NestedReader.Sequence(column, child, List.class)
                : child;
    }
}
