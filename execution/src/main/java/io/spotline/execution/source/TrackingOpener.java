package io.spotline.execution.source;

import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Records the first failure of the storage. A format can wrap or swallow that exception, and can
 * throw an {@link IOException} of its own, so what the format throws does not identify the fault.
 */
final class TrackingOpener implements StoredInput.Opener {
    private final StoredInput.Opener opener;
    private @Nullable IOException failure;

    TrackingOpener(StoredInput.Opener opener) {
        this.opener = opener;
    }

    @Override
    public InputStream openStream(InputSplit object, long offset) throws IOException {
        try {
            return opener.openStream(object, offset);
        } catch (IOException exception) {
            throw recordFailure(exception);
        }
    }

    synchronized IOException recordFailure(IOException exception) {
        if (failure == null) {
            failure = exception;
        }
        return exception;
    }

    /** Throws the first failure of the storage, if any. */
    synchronized void checkFailure() throws IOException {
        if (failure != null) {
            throw failure;
        }
    }
}
