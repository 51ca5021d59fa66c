package io.spotline.execution.division;

import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** Passes on the records whose ordinals are in the attempt's range. */
public final class OrdinalGate<T> extends Operator<T> {
    private static final int CANCELLATION_POLL_MASK = 1023;

    private final TaskContext task;
    private final PositionGate gate;
    private final @Nullable Encoder<T> digestEncoder;
    private final Operator<T> output;
    private long recordCount;

    /** {@code digestedType} is null if the stored input alone determines the ordinals. */
    public OrdinalGate(
            TaskContext task,
            PositionGate gate,
            @Nullable Class<T> digestedType,
            Operator<T> output) {
        this.task = task;
        this.gate = gate;
        digestEncoder = digestedType == null ? null : Codecs.getCodec(digestedType);
        this.output = output;
    }

    @Override
    public void emit(T record) {
        boolean isAdmitted = gate.admitOrdinal(recordCount++);
        if (digestEncoder != null && !gate.isPassed()) {
            gate.getInputDigester().addRecord(digestEncoder, record);
        }
        if (isAdmitted) {
            output.emit(record);
        } else if ((recordCount & CANCELLATION_POLL_MASK) == 0) {
            task.checkCancellation();
        }
    }

    @Override
    public void finishInput() {
        task.setPositionCount(recordCount);
        if (task.getStage().hasSource()) {
            task.countInputRecords(recordCount);
        }
    }
}
