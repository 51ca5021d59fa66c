package io.spotline.execution.operator;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The results of an inner, left, semi or anti join, for a shuffled or a broadcast right side.
 *
 * @param joinPair null if matches produce nothing
 * @param mapUnmatched null if left records without a match produce nothing
 * @param usesFirstMatchOnly whether a left record is paired with one right record at most
 */
public record JoinDefinition<T, U, R>(
        @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair,
        @Nullable Function<? super T, ? extends R> mapUnmatched,
        boolean usesFirstMatchOnly) {
    public JoinDefinition(
            @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair,
            @Nullable Function<? super T, ? extends R> mapUnmatched) {
        this(joinPair, mapUnmatched, false);
    }

    /** Returns whether left records without a match can be dropped before the join. */
    public boolean ignoresUnmatched() {
        return mapUnmatched == null;
    }

    /** Returns whether only the existence of a match matters, as for a semi or anti join. */
    public boolean usesOnlyRightKeys() {
        return usesFirstMatchOnly || joinPair == null;
    }

    /** Returns whether the results are those of each pair by itself. */
    public boolean isInner() {
        return ignoresUnmatched() && !usesFirstMatchOnly;
    }
}
