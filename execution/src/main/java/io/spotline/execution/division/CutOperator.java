package io.spotline.execution.division;

import io.spotline.execution.codec.DataType;
import io.spotline.execution.codec.DeepCopiers;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.TaskContext;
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

    /**
     * Makes the stage of an earlier release's job indivisible if {@code type} has an array, because
     * a copy of such a record does not equal the original that an undivided task passes.
     */
    public static void checkDivisibility(TaskContext task, Class<?> type) {
        if (task.getPlanVersion() < MIN_PLAN_VERSION && containsArray(DataType.analyzeType(type))) {
            throw task.recordIndivisibility(
                    "an earlier release submitted the job, and its record type %s has an array"
                            .formatted(type.getTypeName()));
        }
    }

    private static boolean containsArray(DataType type) {
        return switch (type) {
            case DataType.PrimitiveArray _ -> true;
            case DataType.Sequence(DataType elementType) -> containsArray(elementType);
            case DataType.Composite record ->
                    record.components().stream()
                            .anyMatch(component -> containsArray(component.type()));
            default -> false;
        };
    }

    @Override
    public void emit(T record) {
        output.emit(copier.apply(record));
    }
}
