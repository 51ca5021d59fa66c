package io.spotline.sql.codegen;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The steps that several operators are made of. */
final class JobBuilder {
    /** A function that returns a new record, and how to read that. */
    record RowFunction(Operand function, RowType type, Parameter columns) {
        Rows wrapDataset(Operand dataset) {
            return Rows.fromRecords(dataset, type, columns);
        }
    }

    final JobClasses classes = new JobClasses();
    final DefineMethod define = new DefineMethod();

    FunctionClass createFunction(Parameter... parameters) {
        return new FunctionClass(classes, parameters);
    }

    /** A row without columns gets one component, so that its encoding is not empty. */
    RowType getRowType(List<Component> components) {
        return classes.getRowType(
                components.isEmpty()
                        ? List.of(new Component(SqlType.Scalar.BOOLEAN, false))
                        : components);
    }

    RowType deriveRowType(List<Expression> values, Parameter... parameters) {
        return getRowType(
                values.stream()
                        .map(
                                value ->
                                        new Component(
                                                value.type(),
                                                FunctionClass.isNullable(value, parameters)))
                        .toList());
    }

    RowFunction createRowFunction(
            Class<?> implemented, List<Assignment> outputs, Parameter... parameters) {
        List<Expression> values = Assignment.listValues(outputs);
        RowType type = deriveRowType(values, parameters);
        return new RowFunction(
                createFunction(parameters).returnRow(implemented, type, values),
                type,
                Parameter.fromRecord(classes, type, Assignment.listColumns(outputs)));
    }

    Rows mapRows(Rows rows, List<Assignment> outputs) {
        RowFunction map = createRowFunction(Function.class, outputs, rows.columns());
        return map.wrapDataset(
                define.addCall(Dataset.class, "map", rows.dataset(), map.type(), map.function()));
    }

    Operand mapRows(Rows rows, RowType type, List<? extends Expression> values) {
        return define.addCall(
                Dataset.class,
                "map",
                rows.dataset(),
                type,
                createFunction(rows.columns()).returnRow(Function.class, type, values));
    }

    /** Returns records with no other columns than {@code columns}, which are about to be stored. */
    Rows compactRows(Rows rows, Set<Column> columns) {
        List<Column> kept =
                rows.columns().accessors().keySet().stream().filter(columns::contains).toList();
        return kept.size() == rows.componentCount()
                ? rows
                : mapRows(rows, Assignment.keepColumns(kept));
    }

    Rows filterRows(Rows rows, Expression condition) {
        if (condition.equals(Literal.TRUE)) {
            return rows;
        }
        Operand predicate =
                createFunction(rows.columns())
                        .returnValue(
                                Predicate.class,
                                Operation.createCoalesce(condition, Literal.FALSE));
        return rows.withDataset(define.addCall(Dataset.class, "filter", rows.dataset(), predicate));
    }

    /** Returns a value whose encodings are equal if SQL's values are. */
    static Expression normalizeKey(Expression value) {
        return hasFloatingPoint(value.type())
                ? Call.create(
                        value.type().isFloatingPoint() ? Doubles.class : Values.class,
                        "normalizeZero",
                        value.type(),
                        value)
                : value;
    }

    private static boolean hasFloatingPoint(SqlType type) {
        return switch (type) {
            case SqlType.ListType(SqlType elementType) -> hasFloatingPoint(elementType);
            case SqlType.Struct(List<SqlType.Struct.Field> fields) ->
                    fields.stream().anyMatch(field -> hasFloatingPoint(field.type()));
            default -> type.isFloatingPoint();
        };
    }

    static Expression toLong(Expression integer) {
        return Call.create(Integers.class, "toLong", BIGINT, integer);
    }

    /** Without a {@code type}, the only one of {@code values} is a long. */
    Operand keyRows(Rows rows, @Nullable RowType type, List<Expression> values) {
        FunctionClass getKey = createFunction(rows.columns());
        return type == null
                ? define.addCall(
                        Dataset.class,
                        "keyByLong",
                        rows.dataset(),
                        getKey.returnValue(ToLongFunction.class, values.getFirst()))
                : define.addCall(
                        Dataset.class,
                        "keyBy",
                        rows.dataset(),
                        type,
                        getKey.returnRow(Function.class, type, values));
    }

    Operand orderValues(Operand keyed, Rows rows, List<SortKey> order) {
        if (order.isEmpty()) {
            return keyed;
        }
        RowFunction getOrder = createSortKey(rows, order);
        return define.addCall(
                KeyedDataset.class, "orderValuesBy", keyed, getOrder.type(), getOrder.function());
    }

    /** The engine sorts null first, so a flag precedes each value whose nulls belong elsewhere. */
    RowFunction createSortKey(Rows rows, List<SortKey> order) {
        List<Component> components = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (SortKey key : order) {
            boolean isNullable = FunctionClass.isNullable(key.value(), rows.columns());
            if (isNullable && key.hasNullsFirst() == key.isDescending()) {
                values.add(Operation.createIsNull(key.value()));
                components.add(
                        new Component(SqlType.Scalar.BOOLEAN, false, key.isDescending(), null));
            }
            values.add(normalizeKey(key.value()));
            components.add(new Component(key.value().type(), isNullable, key.isDescending(), null));
        }
        RowType type = getRowType(components);
        return new RowFunction(
                createFunction(rows.columns()).returnRow(Function.class, type, values),
                type,
                Parameter.UNUSED);
    }

    /** Compares {@code order} of the first row with {@code secondValues} of the second row. */
    Operand createComparator(Rows rows, List<SortKey> order, List<Expression> secondValues) {
        Map<Column, Column> copies = new HashMap<>();
        Map<Column, Column> sources = new HashMap<>();
        for (Column column : rows.columns().accessors().keySet()) {
            Column copy = Column.createFor(column);
            copies.put(column, copy);
            sources.put(copy, column);
        }
        List<Expression> cases = new ArrayList<>();
        for (int index = 0; index < order.size(); index++) {
            SortKey key = order.get(index);
            Expression second = secondValues.get(index).substitute(copies);
            cases.addAll(
                    List.of(
                            precedes(key, key.value(), second),
                            Literal.createInteger(-1),
                            precedes(key, second, key.value()),
                            Literal.createInteger(1)));
        }
        Expression result =
                Operation.create(
                        Operator.CASE,
                        SqlType.Scalar.INTEGER,
                        Plan.concatLists(cases, List.of(Literal.createInteger(0))));
        return createFunction(rows.columns(), rows.columns().renameColumns(sources))
                .returnValue(Comparator.class, result);
    }

    private static Expression precedes(SortKey key, Expression first, Expression second) {
        return Operation.createOr(
                List.of(
                        Operation.createCondition(
                                key.isDescending() ? Operator.GREATER : Operator.LESS,
                                first,
                                second),
                        Operation.createAnd(
                                List.of(
                                        Operation.createIsNull(
                                                key.hasNullsFirst() ? first : second),
                                        Operation.createIsNotNull(
                                                key.hasNullsFirst() ? second : first)))));
    }
}
