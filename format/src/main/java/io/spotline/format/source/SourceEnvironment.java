package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** What a task provides to the reader of an input split. */
public interface SourceEnvironment {
    /**
     * Opens the stored bytes of the split's object from {@code offset} to the object's end. The
     * stream resumes after network errors. An {@link IOException} from this method or the stream
     * must reach the worker as the cause of the task's failure.
     */
    InputStream openSource(InputSplit split, long offset) throws IOException;

    default InputAnnotations getInputAnnotations() {
        return InputAnnotations.NONE;
    }

    /** Used only for sequential splits. */
    default AccessPointStore getAccessPoints() {
        throw new UnsupportedOperationException(getClass() + " stores no access points");
    }

    /** Returns null unless the task's split is scanned before its access point exists. */
    default @Nullable ScanRelay getScanRelay() {
        return null;
    }

    /** Returns the heap bytes that the task's buffers may use before they spill. */
    long getMemoryBudgetBytes();
}
