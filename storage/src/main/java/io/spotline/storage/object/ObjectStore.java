package io.spotline.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Objects addressed by the absolute URIs of {@link StorageUris}.
 *
 * <p>A write is atomic, and durable when it returns. Transient failures are retried for a bounded
 * time and then reported as {@link StoreUnavailableException}. Any method can throw {@link
 * StoreAccessDeniedException}, and {@link IllegalArgumentException} for a malformed URI.
 */
public interface ObjectStore extends AutoCloseable {
    /** Returns the current version of the object, or empty if there is none. */
    Optional<ObjectInfo> findObject(String uri) throws IOException;

    /** Returns the current version of the object, or throws {@link ObjectNotFoundException}. */
    default ObjectInfo headObject(String uri) throws IOException {
        return findObject(uri).orElseThrow(() -> new ObjectNotFoundException(uri, null));
    }

    /** Returns when the object was written, on the store's clock. S3 truncates it to seconds. */
    Instant readModificationTime(String uri) throws IOException;

    /**
     * Lists objects whose URIs start with {@code prefix}; end it with a slash to list a directory.
     *
     * @param recursive if false, subdirectories are listed in place of their objects
     * @param token null for the first page, otherwise the previous page's {@code nextToken}
     */
    ListPage listPage(String prefix, boolean recursive, @Nullable String token) throws IOException;

    /** Returns all pages of {@link #listPage} as one. */
    default ListPage listAllPages(String prefix, boolean recursive) throws IOException {
        List<ObjectInfo> objects = new ArrayList<>();
        List<String> directoryUris = new ArrayList<>();
        String token = null;
        do {
            ListPage page = listPage(prefix, recursive, token);
            objects.addAll(page.objects());
            directoryUris.addAll(page.directoryUris());
            token = page.nextToken();
        } while (token != null);
        return new ListPage(objects, directoryUris, null);
    }

    /**
     * Returns whether an object or directory of a listing passes {@code uriFilter}. Any page but
     * the last can be short or empty.
     */
    default boolean containsEntry(String prefix, boolean recursive, Predicate<String> uriFilter)
            throws IOException {
        String token = null;
        do {
            ListPage page = listPage(prefix, recursive, token);
            if (page.directoryUris().stream().anyMatch(uriFilter)
                    || page.objects().stream().map(ObjectInfo::uri).anyMatch(uriFilter)) {
                return true;
            }
            token = page.nextToken();
        } while (token != null);
        return false;
    }

    /** Returns all objects whose URIs start with {@code prefix}, in name order. */
    default List<ObjectInfo> listObjects(String prefix) throws IOException {
        return listAllPages(prefix, true).objects();
    }

    /**
     * Reads bytes {@code [startOffset, endOffset)} of exactly the version {@code object}.
     *
     * <p>The stream resumes after network errors, and throws {@link ObjectChangedException} if that
     * version is gone. Closing it early does not transfer the remaining bytes.
     */
    InputStream openRange(ObjectInfo object, long startOffset, long endOffset) throws IOException;

    /** Like {@link #openRange}, up to the end of the object. */
    default InputStream openObject(ObjectInfo object, long startOffset) throws IOException {
        return openRange(object, startOffset, object.length());
    }

    /** Reads the current version of a small object, or throws {@link ObjectNotFoundException}. */
    default byte[] readBytes(String uri) throws IOException {
        for (int remainingAttemptCount = 10; ; remainingAttemptCount--) {
            try (InputStream input = openObject(headObject(uri), 0)) {
                return input.readAllBytes();
            } catch (ObjectChangedException e) {
                if (remainingAttemptCount == 1) {
                    throw e;
                }
            }
        }
    }

    /**
     * Like {@link #readBytes(String)}, with one request on S3. Throws {@link
     * ObjectChangedException} unless the object has {@code length} bytes.
     */
    default byte[] readBytes(String uri, long length) throws IOException {
        ObjectInfo object = headObject(uri);
        if (object.length() != length) {
            throw new ObjectChangedException(uri, null);
        }
        try (InputStream input = openObject(object, 0)) {
            return input.readAllBytes();
        }
    }

    /** Copies the object to {@code file}, which is overwritten, and incomplete after a failure. */
    default void downloadFile(String uri, Path file) throws IOException {
        try (InputStream input = openObject(headObject(uri), 0);
                var output = Files.newOutputStream(file)) {
            input.transferTo(output);
        }
    }

    /**
     * Like {@link #downloadFile}, for an object that is named by its content. Two writers that both
     * found it absent replace it with equal bytes, which changes its ETag. The caller verifies the
     * file.
     */
    default void downloadContentAddressedFile(String uri, Path file) throws IOException {
        for (int remainingCount = 3; ; remainingCount--) {
            try {
                downloadFile(uri, file);
                return;
            } catch (ObjectChangedException e) {
                if (remainingCount == 0) {
                    throw e;
                }
            }
        }
    }

