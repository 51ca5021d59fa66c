package io.spotline.sql.codegen;

import static io.spotline.sql.codegen.DefineMethod.PIPELINE;

import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.function.TextTypes;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.SequencingFiles;
import io.spotline.sql.runtime.Steps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads a table, and passes the scan's hints and any {@code keyConditions} to its format. */
record ScanLowering(JobBuilder job, Plan.Scan scan, List<Operand> keyConditions) {
    // The job's define method has the values.
    private static final int MAX_PUSHED_VALUE_COUNT = 20;

    private record Bounds(long min, long max) {}

    Rows lowerScan() {
        scan.columns().forEach(column -> checkReadable(column.toString(), column.type()));
        return switch (scan.table().format()) {
            case Table.Format.Parquet _ -> readParquet();
            case Table.Format.Csv csv -> readCsv(csv);
            case Table.Format.Sequencing format -> readSequencing(format);
        };
    }

    private void checkReadable(String columnName, SqlType type) {
        if (type instanceof SqlType.Unreadable(String cause)) {
            throw new QueryException(
                    "cannot read the column \"%s\" of %s: %s"
                            .formatted(columnName, scan.table().glob(), cause));
        }
    }

    /**
     * Adds the columns whose names differ from a selected one only in case, since the reader would
     * otherwise take one for the other.
     */
    private List<Table.StoredColumn> listParquetColumns() {
        List<Table.StoredColumn> stored =
                new ArrayList<>(scan.columns().stream().map(scan.table()::getColumn).toList());
        for (Table.StoredColumn other : scan.table().columns()) {
            if (!stored.contains(other)
                    && stored.stream()
                            .anyMatch(column -> column.name().equalsIgnoreCase(other.name()))) {
                checkReadable(other.name(), other.type());
                stored.add(other);
            }
        }
        return stored;
    }

    private Rows readParquet() {
        List<Operand> conditions = new ArrayList<>();
        for (Column column : scan.columns()) {
            String name = RowType.getComponentName(scan.columns().indexOf(column));
            Bounds bounds = findBounds(column::equals);
            if (column.type().getJavaType() == long.class && isNarrow(bounds)) {
                conditions.add(selectRange(name, bounds.min, bounds.max));
            } else if (column.type().getJavaType() == int.class && isNarrow(bounds)) {
                conditions.add(selectRange(name, clampToInt(bounds.min), clampToInt(bounds.max)));
            }
            findValues(column)
                    .ifPresent(
                            values ->
                                    conditions.add(
                                            job.define.addCall(
                                                    Steps.class, "selectValues", name, values)));
        }
        conditions.addAll(keyConditions);
        List<Table.StoredColumn> stored = listParquetColumns();
        // To count rows, it reads a column that no file has.
        RowType type =
                describeRecord(
                        stored.isEmpty()
                                ? List.of(
                                        new Table.StoredColumn("\n", SqlType.Scalar.BOOLEAN, true))
                                : stored);
        Operand dataset =
                job.define.addCall(
                        Steps.class,
                        "readParquet",
                        PIPELINE,
                        scan.table().glob(),
                        type,
                        conditions);
        return Rows.fromRecords(
                dataset, type, Parameter.fromRecord(job.classes, type, scan.columns()));
    }

    private Operand selectRange(String componentName, Object min, Object max) {
        return job.define.addCall(Steps.class, "selectRange", componentName, min, max);
    }

    /** Returns the only values that a hint allows, unless a range says as much. */
    private Optional<List<Object>> findValues(Column column) {
        boolean isText = column.type() == SqlType.Scalar.VARCHAR;
        return scan.hints().stream()
                .filter(
                        hint ->
                                hint.hasOperator(Operator.IN)
                                        ? isText || column.type().isStoredAsInteger()
                                        : isText && hint.hasOperator(Operator.EQUAL))
                .map(Expression::operands)
                .filter(
                        operands ->
                                operands.getFirst().equals(column)
                                        && operands.getLast() instanceof Literal
                                        && operands.size() <= MAX_PUSHED_VALUE_COUNT + 1)
                .map(
                        operands ->
                                operands.stream()
                                        .skip(1)
                                        .map(
                                                value ->
                                                        Objects.requireNonNull(
                                                                ((Literal) value).value()))
                                        .toList())
                .findFirst();
    }

