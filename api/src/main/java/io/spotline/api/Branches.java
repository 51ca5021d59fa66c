package io.spotline.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The branches of one {@link Pipeline#scatter(List, Function, Function)}.
 *
 * @param <B> what the definition of each branch returns, such as a record of its datasets
 */
public interface Branches<B extends @Nullable Object> {
    /**
     * Returns the records of one dataset of each branch, in the order of the items. Its readers
     * start once all branches have ended.
     *
     * @param selectDataset runs as part of the definition of each branch
     */
    <R> Dataset<R> gather(Class<R> resultType, Function<? super B, Dataset<R>> selectDataset);
}
