package io.spotline.execution.operator;

import io.spotline.execution.task.ClassSpecializer;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Joins each record with its rows of a table. A {@link ClassSpecializer} template. */
final class BroadcastJoin<T, U, R> extends Operator<T> {
    private final OperatorContext context;
    private final BroadcastTable<U> table;
    private final KeyEncoder<?, T> keyEncoder;
    private final @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair;
    private final @Nullable Function<? super T, ? extends R> mapUnmatched;
    private final int maxMatchCount;
    private final Operator<R> output;

    BroadcastJoin(
            OperatorContext context,
            BroadcastTable<U> table,
            KeyEncoder<?, T> keyEncoder,
            @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair,
            @Nullable Function<? super T, ? extends R> mapUnmatched,
            int maxMatchCount,
            Operator<R> output) {
        this.context = context;
        this.table = table;
        this.keyEncoder = keyEncoder;
        this.joinPair = joinPair;
        this.mapUnmatched = mapUnmatched;
        this.maxMatchCount = maxMatchCount;
        this.output = output;
    }

    @Override
    public void emit(T record) {
        try {
            List<U> matches = table.findValues(keyEncoder.encodeKeyOf(record));
            int matchCount = Math.min(matches.size(), maxMatchCount);
            if (matchCount == 0 && mapUnmatched != null) {
                output.emit(requireRecord(mapUnmatched.apply(record)));
            }
            for (int index = 0; index < matchCount && joinPair != null; index++) {
                output.emit(requireRecord(joinPair.apply(record, matches.get(index))));
            }
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }
}
