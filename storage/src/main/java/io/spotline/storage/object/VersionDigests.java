package io.spotline.storage.object;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.util.Optional;

/**
 * A version digest records that S3 has confirmed the checksum of one version of a job's own part,
 * which the job's commit then need not read. No other reader may rely on it, because damage can
 * leave an ETag unchanged. That of several objects is the sum of theirs.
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
     * Returns the version digest of the object just written to {@code uri}, or {@link #NONE} unless
     * the store has validated its {@code upload}. Throws if that does not have {@code
     * expectedDigest}.
     */
    public static long verifyUpload(
            String uri, Optional<ValidatedUpload> upload, String expectedDigest)
            throws IOException {
        if (upload.isEmpty()) {
            return NONE;
        }
        if (!upload.get().digest().equals(expectedDigest)) {
            throw new IOException(uri + " differs from the bytes that the task wrote");
        }
        return computeDigest(upload.get().version(), expectedDigest);
    }
}
