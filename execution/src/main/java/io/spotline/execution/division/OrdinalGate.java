package io.spotline.execution.division;

import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.PositionGate;
import io.spotline.execution.task.TaskContext;

/** Passes on the records whose ordinals are in the attempt's range. */
public final class OrdinalGate<T> extends Operator<T> {
    private static final int CANCELLATION_POLL_MASK = 1023;

    private final TaskContext task;
    private final PositionGate gate;
    private final Operator<T> output;
    private long recordCount;

    public OrdinalGate(TaskContext task, PositionGate gate, Operator<T> output) {
        this.task = task;
        this.gate = gate;
        this.output = output;
    }

    @Override
    public void emit(T record) {
        if (gate.admitPosition(recordCount++)) {
            output.emit(record);
        } else if ((recordCount & CANCELLATION_POLL_MASK) == 0) {
            task.checkCancellation();
        }
    }

    @Override
    public void finishInput() {
        task.setPositionCount(recordCount);
    }
}
