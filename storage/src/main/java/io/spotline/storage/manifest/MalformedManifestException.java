package io.spotline.storage.manifest;

import io.spotline.storage.object.StorageException;

/** A manifest that was read completely, and whose content is invalid. */
public final class MalformedManifestException extends StorageException {
    private static final long serialVersionUID = 1;

    MalformedManifestException(String uri, String message, Throwable cause) {
        super(uri, message, cause);
    }
}
