package io.spotline.sql.bind;

import io.spotline.sql.parse.SqlException;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Failures;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Applies the terms of a WHERE or an ON to the left side of a lateral join, so that its subquery is
 * computed only for the rows that they keep. Their own clause applies them again.
 */
final class LateralGuards {
    private final Context context;
    private final Scope outer;
    private final List<SqlNode> unappliedTerms;

    LateralGuards(Context context, Scope outer, @Nullable SqlNode condition) {
        this.context = context;
        this.outer = outer;
        unappliedTerms = splitConjuncts(condition);
    }

    private static List<SqlNode> splitConjuncts(@Nullable SqlNode condition) {
        List<SqlNode> terms = new ArrayList<>();
        SqlNode first = condition;
        for (;
                first != null && first.getKind() == SqlKind.AND;
                first = ((SqlCall) first).operand(0)) {
            terms.add(((SqlCall) first).operand(1));
        }
        if (first != null) {
            terms.add(first);
        }
        Collections.reverse(terms);
        return terms;
    }

    /** Returns {@code left} with the terms that use only its columns, if {@code right} uses one. */
    Relation filterLeft(Relation left, Plan right) {
        return filterLeft(left, right, List.of());
    }

    /**
     * Omits the terms that may fail if one of {@code precedingConditions}, which the caller applies
     * after the join, can guard them.
     */
    Relation filterLeft(Relation left, Plan right, List<SqlNode> precedingConditions) {
        if (Collections.disjoint(right.findFreeColumns(), left.plan().getColumns())) {
            return left;
        }
        // A later table with the name of a struct would hide it.
        Scope scope =
                outer.withFields(
                        left.fields().stream()
                                .filter(field -> !(field.value().type() instanceof SqlType.Struct))
                                .toList());
        Plan plan = left.plan();
        boolean needsGuard = Failures.mayFail(right);
        boolean followsUnappliedTerm =
                precedingConditions.stream()
                        .flatMap(condition -> splitConjuncts(condition).stream())
                        .flatMap(
                                term ->
                                        bindTerm(term, scope, new QueryBlock(context, left.plan()))
                                                .stream())
                        .anyMatch(condition -> !condition.findColumns().isEmpty());
        for (Iterator<SqlNode> terms = unappliedTerms.iterator(); terms.hasNext(); ) {
            QueryBlock block = new QueryBlock(context, plan);
            Expression condition = bindTerm(terms.next(), scope, block).orElse(null);
            boolean isApplied =
                    condition != null
                            && (!Failures.mayFail(condition)
                                    || (needsGuard && !followsUnappliedTerm));
            if (condition != null && isApplied) {
                boolean hasSubquery = !plan.getColumns().containsAll(condition.findColumns());
                block.addFilter(condition);
                // A subquery would run twice, and here for rows that a later join can remove.
                isApplied = !hasSubquery || (needsGuard && !Failures.mayFail(block.getPlan()));
            }
            if (isApplied) {
                plan = block.getPlan();
                terms.remove();
            }
            followsUnappliedTerm |= !isApplied;
        }
        return new Relation(plan, left.fields());
    }

    /** Returns empty if {@code term} uses a name that is not of the plan of {@code block}. */
    private Optional<Expression> bindTerm(SqlNode term, Scope scope, QueryBlock block) {
        try {
            return Optional.of(new ExpressionBinder(context, scope, block).bindClause(term))
                    .filter(
                            condition ->
                                    block.getPlan()
                                            .getColumns()
                                            .containsAll(block.findInputs(condition)));
        } catch (SqlException _) {
            // The term's own clause reports an error that does not come from a later table.
            return Optional.empty();
        }
    }
}
