package io.spotline.format.source;

import io.spotline.protocol.message.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records the first failure of the storage. A format can wrap or swallow that exception, and can
 * throw an {@link IOException} of its own, so what the format throws does not identify the fault.
 */
final class TrackingOpener implements StoredInput.Opener, InputAnnotations {
    private final StoredInput.Opener opener;
    private final InputAnnotations annotations;
    private @Nullable IOException failure;

    TrackingOpener(StoredInput.Opener opener) {
        this(opener, InputAnnotations.NONE);
    }

    TrackingOpener(StoredInput.Opener opener, InputAnnotations annotations) {
        this.opener = opener;
        this.annotations = annotations;
    }

    @Override
    public InputStream openStream(InputSplit object, long offset) throws IOException {
        try {
            return opener.openStream(object, offset);
        } catch (IOException exception) {
            throw recordFailure(exception);
        }
    }

    @Override
    public List<String> listAnnotations(InputSplit object, String group) throws IOException {
        try {
            return annotations.listAnnotations(object, group);
        } catch (IOException exception) {
            throw recordFailure(exception);
        }
    }

    @Override
    public void addAnnotation(InputSplit object, String group, String annotation)
            throws IOException {
        try {
            annotations.addAnnotation(object, group, annotation);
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
