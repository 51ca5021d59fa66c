package io.spotline.sql.bind;

import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.spotline.sql.function.AggregateFunctions;
import io.spotline.sql.function.Arithmetic;
import io.spotline.sql.function.Casts;
import io.spotline.sql.function.Comparisons;
import io.spotline.sql.function.Intervals;
import io.spotline.sql.function.ListFunctions;
import io.spotline.sql.function.ScalarFunctions;
import io.spotline.sql.parse.Script;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SortKey;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.Doubles;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of one clause.
 *
 * @param aggregation null where aggregates are not allowed
 * @param windows the definitions of the WINDOW clause; null where window functions are not allowed
 * @param aliases the items of the SELECT list, for names that no scope has
 * @param guards the conditions under which the enclosing conditional expressions evaluate this one
 */
record ExpressionBinder(
        Context context,
        Scope scope,
        QueryBlock block,
        @Nullable Aggregation aggregation,
        @Nullable List<SqlNode> windows,
        List<Field> aliases,
        List<Expression> guards) {
    // Each subquery gets a copy of the guarding terms of AND and OR, which can have thousands.
    private static final int MAX_GUARD_TERM_COUNT = 8;

    ExpressionBinder(Context context, Scope scope, QueryBlock block) {
        this(context, scope, block, null, null, List.of(), List.of());
    }

    ExpressionBinder withFunctions(
            @Nullable Aggregation newAggregation, @Nullable List<SqlNode> newWindows) {
        return new ExpressionBinder(
                context, scope, block, newAggregation, newWindows, aliases, List.of());
    }

    ExpressionBinder withAliases(List<Field> newAliases) {
        return new ExpressionBinder(
                context, scope, block, aggregation, windows, newAliases, guards);
    }

    /** Returns the binder of what is evaluated only if {@code condition} is true. */
    ExpressionBinder addGuard(Expression condition) {
        return new ExpressionBinder(
                context,
                scope,
                block,
                aggregation,
                windows,
                aliases,
                Plan.concatLists(guards, List.of(condition)));
    }

    /** Returns the binder of what is evaluated only if {@code condition} is false or null. */
    private ExpressionBinder addGuardAgainst(Expression condition) {
        return addGuard(Operation.createNot(Operation.createCoalesce(condition, Literal.FALSE)));
    }

    /** Joins the guards by CASE, which keeps the order of their evaluation. */
    Expression createGuard() {
        List<Expression> operands = new ArrayList<>();
        guards.forEach(
                guard ->
                        operands.addAll(
                                List.of(
                                        Operation.createNot(
                                                Operation.createCoalesce(guard, Literal.FALSE)),
                                        Literal.FALSE)));
        operands.add(Literal.TRUE);
        return Operation.createCase(operands.toArray(Expression[]::new));
    }

    static String getFunctionName(SqlCall call) {
        return call.getOperator().getName().toLowerCase(Locale.ROOT);
    }

    Expression bindExpression(SqlNode node) {
        return replaceKey(findRepeatedKey(node).orElseGet(() -> bindNode(node)));
    }

    private Optional<Expression> findRepeatedKey(SqlNode node) {
        return aggregation == null ? Optional.empty() : aggregation.getKeys().findRepeatedKey(node);
    }

    /** Takes a value that the query spells out. */
    Expression replaceKey(Expression value) {
        return aggregation == null ? value : aggregation.getKeys().replaceComputedKey(value);
    }

    private Expression bindNode(SqlNode node) {
        return context.bindAt(
                node,
                () ->
                        switch (node) {
                            case SqlIdentifier identifier -> bindIdentifier(identifier);
                            case SqlLiteral literal -> bindLiteral(literal);
                            case SqlDynamicParam _ -> bindParameter(node);
                            case SqlIntervalQualifier unit -> Literal.createText(getUnitName(unit));
                            case SqlCall call -> bindCall(call);
                            default -> throw context.createUnsupportedError(node);
                        });
    }

    List<Expression> bindExpressions(List<SqlNode> nodes) {
        List<Expression> expressions = new ArrayList<>();
        nodes.forEach(node -> expressions.add(bindExpression(node)));
        return expressions;
    }

    Expression bindCondition(SqlNode node) {
        return context.bindAt(node, () -> Casts.coerceValue(bindExpression(node), BOOLEAN));
    }

    /** Binds the condition of a clause, whose terms remove rows in turn, and so need no guards. */
    Expression bindClause(@Nullable SqlNode node) {
        return node instanceof SqlCall call
                        && call.getKind() == SqlKind.AND
                        && findRepeatedKey(call).isEmpty()
                ? replaceKey(bindJunction(call, (_, term) -> bindClause(term)))
                : bindFilter(node);
    }

    /** Binds a condition for which null is as good as false, so IN needs no checks of nulls. */
    Expression bindFilter(@Nullable SqlNode node) {
        if (!(node instanceof SqlCall call) || findRepeatedKey(call).isPresent()) {
            return node == null ? Literal.TRUE : bindCondition(node);
        }
        return switch (call.getKind()) {
            case AND, OR -> replaceKey(bindJunction(call, ExpressionBinder::bindFilter));
            case IN, SOME ->
                    replaceKey(
                            context.bindAt(
                                    call,
                                    () -> bindQuantified(call, /* distinguishesNull= */ false)));
            default -> bindCondition(call);
        };
    }

    /** Binds {@code value [DESC] [NULLS FIRST]}. Null is greatest by default. */
    List<SortKey> bindOrder(List<SqlNode> nodes, Function<SqlNode, Expression> bindValue) {
        List<SortKey> keys = new ArrayList<>();
        for (SqlNode node : nodes) {
            boolean hasNullOrder =
                    node.getKind() == SqlKind.NULLS_FIRST || node.getKind() == SqlKind.NULLS_LAST;
            SqlNode term = hasNullOrder ? ((SqlCall) node).operand(0) : node;
            boolean isDescending = term.getKind() == SqlKind.DESCENDING;
            SqlNode value = isDescending ? ((SqlCall) term).operand(0) : term;
            keys.add(
                    new SortKey(
                            context.bindAt(
                                    value,
                                    () -> Comparisons.requireSortable(bindValue.apply(value))),
                            isDescending,
                            hasNullOrder ? node.getKind() == SqlKind.NULLS_FIRST : isDescending));
        }
        return keys;
    }

    /** Binds a constant that is not negative, such as that of LIMIT. */
    long bindCount(SqlNode node) {
        Expression value =
                context.bindAt(node, () -> Casts.coerceValue(bindExpression(node), Scalar.BIGINT));
        if (value instanceof Literal(Long count, _) && count >= 0) {
            return count;
        }
        throw context.createError(node, "expected a constant integer that is not negative");
    }

    private Expression bindIdentifier(SqlIdentifier identifier) {
        List<String> names = identifier.names;
        Optional<Expression> value =
                identifier.isStar() ? Optional.empty() : scope.findValue(names);
        return value.or(() -> Scope.EMPTY.withFields(aliases).findValue(names))
                .orElseThrow(
                        () -> {
                            ScalarFunctions.rejectNondeterministic(
                                    names.getFirst().toLowerCase(Locale.ROOT));
                            return new QueryException(
                                    "the column \"%s\" does not exist; the columns are %.400s"
                                            .formatted(
                                                    identifier,
                                                    scope.listFields("").stream()
                                                            .map(Field::name)
                                                            .toList()));
                        });
    }

    private Expression bindParameter(SqlNode node) {
        String name = context.script().getParameterName(node);
        String value = context.queryText().parameters().get(name);
        if (value == null) {
            throw new QueryException(
                    "the parameter $%s has no value; add --arg %s=VALUE".formatted(name, name));
        }
        Literal text = new Literal(value, UNKNOWN);
        String type = context.queryText().parameterTypes().getOrDefault(name, "");
        return switch (type.toLowerCase(Locale.ROOT)) {
            case "" -> text;
            case "null" -> Literal.createNull(UNKNOWN);
            case "numeric" -> bindExactNumber(parseNumber(value));
            case String typeName -> TypeNames.castValue(text, typeName, -1, 0);
        };
    }

    private static BigDecimal parseNumber(String text) {
        if (!text.matches("-?\\d{1,38}(\\.\\d{1,38})?")) {
            throw new QueryException("%.80s is not a decimal number".formatted(text));
        }
        return new BigDecimal(text);
    }

    private Expression bindLiteral(SqlLiteral literal) {
        return switch (literal) {
            case SqlCharStringLiteral _ -> new Literal(literal.getValueAs(String.class), UNKNOWN);
            case SqlNumericLiteral number -> bindNumber(number);
            case SqlUnknownLiteral typed ->
                    TypeNames.castValue(
                            new Literal(typed.getValue(), UNKNOWN),
                            typed.tag.toLowerCase(Locale.ROOT),
                            -1,
                            0);
            case SqlIntervalLiteral _ -> {
                var value = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
                Expression interval =
                        Intervals.createInterval(
                                new Literal(value.getIntervalLiteral(), UNKNOWN),
                                getUnitName(value.getIntervalQualifier()));
                yield value.getSign() < 0 ? Arithmetic.negateValue(interval) : interval;
            }
            case SqlLiteral _ when literal.getTypeName() == SqlTypeName.BOOLEAN ->
                    new Literal(literal.getValue(), BOOLEAN);
            case SqlLiteral _ when literal.getTypeName() == SqlTypeName.NULL ->
                    Literal.createNull(UNKNOWN);
            default -> throw context.createUnsupportedError(literal);
        };
    }

    private static Expression bindNumber(SqlNumericLiteral number) {
        BigDecimal value = number.getValueAs(BigDecimal.class);
        return number.isExact()
                ? bindExactNumber(value)
                : new Literal(Doubles.parseText(value.toString()), Scalar.DOUBLE);
    }

    private static Expression bindExactNumber(BigDecimal value) {
        int bitCount = value.scale() == 0 ? value.toBigInteger().bitLength() : Long.SIZE;
        return bitCount < Integer.SIZE
                ? Literal.createInteger(value.intValue())
                : bitCount < Long.SIZE
                        ? Literal.createLong(value.longValue())
                        : Casts.createDecimal(value);
    }

    private static String getUnitName(SqlIntervalQualifier unit) {
        return unit.timeFrameName != null ? unit.timeFrameName : unit.timeUnitRange.name();
    }

    private Expression bindCall(SqlCall call) {
        if (InfixChain.hasConcatenation(call)) {
            return InfixChain.bindChain(this, call);
        }
        List<SqlNode> operands = call.getOperandList();
        String name = getFunctionName(call);
        return switch (call.getKind()) {
            case AND, OR -> bindJunction(call, ExpressionBinder::bindCondition);
            case NOT -> Operation.createNot(bindCondition(call.operand(0)));
            case IS_NULL, IS_NOT_NULL ->
                    negateIf(
                            name.contains("not"),
                            Operation.createIsNull(bindExpression(call.operand(0))));
            case IS_TRUE, IS_NOT_TRUE, IS_FALSE, IS_NOT_FALSE -> {
                Expression value = negateIf(name.endsWith("false"), bindCondition(call.operand(0)));
                yield negateIf(
                        name.contains("not"), Operation.createCoalesce(value, Literal.FALSE));
            }
            case EQUALS,
                    NOT_EQUALS,
                    LESS_THAN,
                    LESS_THAN_OR_EQUAL,
                    GREATER_THAN,
                    GREATER_THAN_OR_EQUAL,
                    IS_NOT_DISTINCT_FROM ->
                    compareRows(
                            getComparison(call.getKind()),
                            bindRow(call.operand(0)),
                            bindRow(call.operand(1)));
            case IS_DISTINCT_FROM ->
                    Operation.createNot(
                            compareRows(
                                    Operator.NOT_DISTINCT,
                                    bindRow(call.operand(0)),
                                    bindRow(call.operand(1))));
            case BETWEEN ->
                    negateIf(
                            name.startsWith("not"),
                            bindBetween(bindExpressions(operands), name.endsWith(" symmetric")));
            case IN, NOT_IN, SOME, ALL -> bindQuantified(call, /* distinguishesNull= */ true);
            case LIKE ->
                    negateIf(
                            name.startsWith("not"),
                            ScalarFunctions.createLike(
                                    bindExpressions(operands), name.endsWith("ilike")));
            case POSIX_REGEX_CASE_SENSITIVE, POSIX_REGEX_CASE_INSENSITIVE -> {
                List<Expression> arguments = bindExpressions(operands);
                arguments.add(Literal.createText(name.endsWith("insensitive") ? "i" : ""));
                yield negateIf(
                        name.startsWith("negated"),
                        ScalarFunctions.createCall("regexp_like", arguments));
            }
            case PLUS -> bindArithmetic(Arithmetic.ADD, call);
            case MINUS -> bindArithmetic(Arithmetic.SUBTRACT, call);
            case TIMES -> bindArithmetic(Arithmetic.MULTIPLY, call);
            case DIVIDE -> bindArithmetic(Arithmetic.DIVIDE, call);
            case MOD -> bindArithmetic(Arithmetic.MODULO, call);
            case PLUS_PREFIX -> bindExpression(call.operand(0));
            case MINUS_PREFIX -> Arithmetic.negateValue(bindExpression(call.operand(0)));
            case INTERVAL ->
                    Intervals.createInterval(
                            bindExpression(call.operand(0)), getUnitName(call.operand(1)));
            case CASE -> bindCase((SqlCase) call);
            case CAST -> bindCast(call.operand(0), call);
            case ITEM ->
                    operands.getLast() instanceof SqlCall cast && isPostfixCast(cast)
                            ? bindCast(call.operand(0), cast)
                            : ListFunctions.getItem(
                                    bindExpression(call.operand(0)),
                                    bindExpression(call.operand(1)));
            case DOT ->
                    ListFunctions.getField(
                            bindExpression(call.operand(0)), call.operand(1).toString());
            case ARRAY_VALUE_CONSTRUCTOR -> ListFunctions.createList(bindExpressions(operands));

            case TRIM -> {
                String side = call.operand(0).toString();
                String function =
                        side.equals("BOTH") ? "btrim" : side.equals("LEADING") ? "ltrim" : "rtrim";
                yield ScalarFunctions.createCall(
                        function, bindExpressions(operands.subList(1, 3)).reversed());
            }
            case EXISTS -> new SubqueryBinder(this, call.operand(0)).bindExists();
            case SELECT, ORDER_BY, WITH, UNION, INTERSECT, EXCEPT, VALUES ->
                    new SubqueryBinder(this, call).bindScalar();
            case OVER -> new WindowBinder(this, call).bindCall();
            case FILTER, WITHIN_GROUP -> AggregateCall.parseCall(call).bindAggregate(this);
            default -> bindFunction(call, name);
        };
    }

    private Expression bindFunction(SqlCall call, String name) {
        if (AggregateFunctions.isAggregate(name) || name.equals("grouping")) {
            return AggregateCall.parseCall(call).bindAggregate(this);
        } else if (WindowBinder.isWindowFunction(name)) {
            throw new QueryException(name + " requires OVER");
        } else if (call.getFunctionQuantifier() != null
                || call.getKind() == SqlKind.SAFE_CAST
                || !(call.getOperator() instanceof SqlFunction || name.equals("<<"))) {
            throw context.createUnsupportedError(call);
        }
        List<Expression> arguments = new ArrayList<>();
        ExpressionBinder remaining = this;
        for (SqlNode operand : call.getOperandList()) {
            Expression argument = remaining.bindExpression(operand);
            // A quoted literal there is a pattern in PostgreSQL, but a parameter can be only a
            // number.
            boolean isPosition =
                    name.equals("substring")
                            && !arguments.isEmpty()
                            && operand instanceof SqlDynamicParam;
            arguments.add(isPosition ? Casts.coerceValue(argument, Scalar.BIGINT) : argument);
            if (name.equals("coalesce") || name.equals("ifnull")) {
                remaining = remaining.addGuard(Operation.createIsNull(arguments.getLast()));
            } else if (name.equals("if")) {
                Expression isTrue =
                        Operation.createCoalesce(
                                Casts.coerceValue(arguments.getFirst(), BOOLEAN), Literal.FALSE);
                remaining = addGuard(negateIf(arguments.size() > 1, isTrue));
            }
        }
        return ScalarFunctions.createCall(name, arguments);
    }

    /** Walks a chain of thousands of terms without recursion. */
    private Expression bindJunction(
            SqlCall junction, BiFunction<ExpressionBinder, SqlNode, Expression> bindTerm) {
        List<SqlNode> terms = new ArrayList<>();
        SqlNode first = junction;
        while (first.getKind() == junction.getKind()) {
            terms.add(((SqlCall) first).operand(1));
            first = ((SqlCall) first).operand(0);
        }
        terms.add(first);
        List<Expression> conditions = new ArrayList<>();
        ExpressionBinder remaining = this;
        for (SqlNode term : terms.reversed()) {
            Expression condition = bindTerm.apply(remaining, term);
            conditions.add(condition);
            if (conditions.size() <= MAX_GUARD_TERM_COUNT) {
                remaining =
                        remaining.addGuardAgainst(
                                negateIf(junction.getKind() == SqlKind.AND, condition));
            }
        }
        return junction.getKind() == SqlKind.AND
                ? Operation.createAnd(conditions)
                : Operation.createOr(conditions);
    }

    private static Expression negateIf(boolean isNegated, Expression condition) {
        return isNegated ? Operation.createNot(condition) : condition;
    }

    private Expression bindArithmetic(Arithmetic operator, SqlCall call) {
        return operator.createCall(
                bindExpression(call.operand(0)), bindExpression(call.operand(1)));
    }

    private static Expression bindBetween(List<Expression> operands, boolean isSymmetric) {
        Expression isBetween =
                Operation.createAnd(
                        List.of(
                                Comparisons.compareValues(
                                        Operator.GREATER_OR_EQUAL,
                                        operands.get(0),
                                        operands.get(1)),
                                Comparisons.compareValues(
                                        Operator.LESS_OR_EQUAL, operands.get(0), operands.get(2))));
        return isSymmetric
                ? Operation.createOr(
                        List.of(
                                isBetween,
                                bindBetween(
                                        List.of(operands.get(0), operands.get(2), operands.get(1)),
                                        false)))
                : isBetween;
    }

    private Expression bindCase(SqlCase node) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        ExpressionBinder remaining = this;
        for (SqlNode when : node.getWhenOperands()) {
            Expression condition = remaining.bindFilter(when);
            values.add(
                    remaining
                            .addGuard(condition)
                            .bindExpression(node.getThenOperands().get(conditions.size())));
            conditions.add(condition);
            remaining = remaining.addGuardAgainst(condition);
        }
        values.add(remaining.bindExpression(requireNonNull(node.getElseOperand())));
        List<Expression> operands = new ArrayList<>();
        for (Expression value : Casts.unifyTypes(values)) {
            if (operands.size() / 2 < conditions.size()) {
                operands.add(conditions.get(operands.size() / 2));
            }
            operands.add(value);
        }
        return Operation.createCase(operands.toArray(Expression[]::new));
    }

    static boolean isPostfixCast(SqlCall call) {
        return call.getKind() == SqlKind.CAST
                && call.operand(0) instanceof SqlIdentifier operand
                && operand.names.equals(List.of(Script.CAST_MARKER));
    }

    private Expression bindCast(SqlNode value, SqlCall cast) {
        if (cast.operandCount() == 2 && cast.operand(1) instanceof SqlDataTypeSpec type) {
            return TypeNames.castValue(bindExpression(value), type);
        }
        throw new QueryException("this form of CAST is unsupported");
    }

    private List<Expression> bindRow(SqlNode node) {
        return bindExpressions(
                node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node));
    }

    private static Operator getComparison(SqlKind kind) {
        return switch (kind) {
            case EQUALS -> Operator.EQUAL;
            case NOT_EQUALS -> Operator.NOT_EQUAL;
            case LESS_THAN -> Operator.LESS;
            case LESS_THAN_OR_EQUAL -> Operator.LESS_OR_EQUAL;
            case GREATER_THAN -> Operator.GREATER;
            case GREATER_THAN_OR_EQUAL -> Operator.GREATER_OR_EQUAL;
            case IS_NOT_DISTINCT_FROM -> Operator.NOT_DISTINCT;
            default -> throw new IllegalArgumentException(kind.name());
        };
    }

    static Expression compareRows(
            Operator operator, List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            throw new QueryException(
                    "cannot compare %d values with %d".formatted(left.size(), right.size()));
        } else if (left.size() > 1 && operator.compareTo(Operator.LESS) >= 0) {
            throw new QueryException("rows can be compared only for equality");
        }
        List<Expression> terms = new ArrayList<>();
        for (int index = 0; index < left.size(); index++) {
            terms.add(Comparisons.compareValues(operator, left.get(index), right.get(index)));
        }
        return operator == Operator.NOT_EQUAL
                ? Operation.createOr(terms)
                : Operation.createAnd(terms);
    }

    /** Binds IN, ANY and their negations NOT IN and ALL. */
    private Expression bindQuantified(SqlCall call, boolean distinguishesNull) {
        boolean isNegated = call.getKind() == SqlKind.NOT_IN || call.getKind() == SqlKind.ALL;
        Operator comparison =
                call.getOperator() instanceof SqlQuantifyOperator quantifier
                        ? getComparison(quantifier.comparisonKind)
                        : Operator.EQUAL;
        Operator operator =
                call.getKind() == SqlKind.ALL ? comparison.negateComparison() : comparison;
        List<Expression> row = bindRow(call.operand(0));
        if (!(call.operand(1) instanceof SqlNodeList list)) {
            return negateIf(
                    isNegated,
                    new SubqueryBinder(this, call.operand(1))
                            .bindAny(operator, row, distinguishesNull));
        } else if (list.size() == 1 && list.get(0).isA(SqlKind.QUERY)) {
            return negateIf(
                    isNegated,
                    new SubqueryBinder(this, list.get(0))
                            .bindAny(operator, row, distinguishesNull));
        } else if (call.getOperator() instanceof SqlQuantifyOperator) {
            if (operator != Operator.EQUAL || row.size() > 1 || list.size() > 1) {
                throw new QueryException("an array supports only = ANY and <> ALL");
            }
            return negateIf(
                    isNegated,
                    ListFunctions.equalsAnyElement(row.getFirst(), bindExpression(list.get(0))));
        }
        return negateIf(
                isNegated,
                row.size() == 1
                        ? Comparisons.createIn(row.getFirst(), bindExpressions(list))
                        : Operation.createOr(
                                list.stream()
                                        .map(item -> compareRows(operator, row, bindRow(item)))
                                        .toList()));
    }
}
