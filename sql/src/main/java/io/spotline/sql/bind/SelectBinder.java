package io.spotline.sql.bind;

import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlStarExclude;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT with its ORDER BY. */
final class SelectBinder {
    private static final int MAX_GROUPING_SET_COUNT = 1024;

    private final Context context;
    private final SqlSelect select;
    private final Scope scope;
    private final QueryBlock block;
    private final GroupingKeys groupingKeys;
    private final Aggregation aggregation;
    // The items before they are bound. A placeholder stands for each that is not part of a star.
    private final List<Field> unboundItems = new ArrayList<>();
    private final Map<Expression, SqlNode> nodesByPlaceholder = new HashMap<>();
    private final List<Field> items = new ArrayList<>();
    private final ExpressionBinder rowBinder;
    // The node of each expression that is computed after the aggregation, for errors.
    private final Map<Expression, SqlNode> nodesByResult = new LinkedHashMap<>();

    SelectBinder(Context context, Scope outer, SqlSelect select) {
        this.context = context;
        this.select = select;
        groupingKeys = new GroupingKeys(context);
        aggregation = new Aggregation(groupingKeys);
        Relation input =
                select.getFrom() == null
                        ? new Relation(Plan.Range.createSingleRow(), List.of())
                        : new FromBinder(context, outer)
                                .bindFrom(select.getFrom(), select.getWhere());
        scope = outer.withFields(input.fields());
        block = new QueryBlock(context, input.plan());
        rowBinder = new ExpressionBinder(context, scope, block);
    }

