package io.spotline.sql.bind;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;

import io.spotline.sql.function.AggregateFunctions;
import io.spotline.sql.function.Arithmetic;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.Comparisons;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.WindowCall;
import io.spotline.sql.plan.WindowCall.Bound;
import io.spotline.sql.runtime.Aggregates;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Windows.Kind;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds one call with OVER, as pending columns of the enclosing block. */
final class WindowBinder {
    private static final Set<String> NAMES =
            Set.of(
                    "row_number",
                    "rank",
                    "dense_rank",
                    "percent_rank",
                    "cume_dist",
                    "ntile",
                    "lag",
                    "lead",
                    "first_value",
                    "last_value",
                    "nth_value");
    private static final Bound UNBOUNDED = new Bound.Unbounded();
    private static final Bound PEERS = new Bound.Peers();
    private static final Literal ONE = Literal.createLong(1);

    private final ExpressionBinder binder;
    private final SqlCall over;
    private final List<Expression> partition = new ArrayList<>();
    private List<SortKey> order = List.of();
    private Bound start = UNBOUNDED;
    private Bound end = PEERS;

    WindowBinder(ExpressionBinder outer, SqlCall over) {
        if (outer.windows() == null) {
            throw new QueryException("a window function is not allowed here");
        }
        this.over = over;
        binder = outer.withFunctions(outer.aggregation(), null);
        bindWindow(over.operand(1), outer.windows());
    }

    static boolean isWindowFunction(String name) {
        return NAMES.contains(name);
    }

    /** A definition can extend only an earlier one. */
    private void bindWindow(SqlNode node, List<SqlNode> definitions) {
        if (node instanceof SqlIdentifier name) {
            for (int index = 0; index < definitions.size(); index++) {
                if (name.toString()
                        .equalsIgnoreCase(
                                String.valueOf(
                                        ((SqlWindow) definitions.get(index)).getDeclName()))) {
                    bindWindow(definitions.get(index), definitions.subList(0, index));
                    return;
                }
            }
            throw new QueryException("the window \"" + name + "\" does not exist");
        }
        SqlWindow window = (SqlWindow) node;
        if (window.getRefName() != null) {
            bindWindow(window.getRefName(), definitions);
            if (!window.getPartitionList().isEmpty()
                    || (!order.isEmpty() && !window.getOrderList().isEmpty())
                    || !start.equals(UNBOUNDED)
                    || !end.equals(PEERS)) {
                throw new QueryException("a window can only add an order or a frame to another");
            }
        }
        binder.bindExpressions(window.getPartitionList())
                .forEach(key -> partition.add(Casts.resolveUnknown(key)));
        if (!window.getOrderList().isEmpty()) {
            order = binder.bindOrder(window.getOrderList(), binder::bindExpression);
        }
        if (!SqlWindow.isExcludeNoOthers(window.getExclude())) {
            throw new QueryException("EXCLUDE in a frame is unsupported");
        }
        SqlNode lower = window.getLowerBound();
        SqlNode upper = window.getUpperBound();
        if (lower != null) {
            if (SqlWindow.isUnboundedFollowing(lower)
                    || (upper != null && SqlWindow.isUnboundedPreceding(upper))) {
                throw new QueryException("the frame ends before it starts");
            }
            start = bindBound(lower, window.isRows());
            end = bindBound(upper, window.isRows());
        }
    }

    private Bound bindBound(@Nullable SqlNode bound, boolean isRows) {
        if (bound == null || SqlWindow.isCurrentRow(bound)) {
            return isRows ? new Bound.Rows(0) : PEERS;
        }
        if (!(bound instanceof SqlCall offset)) {
            return UNBOUNDED;
        }
        boolean isPreceding = offset.getKind() == SqlKind.PRECEDING;
        if (isRows) {
            long count = binder.bindCount(offset.operand(0));
            return new Bound.Rows(isPreceding ? -count : count);
        }
        Expression distance = binder.bindExpression(offset.operand(0));
        if (order.size() != 1
                || !Simplifier.isConstant(distance)
                || Literal.isNull(distance)
                || (distance instanceof Literal(Number number, _) && number.doubleValue() < 0)) {
            throw new QueryException(
                    "RANGE with an offset requires one sort key, and a constant that is not negative");
        }
        SortKey key = order.getFirst();
        Expression value =
                key.value().type().isInteger() ? Casts.castValue(key.value(), BIGINT) : key.value();
        Arithmetic step = isPreceding == key.isDescending() ? Arithmetic.ADD : Arithmetic.SUBTRACT;
        List<Expression> values =
                Casts.unifyTypes(List.of(value, step.createCall(value, distance)));
        return new Bound.Range(values.getFirst(), values.getLast());
    }

