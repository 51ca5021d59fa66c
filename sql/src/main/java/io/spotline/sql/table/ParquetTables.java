package io.spotline.sql.table;

import io.spotline.format.parquet.read.DurationUnits;
import io.spotline.format.parquet.read.ParquetColumn;
import io.spotline.format.parquet.read.ParquetFile;
import io.spotline.format.parquet.read.PartitionValues;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.TextTypes;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.plan.SqlType.ListType;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.plan.SqlType.Struct;
import io.spotline.sql.plan.SqlType.Unreadable;
import io.spotline.sql.plan.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;

/** {@code read_parquet}. The files' schemas merge by name, and a missing column is null. */
final class ParquetTables {
    private ParquetTables() {}

    static Supplier<Plan.Project> inspectFiles(InputFiles files) {
        List<Footer> footers =
                files.inspectFiles(file -> summarizeFile(ParquetFile.readFooter(file)));
        List<Struct.Field> fields =
                footers.stream()
                        .map(Footer::fields)
                        .distinct()
                        .reduce(ParquetTables::mergeFields)
                        .orElseThrow();
        List<Table.StoredColumn> stored = new ArrayList<>();
        fields.forEach(field -> stored.add(summarizeColumn(field, footers)));
        Map<String, TextSample> samplesByName = new HashMap<>();
        addPartitionColumns(files, footers, stored, samplesByName);
        // A sample of the directories says nothing about a column that a file stores.
        fields.forEach(field -> samplesByName.remove(field.name()));
        Table table =
                new Table(
                        files.glob(),
                        new Table.Format.Parquet(),
                        stored,
                        footers.stream().mapToDouble(Footer::rowCount).sum());
        return () -> {
            List<Column> columns =
                    stored.stream()
                            .map(
                                    column ->
                                            samplesByName
                                                    .getOrDefault(column.name(), new TextSample())
                                                    .createColumn(column.name(), column.type()))
                            .toList();
            return new Plan.Project(
                    new Plan.Scan(table, columns, List.of()), Assignment.keepColumns(columns));
        };
    }

    /** What planning keeps of a footer, which can be large. */
    private record Footer(
            long rowCount,
            List<Struct.Field> fields,
            DurationUnits durationUnits,
            Map<String, ParquetFile.ColumnSummary> summariesByName) {}

    private static Footer summarizeFile(ParquetFile file) {
        Map<String, ParquetFile.ColumnSummary> summaries = new LinkedHashMap<>();
        file.getColumns()
                .forEach(column -> summaries.put(column.name(), file.summarizeColumn(column)));
        return new Footer(
                file.getRowCount(),
                convertFields(file.getColumns()),
                file.parseDurationUnits(),
                summaries);
    }

    private static List<Struct.Field> convertFields(List<ParquetColumn> columns) {
        return columns.stream()
                .map(column -> new Struct.Field(column.name(), convertType(column)))
                .toList();
    }

    private static SqlType convertType(ParquetColumn column) {
        return switch (column.kind()) {
            case NULL -> Scalar.UNKNOWN;
            case BOOLEAN -> Scalar.BOOLEAN;
            case INTEGER -> column.precision() <= Integer.SIZE ? Scalar.INTEGER : Scalar.BIGINT;
            case FLOAT -> Scalar.REAL;
            case DOUBLE -> Scalar.DOUBLE;
            case DECIMAL -> Decimal.createCapped(column.precision(), column.scale());
            case DATE -> Scalar.DATE;
            case TIMESTAMP -> Scalar.TIMESTAMP;
            case STRING -> Scalar.VARCHAR;
            case BINARY -> Scalar.BLOB;
            case LIST -> new ListType(convertType(column.children().getFirst()));
            case STRUCT -> new Struct(convertFields(column.children()));
            case UNSUPPORTED ->
                    new Unreadable("its type " + column.describeType() + " is unsupported");
        };
    }

    private static List<Struct.Field> mergeFields(
            List<Struct.Field> first, List<Struct.Field> second) {
        List<Struct.Field> merged = new ArrayList<>(first);
        List<String> firstNames = first.stream().map(Struct.Field::name).toList();
        List<String> secondNames = second.stream().map(Struct.Field::name).toList();
        for (Struct.Field field : second) {
            String name =
                    firstNames.contains(field.name())
                            ? field.name()
                            : firstNames.stream()
                                    .filter(
                                            other ->
                                                    other.equalsIgnoreCase(field.name())
                                                            && !secondNames.contains(other))
                                    .findFirst()
                                    .orElse(field.name());
            int index = firstNames.indexOf(name);
            if (index < 0) {
                merged.add(field);
            } else {
                merged.set(
                        index,
                        new Struct.Field(name, mergeTypes(merged.get(index).type(), field.type())));
            }
        }
        return merged;
    }

    private static SqlType mergeTypes(SqlType first, SqlType second) {
        if (first.equals(second) || second == Scalar.UNKNOWN || first instanceof Unreadable) {
            return first;
        } else if (first == Scalar.UNKNOWN || second instanceof Unreadable) {
            return second;
        } else if (first instanceof ListType(SqlType left)
                && second instanceof ListType(SqlType right)) {
            return new ListType(mergeTypes(left, right));
        } else if (first instanceof Struct left && second instanceof Struct right) {
            return new Struct(mergeFields(left.fields(), right.fields()));
        } else if (!first.isNumeric() || !second.isNumeric()) {
            return new Unreadable(
                    "it is %s in one file and %s in another".formatted(first, second));
        }
        return Casts.unifyOperands(new Column("first", first), new Column("second", second))
                .getFirst()
                .type();
    }

