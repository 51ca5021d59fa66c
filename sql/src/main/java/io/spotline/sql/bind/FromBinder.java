package io.spotline.sql.bind;

import io.spotline.sql.function.Casts;
import io.spotline.sql.function.Comparisons;
import io.spotline.sql.function.ListFunctions;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.table.TableArguments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause inside the {@code outer} scope. */
record FromBinder(Context context, Scope outer) {
    static List<String> listNames(List<SqlNode> identifiers) {
        return identifiers.stream()
                .map(identifier -> ((SqlIdentifier) identifier).getSimple())
                .toList();
    }

    /**
     * Calcite gives a comma the precedence of JOIN, but SQL gives it a lower one.
     *
     * @param where the condition that the caller applies to the result
     */
    Relation bindFrom(SqlNode from, @Nullable SqlNode where) {
        LateralGuards guards = new LateralGuards(context, outer, where);
        List<SqlJoin> joins = new ArrayList<>();
        SqlNode first = from;
        while (first instanceof SqlJoin join) {
            joins.addFirst(join);
            first = join.getLeft();
        }
        Relation earlier = null;
        Relation current = bindItem(first, outer);
        for (SqlJoin join : joins) {
            if (join.getJoinType() == JoinType.COMMA) {
                earlier =
                        earlier == null
                                ? current
                                : joinAll(
                                        join, guards.filterLeft(earlier, current.plan()), current);
                current = bindItem(join.getRight(), outer.withFields(earlier.fields()));
            } else {
                Relation left = current;
                Scope lateral =
                        outer.withFields(
                                Plan.concatLists(
                                        earlier == null ? List.of() : earlier.fields(),
                                        left.fields()));
                Relation right = bindItem(join.getRight(), lateral);
                List<SqlJoin> remainingJoins =
                        joins.subList(joins.indexOf(join), joins.size()).stream()
                                .takeWhile(other -> other.getJoinType() != JoinType.COMMA)
                                .toList();
                current =
                        context.bindAt(
                                join.getRight(),
                                () ->
                                        bindJoin(
                                                join,
                                                applyGuards(
                                                        remainingJoins, guards, left, right.plan()),
                                                right));
            }
        }
        return earlier == null
                ? current
                : joinAll(from, guards.filterLeft(earlier, current.plan()), current);
    }

