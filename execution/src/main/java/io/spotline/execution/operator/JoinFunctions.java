package io.spotline.execution.operator;

import static io.spotline.execution.operator.Operator.requireRecord;

import io.spotline.execution.task.ClassSpecializer;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The functions of a {@link JoinDefinition} with their output. A {@link ClassSpecializer} template.
 */
final class JoinFunctions<T, U, R> implements JoinOutput<T, U> {
    private final OperatorContext context;
    private final @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair;
    private final @Nullable Function<? super T, ? extends R> mapUnmatched;
    private final Operator<R> output;

    JoinFunctions(
            OperatorContext context,
            @Nullable BiFunction<? super T, ? super U, ? extends R> joinPair,
            @Nullable Function<? super T, ? extends R> mapUnmatched,
            Operator<R> output) {
        this.context = context;
        this.joinPair = joinPair;
        this.mapUnmatched = mapUnmatched;
        this.output = output;
    }

    @Override
    public void emitPair(T record, U match) {
        try {
            output.emit(requireRecord(Objects.requireNonNull(joinPair).apply(record, match)));
        } catch (Throwable cause) {
            throw context.recordFailure(List.of(record, match), cause);
        }
    }

    @Override
    public void emitUnmatched(T record) {
        try {
            output.emit(requireRecord(Objects.requireNonNull(mapUnmatched).apply(record)));
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }
}
