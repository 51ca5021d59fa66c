package io.spotline.sql.plan;

import java.util.List;
import java.util.function.UnaryOperator;

/** One term of an order. */
public record SortKey(Expression value, boolean isDescending, boolean hasNullsFirst) {
    public SortKey withValue(Expression newValue) {
        return new SortKey(newValue, isDescending, hasNullsFirst);
    }

    public static List<SortKey> mapValues(List<SortKey> keys, UnaryOperator<Expression> function) {
        return keys.stream().map(key -> key.withValue(function.apply(key.value))).toList();
    }
}
