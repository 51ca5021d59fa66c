package io.spotline.storage.object;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of {@link ObjectStore#copyObject}.
 *
 * @param isCreated false if an object existed, which stays; it can be this copy after a lost reply
 * @param serverCopy the new version, if its bytes never left the store, and so equal the source's
 */
public record CopyResult(boolean isCreated, @Nullable ObjectInfo serverCopy) {
    /** Describes a copy that nothing has verified. */
    public CopyResult(boolean isCreated) {
        this(isCreated, null);
    }
}