    /**
     * Gives columns of only nulls a type, and makes a column with an unreadable part unreadable.
     */
    private static SqlType finishType(SqlType type) {
        return switch (type) {
            case ListType(SqlType element) ->
                    finishType(element) instanceof Unreadable cause
                            ? cause
                            : new ListType(finishType(element));
            case Struct(List<Struct.Field> fields) -> {
                List<Struct.Field> finished =
                        fields.stream()
                                .map(
                                        field ->
                                                new Struct.Field(
                                                        field.name(), finishType(field.type())))
                                .toList();
                yield finished.stream()
                        .map(Struct.Field::type)
                        .filter(Unreadable.class::isInstance)
                        .findFirst()
                        .orElse(new Struct(finished));
            }
            default -> type == Scalar.UNKNOWN ? Scalar.VARCHAR : type;
        };
    }

    private static Table.StoredColumn summarizeColumn(Struct.Field field, List<Footer> footers) {
        List<ParquetFile.ColumnSummary> summaries =
                footers.stream()
                        .flatMap(
                                footer ->
                                        Optional.ofNullable(
                                                footer.summariesByName.get(field.name()))
                                                .stream())
                        .toList();
        OptionalDouble min =
                summaries.stream()
                        .flatMapToLong(summary -> summary.min().stream())
                        .asDoubleStream()
                        .min();
        OptionalDouble max =
                summaries.stream()
                        .flatMapToLong(summary -> summary.max().stream())
                        .asDoubleStream()
                        .max();
        // A row group's count says little about a table's, unless it is small.
        OptionalDouble distinctCount =
                min.isPresent() && max.isPresent()
                        ? OptionalDouble.of(max.getAsDouble() - min.getAsDouble() + 1)
                        : summaries.stream()
                                .flatMapToLong(summary -> summary.distinctCount().stream())
                                .asDoubleStream()
                                .max();
        boolean isNullable =
                summaries.size() < footers.size()
                        || summaries.stream().anyMatch(ParquetFile.ColumnSummary::mayHaveNulls);
        // The bounds of another type, or of a timestamp, can have another unit.
        boolean hasMagnitude =
                min.isPresent()
                        && max.isPresent()
                        && field.type().isNumeric()
                        && footers.stream().allMatch(footer -> footer.fields.contains(field))
                        && summaries.stream().allMatch(ParquetFile.ColumnSummary::hasAllBounds);
        return new Table.StoredColumn(
                field.name(),
                findUnitConflict(field.name(), footers)
                        .<SqlType>map(Unreadable::new)
                        .orElseGet(() -> finishType(field.type())),
                isNullable,
                distinctCount,
                min,
                max,
                hasMagnitude
                        ? OptionalDouble.of(Math.max(-min.getAsDouble(), max.getAsDouble()))
                        : OptionalDouble.empty());
    }

    private static Optional<String> findUnitConflict(String name, List<Footer> footers) {
        List<DurationUnits> units =
                footers.stream()
                        .map(Footer::durationUnits)
                        .filter(other -> other.hasDuration(name))
                        .distinct()
                        .toList();
        return units.stream()
                .flatMap(other -> units.getFirst().findConflict(name, other).stream())
                .findFirst();
    }

    /** A file's column takes precedence over its directory of the same name. */
    private static void addPartitionColumns(
            InputFiles files,
            List<Footer> footers,
            List<Table.StoredColumn> stored,
            Map<String, TextSample> samplesByName) {
        Map<String, SqlType> typesByName = new LinkedHashMap<>();
        for (int index = 0; index < footers.size(); index++) {
            Footer footer = footers.get(index);
            PartitionValues.parseUri(files.objects().get(index).logicalUri())
                    .forEach(
                            (name, value) -> {
                                if (footer.fields.stream()
                                        .noneMatch(field -> field.name().equalsIgnoreCase(name))) {
                                    value.ifPresent(
                                            samplesByName.computeIfAbsent(
                                                            name, _ -> new TextSample())
                                                    ::addValue);
                                    SqlType type = typesByName.getOrDefault(name, Scalar.UNKNOWN);
                                    typesByName.put(
                                            name,
                                            value.filter(
                                                            text ->
                                                                    !text.equals(
                                                                            PartitionValues
                                                                                    .NULL_TEXT))
                                                    .map(text -> TextTypes.widenType(type, text))
                                                    .orElse(type));
                                }
                            });
        }
        typesByName.forEach(
                (name, type) -> {
                    if (stored.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))) {
                        boolean isTyped =
                                type == Scalar.BIGINT
                                        || type == Scalar.DATE
                                        || type == Scalar.TIMESTAMP
                                        || type == Scalar.BOOLEAN;
                        stored.add(
                                new Table.StoredColumn(
                                        name, isTyped ? type : Scalar.VARCHAR, true));
                    } else {
                        stored.replaceAll(
                                column ->
                                        column.name().equalsIgnoreCase(name)
                                                ? mergeDirectoryType(column, type)
                                                : column);
                    }
                });
    }

    /** The reader represents times as numbers, so it could not tell the two apart. */
    private static Table.StoredColumn mergeDirectoryType(
            Table.StoredColumn column, SqlType directoryType) {
        SqlType type = column.type();
        boolean isReadable =
                directoryType == Scalar.UNKNOWN
                        || type == Scalar.VARCHAR
                        || type instanceof Unreadable
                        || (type.isNumeric()
                                ? directoryType.isNumeric()
                                : type.equals(directoryType))
                        || (type == Scalar.TIMESTAMP && directoryType == Scalar.DATE);
        return new Table.StoredColumn(
                column.name(),
                isReadable
                        ? type
                        : new Unreadable(
                                "it is %s in one file and %s in the directory of another"
                                        .formatted(type, directoryType)),
                true);
    }
}
