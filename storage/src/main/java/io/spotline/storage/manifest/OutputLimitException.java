package io.spotline.storage.manifest;

import io.spotline.storage.object.StorageException;

/**
 * An output that cannot be published because its manifest would be too large, or list a path twice.
 */
public final class OutputLimitException extends StorageException {
    private static final long serialVersionUID = 1;

    OutputLimitException(String uri, String message) {
        super(uri, message, null);
    }
}
