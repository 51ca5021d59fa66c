package io.spotline.storage.object;

import org.jspecify.annotations.Nullable;

/** The object or its bucket does not exist. */
public final class ObjectNotFoundException extends StorageException {
    private static final long serialVersionUID = 1;

    public ObjectNotFoundException(String uri, @Nullable Throwable cause) {
        super(uri, uri + " does not exist", cause);
    }

    /** The reply to a HEAD has no error code, so only other requests detect an absent bucket. */
    public boolean isBucketAbsent() {
        return StorageUris.isS3Uri(getUri()) && StorageUris.getKey(getUri()).isEmpty();
    }
}