    Expression bindCall() {
        if (!(over.operand(0) instanceof SqlCall function)) {
            throw new QueryException("OVER requires a function");
        }
        AggregateCall call = AggregateCall.parseCall(function);
        String name = call.name();
        Expression filter = binder.bindFilter(call.filter());
        List<Expression> arguments = call.bindArguments(binder.addGuard(filter));
        boolean isAggregate = AggregateFunctions.isAggregate(name);
        if (call.isDistinct()
                || !call.order().isEmpty()
                || (!isAggregate && call.filter() != null)
                || (call.ignoresNulls()
                        && !name.equals("first_value")
                        && !name.equals("last_value"))) {
            throw new QueryException("this form of " + name + " is unsupported with OVER");
        }

        AggregateFunctions aggregates =
                new AggregateFunctions(
                        (state, merge) ->
                                addCall(
                                        Kind.FOLD,
                                        Aggregation.filterState(state, filter),
                                        merge,
                                        0,
                                        start,
                                        end));
        if (isAggregate) {
            // As a fold, a percentile would copy and sort its frame for each row.
            return addPercentile(name, arguments, filter)
                    .orElseGet(() -> aggregates.createCall(name, arguments, false));
        }
        Expression first =
                arguments.isEmpty() ? Literal.TRUE : Casts.resolveUnknown(arguments.getFirst());
        return switch (name + "/" + arguments.size()) {
            case "row_number/0" -> addCounter(Kind.ROW_NUMBER, UNBOUNDED, UNBOUNDED);
            case "rank/0" -> addCounter(Kind.RANK, PEERS, UNBOUNDED);
            case "dense_rank/0" -> addCounter(Kind.DENSE_RANK, PEERS, UNBOUNDED);
            case "percent_rank/0" -> {
                Expression otherCount = Arithmetic.SUBTRACT.createCall(countRows(), ONE);
                yield divideCounts(
                        Arithmetic.SUBTRACT.createCall(
                                addCounter(Kind.RANK, PEERS, UNBOUNDED), ONE),
                        Call.create(Aggregates.class, "selectMax", BIGINT, otherCount, ONE));
            }
            case "cume_dist/0" ->
                    divideCounts(addCounter(Kind.COUNT, UNBOUNDED, PEERS), countRows());
            case "ntile/1" ->
                    Call.create(
                            Integers.class,
                            "computeTile",
                            INTEGER,
                            addCounter(Kind.ROW_NUMBER, UNBOUNDED, UNBOUNDED),
                            countRows(),
                            Literal.createLong(binder.bindCount(call.arguments().getFirst())));
            case "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" -> {
                long distance =
                        arguments.size() == 1 ? 1 : binder.bindCount(call.arguments().get(1));
                Bound row = new Bound.Rows(name.equals("lag") ? -distance : distance);
                List<Expression> values =
                        Casts.unifyTypes(
                                List.of(
                                        first,
                                        arguments.size() == 3
                                                ? arguments.get(2)
                                                : Literal.createNull(first.type())));
                Expression value = addCall(Kind.NTH, values.getFirst(), null, 0, row, row);
                yield arguments.size() < 3
                        ? value
                        : Operation.createCase(
                                Comparisons.compareValues(
                                        Operator.EQUAL, addCounter(Kind.COUNT, row, row), ONE),
                                value,
                                values.getLast());
            }
            case "first_value/1" ->
                    call.ignoresNulls()
                            ? aggregates.addFold(first, Aggregates.class, "selectFirst")
                            : addCall(Kind.NTH, first, null, 0, start, end);
            case "last_value/1" ->
                    call.ignoresNulls()
                            ? aggregates.addFold(first, Aggregates.class, "selectLast")
                            : addCall(Kind.LAST, first, null, 0, start, end);
            case "nth_value/2" -> {
                long position = binder.bindCount(call.arguments().getLast());
                if (position == 0) {
                    throw new QueryException("the position of nth_value starts at 1");
                }
                yield addCall(Kind.NTH, first, null, position - 1, start, end);
            }
            default ->
                    throw new QueryException(
                            "no window function %s takes %d arguments"
                                    .formatted(name, arguments.size()));
        };
    }

    private static Expression divideCounts(Expression dividend, Expression divisor) {
        return Arithmetic.DIVIDE.createCall(Casts.castValue(dividend, DOUBLE), divisor);
    }

    private Expression countRows() {
        return addCounter(Kind.COUNT, UNBOUNDED, UNBOUNDED);
    }

    private Expression addCounter(Kind kind, Bound first, Bound last) {
        return addCall(kind, ONE, null, 0, first, last);
    }

    private Expression addCall(
            Kind kind,
            Expression argument,
            @Nullable Method merge,
            long index,
            Bound first,
            Bound last) {
        return addCall(
                new WindowCall(
                        createColumn(argument), kind, argument, merge, index, 0, first, last));
    }

    /** Returns empty unless the call is a percentile whose fraction is a number. */
    private Optional<Expression> addPercentile(
            String name, List<Expression> arguments, Expression filter) {
        boolean isMedian = name.equals("median") && arguments.size() == 1;
        Object fraction = isMedian ? Double.valueOf(0.5) : null;
        if (name.startsWith("percentile_")
                && arguments.size() == 2
                && Simplifier.isConstant(arguments.getLast())) {
            fraction = Simplifier.evaluateConstant(Casts.coerceValue(arguments.getLast(), DOUBLE));
        }
        if (!(fraction instanceof Double number)) {
            return Optional.empty();
        }
        boolean isDiscrete = name.equals("percentile_disc");
        Expression value = Casts.resolveUnknown(arguments.getFirst());
        Expression argument =
                Aggregation.filterState(
                        isDiscrete ? value : Casts.coerceValue(value, DOUBLE), filter);
        Kind kind = isDiscrete ? Kind.PERCENTILE_DISC : Kind.PERCENTILE_CONT;
        return Optional.of(
                addCall(
                        new WindowCall(
                                createColumn(argument),
                                kind,
                                argument,
                                null,
                                0,
                                number,
                                start,
                                end)));
    }

    private static Column createColumn(Expression argument) {
        return Column.createFor("window", argument);
    }

    private Expression addCall(WindowCall call) {
        return binder.block().addWindow(over, partition, order, call);
    }
}
