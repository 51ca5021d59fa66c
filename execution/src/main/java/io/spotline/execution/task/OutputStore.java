package io.spotline.execution.task;

import io.spotline.storage.object.ObjectStore;
import java.io.IOException;

/** The store that holds the job's output, for tasks that write more than their part file. */
public interface OutputStore {
    @FunctionalInterface
    interface Call {
        void callStore(ObjectStore store) throws IOException;
    }

    /** See {@code OutputLayout.getAttemptsUri}. */
    String getAttemptsUri();

    /** Its exception must reach the worker as the cause of the {@link TaskFailedException}. */
    void callOnce(Call call) throws IOException;

    /** Like {@link #callOnce}, but may repeat {@code call} during an outage. */
    default void callUntilAvailable(Call call) throws IOException {
        callOnce(call);
    }
}