    /** Throws if S3 would deny the creation of the object, and leaves none. */
    default void checkPutAccess(String uri) throws IOException {}

    /** Creates or replaces the object. */
    void putBytes(String uri, byte[] content) throws IOException;

    /**
     * Creates or replaces the object with the content of {@code file}. A failure to read {@code
     * file} is not a {@link StorageException}.
     *
     * @return the upload with its XXH3-64, or empty if the store has confirmed no checksum
     */
    Optional<ValidatedUpload> putFile(String uri, Path file) throws IOException;

    /** Like {@link #putFile}, but replaces no object. */
    CopyResult putFileIfAbsent(String uri, Path file) throws IOException;

    /** Like {@link #putFileIfAbsent}, for bytes in memory. */
    default CopyResult createObject(String uri, byte[] content) throws IOException {
        return new CopyResult(putIfAbsent(uri, content));
    }

    /**
     * Like {@link #putFile}, but replaces only the version {@code object}, which stays on failure.
     *
     * @return false if that version is not current; this upload can have replaced it, after a lost
     *     reply
     */
    boolean putFileIfMatch(ObjectInfo object, Path file) throws IOException;

    /**
     * Creates the object {@code uri} with the bytes of exactly the version {@code source}. Within
     * one S3 endpoint the server copies them; only between two endpoints do they pass through a
     * temporary file.
     */
    CopyResult copyObject(ObjectInfo source, String uri) throws IOException;

    /** Returns whether {@link #copyObject} passes no byte through this process. */
    default boolean copiesOnServer(String sourceUri, String uri) throws IOException {
        return false;
    }

    /**
     * Copies a small object to {@code uri}, unless {@code sourceUri} is absent. Within one S3
     * endpoint that is one request, so the deletion of the source prevents even a delayed write. An
     * existing object stays, except on servers that ignore the condition of a copy.
     *
     * @return false if the source was absent; otherwise {@code uri} has existed
     */
    default boolean copyIfSourceExists(String sourceUri, String uri) throws IOException {
        byte[] content;
        try {
            content = readBytes(sourceUri);
        } catch (ObjectNotFoundException _) {
            return false;
        }
        putIfAbsent(uri, content);
        return true;
    }

    /** Starts to create or replace an object of {@code length} bytes. */
    ObjectWriter openWriter(String uri, long length) throws IOException;

    /**
     * Creates the object unless it exists. Idempotent, also after a lost reply.
     *
     * @return true if the object now holds {@code content}, whichever call wrote it; false if the
     *     store has refused the write because it holds other bytes
     */
    boolean putIfAbsent(String uri, byte[] content) throws IOException;

    /**
     * As {@link #putIfAbsent(String, byte[])}, and tells {@code guard} whether the write may have
     * been applied. Once S3 has refused it, the next attempt begins only when the store accepts a
     * request that cannot take effect.
     */
    default boolean putIfAbsent(String uri, byte[] content, WriteGuard guard) throws IOException {
        guard.beginAttempt();
        return putIfAbsent(uri, content);
    }

    /** Deletes the object if it exists. */
    default void deleteObject(String uri) throws IOException {
        deleteObjects(List.of(uri));
    }

    /** Deletes those of the objects that exist, with their older versions. Not atomic. */
    void deleteObjects(Collection<String> uris) throws IOException;

    /** Deletes the object if its current version is {@code object}. Older versions stay. */
    void deleteVersion(ObjectInfo object) throws IOException;

    /**
     * In a versioned bucket, deletes up to 1,000 of the versions that writes of the object have
     * replaced.
     */
    default void deleteNoncurrentVersions(String uri) throws IOException {}

    /**
     * Deletes all objects and unfinished uploads under {@code directoryUri}. A trailing slash is
     * implied: {@code s3://b/1} does not cover {@code s3://b/10}. Not atomic.
     */
    default void deletePrefix(String directoryUri) throws IOException {
        deletePrefix(directoryUri, _ -> true);
    }

    /**
     * Like {@link #deletePrefix(String)}, for the objects whose URIs pass {@code uriFilter}. A
     * local directory is entered only if its URI, with a final slash, passes too.
     */
    void deletePrefix(String directoryUri, Predicate<String> uriFilter) throws IOException;

    /** Discards the unfinished multipart uploads under {@code directoryUri}. */
    default void abortUploads(String directoryUri) throws IOException {
        abortUploads(directoryUri, _ -> true);
    }

    /** Like {@link #abortUploads(String)}, for the objects whose URIs pass {@code uriFilter}. */
    void abortUploads(String directoryUri, Predicate<String> uriFilter) throws IOException;

    @Override
    void close();
}
