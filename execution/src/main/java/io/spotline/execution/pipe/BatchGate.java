package io.spotline.execution.pipe;

import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.PositionGate;

/** Numbers the batches of an operator, and decides which belong to the attempt. */
final class BatchGate {
    private final OperatorContext context;
    private long batchCount;
    private boolean isBatchOpen;
    private boolean isBatchAdmitted;

    BatchGate(OperatorContext context) {
        this.context = context;
    }

    /** Starts a batch if none is open. Returns false for a record beyond the attempt's range. */
    boolean acceptRecord() {
        PositionGate gate = context.gate();
        if (!isBatchOpen) {
            context.task().checkCancellation();
            isBatchAdmitted = gate == null || gate.admitOrdinal(batchCount++);
            isBatchOpen = true;
        }
        if (gate != null && gate.isPassed()) {
            return false;
        }
        context.task().recordActivity();
        return true;
    }

    /** Returns false for a batch before the attempt's range, which is only digested. */
    boolean isBatchAdmitted() {
        return isBatchAdmitted;
    }

    /** Call with all bytes of the accepted records. */
    void digestInput(byte[] bytes) {
        if (context.gate() != null) {
            context.gate().getInputDigester().addLine(bytes);
        }
    }

    void endBatch() {
        isBatchOpen = false;
    }

    void finishInput() {
        if (context.gate() != null) {
            context.task().setPositionCount(batchCount);
        }
    }
}
