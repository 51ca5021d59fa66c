package io.spotline.worker.disk;

import java.io.IOException;

/** A file does not fit in the worker's disk budget, beside the files that it has. */
public final class DiskBudgetException extends IOException {
    private static final long serialVersionUID = 1;

    private final long requiredBytes;

    public DiskBudgetException(String message, long requiredBytes) {
        super(message);
        this.requiredBytes = requiredBytes;
    }

    /** Returns the size of the files that did not fit. */
    public long getRequiredBytes() {
        return requiredBytes;
    }
}
