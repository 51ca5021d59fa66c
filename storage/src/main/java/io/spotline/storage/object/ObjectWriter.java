package io.spotline.storage.object;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/**
 * Creates one object from bytes and from other objects of the same store. The object appears, whole
 * and durable, when {@link #completeObject} returns. One thread at a time may use a writer.
 */
public interface ObjectWriter extends Closeable {
    /** S3's minimum part size. A smaller object is downloaded instead of copied by the server. */
    int MIN_COPIED_BYTES = 5 << 20;

    /** The writer keeps {@code bytes}, which the caller must not modify. */
    void appendBytes(byte[] bytes) throws IOException;

    /**
     * Verifies and appends an object that fits in memory. It may be replaced by equal bytes at any
     * time.
     */
    void appendObject(String sourceUri, long length, int crc32c) throws IOException;

    /** Returns the upload with its CRC-32C, or empty if the store has not confirmed that. */
    Optional<ValidatedUpload> completeObject() throws IOException;

    /** Discards an object that is not complete. */
    @Override
    void close() throws IOException;

    /** Downloads and verifies an object for {@link #appendBytes}. */
    static byte[] readSource(ObjectStore store, String sourceUri, long length, int crc32c)
            throws IOException {
        return verifySource(sourceUri, store.readBytes(sourceUri), length, crc32c);
    }

    /** Returns {@code content}, or throws if it lacks {@code length} or {@code crc32c}. */
    static byte[] verifySource(String sourceUri, byte[] content, long length, int crc32c)
            throws StorageException {
        if (content.length != length || Crc32c.computeCrc(content) != crc32c) {
            throw new StorageException(
                    sourceUri,
                    "%s is corrupt: expected length=%d and crc32c=%08x"
                            .formatted(sourceUri, length, crc32c),
                    null);
        }
        return content;
    }
}
