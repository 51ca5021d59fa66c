package io.spotline.storage.output;

import io.spotline.storage.object.StorageException;

/** The output URI holds data of another origin, which has not been modified. */
public final class OutputConflictException extends StorageException {
    private static final long serialVersionUID = 1;

    public OutputConflictException(String uri, String reason) {
        super(uri, "output " + uri + " already exists: " + reason, null);
    }
}
