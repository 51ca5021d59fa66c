package io.spotline.execution.operator;

import io.spotline.api.Emitter;

/** Receives the records of one task in order. */
public abstract class Operator<T> implements Emitter<T> {
    /** Runs after the last record, and before the same call on the next operator. */
    public void finishInput() {}

    /** Runs on the stage's output before the attempt leaves its slot to wait for more records. */
    public void releaseMemory() {}

    /** Returns false if only the encoding of a record affects this operator and the later ones. */
    public boolean passesRecordsToJobCode() {
        return true;
    }

    static <R> R requireRecord(R record) {
        if (record == null) {
            throw new NullPointerException("A function produced null; records must not be null");
        }
        return record;
    }
}
