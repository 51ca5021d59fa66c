package io.spotline.sql.optimize;

import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A join's condition, divided by how it can be evaluated.
 *
 * @param residual the conditions other than the keys, and those of an overlap with an inclusive one
 */
public record JoinCondition(List<Term> keys, List<Expression> residual, Optional<Overlap> overlap) {
    /** A comparison of a value of the left side with one of the right side. */
    public record Term(Operator operator, Expression left, Expression right) {
        public boolean isStrict() {
            return operator == Operator.LESS || operator == Operator.GREATER;
        }
    }

    /** The left start is below the right end, and the left end above the right start. */
    public record Overlap(Term leftStart, Term leftEnd) {}

    public static JoinCondition analyzeJoin(Plan.Join join) {
        return analyzeConditions(
                Operation.splitConjuncts(join.condition()),
                Set.copyOf(join.left().getColumns()),
                Set.copyOf(join.right().getColumns()));
    }

    static JoinCondition analyzeConditions(
            List<Expression> conditions,
            Collection<Column> leftColumns,
            Collection<Column> rightColumns) {
        List<Term> keys = new ArrayList<>();
        List<Term> starts = new ArrayList<>();
        List<Term> ends = new ArrayList<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : conditions) {
            Term term = findTerm(condition, leftColumns, rightColumns).orElse(null);
            if (term != null
                    && (term.operator == Operator.EQUAL
                            || term.operator == Operator.NOT_DISTINCT)) {
                keys.add(term);
                continue;
            }
            residual.add(condition);
            if (term != null
                    && term.operator != Operator.NOT_EQUAL
                    && term.left.type().isStoredAsInteger()) {
                (term.operator == Operator.LESS || term.operator == Operator.LESS_OR_EQUAL
                                ? starts
                                : ends)
                        .add(term);
            }
        }
        Overlap overlap = OverlapSelector.selectOverlap(starts, ends).orElse(null);
        if (overlap == null) {
            return new JoinCondition(keys, residual, Optional.empty());
        }

        if (overlap.leftStart.isStrict() && overlap.leftEnd.isStrict()) {
            residual.removeIf(
                    condition ->
                            findTerm(condition, leftColumns, rightColumns)
                                    .filter(List.of(overlap.leftStart, overlap.leftEnd)::contains)
                                    .isPresent());
        }
        return new JoinCondition(keys, residual, Optional.of(overlap));
    }

    private static Optional<Term> findTerm(
            Expression condition, Collection<Column> leftColumns, Collection<Column> rightColumns) {
        if (condition instanceof Operation(Operator operator, List<Expression> operands, _)
                && (operator.isComparison() || operator == Operator.NOT_DISTINCT)) {
            if (usesOnly(operands.getFirst(), leftColumns)
                    && usesOnly(operands.getLast(), rightColumns)) {
                return Optional.of(new Term(operator, operands.getFirst(), operands.getLast()));
            } else if (usesOnly(operands.getLast(), leftColumns)
                    && usesOnly(operands.getFirst(), rightColumns)) {
                return Optional.of(
                        new Term(operator.swapOperands(), operands.getLast(), operands.getFirst()));
            }
        }
        return Optional.empty();
    }

    private static boolean usesOnly(Expression value, Collection<Column> columns) {
        Set<Column> used = value.findColumns();
        return !used.isEmpty() && columns.containsAll(used);
    }
}
