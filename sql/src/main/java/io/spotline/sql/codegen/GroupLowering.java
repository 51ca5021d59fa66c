package io.spotline.sql.codegen;

import io.spotline.api.KeyedDataset;
import io.spotline.sql.codegen.JobBuilder.RowFunction;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.WindowCall;
import io.spotline.sql.plan.WindowCall.Bound;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Lists;
import io.spotline.sql.runtime.Steps;
import io.spotline.sql.runtime.Values;
import io.spotline.sql.runtime.Windows;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Converts aggregations and windows to the engine's operators. */
record GroupLowering(JobBuilder job) {
    private record Groups(Operand keyed, Parameter keyColumns) {}

    Rows lowerAggregate(Plan.Aggregate aggregate, Rows input, Set<Column> required) {
        List<Fold> folds = aggregate.folds();
        boolean isCombined =
                aggregate.order().isEmpty() && folds.stream().noneMatch(Fold::isCollecting);
        Rows rows = isCombined ? input : job.compactRows(input, aggregate.findUsedColumns());
        Groups groups = groupRows(rows, aggregate.keys());
        RowFunction createState =
                job.createRowFunction(
                        Function.class,
                        folds.stream()
                                .map(fold -> new Assignment(fold.column(), fold.state()))
                                .toList(),
                        rows.columns());
        List<Column> laterColumns =
                folds.stream().map(fold -> Column.createFor(fold.column())).toList();
        List<Expression> merged = new ArrayList<>();
        for (Fold fold : folds) {
            Method method =
                    fold.isCollecting()
                            ? Bytecodes.findMethod(Lists.class, "appendList", 2)
                            : fold.merge();
            merged.add(
                    mergeStates(
                            method,
                            fold.column(),
                            laterColumns.get(merged.size()),
                            FunctionClass.isNullable(fold.column(), createState.columns())));
        }
        Operand merge =
                job.createFunction(
                                createState.columns(),
                                Parameter.fromRecord(job.classes, createState.type(), laterColumns))
                        .returnRow(BinaryOperator.class, createState.type(), merged);
        List<Assignment> outputs =
                Assignment.keepColumns(
                        aggregate.getColumns().stream().filter(required::contains).toList());
        RowFunction createResult =
                job.createRowFunction(
                        BiFunction.class, outputs, groups.keyColumns, createState.columns());
        Rows results =
                createResult.wrapDataset(
                        isCombined
                                ? job.define.addCall(
                                        KeyedDataset.class,
                                        "aggregateByKey",
                                        groups.keyed,
                                        createState.type(),
                                        createState.function(),
                                        merge,
                                        createResult.type(),
                                        createResult.function())
                                : job.define.addCall(
                                        Steps.class,
                                        "foldGroups",
                                        job.orderValues(groups.keyed, rows, aggregate.order()),
                                        createState.function(),
                                        merge,
                                        createResult.type(),
                                        createResult.function()));
        if (!aggregate.keys().isEmpty()) {
            return results;
        }
        RowFunction copyOrNull =
                job.createRowFunction(
                        Function.class, outputs, results.columns().withNullable(true));
        return copyOrNull.wrapDataset(
                job.define.addCall(
                        Steps.class,
                        "requireOneRow",
                        DefineMethod.PIPELINE,
                        results.dataset(),
                        copyOrNull.type(),
                        copyOrNull.function()));
    }

    private static Expression mergeStates(
            Method merge, Column first, Column second, boolean isNullable) {
        Expression both = new Call(merge, List.of(first, second), first.type());
        return isNullable
                ? Operation.create(Operator.COALESCE, first.type(), List.of(both, first, second))
                : both;
    }

