package io.spotline.storage.object;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.Optional;

/**
 * A version digest records that one version of an object is known to have a content digest. Whoever
 * computes the same value from a listing need not read the object. That of several objects is the
 * sum of theirs.
 */
public final class VersionDigests {
    /** For an object that nobody has verified. */
    public static final long NONE = 0;

    private VersionDigests() {}

    public static long computeDigest(ObjectInfo version, String contentDigest) {
        return Hashing.xxh3_64()
                .hashStream()
                .putString(version.etag())
                .putLong(version.length())
                .putString(contentDigest)
                .getAsLong();
    }

    /**
     * Returns the version digest of the object just written to {@code uri}, which is read back
     * unless the store has validated its {@code upload}. Returns {@link #NONE} if it cannot be
     * read, and throws if it does not have {@code expectedDigest}.
     */
    public static long verifyUpload(
            ObjectStore store, String uri, Optional<ValidatedUpload> upload, String expectedDigest)
            throws IOException {
        ObjectInfo version;
        boolean isIntact;
        if (upload.isPresent()) {
            version = upload.get().version();
            isIntact = upload.get().digest().equals(expectedDigest);
        } else {
            try {
                version = store.headObject(uri);
                isIntact = ContentDigests.hasDigest(store, version, expectedDigest);
            } catch (ObjectNotFoundException
                    | ObjectChangedException
                    | StoreAccessDeniedException _) {
                // The commit reads such an object, and has it rebuilt if it is damaged.
                return NONE;
            }
        }
        if (!isIntact) {
            throw new IOException(uri + " differs from the bytes that the task wrote");
        }
        return computeDigest(version, expectedDigest);
    }
}
