package io.spotline.sql.codegen;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;

import io.spotline.api.KeyedDataset;
import io.spotline.api.LeftJoinFunction;
import io.spotline.sql.codegen.JobBuilder.RowFunction;
import io.spotline.sql.codegen.RowType.Component;
import io.spotline.sql.optimize.JoinCondition;
import io.spotline.sql.optimize.JoinCondition.Term;
import io.spotline.sql.plan.Assignment;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Plan.JoinKind;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Joins;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Converts one join to the engine's operators. */
final class JoinLowering {
    private final JobBuilder job;
    private final Plan.Join join;
    private final JoinKind kind;
    private final JoinCondition condition;
    private final Set<Column> required;
    private final boolean isBroadcast;
    private final Rows left;
    private final Rows right;
    private final List<Expression> leftKeys = new ArrayList<>();
    private final List<Expression> rightKeys = new ArrayList<>();
    // Null if the key is one long.
    private final @Nullable RowType keyType;

    JoinLowering(
            JobBuilder job,
            Plan.Join join,
            Rows leftInput,
            Rows rightInput,
            Set<Column> required,
            boolean isBroadcast) {
        this.job = job;
        this.join = join;
        this.required = required;
        this.isBroadcast = isBroadcast;
        kind = join.kind();
        condition = JoinCondition.analyzeJoin(join);
        Set<Column> used = new HashSet<>(required);
        used.addAll(join.findUsedColumns());
        Rows matchable = dropsLeftRows() ? removeNullKeys(leftInput, Term::left) : leftInput;
        left = isBroadcast ? matchable : job.compactRows(matchable, used);
        right =
                job.compactRows(
                        kind == JoinKind.FULL
                                ? rightInput
                                : removeNullKeys(rightInput, Term::right),
                        used);
        keyType = planKeys();
    }

    private boolean dropsLeftRows() {
        return kind == JoinKind.INNER || kind == JoinKind.SEMI;
    }

    private Rows removeNullKeys(Rows rows, Function<Term, Expression> getSide) {
        List<Term> terms = new ArrayList<>(condition.keys());
        condition
                .overlap()
                .ifPresent(
                        overlap -> terms.addAll(List.of(overlap.leftStart(), overlap.leftEnd())));
        return job.filterRows(rows, hasNoNull(terms, rows, getSide));
    }

    private static Expression hasNoNull(
            List<Term> terms, Rows rows, Function<Term, Expression> getSide) {
        return Operation.createAnd(
                terms.stream()
                        .filter(term -> term.operator() != Operator.NOT_DISTINCT)
                        .map(getSide)
                        .filter(value -> FunctionClass.isNullable(value, rows.columns()))
                        .map(Operation::createIsNotNull)
                        .toList());
    }

    private @Nullable RowType planKeys() {
        List<Component> components = new ArrayList<>();
        for (Term key : condition.keys()) {
            boolean matchesNull = key.operator() == Operator.NOT_DISTINCT;
            boolean isNullable =
                    ((matchesNull || !dropsLeftRows())
                                    && FunctionClass.isNullable(key.left(), left.columns()))
                            || ((matchesNull || kind == JoinKind.FULL)
                                    && FunctionClass.isNullable(key.right(), right.columns()));
            leftKeys.add(JobBuilder.normalizeKey(key.left()));
            rightKeys.add(JobBuilder.normalizeKey(key.right()));
            components.add(new Component(key.left().type(), isNullable));
        }
        if (kind == JoinKind.FULL && components.stream().anyMatch(Component::isNullable)) {
            // Both sides keep their null keys, which must not meet.
            leftKeys.add(Literal.TRUE);
            rightKeys.add(hasNoNull(condition.keys(), right, Term::right));
            components.add(new Component(BOOLEAN, false));
        }
        boolean fitsLong =
                components.stream()
                                .allMatch(
                                        component ->
                                                !component.isNullable()
                                                        && component.type().isStoredAsInteger())
                        && components.stream()
                                        .mapToInt(
                                                component ->
                                                        component.type().getJavaType() == int.class
                                                                ? 1
                                                                : 2)
                                        .sum()
                                <= 2;
        if (!fitsLong) {
            return job.getRowType(components);
        }
        for (List<Expression> keys : List.of(leftKeys, rightKeys)) {
            keys.addFirst(
                    switch (keys.size()) {
                        case 0 -> Literal.createLong(0);
                        case 1 -> JobBuilder.toLong(keys.getFirst());
                        default ->
                                Call.create(
                                        Integers.class,
                                        "packPair",
                                        BIGINT,
                                        keys.getFirst(),
                                        keys.getLast());
                    });
        }
        return null;
    }

