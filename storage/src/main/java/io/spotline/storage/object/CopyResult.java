package io.spotline.storage.object;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of {@link ObjectStore#copyObject}, or of another write that replaces no object.
 *
 * @param isCreated false if an object existed, which stays; it can be this copy after a lost reply
 * @param validatedCopy the new version with its CRC-32C, if the store has computed that from the
 *     copied bytes
 */
public record CopyResult(boolean isCreated, @Nullable ValidatedUpload validatedCopy) {
    /** Describes a copy that nothing has verified. */
    public CopyResult(boolean isCreated) {
        this(isCreated, null);
    }

    /** Returns the new version, if the store has confirmed that it has {@code expectedDigest}. */
    public Optional<ObjectInfo> findVerifiedVersion(String expectedDigest) {
        return Optional.ofNullable(validatedCopy)
                .filter(copy -> copy.digest().equals(expectedDigest))
                .map(ValidatedUpload::version);
    }
}