    /**
     * Filters {@code left} by the ON of the first of {@code joins}, which end at a comma, and then
     * by {@code whereGuards}, unless one of {@code joins} replaces a value of its left side.
     */
    private Relation applyGuards(
            List<SqlJoin> joins, LateralGuards whereGuards, Relation left, Plan right) {
        Relation guarded =
                new LateralGuards(context, outer, findInnerCondition(joins.getFirst()))
                        .filterLeft(left, right);
        if (joins.stream()
                .anyMatch(
                        join -> join.getJoinType().generatesNullsOnLeft() || mergesColumns(join))) {
            return guarded;
        }
        return whereGuards.filterLeft(
                guarded,
                right,
                joins.stream()
                        .skip(1)
                        .map(FromBinder::findInnerCondition)
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Returns the ON of an inner join, and otherwise null. */
    private static @Nullable SqlNode findInnerCondition(SqlJoin join) {
        return join.getJoinType() == JoinType.INNER && !mergesColumns(join)
                ? join.getCondition()
                : null;
    }

    private static boolean mergesColumns(SqlJoin join) {
        return join.isNatural() || join.getConditionType() == JoinConditionType.USING;
    }

    private Relation joinAll(SqlNode node, Relation left, Relation right) {
        return context.bindAt(
                node,
                () ->
                        new Relation(
                                Decorrelator.joinLateral(
                                        JoinKind.INNER, left.plan(), right.plan(), Literal.TRUE),
                                concatFields(left, right)));
    }

    private static List<Field> concatFields(Relation left, Relation right) {
        for (Field field : right.fields()) {
            if (!field.tableName().isEmpty()
                    && left.fields().stream()
                            .anyMatch(
                                    other ->
                                            other.tableName()
                                                    .equalsIgnoreCase(field.tableName()))) {
                throw new QueryException(
                        "the table name \"%s\" occurs twice; add an alias"
                                .formatted(field.tableName()));
            }
        }
        return Plan.concatLists(left.fields(), right.fields());
    }

    /** Only LATERAL and UNNEST see the {@code lateral} scope, which has the preceding tables. */
    private Relation bindItem(SqlNode item, Scope lateral) {
        return context.bindAt(
                item,
                () ->
                        switch (item.getKind()) {
                            case JOIN -> bindFrom(item, null);
                            case AS -> bindAlias((SqlCall) item, lateral);
                            case IDENTIFIER -> bindNamedQuery(item.toString());
                            case LATERAL ->
                                    new FromBinder(context, lateral)
                                            .bindItem(((SqlCall) item).operand(0), lateral);
                            case UNNEST -> bindUnnest((SqlCall) item, lateral);
                            case COLLECTION_TABLE -> bindTableFunction(((SqlCall) item).operand(0));
                            default ->
                                    new QueryBinder(context, outer)
                                            .bindQuery(item)
                                            .projectFields("", List.of());
                        });
    }

    private Relation bindAlias(SqlCall call, Scope lateral) {
        List<String> names = listNames(call.getOperandList().subList(1, call.operandCount()));
        Relation relation = bindItem(call.operand(0), lateral).removeHiddenFields();
        // The alias of a function that returns one value also names that column.
        boolean namesColumn =
                names.size() == 1
                        && List.of("unnest", "generate_series")
                                .contains(relation.fields().getFirst().name())
                        && !call.operand(0).isA(SqlKind.QUERY)
                        && call.operand(0).getKind() != SqlKind.IDENTIFIER;
        return relation.projectFields(
                names.getFirst(), names.subList(namesColumn ? 0 : 1, names.size()));
    }

    private Relation bindNamedQuery(String name) {
        Scope.NamedQuery query =
                outer.findQuery(name)
                        .orElseThrow(
                                () ->
                                        new QueryException(
                                                "the table \"%s\" does not exist; read files with a function such as read_parquet('path')"
                                                        .formatted(name)));
        return context.namedRelations()
                .bindReference(name, query, outer.findInitialQuery(name).orElse(query));
    }

    private Relation bindUnnest(SqlCall call, Scope lateral) {
        if (call.operandCount() != 1) {
            throw new QueryException("UNNEST takes one array");
        }
        QueryBlock block = new QueryBlock(context, Plan.Range.createSingleRow());
        Expression list =
                new ExpressionBinder(context, lateral, block).bindExpression(call.operand(0));
        block.attachPending(List.of(list));
        Column element = new Column("unnest", ListFunctions.getElementType(list).toExternal());
        Column ordinal = new Column("ordinality", SqlType.Scalar.BIGINT);
        List<Field> fields =
                new ArrayList<>(List.of(new Field(element.getName(), Casts.fromExternal(element))));
        if (((SqlUnnestOperator) call.getOperator()).withOrdinality) {
            fields.add(new Field(ordinal.getName(), ordinal));
        }
        return new Relation(new Plan.Unnest(block.getPlan(), list, element, ordinal), fields);
    }

    private Relation bindTableFunction(SqlCall call) {
        String name = ExpressionBinder.getFunctionName(call);
        List<SqlNode> operands = call.getOperandList();
        if (name.equals(BatchFunctionBinder.FUNCTION_NAME)) {
            SqlNode input = operands.isEmpty() ? call : operands.getFirst();
            if (!input.isA(SqlKind.QUERY) && input.getKind() != SqlKind.IDENTIFIER) {
                throw new QueryException(name + " takes a table and a function");
            }
            return new BatchFunctionBinder(
                            bindArguments(name, operands.subList(1, operands.size())),
                            context.tableFunctions())
                    .bindCall(bindItem(input, outer));
        }
        Plan.Project table = context.tableFunctions().planCall(bindArguments(name, operands));
        // Only the table's columns have their provenance, and only its values show a struct's text.
        boolean hasProvenance =
                table.getColumns().stream()
                        .anyMatch(column -> !Provenance.deriveFrom(column).equals(Provenance.NONE));
        List<Field> fields =
                table.assignments().stream()
                        .map(
                                column ->
                                        new Field(
                                                column.column().getName(),
                                                hasProvenance ? column.column() : column.value()))
                        .toList();
        return new Relation(hasProvenance ? table : table.input(), fields)
                .projectFields("", List.of());
    }

    private TableArguments bindArguments(String functionName, List<SqlNode> operands) {
        ExpressionBinder binder =
                new ExpressionBinder(
                        context,
                        Scope.EMPTY,
                        new QueryBlock(context, Plan.Range.createSingleRow()));
        List<Expression> positional = new ArrayList<>();
        Map<String, Expression> named = new LinkedHashMap<>();
        for (SqlNode argument : operands) {
            int nameIndex =
                    argument.getKind() == SqlKind.ARGUMENT_ASSIGNMENT
                            ? 1
                            : argument.getKind() == SqlKind.EQUALS ? 0 : -1;
            if (nameIndex < 0) {
                positional.add(binder.bindExpression(argument));
            } else {
                SqlCall pair = (SqlCall) argument;
                String name = pair.operand(nameIndex).toString().toLowerCase(Locale.ROOT);
                if (named.put(name, binder.bindExpression(pair.operand(1 - nameIndex))) != null) {
                    throw context.createError(argument, "the option " + name + " is repeated");
                }
            }
        }
        return new TableArguments(functionName, positional, named);
    }

    private Relation bindJoin(SqlJoin join, Relation left, Relation right) {
        JoinKind kind =
                switch (join.getJoinType()) {
                    case INNER, CROSS -> JoinKind.INNER;
                    case LEFT, RIGHT -> JoinKind.LEFT;
                    case FULL -> JoinKind.FULL;
                    default -> throw new QueryException(join.getJoinType() + " is unsupported");
                };
        boolean hasCondition = join.getConditionType() != JoinConditionType.NONE;
        if (hasCondition == (join.isNatural() || join.getJoinType() == JoinType.CROSS)) {
            throw new QueryException("a JOIN needs exactly one of CROSS, NATURAL, ON and USING");
        }
        boolean isRight = join.getJoinType() == JoinType.RIGHT;
        if ((isRight || kind == JoinKind.FULL)
                && !Collections.disjoint(
                        right.plan().findFreeColumns(), left.plan().getColumns())) {
            throw new QueryException("LATERAL requires an INNER or LEFT JOIN");
        }
        List<Field> fields = new ArrayList<>(concatFields(left, right));
        QueryBlock block = new QueryBlock(context, left.plan());
        Expression condition =
                mergesColumns(join)
                        ? bindUsing(join, left, right, fields)
                        : new ExpressionBinder(
                                        context, outer.withFields(List.copyOf(fields)), block)
                                .bindClause(join.getCondition());
        if (kind == JoinKind.INNER) {
            block.setPlan(Decorrelator.joinLateral(kind, left.plan(), right.plan(), Literal.TRUE));
            block.addFilter(condition);
            return new Relation(block.getPlan(), fields);
        }
        Plan[] sides = {left.plan(), right.plan()};
        for (Column column : condition.findColumns()) {
            Set<Column> inputs = block.findInputs(column);
            int side = Collections.disjoint(inputs, sides[1].getColumns()) ? 0 : 1;
            if (!Collections.disjoint(inputs, sides[1 - side].getColumns())) {
                throw new QueryException(
                        "a subquery that uses both sides of an outer join is unsupported");
            }
            block.setPlan(sides[side]);
            block.attachPending(List.of(column));
            sides[side] = block.getPlan();
        }
        return new Relation(
                Decorrelator.joinLateral(
                        kind, sides[isRight ? 1 : 0], sides[isRight ? 0 : 1], condition),
                fields);
    }

    /** Returns the condition, and replaces each pair of {@code fields} with one at the start. */
    private static Expression bindUsing(
            SqlJoin join, Relation left, Relation right, List<Field> fields) {
        List<Field> rightFields = right.removeHiddenFields().fields();
        List<String> names =
                join.isNatural()
                        ? left.removeHiddenFields().fields().stream()
                                .map(Field::name)
                                .filter(name -> !Field.findMatches(rightFields, name).isEmpty())
                                .toList()
                        : listNames((SqlNodeList) Objects.requireNonNull(join.getCondition()));
        List<Expression> conditions = new ArrayList<>();
        for (String name : names) {
            List<Field> pair = List.of(findJoinField(left, name), findJoinField(right, name));
            List<Expression> values = Casts.unifyTypes(Field.listValues(pair));
            fields.replaceAll(
                    field ->
                            pair.contains(field)
                                    ? new Field(
                                            field.tableName(), field.name(), field.value(), true)
                                    : field);
            Expression merged =
                    switch (join.getJoinType()) {
                        case FULL -> Operation.createCoalesce(values.getFirst(), values.getLast());
                        case RIGHT -> values.getLast();
                        default -> values.getFirst();
                    };
            fields.add(conditions.size(), new Field(pair.getFirst().name(), merged));
            conditions.add(
                    Comparisons.compareValues(
                            Operator.EQUAL, pair.getFirst().value(), pair.getLast().value()));
        }
        return Operation.createAnd(conditions);
    }

    private static Field findJoinField(Relation side, String name) {
        List<Field> matches = Field.findMatches(side.removeHiddenFields().fields(), name);
        if (matches.size() != 1) {
            throw new QueryException(
                    "each side of the join must have one column \"%s\"".formatted(name));
        }
        return matches.getFirst();
    }
}
