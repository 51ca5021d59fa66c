package io.spotline.sql.optimize;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;

import io.spotline.sql.optimize.ValueBounds.Narrow;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Nullability;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.Table;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Integers;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies {@link ValueBounds} to one node, so that narrow decimals are stored and summed as longs.
 */
final class ValueNarrower {
    // A sum of more rows in one group could fail with an overflow. That many would take weeks.
    private static final double MAX_ROW_COUNT = 0x1p41;
    // The limbs of more sums could exceed the size of a record.
    private static final int MAX_NARROWED_FOLD_COUNT = 40;
    private static final Method ADD_LONGS =
            Call.findMethod(Integers.class, "add", List.of(BIGINT, BIGINT));

    private final ValueBounds inputBounds = new ValueBounds();
    // The following fields describe the result.
    private final ValueBounds bounds = new ValueBounds();
    // The values of the original columns that the new plan lacks.
    private final Map<Column, Expression> replacements = new HashMap<>();
    private double maxRowCount = MAX_ROW_COUNT;

    private ValueNarrower() {}

    /** Returns a plan with the same columns. */
    static Plan narrowValues(Plan plan) {
        return new ValueNarrower().narrowAndRestore(plan, plan.getColumns());
    }

    private Plan narrowAndRestore(Plan plan, List<Column> columns) {
        Plan narrowed = narrowPlan(plan);
        return replacements.isEmpty()
                ? narrowed
                : new Plan.Project(
                        narrowed,
                        columns.stream()
                                .map(
                                        column ->
                                                new Assignment(
                                                        column, column.substitute(replacements)))
                                .toList());
    }

    private Plan narrowPlan(Plan plan) {
        if (plan instanceof Plan.Shared) {
            return plan;
        } else if (plan instanceof Plan.Union union) {
            return new Plan.Union(
                    union.columns(),
                    union.branches().stream().map(ValueNarrower::narrowBranch).toList());
        }
        List<ValueNarrower> inputs = new ArrayList<>();
        Plan node =
                plan.mapInputs(
                        input -> {
                            inputs.add(new ValueNarrower());
                            return inputs.getLast().narrowPlan(input);
                        });
        Map<Column, Expression> inputReplacements = new HashMap<>();
        double rowCountProduct = 1;
        for (ValueNarrower input : inputs) {
            inputReplacements.putAll(input.replacements);
            inputBounds.addBounds(input.bounds);
            rowCountProduct *= input.maxRowCount + 1;
        }
        node =
                node.transformNode(
                        input -> input,
                        value ->
                                inputBounds.simplifyExpression(
                                        value.substitute(inputReplacements)));
        if (node.passesColumns()) {
            replacements.putAll(inputReplacements);
            bounds.addBounds(inputBounds);
        }
        if (!(inputs.isEmpty()
                || node instanceof Plan.Expand
                || node instanceof Plan.Unnest
                || node instanceof Plan.MapBatches)) {
            maxRowCount = Math.min(rowCountProduct, MAX_ROW_COUNT);
        }
        return switch (node) {
            case Plan.Scan scan -> describeScan(scan);
            case Plan.Filter filter -> filter.input().addFilter(List.of(filter.condition()));
            case Plan.Project project ->
                    new Plan.Project(project.input(), narrowAssignments(project.assignments()));
            case Plan.Aggregate aggregate -> narrowAggregate(aggregate);
            case Plan.Sort sort ->
                    new Plan.Sort(
                            sort.input(),
                            SortKey.mapValues(sort.order(), ValueNarrower::getSortValue),
                            sort.offset(),
                            sort.count());
            case Plan.Join join
                    when join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL -> {
                (join.kind() == Plan.JoinKind.LEFT ? join.right() : join)
                        .getColumns()
                        .forEach(bounds.nonNullColumns::remove);
                yield join;
            }
            default -> node;
        };
    }

    private static Plan.Union.Branch narrowBranch(Plan.Union.Branch branch) {
        ValueNarrower input = new ValueNarrower();
        return new Plan.Union.Branch(
                input.narrowPlan(branch.input()),
                branch.values().stream()
                        .map(
                                value ->
                                        input.bounds.simplifyExpression(
                                                value.substitute(input.replacements)))
                        .toList());
    }

    private static Expression getSortValue(Expression value) {
        Narrow narrow = ValueBounds.findNarrow(value);
        return narrow == null ? value : narrow.digits();
    }

