package io.spotline.storage.object;

import org.jspecify.annotations.Nullable;

/** A pinned object was modified, replaced or deleted. */
public final class ObjectChangedException extends StorageException {
    private static final long serialVersionUID = 1;

    public ObjectChangedException(String uri, @Nullable Throwable cause) {
        this(uri, "", cause);
    }

    public ObjectChangedException(String uri, String messageSuffix, @Nullable Throwable cause) {
        super(uri, uri + " was modified or deleted while it was in use" + messageSuffix, cause);
    }
}
