package io.spotline.storage;

/** One version of an object. {@code etag} is opaque and changes when the object changes. */
public record ObjectInfo(String uri, long length, String etag) {
    /** Returns false for a listed directory entry such as a dangling link or a named pipe. */
    public boolean isRegularFile() {
        return !etag.isEmpty();
    }
}
