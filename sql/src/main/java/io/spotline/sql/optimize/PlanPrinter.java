package io.spotline.sql.optimize;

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
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.Formats;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Describes plans for {@code --explain} and for the names of stages. */
public final class PlanPrinter {
    private static final Map<Operator, String> SYMBOLS =
            Map.of(
                    Operator.AND,
                    "AND",
                    Operator.OR,
                    "OR",
                    Operator.EQUAL,
                    "=",
                    Operator.NOT_EQUAL,
                    "<>",
                    Operator.LESS,
                    "<",
                    Operator.LESS_OR_EQUAL,
                    "<=",
                    Operator.GREATER,
                    ">",
                    Operator.GREATER_OR_EQUAL,
                    ">=");

    private final Estimator estimator = new Estimator();
    private final Map<Object, Integer> numbersBySharedId = new HashMap<>();

    /**
     * Returns one line per operator, with its inputs indented below it. Only the first use of a
     * shared plan has them.
     */
    public String formatPlan(Plan plan) {
        String description = describeNode(plan);
        boolean isRepeated = false;
        if (plan instanceof Plan.Shared shared) {
            isRepeated =
                    numbersBySharedId.putIfAbsent(shared.id(), numbersBySharedId.size() + 1)
                            != null;
            description =
                    (isRepeated ? "reuse" : description)
                            + " #"
                            + numbersBySharedId.get(shared.id());
        }
        String line =
                String.format(
                        Locale.ROOT,
                        "%s  [rows: %,.0f]%n",
                        description,
                        estimator.estimateRowCount(plan));
        return isRepeated
                ? line
                : line
                        + plan.getInputs().stream()
                                .map(input -> formatPlan(input).indent(2))
                                .collect(Collectors.joining());
    }

    /** Returns the description of a key filter's scan, and otherwise that of the node. */
    public String describeStage(Plan plan) {
        return plan instanceof Plan.KeyFilter filter
                ? describeStage(filter.input())
                : describeNode(plan);
    }

    private String describeNode(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan ->
                    "read " + scan.table().glob() + ": " + formatExpressions(scan.columns());
            case Plan.KeyFilter filter ->
                    "key filter " + filter.column() + " in " + formatExpression(filter.key());
            case Plan.Range range -> "range " + range.count();
            case Plan.Filter filter -> "filter " + formatExpression(filter.condition());
            case Plan.Project project ->
                    "project " + joinItems(project.assignments(), PlanPrinter::formatAssignment);
            case Plan.Expand expand ->
                    "expand to "
                            + expand.rows().size()
                            + " rows of "
                            + formatExpressions(expand.columns());
            case Plan.MapBatches call -> "map batches to " + formatExpressions(call.columns());
            case Plan.Unnest unnest -> "unnest " + formatExpression(unnest.list());
            case Plan.Join join ->
                    "%s %s %s on %s"
                            .formatted(
                                    estimator.prefersBroadcast(join) ? "broadcast" : "shuffled",
                                    join.kind().name().toLowerCase(Locale.ROOT),
                                    JoinCondition.analyzeJoin(join).overlap().isPresent()
                                            ? "overlap join"
                                            : "join",
                                    formatExpression(join.condition()));
            case Plan.Aggregate aggregate ->
                    "aggregate by (%s): %s"
                            .formatted(
                                    formatExpressions(Assignment.listValues(aggregate.keys())),
                                    joinItems(
                                            aggregate.folds(),
                                            fold ->
                                                    fold.merge().getName()
                                                            + "("
                                                            + formatExpression(fold.state())
                                                            + ")"));
            case Plan.Window window ->
                    "window by (%s) ordered by (%s)"
                            .formatted(
                                    formatExpressions(window.partition()),
                                    formatOrder(window.order()));
            case Plan.Sort sort ->
                    "sort by (%s)%s"
                            .formatted(
                                    formatOrder(sort.order()),
                                    sort.isLimited()
                                            ? ", rows %d to %d"
                                                    .formatted(
                                                            sort.offset() + 1, sort.getEndIndex())
                                            : "");
            case Plan.Shared _ -> "compute once";
            case Plan.Union _ -> "union";
        };
    }

    private static String formatAssignment(Assignment assignment) {
        String value = formatExpression(assignment.value());
        String name = assignment.column().getName();
        return value.equals(name) ? name : value + " AS " + name;
    }

    private static String formatOrder(List<SortKey> order) {
        return joinItems(
                order, key -> formatExpression(key.value()) + (key.isDescending() ? " DESC" : ""));
    }

    private static String formatExpressions(List<? extends Expression> expressions) {
        return joinItems(expressions, PlanPrinter::formatExpression);
    }

    private static <T> String joinItems(List<T> items, Function<T, String> formatItem) {
        return items.stream().map(formatItem).collect(Collectors.joining(", "));
    }

    private static String formatExpression(Expression expression) {
        return switch (expression) {
            case Column column -> column.getName();
            case Literal literal -> formatLiteral(literal);
            case Call call ->
                    call.method().getName() + "(" + formatExpressions(call.operands()) + ")";
            case Operation(Operator operator, List<Expression> operands, _) ->
                    SYMBOLS.containsKey(operator)
                            ? operands.stream()
                                    .map(PlanPrinter::formatExpression)
                                    .collect(
                                            Collectors.joining(
                                                    " " + SYMBOLS.get(operator) + " ", "(", ")"))
                            : operator + "(" + formatExpressions(operands) + ")";
        };
    }

    private static String formatLiteral(Literal literal) {
        SqlType type = literal.type();
        return switch (literal.value()) {
            case null -> "NULL";
            case String text -> "'" + text.replace("'", "''") + "'";
            case Integer date when type == SqlType.Scalar.DATE ->
                    Dates.toLocalDate(date).toString();
            case Long time when type == SqlType.Scalar.TIMESTAMP ->
                    Dates.toInstant(time).toString();
            case Long digits when type instanceof SqlType.Decimal decimal ->
                    BigDecimal.valueOf(digits, decimal.scale()).toPlainString();
            case Object value -> Formats.formatValue(value);
        };
    }
}
