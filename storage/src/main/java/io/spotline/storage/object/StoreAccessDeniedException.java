package io.spotline.storage.object;

import org.jspecify.annotations.Nullable;

/** The credentials are missing, invalid or insufficient. */
public final class StoreAccessDeniedException extends StorageException {
    private static final long serialVersionUID = 1;

    public StoreAccessDeniedException(String uri, @Nullable Throwable cause) {
        super(uri, "access to " + uri + " is denied" + formatCause(cause), cause);
    }
}