    Relation bindSelect(List<SqlNode> orderNodes, long offset, long count) {
        block.addFilter(rowBinder.bindClause(select.getWhere()));
        ExpressionBinder itemBinder = rowBinder.withFunctions(aggregation, select.getWindowList());
        select.getSelectList().forEach(this::addItem);
        List<Set<Expression>> sets =
                multiplySets(Objects.requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY));
        unboundItems.forEach(
                item -> items.add(new Field(item.name(), bindItem(item.value(), itemBinder))));
        ExpressionBinder resultBinder = itemBinder.withAliases(List.copyOf(items));
        Expression having =
                recordResult(
                        select.getHaving(),
                        resultBinder
                                .withFunctions(aggregation, null)
                                .bindClause(select.getHaving()));
        Expression qualify =
                recordResult(select.getQualify(), resultBinder.bindClause(select.getQualify()));
        List<SortKey> order =
                resultBinder.bindOrder(
                        orderNodes,
                        node ->
                                recordResult(
                                        node,
                                        findItem(node, items)
                                                .or(() -> findRepeatedItem(node))
                                                .orElseGet(
                                                        () -> resultBinder.bindExpression(node))));
        if (having.findColumns().stream().anyMatch(block::isWindowColumn)) {
            throw new QueryException("a window function is not allowed in HAVING");
        }
        boolean isGrouped =
                select.getGroup() != null || select.getHaving() != null || !aggregation.isEmpty();
        UnaryOperator<Expression> mapResult =
                isGrouped ? planGroups(sets) : UnaryOperator.identity();
        block.addFilter(mapResult.apply(having));
        items.replaceAll(item -> new Field(item.name(), mapResult.apply(item.value())));
        order = SortKey.mapValues(order, mapResult);
        // Windows see the rows before QUALIFY.
        block.attachPending(Field.listValues(items));
        block.attachPending(order.stream().map(SortKey::value).toList());
        block.addFilter(mapResult.apply(qualify));
        if (select.isDistinct()) {
            order = removeDuplicates(order);
        }
        return new Relation(QueryBinder.sortRows(block.getPlan(), order, offset, count), items);
    }

    private Expression recordResult(@Nullable SqlNode node, Expression result) {
        nodesByResult.putIfAbsent(result, Objects.requireNonNullElse(node, select));
        return result;
    }

    private void addItem(SqlNode item) {
        if (item instanceof SqlIdentifier star && star.isStar()) {
            addStar(star, List.of());
        } else if (item instanceof SqlStarExclude exclude) {
            addStar(exclude.getStarIdentifier(), exclude.getExcludeList());
        } else {
            Column placeholder = new Column("item", SqlType.Scalar.UNKNOWN);
            nodesByPlaceholder.put(
                    placeholder, item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item);
            unboundItems.add(new Field(deriveName(item), placeholder));
        }
    }

    private Expression bindItem(Expression item, ExpressionBinder binder) {
        SqlNode node = nodesByPlaceholder.get(item);
        return node == null
                ? recordResult(select.getSelectList(), binder.replaceKey(item))
                : recordResult(node, binder.bindExpression(node));
    }

    /** Binding {@code node} again would give its subqueries and windows other columns. */
    private Optional<Expression> findRepeatedItem(SqlNode node) {
        for (int index = 0; index < items.size(); index++) {
            SqlNode item = nodesByPlaceholder.get(unboundItems.get(index).value());
            if (item != null && context.hasSameSyntax(item, node)) {
                return Optional.of(items.get(index).value());
            }
        }
        return Optional.empty();
    }

    private void addStar(SqlIdentifier star, List<SqlNode> exclusions) {
        String tableName = getQualifier(star);
        List<Field> fields = new ArrayList<>(scope.listFields(tableName));
        for (SqlNode exclusion : exclusions) {
            SqlIdentifier name = (SqlIdentifier) exclusion;
            String qualifier = name.isSimple() ? tableName : getQualifier(name);
            List<Field> matches =
                    Field.findMatches(scope.listFields(qualifier), name.names.getLast());
            if (matches.isEmpty()
                    || !(tableName.isEmpty() || tableName.equalsIgnoreCase(qualifier))) {
                throw context.createError(
                        name, "EXCLUDE has %s, which is no column of %s".formatted(name, star));
            }
            // The column of a USING can have the value of a hidden one.
            fields.removeIf(field -> Field.listValues(matches).contains(field.value()));
        }
        if (fields.isEmpty()) {
            throw context.createError(star, star + " matches no column");
        }
        unboundItems.addAll(fields);
    }

    private static String getQualifier(SqlIdentifier name) {
        return String.join(".", name.names.subList(0, name.names.size() - 1));
    }

    private String deriveName(SqlNode node) {
        return switch (node) {
            case SqlIdentifier identifier -> identifier.names.getLast();
            case SqlCall call when call.getKind() == SqlKind.AS || call.getKind() == SqlKind.DOT ->
                    deriveName(call.operand(1));
            case SqlCall call
                    when Set.of(
                                    SqlKind.CAST,
                                    SqlKind.ITEM,
                                    SqlKind.OVER,
                                    SqlKind.FILTER,
                                    SqlKind.WITHIN_GROUP)
                            .contains(call.getKind()) ->
                    deriveName(call.operand(0));
            case SqlCall call when call.getOperator() instanceof SqlFunction ->
                    ExpressionBinder.getFunctionName(call);
            default -> "column" + (unboundItems.size() + 1);
        };
    }

    /** Returns the item that {@code node} gives by its position or its name alone. */
    static Optional<Expression> findItem(SqlNode node, List<Field> items) {
        if (node instanceof SqlLiteral literal) {
            long position =
                    literal instanceof SqlNumericLiteral number && number.isInteger()
                            ? Math.round(number.getValueAs(BigDecimal.class).doubleValue())
                            : 0;
            if (position < 1 || position > items.size()) {
                throw new QueryException(
                        "a constant here must be a position from 1 to " + items.size());
            }
            return Optional.of(items.get((int) position - 1).value());
        } else if (node instanceof SqlIdentifier identifier && identifier.isSimple()) {
            List<Expression> matches =
                    Field.listValues(Field.findMatches(items, identifier.getSimple()));
            if (new HashSet<>(matches).size() > 1) {
                throw new QueryException("the column \"%s\" is ambiguous".formatted(identifier));
            }
            return matches.stream().findFirst();
        }
        return Optional.empty();
    }

    /** Returns the function that expresses a result by the keys and aggregates. */
    private UnaryOperator<Expression> planGroups(List<Set<Expression>> sets) {
        Set<Column> inputColumns = new HashSet<>(block.getPlan().getColumns());
        Map<Expression, Expression> replacements = aggregation.planGroups(block, sets);
        Map<Expression, Expression> innerReplacements = new HashMap<>(replacements);
        innerReplacements
                .keySet()
                .removeIf(key -> key instanceof Literal || groupingKeys.isDerivedKey(key));
        block.mapPendingExpressions(expression -> expression.substitute(innerReplacements));
        // A constant key replaces only a whole result.
        UnaryOperator<Expression> mapResult =
                result ->
                        Objects.requireNonNullElseGet(
                                result instanceof Literal && !result.equals(Literal.TRUE)
                                        ? replacements.get(Casts.resolveUnknown(result))
                                        : null,
                                () -> result.substitute(innerReplacements));
        nodesByResult.forEach(
                (result, node) -> {
                    for (Column column : block.findInputs(mapResult.apply(result))) {
                        if (inputColumns.contains(column)) {
                            throw context.createError(
                                    node,
                                    "the column \"%s\" must be in GROUP BY or in an aggregate"
                                            .formatted(column));
                        }
                    }
                });
        return mapResult;
    }

    private List<Set<Expression>> multiplySets(List<SqlNode> elements) {
        List<Set<Expression>> sets = List.of(Set.of());
        for (SqlNode element : elements) {
            sets = multiplySets(sets, bindSets(element));
        }
        return sets;
    }

    private static List<Set<Expression>> multiplySets(
            List<Set<Expression>> left, List<Set<Expression>> right) {
        if ((long) left.size() * right.size() > MAX_GROUPING_SET_COUNT) {
            throw new QueryException(
                    "GROUP BY has over " + MAX_GROUPING_SET_COUNT + " grouping sets");
        }
        List<Set<Expression>> sets = new ArrayList<>();
        left.forEach(
                first ->
                        right.forEach(
                                second ->
                                        sets.add(
                                                new LinkedHashSet<>(
                                                        Plan.concatLists(first, second)))));
        return sets;
    }

    private List<Set<Expression>> bindSets(SqlNode element) {
        if (element instanceof SqlNodeList list) {
            return multiplySets(list);
        }
        List<SqlNode> operands =
                element instanceof SqlCall call ? call.getOperandList() : List.of();
        List<Set<Expression>> sets = new ArrayList<>();
        switch (element.getKind()) {
            case ROW -> sets = multiplySets(operands);
            case GROUPING_SETS ->
                    sets =
                            operands.stream()
                                    .flatMap(operand -> bindSets(operand).stream())
                                    .toList();
            case ROLLUP -> {
                sets.add(Set.of());
                for (SqlNode operand : operands) {
                    sets.addAll(multiplySets(List.of(sets.getLast()), bindSets(operand)));
                }
            }
            case CUBE -> {
                sets.add(Set.of());
                for (SqlNode operand : operands) {
                    sets =
                            multiplySets(
                                    sets, Plan.concatLists(bindSets(operand), List.of(Set.of())));
                }
            }
            default -> sets.add(Set.of(context.bindAt(element, () -> bindKey(element))));
        }
        return sets;
    }

    private Expression bindKey(SqlNode node) {
        boolean isInputColumn =
                node instanceof SqlIdentifier name
                        && name.isSimple()
                        && !Field.findMatches(scope.listFields(""), name.getSimple()).isEmpty();
        Optional<Expression> item = isInputColumn ? Optional.empty() : findItem(node, unboundItems);
        SqlNode written = item.map(nodesByPlaceholder::get).orElse(node);
        Expression key =
                item.filter(value -> !nodesByPlaceholder.containsKey(value))
                        .or(() -> groupingKeys.findRepeatedKey(written))
                        .orElseGet(() -> rowBinder.bindExpression(written));
        if (key.type() == SqlType.Scalar.INTERVAL) {
            throw new QueryException("grouping by an interval is unsupported");
        }
        groupingKeys.addKey(written, Casts.resolveUnknown(key));
        return Casts.resolveUnknown(key);
    }

    private List<SortKey> removeDuplicates(List<SortKey> order) {
        List<Assignment> keys =
                Field.listValues(items).stream()
                        .map(Casts::resolveUnknown)
                        .distinct()
                        .map(Assignment::createFor)
                        .toList();
        Map<Expression, Expression> replacements = new HashMap<>();
        keys.forEach(key -> replacements.put(key.value(), key.column()));
        items.replaceAll(
                item ->
                        new Field(
                                item.name(),
                                Casts.resolveUnknown(item.value()).substitute(replacements)));
        List<Column> inputColumns = block.getPlan().getColumns();
        block.setPlan(new Plan.Aggregate(block.getPlan(), keys, List.of()));
        List<SortKey> keyOrder = SortKey.mapValues(order, value -> value.substitute(replacements));
        if (keyOrder.stream()
                .anyMatch(
                        key ->
                                key.value().findColumns().stream()
                                        .anyMatch(inputColumns::contains))) {
            throw new QueryException("with DISTINCT, ORDER BY can use only the selected values");
        }
        return keyOrder;
    }
}
