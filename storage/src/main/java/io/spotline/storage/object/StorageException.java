package io.spotline.storage.object;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure that concerns one URI. Only a {@link StoreUnavailableException} is transient. */
public class StorageException extends IOException {
    private static final long serialVersionUID = 1;

    private final String uri;

    public StorageException(String uri, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.uri = uri;
    }

    public String getUri() {
        return uri;
    }

    static String formatCause(@Nullable Throwable cause) {
        return cause == null ? "" : ": " + cause.getMessage();
    }
}