    private static int clampToInt(long value) {
        return Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private static boolean isNarrow(Bounds bounds) {
        return bounds.min > Long.MIN_VALUE || bounds.max < Long.MAX_VALUE;
    }

    /** Reads all fields as text, so that the parsers which inferred the types convert them. */
    private Rows readCsv(Table.Format.Csv csv) {
        List<Table.StoredColumn> fields = new ArrayList<>();
        List<Column> texts = new ArrayList<>();
        List<Assignment> values = new ArrayList<>();
        for (Table.StoredColumn stored : scan.table().columns()) {
            Optional<Column> column =
                    scan.columns().stream()
                            .filter(other -> other.getName().equals(stored.name()))
                            .findFirst();
            if (column.isPresent()
                    || (!csv.hasHeader() && stored.equals(scan.table().columns().getLast()))
                    || (scan.columns().isEmpty() && fields.isEmpty())) {
                Column text = new Column(stored.name(), SqlType.Scalar.VARCHAR);
                fields.add(new Table.StoredColumn(stored.name(), text.type(), true));
                texts.add(text);
                column.ifPresent(
                        value ->
                                values.add(
                                        new Assignment(
                                                value,
                                                TextTypes.convertText(
                                                        text,
                                                        stored.type(),
                                                        value.getName(),
                                                        "add all_varchar => true, and cast it"))));
            }
        }
        RowType textType = describeRecord(fields);
        JobBuilder.RowFunction convert =
                job.createRowFunction(
                        Function.class, values, Parameter.fromRecord(job.classes, textType, texts));
        Operand options =
                job.define.addCall(
                        Steps.class,
                        "createCsvOptions",
                        csv.separator(),
                        csv.hasHeader(),
                        // In an only column, "" is null.
                        csv.skipsEmptyRows()
                                        || (scan.table().columns().size() == 1
                                                && csv.nullMarker().isEmpty())
                                ? null
                                : csv.nullMarker(),
                        csv.mayLackQuoting());
        return convert.wrapDataset(
                job.define.addCall(
                        Steps.class,
                        "readCsv",
                        PIPELINE,
                        scan.table().glob(),
                        options,
                        textType,
                        convert.type(),
                        convert.function()));
    }

    private RowType describeRecord(List<Table.StoredColumn> columns) {
        return job.getRowType(
                columns.stream()
                        .map(
                                column ->
                                        new Component(
                                                column.type(),
                                                column.isNullable(),
                                                false,
                                                column.name()))
                        .toList());
    }

    private Rows readSequencing(Table.Format.Sequencing format) {
        String contig =
                findText(value -> isAccessor(value, "getContig"))
                        .filter(format.indexedContigs()::contains)
                        .orElse("");
        Bounds start = findBounds(value -> isAccessor(value, "getStart"));
        Bounds end = findBounds(value -> isAccessor(value, "getEnd"));
        // A record is at least one position long, so each match has a position from low to high.
        long low = Math.max(start.min, Math.max(end.min, 1) - 1);
        long high = Math.min(start.max, Math.max(end.max, 1) - 1);
        Operand regions =
                job.define.addCall(
                        SequencingFiles.class,
                        "createRegions",
                        contig,
                        Math.min(low, high),
                        Math.max(low, high));
        List<Object> arguments = new ArrayList<>(List.of(PIPELINE, scan.table().glob(), regions));
        arguments.addAll(format.arguments());
        return new Rows(
                job.define.addCall(SequencingFiles.class, format.methodName(), arguments.toArray()),
                job.classes.describeType(scan.table().columns().getFirst().type()),
                Integer.MAX_VALUE,
                scan.columns().isEmpty()
                        ? Parameter.UNUSED
                        : Parameter.fromValue(scan.columns().getFirst(), false));
    }

    private static boolean isAccessor(Expression value, String methodName) {
        return value instanceof Call call
                && call.method().getName().equals(methodName)
                && call.operands().getFirst() instanceof Column;
    }

    private Optional<String> findText(Predicate<Expression> isTarget) {
        for (Expression hint : scan.hints()) {
            if (hint.hasOperator(Operator.EQUAL)
                    && isTarget.test(hint.operands().getFirst())
                    && hint.operands().getLast() instanceof Literal(String text, _)) {
                return Optional.of(text);
            }
        }
        return Optional.empty();
    }

    /** Returns inclusive bounds that hold in each row that meets the hints. */
    private Bounds findBounds(Predicate<Expression> isTarget) {
        long min = Long.MIN_VALUE;
        long max = Long.MAX_VALUE;
        for (Expression hint : scan.hints()) {
            if (hint instanceof Operation(Operator operator, List<Expression> operands, _)
                    && (operator == Operator.IN
                            || (operator.isComparison() && operator != Operator.NOT_EQUAL))
                    && isTarget.test(operands.getFirst())
                    && operands.getFirst().type().isStoredAsInteger()
                    && operands.getLast() instanceof Literal) {
                var values =
                        operands.stream()
                                .skip(1)
                                .mapToLong(
                                        value ->
                                                value instanceof Literal(Number number, _)
                                                        ? number.longValue()
                                                        : 0)
                                .summaryStatistics();
                if (operator != Operator.LESS && operator != Operator.LESS_OR_EQUAL) {
                    min =
                            Math.max(
                                    min,
                                    Integers.addSaturating(
                                            values.getMin(), operator == Operator.GREATER ? 1 : 0));
                }
                if (operator != Operator.GREATER && operator != Operator.GREATER_OR_EQUAL) {
                    max =
                            Math.min(
                                    max,
                                    Integers.addSaturating(
                                            values.getMax(), operator == Operator.LESS ? -1 : 0));
                }
            }
        }
        return new Bounds(min, max);
    }
}
