package io.spotline.sql.optimize;

import io.spotline.sql.optimize.JoinCondition.Overlap;
import io.spotline.sql.optimize.JoinCondition.Term;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Chooses the two inequalities of a join that most likely bound intervals. Every pair gives the
 * same rows, but one with a term such as {@code a.id < b.id} has quadratically many candidates.
 */
final class OverlapSelector {
    private static final Pattern BOUND_WORDS =
            Pattern.compile(
                    "start|begin|first|from|min|lower|low|end|stop|last|until|max|upper|high|to");

    private OverlapSelector() {}

    /** Among equally likely pairs, returns the first. */
    static Optional<Overlap> selectOverlap(List<Term> starts, List<Term> ends) {
        return starts.stream()
                .flatMap(start -> ends.stream().map(end -> new Overlap(start, end)))
                .min(
                        Comparator.comparingInt((Overlap pair) -> -countIntervalSides(pair))
                                .thenComparingInt(OverlapSelector::countOrderingTerms));
    }

    private static int countIntervalSides(Overlap pair) {
        return (isInterval(pair.leftStart().left(), pair.leftEnd().left()) ? 1 : 0)
                + (isInterval(pair.leftStart().right(), pair.leftEnd().right()) ? 1 : 0);
    }

    /** Returns whether both bounds derive from one column, or are named as two ends of a range. */
    private static boolean isInterval(Expression first, Expression second) {
        return !Collections.disjoint(listNameStems(first), listNameStems(second));
    }

    private static List<String> listNameStems(Expression bound) {
        return bound.findColumns().stream()
                .map(
                        column ->
                                BOUND_WORDS
                                        .matcher(column.getName().toLowerCase(Locale.ROOT))
                                        .replaceAll(""))
                .toList();
    }

    /** Counts the terms that compare a column with its namesake, which half of all pairs meet. */
    private static int countOrderingTerms(Overlap pair) {
        return (isOrdering(pair.leftStart()) ? 1 : 0) + (isOrdering(pair.leftEnd()) ? 1 : 0);
    }

    private static boolean isOrdering(Term term) {
        return term.left() instanceof Column left
                && term.right() instanceof Column right
                && left.getName().equalsIgnoreCase(right.getName());
    }
}
