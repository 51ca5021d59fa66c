package io.spotline.execution.division;

import io.spotline.execution.codec.DeepCopiers;
import io.spotline.execution.operator.Operator;
import java.util.function.UnaryOperator;

/**
 * Passes a deep copy of each record across the cut, whether or not the task is divided. No code
 * behind the cut can therefore tell a piece's record from one of its own attempt. A record without
 * an equivalent copy passes unchanged, and {@link PieceCodec} refuses it.
 */
public final class CutOperator<T> extends Operator<T> {
    /**
     * A job of an earlier release keeps its bytes, so only the records of its pieces are copies.
     */
    public static final int MIN_PLAN_VERSION = 4;

    private final UnaryOperator<T> copier;
    private final Operator<T> output;

    public CutOperator(Class<T> type, Operator<T> output) {
        copier = DeepCopiers.getCopier(type);
        this.output = output;
    }

    @Override
    public void emit(T record) {
        output.emit(copier.apply(record));
    }
}
