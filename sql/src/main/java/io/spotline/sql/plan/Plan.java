package io.spotline.sql.plan;

import io.spotline.api.PythonFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. A subtree can occur twice in a plan, but only below an operator that
 * renames its columns, so no operator sees a column twice.
 */
public sealed interface Plan {
    List<Column> getColumns();

    /** Returns a copy with the functions applied to each direct input and each own expression. */
    Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> mapExpression);

    /** Returns whether the result has columns of the inputs that no expression here names. */
    default boolean passesColumns() {
        return !(this instanceof Project
                || this instanceof Aggregate
                || this instanceof Expand
                || this instanceof MapBatches
                || this instanceof Shared
                || this instanceof Union);
    }

    default Plan mapInputs(UnaryOperator<Plan> function) {
        return transformNode(function, UnaryOperator.identity());
    }

    /**
     * Applies {@code function} to the expressions of this node and of all nodes below it, except in
     * shared plans that use no outer column.
     */
    default Plan mapAllExpressions(UnaryOperator<Expression> function) {
        return transformNode(input -> input.mapAllExpressions(function), function);
    }

    default List<Plan> getInputs() {
        List<Plan> inputs = new ArrayList<>();
        mapInputs(
                input -> {
                    inputs.add(input);
                    return input;
                });
        return inputs;
    }

    /** Returns the columns that this node's own expressions use. */
    default Set<Column> findUsedColumns() {
        Set<Column> columns = new LinkedHashSet<>();
        transformNode(
                UnaryOperator.identity(),
                expression -> {
                    expression.addColumnsTo(columns);
                    return expression;
                });
        return columns;
    }

    /** Returns the columns that the inputs must supply, if the parent needs {@code required}. */
    default Set<Column> findInputColumns(Set<Column> required) {
        Set<Column> columns = findUsedColumns();
        if (passesColumns()) {
            columns.addAll(required);
        }
        return columns;
    }

    /** Returns the columns that the plan needs from an enclosing query. */
    default Set<Column> findFreeColumns() {
        Set<Column> columns = findUsedColumns();
        List<Plan> inputs = getInputs();
        inputs.forEach(input -> input.getColumns().forEach(columns::remove));
        inputs.forEach(input -> columns.addAll(input.findFreeColumns()));
        return columns;
    }

    default Plan addFilter(Collection<? extends Expression> conditions) {
        Expression condition = Operation.createAnd(conditions);
        return condition.equals(Literal.TRUE) ? this : new Filter(this, condition);
    }

    /** Returns this plan's columns and those of {@code assignments}. */
    default Plan addColumns(List<Assignment> assignments) {
        return new Project(this, concatLists(Assignment.keepColumns(getColumns()), assignments));
    }

    static <T> List<T> concatLists(Collection<? extends T> first, Collection<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    private static <T> List<T> mapList(List<T> items, UnaryOperator<T> function) {
        return items.stream().map(function).toList();
    }

    /** The {@code hints} are conditions that a parent checks, so the scan may apply them too. */
    record Scan(Table table, List<Column> columns, List<Expression> hints) implements Plan {
        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return this;
        }
    }

    /**
     * Drops most rows whose {@code column} is no {@code key} of {@code source}, which a join above
     * has as an input.
     *
     * @param input a scan of Parquet files, or another key filter
     */
    record KeyFilter(Plan input, Column column, Shared source, Expression key) implements Plan {
        @Override
        public List<Column> getColumns() {
            return input.getColumns();
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new KeyFilter(mapInput.apply(input), column, source, key);
        }
    }

    /** The numbers from 0 to {@code count - 1}. */
    record Range(Column column, long count) implements Plan {
        public static Range createSingleRow() {
            return new Range(new Column("row", SqlType.Scalar.BIGINT), 1);
        }

        @Override
        public List<Column> getColumns() {
            return List.of(column);
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return this;
        }
    }

    record Filter(Plan input, Expression condition) implements Plan {
        @Override
        public List<Column> getColumns() {
            return input.getColumns();
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Filter(mapInput.apply(input), map.apply(condition));
        }
    }

    record Project(Plan input, List<Assignment> assignments) implements Plan {
        @Override
        public List<Column> getColumns() {
            return Assignment.listColumns(assignments);
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Project(mapInput.apply(input), Assignment.mapValues(assignments, map));
        }
    }

    /** Gives each of {@code rows}, with one value per column, for each input row. */
    record Expand(Plan input, List<Column> columns, List<List<Expression>> rows) implements Plan {
        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Expand(
                    mapInput.apply(input), columns, mapList(rows, row -> mapList(row, map)));
        }
    }

    /**
     * Repeats each row for each element of {@code list}.
     *
     * @param element has an external type
     * @param ordinal counts from 1
     */
    record Unnest(Plan input, Expression list, Column element, Column ordinal) implements Plan {
        @Override
        public List<Column> getColumns() {
            return concatLists(input.getColumns(), List.of(element, ordinal));
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Unnest(mapInput.apply(input), map.apply(list), element, ordinal);
        }
    }

    /**
     * The rows that a Python function returns for batches of {@code arguments}. No operator moves
     * across it, because a row of the result can depend on all rows of its batch.
     *
     * @param columns have external types, as the arguments do
     */
    record MapBatches(
            Plan input, List<Assignment> arguments, PythonFunction function, List<Column> columns)
            implements Plan {
        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new MapBatches(
                    mapInput.apply(input), Assignment.mapValues(arguments, map), function, columns);
        }
    }

    enum JoinKind {
        INNER,
        LEFT,
        FULL,
        SEMI,
        ANTI,
        /** Gives each left row once, with a column that tells whether it has a match. */
        MARK;

        public boolean hasRightColumns() {
            return this == INNER || this == LEFT || this == FULL;
        }
    }

    record Join(JoinKind kind, Plan left, Plan right, Expression condition, @Nullable Column mark)
            implements Plan {
        public Join(JoinKind kind, Plan left, Plan right, Expression condition) {
            this(kind, left, right, condition, null);
        }

        @Override
        public List<Column> getColumns() {
            if (mark != null) {
                return concatLists(left.getColumns(), List.of(mark));
            }
            return concatLists(
                    left.getColumns(), kind.hasRightColumns() ? right.getColumns() : List.of());
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Join(
                    kind, mapInput.apply(left), mapInput.apply(right), map.apply(condition), mark);
        }
    }

    /**
     * One row per key. Without keys, it gives one row even for no input.
     *
     * @param order of the rows of a key, if a fold depends on it
     */
    record Aggregate(Plan input, List<Assignment> keys, List<Fold> folds, List<SortKey> order)
            implements Plan {
        public Aggregate(Plan input, List<Assignment> keys, List<Fold> folds) {
            this(input, keys, folds, List.of());
        }

        @Override
        public List<Column> getColumns() {
            return concatLists(
                    Assignment.listColumns(keys), folds.stream().map(Fold::column).toList());
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Aggregate(
                    mapInput.apply(input),
                    Assignment.mapValues(keys, map),
                    mapList(folds, fold -> fold.mapState(map)),
                    SortKey.mapValues(order, map));
        }
    }

    record Window(
            Plan input, List<Expression> partition, List<SortKey> order, List<WindowCall> calls)
            implements Plan {
        @Override
        public List<Column> getColumns() {
            return concatLists(input.getColumns(), calls.stream().map(WindowCall::column).toList());
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Window(
                    mapInput.apply(input),
                    mapList(partition, map),
                    SortKey.mapValues(order, map),
                    mapList(calls, call -> call.mapExpressions(map)));
        }
    }

    /** Sorts by {@code order}, skips {@code offset} rows, and keeps {@code count} rows. */
    record Sort(Plan input, List<SortKey> order, long offset, long count) implements Plan {
        public static final long UNLIMITED = Long.MAX_VALUE;

        /** Returns the number of rows up to the last one that is kept. */
        public long getEndIndex() {
            return count > UNLIMITED - offset ? UNLIMITED : offset + count;
        }

        public boolean isLimited() {
            return offset > 0 || count != UNLIMITED;
        }

        @Override
        public List<Column> getColumns() {
            return input.getColumns();
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Sort(mapInput.apply(input), SortKey.mapValues(order, map), offset, count);
        }
    }

    /**
     * All nodes with one {@code id} read the same rows, which are computed once. Shared plans can
     * be nested, so a traversal that visited the input of each use would take exponential time.
     *
     * @param freeColumns those of {@code input}
     */
    record Shared(Object id, Plan input, List<Column> columns, List<Column> freeColumns)
            implements Plan {
        public Shared(Object id, Plan input, List<Column> columns) {
            this(id, input, columns, List.copyOf(input.findFreeColumns()));
        }

        @Override
        public Set<Column> findFreeColumns() {
            return new LinkedHashSet<>(freeColumns);
        }

        @Override
        public Plan mapAllExpressions(UnaryOperator<Expression> function) {
            return freeColumns.isEmpty() ? this : Plan.super.mapAllExpressions(function);
        }

        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public Set<Column> findUsedColumns() {
            return new LinkedHashSet<>(columns);
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // It only avoids a traversal.
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            Plan mapped = mapInput.apply(input);
            return mapped == input ? this : new Shared(id, mapped, columns);
        }
    }

    /** The rows of all branches, with duplicates. */
    record Union(List<Column> columns, List<Branch> branches) implements Plan {
        /** Has one value per column of the union. */
        public record Branch(Plan input, List<Expression> values) {}

        @Override
        public List<Column> getColumns() {
            return columns;
        }

        @Override
        public Plan transformNode(UnaryOperator<Plan> mapInput, UnaryOperator<Expression> map) {
            return new Union(
                    columns,
                    mapList(
                            branches,
                            branch ->
                                    new Branch(
                                            mapInput.apply(branch.input),
                                            mapList(branch.values, map))));
        }
    }
}
