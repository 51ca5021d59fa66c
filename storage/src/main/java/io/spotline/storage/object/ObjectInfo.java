package io.spotline.storage.object;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object. {@code etag} is opaque and changes when the object changes.
 *
 * @param logicalUri the URI that globs match and jobs see, which differs from {@code uri} only for
 *     a file of a committed S3 output
 * @param storageClass that of S3, or empty if it is unknown or the standard one
 * @param uploadMillis when S3 received the object, since 1970, or 0 if that is unknown
 */
public record ObjectInfo(
        String uri,
        long length,
        String etag,
        String logicalUri,
        String storageClass,
        long uploadMillis) {
    public ObjectInfo(
            String uri, long length, String etag, String logicalUri, String storageClass) {
        this(uri, length, etag, logicalUri, storageClass, 0);
    }

    public ObjectInfo(String uri, long length, String etag, String logicalUri) {
        this(uri, length, etag, logicalUri, "");
    }

    public ObjectInfo(String uri, long length, String etag) {
        this(uri, length, etag, uri);
    }

    /** Versions are equal under whichever {@code logicalUri} they were found. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ObjectInfo version
                && uri.equals(version.uri)
                && length == version.length
                && etag.equals(version.etag);
    }

    @Override
    public int hashCode() {
        return Objects.hash(uri, length, etag);
    }

    /** Returns false for a listed directory entry such as a dangling link or a named pipe. */
    public boolean isRegularFile() {
        return !etag.isEmpty();
    }
}
