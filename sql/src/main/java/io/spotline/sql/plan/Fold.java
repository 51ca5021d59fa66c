package io.spotline.sql.plan;

import io.spotline.sql.runtime.Lists;
import java.lang.reflect.Method;
import java.util.function.UnaryOperator;

/**
 * The only kind of aggregate: it merges the values of {@code state} that are not null, in row
 * order, and is null if there is none. SQL's aggregate functions are expressions of folds.
 *
 * @param merge an associative static method of the runtime
 */
public record Fold(Column column, Expression state, Method merge) {
    /** Returns whether the state grows with the rows, so that no combiner should hold it. */
    public boolean isCollecting() {
        return merge.getDeclaringClass() == Lists.class;
    }

    public Fold mapState(UnaryOperator<Expression> function) {
        return new Fold(column, function.apply(state), merge);
    }
}
