package io.spotline.storage;

import org.jspecify.annotations.Nullable;

/** The store did not respond or kept failing. A write may have been applied. Retry later. */
public final class StoreUnavailableException extends StorageException {
    private static final long serialVersionUID = 1;

    public StoreUnavailableException(String uri, @Nullable Throwable cause) {
        super(uri, "the store of " + uri + " is unavailable" + formatCause(cause), cause);
    }
}
