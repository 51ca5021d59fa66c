package io.spotline.sql.codegen;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.sql.codegen.JobBuilder.RowFunction;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.optimize.Estimator;
import io.spotline.sql.optimize.PlanPrinter;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Steps;
import io.spotline.sql.runtime.Strings;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Converts plans to datasets. */
final class PlanLowering {
    // The first rows up to this number are selected in memory, without a sort.
    private static final int MAX_TOP_COUNT = 10_000;
    private static final int MAX_NAME_LENGTH = 100;

    private final JobBuilder job;
    private final Map<Object, Rows> sharedRowsById = new HashMap<>();
    private final Estimator estimator = new Estimator();
    private final PlanPrinter printer = new PlanPrinter();

    PlanLowering(JobBuilder job) {
        this.job = job;
    }

    /** The result has at least those of the {@code required} columns that {@code plan} has. */
    Rows lowerPlan(Plan plan, Set<Column> required) {
        if (plan instanceof Plan.Shared shared && sharedRowsById.containsKey(shared.id())) {
            return sharedRowsById.get(shared.id());
        }
        Set<Column> used = plan.findInputColumns(required);
        List<Rows> inputs =
                plan instanceof Plan.KeyFilter
                        ? List.of()
                        : plan.getInputs().stream().map(input -> lowerPlan(input, used)).toList();
        Rows rows =
                switch (plan) {
                    case Plan.Scan _, Plan.KeyFilter _ -> lowerScan(plan, new ArrayList<>());
                    case Plan.Range range ->
                            new Rows(
                                    job.define.addCall(
                                            Pipeline.class,
                                            "range",
                                            DefineMethod.PIPELINE,
                                            range.count()),
                                    ConstantDescs.CD_Long,
                                    1,
                                    Parameter.fromValue(range.column(), false));
                    case Plan.Filter filter ->
                            job.filterRows(inputs.getFirst(), filter.condition());
                    case Plan.Project project -> lowerProject(project, inputs.getFirst());
                    case Plan.Expand expand -> lowerExpand(expand, inputs.getFirst());
                    case Plan.Unnest unnest -> lowerUnnest(unnest, inputs.getFirst(), required);
                    case Plan.MapBatches call ->
                            new BatchFunctionLowering(job, call).lowerCall(inputs.getFirst());
                    case Plan.Join join ->
                            new JoinLowering(
                                            job,
                                            join,
                                            inputs.getFirst(),
                                            inputs.getLast(),
                                            required,
                                            estimator.prefersBroadcast(join))
                                    .lowerJoin();
                    case Plan.Aggregate aggregate ->
                            new GroupLowering(job)
                                    .lowerAggregate(aggregate, inputs.getFirst(), required);
                    case Plan.Window window ->
                            new GroupLowering(job).lowerWindow(window, inputs.getFirst(), required);
                    case Plan.Sort sort ->
                            lowerSort(sort, job.compactRows(inputs.getFirst(), used));
                    case Plan.Shared shared ->
                            sharedRowsById.computeIfAbsent(
                                    shared.id(), _ -> job.compactRows(inputs.getFirst(), used));
                    case Plan.Union union -> lowerUnion(union, inputs);
                };
        if (inputs.stream().noneMatch(input -> input.dataset().equals(rows.dataset()))) {
            String description = printer.describeStage(plan).replaceAll("\\p{Cc}", " ");
            job.define.addCall(
                    Dataset.class,
                    "named",
                    rows.dataset(),
                    Strings.getPrefix(description, MAX_NAME_LENGTH));
        }
        return rows;
    }

    /** Appends the key filters above the scan to {@code conditions}. */
    private Rows lowerScan(Plan plan, List<Operand> conditions) {
        if (!(plan instanceof Plan.KeyFilter filter)) {
            return new ScanLowering(job, (Plan.Scan) plan, conditions).lowerScan();
        }
        Rows source = lowerPlan(filter.source(), Set.of());
        Expression key =
                Operation.createCoalesce(JobBuilder.toLong(filter.key()), Literal.createLong(0));
        conditions.add(
                job.define.addCall(
                        Steps.class,
                        "selectKeys",
                        RowType.getComponentName(plan.getColumns().indexOf(filter.column())),
                        source.dataset(),
                        job.createFunction(source.columns())
                                .returnValue(ToLongFunction.class, key)));
        return lowerScan(filter.input(), conditions);
    }

    private Rows lowerProject(Plan.Project project, Rows input) {
        if (project.assignments().stream()
                .allMatch(assignment -> assignment.value() instanceof Column)) {
            // Two names of one component must not count as two components.
            int componentCount =
                    Assignment.listValues(project.assignments()).stream().distinct().count()
                                    == project.assignments().size()
                            ? input.componentCount()
                            : Integer.MAX_VALUE;
            return new Rows(
                    input.dataset(),
                    input.type(),
                    componentCount,
                    input.columns().renameColumns(Assignment.indexValues(project.assignments())));
        }
        return job.mapRows(input, project.assignments());
    }