    private Plan describeScan(Plan.Scan scan) {
        for (Column column : scan.columns()) {
            Table.StoredColumn stored = scan.table().getColumn(column);
            stored.magnitude().ifPresent(magnitude -> bounds.magnitudes.put(column, magnitude));
            if (!stored.isNullable()) {
                bounds.nonNullColumns.add(column);
            }
        }
        if (scan.table().format() instanceof Table.Format.Parquet) {
            maxRowCount = Math.min(scan.table().rowCount(), MAX_ROW_COUNT);
        }
        return scan;
    }

    private List<Assignment> narrowAssignments(List<Assignment> assignments) {
        List<Assignment> narrowed = new ArrayList<>();
        for (Assignment assignment : assignments) {
            Column column = assignment.column();
            Expression value = assignment.value();
            Narrow narrow = ValueBounds.findNarrow(value);
            if (narrow != null) {
                column = new Column(column.getName(), BIGINT);
                value = narrow.digits();
                replacements.put(
                        assignment.column(),
                        new Narrow(column, narrow.scale()).toWide(assignment.column().type()));
            }
            if (value.type().isStoredAsInteger()) {
                bounds.magnitudes.put(column, inputBounds.computeMagnitude(value));
            }
            if (!Nullability.isNullable(
                    value, input -> !inputBounds.nonNullColumns.contains(input))) {
                bounds.nonNullColumns.add(column);
            }
            narrowed.add(new Assignment(column, value));
        }
        return narrowed;
    }

    private Plan narrowAggregate(Plan.Aggregate aggregate) {
        List<Fold> folds = new ArrayList<>();
        List<Assignment> wideSums = new ArrayList<>();
        for (Fold fold : aggregate.folds()) {
            Narrow narrow = ValueBounds.findNarrow(fold.state());
            if (narrow == null
                    || fold.merge().getDeclaringClass() != Decimals.class
                    || aggregate.folds().size() > MAX_NARROWED_FOLD_COUNT) {
                Column column = addFold(folds, fold);
                if (!column.equals(fold.column())) {
                    replacements.put(fold.column(), column);
                }
                continue;
            }
            Expression sum = sumLimbs(folds, narrow, fold.column());
            if (ValueBounds.findNarrow(sum) == null) {
                wideSums.add(new Assignment(fold.column(), sum));
            } else {
                replacements.put(fold.column(), sum);
            }
        }
        Plan result =
                new Plan.Aggregate(
                        aggregate.input(),
                        narrowAssignments(aggregate.keys()),
                        folds,
                        aggregate.order());
        return wideSums.isEmpty() ? result : result.addColumns(wideSums);
    }

    /** Returns the column of an equal one of {@code folds}, or else appends {@code fold}. */
    private Column addFold(List<Fold> folds, Fold fold) {
        for (Fold other : folds) {
            if (other.state().equals(fold.state()) && other.merge().equals(fold.merge())) {
                return other.column();
            }
        }
        folds.add(fold);
        if (fold.merge().equals(ADD_LONGS)) {
            bounds.magnitudes.put(
                    fold.column(), inputBounds.computeMagnitude(fold.state()) * maxRowCount);
        }
        return fold.column();
    }

    /** Cuts the digits into <i>limbs</i>, whose sums fit a long, and returns their total. */
    private Expression sumLimbs(List<Fold> folds, Narrow value, Column result) {
        int limbBitCount = Long.SIZE - 1 - countBits(maxRowCount);
        int bitCount =
                Math.min(countBits(inputBounds.computeMagnitude(value.digits())), Long.SIZE - 1);
        int shift = (bitCount - 1) / limbBitCount * limbBitCount;
        Expression sum =
                new Narrow(addLimb(folds, shiftRight(value.digits(), shift), result), value.scale())
                        .toWide(result.type());
        while (shift > 0) {
            shift -= limbBitCount;
            Expression limb =
                    Call.create(
                            Integers.class,
                            "andBits",
                            BIGINT,
                            shiftRight(value.digits(), shift),
                            Literal.createLong((1L << limbBitCount) - 1));
            sum =
                    Call.create(
                            Decimals.class,
                            "appendLimb",
                            result.type(),
                            sum,
                            addLimb(folds, limb, result),
                            Literal.createInteger(limbBitCount));
        }
        return sum;
    }

    private Column addLimb(List<Fold> folds, Expression limb, Column result) {
        return addFold(folds, new Fold(new Column(result.getName(), BIGINT), limb, ADD_LONGS));
    }

    private static Expression shiftRight(Expression value, int bitCount) {
        return bitCount == 0
                ? value
                : Call.create(
                        Integers.class,
                        "shiftRight",
                        BIGINT,
                        value,
                        Literal.createInteger(bitCount));
    }

    /** Returns the least {@code n}, at least 1, for which {@code magnitude < 2^n}. */
    private static int countBits(double magnitude) {
        return Math.max(1, Math.getExponent(magnitude) + 1);
    }
}
