package io.spotline.storage.object;

import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/** The store did not respond or kept failing. A write may have been applied. Retry later. */
public final class StoreUnavailableException extends StorageException {
    private static final long serialVersionUID = 1;

    public StoreUnavailableException(String uri, @Nullable Throwable cause) {
        super(uri, "the store of " + uri + " is unavailable" + formatCause(cause), cause);
    }

    /** Returns true for status 500 or a file system's error; false for throttling or no reply. */
    public boolean isInternalError() {
        return !StorageUris.isS3Uri(getUri())
                || (getCause() instanceof AwsServiceException e && e.statusCode() == 500);
    }
}
