package io.spotline.api;

import java.io.IOException;
import java.io.InputStream;

/**
 * The version of a file that {@link Pipeline#pinFiles} found at submission. A format keeps it in a
 * field, and reads it in tasks.
 *
 * @param uri as {@link FileSplit#getFileUri} would return it
 * @param storedUri differs from {@code uri} only for a file of a committed S3 output
 * @param version opaque; it changes when the file changes
 * @param modificationMillis when the file was written or uploaded, since 1970; 0 if that is
 *     unknown, and for a file of a committed output, whose manifest pins its content
 */
public record PinnedObject(
        String uri, long length, String storedUri, String version, long modificationMillis) {
    public PinnedObject(String uri, long length, String storedUri, String version) {
        this(uri, length, storedUri, version, 0);
    }

    /** Reads pinned files for one task. */
    @FunctionalInterface
    public interface Reader {
        /**
         * Opens {@code byteCount} stored bytes from {@code offset}. The job fails if the file has
         * changed since the submission.
         */
        InputStream openRange(PinnedObject file, long offset, long byteCount) throws IOException;
    }
}
