package io.spotline.storage;

import org.jspecify.annotations.Nullable;

/** The object or its bucket does not exist. */
public final class ObjectNotFoundException extends StorageException {
    private static final long serialVersionUID = 1;

    public ObjectNotFoundException(String uri, @Nullable Throwable cause) {
        super(uri, uri + " does not exist", cause);
    }
}