    Rows lowerJoin() {
        if (kind != JoinKind.INNER && condition.overlap().isPresent()) {
            throw new IllegalStateException(
                    "JoinRewriter has left an overlap in a join of kind=" + kind);
        }
        Expression residual = Operation.createAnd(condition.residual());
        if (kind == JoinKind.INNER
                && (residual.equals(Literal.TRUE)
                        || !isBroadcast
                        || condition.overlap().isPresent())) {
            return joinAndFilter(residual);
        } else if (!residual.equals(Literal.TRUE)
                || kind == JoinKind.FULL
                || kind == JoinKind.MARK) {
            return joinWithMatcher(residual);
        } else if (kind == JoinKind.LEFT) {
            RowFunction combine = createCombine(LeftJoinFunction.class, required);
            return combine.wrapDataset(addJoin("leftJoin", combine.type(), combine.function()));
        }
        return left.withDataset(addJoin(kind == JoinKind.SEMI ? "semiJoin" : "antiJoin"));
    }

    private Rows joinAndFilter(Expression residual) {
        Set<Column> columns = new HashSet<>(required);
        columns.addAll(residual.findColumns());
        RowFunction combine = createCombine(BiFunction.class, columns);
        Operand joined =
                condition
                        .overlap()
                        .map(
                                overlap ->
                                        addJoin(
                                                "overlapJoin",
                                                createBound(
                                                        left, overlap.leftStart(), Term::left, -1),
                                                createBound(left, overlap.leftEnd(), Term::left, 1),
                                                createBound(
                                                        right, overlap.leftEnd(), Term::right, -1),
                                                createBound(
                                                        right, overlap.leftStart(), Term::right, 1),
                                                combine.type(),
                                                combine.function()))
                        .orElseGet(() -> addJoin("join", combine.type(), combine.function()));
        return job.filterRows(combine.wrapDataset(joined), residual);
    }

    /** Widens the intervals of an inclusive comparison. The residual removes the extra pairs. */
    private Operand createBound(
            Rows rows, Term term, Function<Term, Expression> getSide, int outwardStep) {
        Expression bound =
                Call.create(
                        Integers.class,
                        "addSaturating",
                        BIGINT,
                        JobBuilder.toLong(getSide.apply(term)),
                        Literal.createInteger(term.isStrict() ? 0 : outwardStep));
        return job.createFunction(rows.columns()).returnValue(ToLongFunction.class, bound);
    }

    private Operand addJoin(String methodName, Object... arguments) {
        Operand table = job.keyRows(right, keyType, rightKeys);
        List<Object> sides =
                List.of(
                        job.keyRows(left, keyType, leftKeys),
                        isBroadcast
                                ? job.define.addCall(KeyedDataset.class, "broadcast", table)
                                : table);
        return job.define.addCall(
                KeyedDataset.class,
                methodName,
                Plan.concatLists(sides, List.of(arguments)).toArray());
    }

    private Rows joinWithMatcher(Expression residual) {
        RowFunction combine = createCombine(BiFunction.class, required);
        Operand matcher =
                job.define.addCall(
                        Joins.class,
                        "createJoin",
                        job.createFunction(left.columns(), right.columns())
                                .returnValue(
                                        BiPredicate.class,
                                        Operation.createCoalesce(residual, Literal.FALSE)),
                        combine.function(),
                        kind.hasRightColumns() ? Long.MAX_VALUE : kind == JoinKind.ANTI ? 0L : 1L,
                        !dropsLeftRows(),
                        kind == JoinKind.FULL);
        Operand table = job.keyRows(right, keyType, rightKeys);
        if (!isBroadcast) {
            return combine.wrapDataset(
                    job.define.addCall(
                            Joins.class,
                            "joinByShuffle",
                            matcher,
                            job.keyRows(left, keyType, leftKeys),
                            table,
                            combine.type()));
        }
        FunctionClass keyFunction = job.createFunction(left.columns());
        Operand getKey =
                keyType == null
                        ? keyFunction.returnValue(Function.class, leftKeys.getFirst())
                        : keyFunction.returnRow(Function.class, keyType, leftKeys);
        return combine.wrapDataset(
                job.define.addCall(
                        Joins.class,
                        "joinByLookup",
                        matcher,
                        left.dataset(),
                        getKey,
                        table,
                        combine.type()));
    }

    private RowFunction createCombine(Class<?> implemented, Set<Column> columns) {
        Column isPresent = new Column("is_present", SqlType.Scalar.BOOLEAN);
        List<Assignment> outputs =
                join.getColumns().stream()
                        .filter(columns::contains)
                        .map(
                                column ->
                                        new Assignment(
                                                column,
                                                column.equals(join.mark())
                                                        ? Operation.createIsNotNull(isPresent)
                                                        : column))
                        .toList();
        return job.createRowFunction(
                implemented,
                outputs,
                left.columns().withNullable(kind == JoinKind.FULL),
                right.columns().withNullable(!dropsLeftRows()).withPresence(isPresent));
    }
}