    /** {@code isNullable} receives the index of a row and one of its values. */
    private RowType unifyRows(
            List<Column> columns,
            List<List<Expression>> rows,
            BiPredicate<Integer, Expression> isNullable) {
        List<Component> components = new ArrayList<>();
        for (Column column : columns) {
            boolean hasNull = false;
            for (int index = 0; index < rows.size(); index++) {
                hasNull |= isNullable.test(index, rows.get(index).get(components.size()));
            }
            components.add(new Component(column.type(), hasNull));
        }
        return job.getRowType(components);
    }

    private Rows lowerExpand(Plan.Expand expand, Rows input) {
        RowType type =
                unifyRows(
                        expand.columns(),
                        expand.rows(),
                        (_, value) -> FunctionClass.isNullable(value, input.columns()));
        Operand dataset =
                job.define.addCall(
                        Dataset.class,
                        "flatMap",
                        input.dataset(),
                        type,
                        job.createFunction(input.columns()).emitRows(type, expand.rows()));
        return Rows.fromRecords(
                dataset, type, Parameter.fromRecord(job.classes, type, expand.columns()));
    }

    private Rows lowerUnion(Plan.Union union, List<Rows> inputs) {
        List<List<Expression>> values =
                union.branches().stream().map(Plan.Union.Branch::values).toList();
        RowType type =
                unifyRows(
                        union.columns(),
                        values,
                        (index, value) ->
                                FunctionClass.isNullable(value, inputs.get(index).columns()));
        Operand dataset = job.mapRows(inputs.getFirst(), type, values.getFirst());
        for (int index = 1; index < inputs.size(); index++) {
            dataset =
                    job.define.addCall(
                            Dataset.class,
                            "union",
                            dataset,
                            job.mapRows(inputs.get(index), type, values.get(index)));
        }
        return Rows.fromRecords(
                dataset, type, Parameter.fromRecord(job.classes, type, union.columns()));
    }

    private Rows lowerUnnest(Plan.Unnest unnest, Rows input, Set<Column> required) {
        RowFunction combine =
                job.createRowFunction(
                        BiFunction.class,
                        Assignment.keepColumns(
                                unnest.getColumns().stream().filter(required::contains).toList()),
                        input.columns(),
                        Parameter.fromArray(List.of(unnest.element(), unnest.ordinal())));
        Operand getList =
                job.createFunction(input.columns()).returnValue(Function.class, unnest.list());
        return combine.wrapDataset(
                job.define.addCall(
                        Steps.class,
                        "unnestLists",
                        input.dataset(),
                        getList,
                        combine.type(),
                        combine.function()));
    }

    private Rows lowerSort(Plan.Sort sort, Rows input) {
        long endIndex = sort.getEndIndex();
        Operand dataset = input.dataset();
        if (!sort.order().isEmpty() && endIndex > 0 && endIndex <= MAX_TOP_COUNT) {
            Operand comparator =
                    job.createComparator(
                            input,
                            sort.order(),
                            sort.order().stream().map(SortKey::value).toList());
            dataset =
                    job.define.addCall(
                            KeyedDataset.class,
                            "topByKey",
                            job.keyRows(input, null, List.of(Literal.createLong(0))),
                            (int) endIndex,
                            comparator);
        } else {
            if (!sort.order().isEmpty()) {
                RowFunction getKey = job.createSortKey(input, sort.order());
                dataset =
                        job.define.addCall(
                                Dataset.class, "sortBy", dataset, getKey.type(), getKey.function());
            }
            if (endIndex != Plan.Sort.UNLIMITED) {
                dataset = job.define.addCall(Dataset.class, "limit", dataset, endIndex);
            }
        }
        if (sort.offset() == 0) {
            return input.withDataset(dataset);
        }
        Column index = new Column("index", SqlType.Scalar.BIGINT);
        RowFunction addIndex =
                job.createRowFunction(
                        BiFunction.class,
                        Assignment.keepColumns(
                                Plan.concatLists(
                                        input.columns().accessors().keySet(), List.of(index))),
                        Parameter.fromValue(index, false),
                        input.columns());
        return job.filterRows(
                addIndex.wrapDataset(
                        job.define.addCall(
                                Dataset.class,
                                "mapWithIndex",
                                dataset,
                                addIndex.type(),
                                addIndex.function())),
                Operation.createCondition(
                        Operator.GREATER_OR_EQUAL, index, Literal.createLong(sort.offset())));
    }
}