    private Groups groupRows(Rows rows, List<Assignment> keys) {
        List<Expression> values =
                Assignment.listValues(keys).stream().map(JobBuilder::normalizeKey).toList();
        if (keys.isEmpty()) {
            return new Groups(
                    job.keyRows(rows, null, List.of(Literal.createLong(0))), Parameter.UNUSED);
        } else if (keys.size() == 1
                && values.getFirst().type().isStoredAsInteger()
                && !FunctionClass.isNullable(values.getFirst(), rows.columns())) {
            return new Groups(
                    job.keyRows(rows, null, List.of(JobBuilder.toLong(values.getFirst()))),
                    Parameter.fromLongKey(keys.getFirst().column()));
        }
        RowType type = job.deriveRowType(values, rows.columns());
        return new Groups(
                job.keyRows(rows, type, values),
                Parameter.fromRecord(job.classes, type, Assignment.listColumns(keys)));
    }

    Rows lowerWindow(Plan.Window window, Rows input, Set<Column> required) {
        Set<Column> used = new HashSet<>(required);
        used.addAll(window.findUsedColumns());
        Rows rows = job.compactRows(input, used);
        Operand partitions =
                job.orderValues(
                        groupRows(
                                        rows,
                                        window.partition().stream()
                                                .map(Assignment::createFor)
                                                .toList())
                                .keyed,
                        rows,
                        window.order());
        Operand peers =
                addBound(
                        0,
                        job.createComparator(
                                rows,
                                window.order(),
                                window.order().stream().map(SortKey::value).toList()));
        List<Operand> calls = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            calls.add(
                    job.define.addCall(
                            Windows.class,
                            "createCall",
                            call.kind().name(),
                            job.createFunction(rows.columns())
                                    .returnValue(Function.class, call.argument()),
                            createMerge(call),
                            call.index(),
                            call.fraction(),
                            lowerBound(call.start(), Long.MIN_VALUE, peers, window, rows),
                            lowerBound(call.end(), Long.MAX_VALUE, peers, window, rows)));
        }
        RowFunction combine =
                job.createRowFunction(
                        BiFunction.class,
                        Assignment.keepColumns(
                                window.getColumns().stream().filter(required::contains).toList()),
                        rows.columns(),
                        Parameter.fromArray(
                                window.calls().stream().map(WindowCall::column).toList()));
        return combine.wrapDataset(
                job.define.addCall(
                        Windows.class,
                        "computeWindows",
                        partitions,
                        createSizeEstimator(rows),
                        calls,
                        combine.type(),
                        combine.function()));
    }

    private Operand createSizeEstimator(Rows rows) {
        Expression zero = Literal.createLong(0);
        Expression rowBytes = zero;
        for (Column column : rows.columns().accessors().keySet()) {
            if (!column.type().getJavaType().isPrimitive()) {
                Expression columnBytes =
                        Call.create(Values.class, "estimateBytes", SqlType.Scalar.BIGINT, column);
                rowBytes =
                        Call.create(
                                Integers.class,
                                "add",
                                SqlType.Scalar.BIGINT,
                                rowBytes,
                                Operation.createCoalesce(columnBytes, zero));
            }
        }
        return job.createFunction(rows.columns()).returnValue(ToLongFunction.class, rowBytes);
    }

    private Operand createMerge(WindowCall call) {
        Column first = Column.createFor(call.column());
        Column second = Column.createFor(call.column());
        Expression merged =
                call.merge() == null
                        ? Literal.createNull(SqlType.Scalar.VARCHAR)
                        : mergeStates(call.merge(), first, second, true);
        return job.createFunction(
                        Parameter.fromValue(first, true), Parameter.fromValue(second, true))
                .returnValue(BinaryOperator.class, merged);
    }

    private Operand lowerBound(
            Bound bound, long unboundedOffset, Operand peers, Plan.Window window, Rows rows) {
        Operand noComparator = code -> code.aconst_null();
        return switch (bound) {
            case Bound.Unbounded _ -> addBound(unboundedOffset, noComparator);
            case Bound.Rows(long offset) -> addBound(offset, noComparator);
            case Bound.Peers _ -> peers;
            case Bound.Range(Expression key, Expression limit) ->
                    addBound(
                            0,
                            job.createComparator(
                                    rows,
                                    List.of(window.order().getFirst().withValue(key)),
                                    List.of(limit)));
        };
    }

    private Operand addBound(long offset, Operand comparator) {
        return job.define.addCall(Windows.class, "createBound", offset, comparator);
    }
}
