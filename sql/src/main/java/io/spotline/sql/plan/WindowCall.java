package io.spotline.sql.plan;

import io.spotline.sql.runtime.Windows;
import java.lang.reflect.Method;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One result of a {@link Plan.Window}. SQL's window functions are expressions of these.
 *
 * @param merge for a fold, as in {@link Fold}
 * @param index the position in the frame, for {@link Windows.Kind#NTH}
 * @param fraction for a percentile
 */
public record WindowCall(
        Column column,
        Windows.Kind kind,
        Expression argument,
        @Nullable Method merge,
        long index,
        double fraction,
        Bound start,
        Bound end) {
    /** An inclusive end of a frame. */
    public sealed interface Bound {
        record Unbounded() implements Bound {}

        record Rows(long offset) implements Bound {}

        /** The rows that equal the current one in the window's order. */
        record Peers() implements Bound {}

        /** The rows whose {@code key} equals the current row's {@code limit}. */
        record Range(Expression key, Expression limit) implements Bound {}

        private Bound mapExpressions(UnaryOperator<Expression> function) {
            return this instanceof Range(Expression key, Expression limit)
                    ? new Range(function.apply(key), function.apply(limit))
                    : this;
        }
    }

    public static WindowCall createRanking(Column column, Windows.Kind kind) {
        Bound unbounded = new Bound.Unbounded();
        return new WindowCall(column, kind, Literal.TRUE, null, 0, 0, unbounded, unbounded);
    }

    public WindowCall withColumn(Column newColumn) {
        return new WindowCall(newColumn, kind, argument, merge, index, fraction, start, end);
    }

    WindowCall mapExpressions(UnaryOperator<Expression> function) {
        return new WindowCall(
                column,
                kind,
                function.apply(argument),
                merge,
                index,
                fraction,
                start.mapExpressions(function),
                end.mapExpressions(function));
    }
}
