package io.spotline.format.source;

import io.spotline.api.MalformedRecordException;
import java.util.List;

/** The content of a file that {@code Job.define} loads is malformed. */
@SuppressWarnings("serial")
public final class MalformedFileException extends IllegalArgumentException {
    private final List<String> uris;

    MalformedFileException(String message, List<String> uris, MalformedRecordException cause) {
        super(message, cause);
        this.uris = uris;
    }

    /** Returns all files of the glob. */
    public List<String> getUris() {
        return uris;
    }
}
