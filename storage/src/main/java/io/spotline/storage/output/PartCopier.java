package io.spotline.storage.output;

import io.spotline.storage.manifest.FileListReader;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.FileTransfers;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Copies parts, with the files that they list, to another attempts directory. Thread-safe. */
public final class PartCopier {
    /** A file up to this size is read and written, which takes two requests instead of four. */
    public static final int MAX_SMALL_FILE_BYTES = 256 << 10;

    /** A copy with one request shows no progress, so it must end within the stall timeout. */
    private static final int MAX_SINGLE_COPY_BYTES = 16 << 20;

    /** A larger file is copied as several ranges at a time, and counts as this large. */
    private static final int MAX_PERMIT_BYTES_PER_FILE = 64 << 20;

    /** More copies at a time would exceed their stall timeouts on a throttled store. */
    private final Semaphore bytePermits = new Semaphore(16 * MAX_PERMIT_BYTES_PER_FILE, true);

    @FunctionalInterface
    private interface Copy<T> {
        T runCopy() throws IOException;
    }

    /** {@code files} are relative to {@code sourceUri}, and are copied in their order. */
    private record FileGroup(String sourceUri, List<Entry> files) {}

    /** Learns of the outcome for each file, on any thread. */
    public interface Listener {
        /** {@code version} has the file's digest, and the store has confirmed its checksum. */
        default void acceptVerifiedCopy(ObjectInfo version) {}

        /** Is called if a source is absent or was found damaged. Returns to continue. */
        default void acceptDamage(IOException cause) throws IOException {}

        /**
         * Is called if the store refuses to read a source, or has an internal error. Returns to
         * continue.
         */
        default void acceptRefusal(StorageException cause) throws IOException {
            throw cause;
        }
    }

    private final ObjectStore store;
    private final FileTransfers transfers;
    private final FileListReader lists;

    PartCopier(ObjectStore store, FileTransfers transfers, FileListReader lists) {
        this.store = store;
        this.transfers = transfers;
        this.lists = lists;
    }

    /**
     * Replaces no object.
     *
     * @param sourceUrisByPart the directory to which the objects of each part are relative
     * @param isSkipped tests the URI of each copy just before it starts
     */
    public void copyParts(
            Map<Entry, String> sourceUrisByPart,
            String destinationUri,
            Predicate<String> isSkipped,
            Listener listener)
            throws IOException {
        Queue<FileGroup> groups = new ConcurrentLinkedQueue<>();
        ParallelTransfers.requestAll(
                List.copyOf(sourceUrisByPart.entrySet()),
                source -> {
                    try {
                        OutputTransfers.groupWithIndexes(
                                        lists.listPartFiles(source.getKey(), source.getValue()))
                                .forEach(
                                        files ->
                                                groups.add(
                                                        new FileGroup(source.getValue(), files)));
                    } catch (ObjectNotFoundException | ObjectChangedException e) {
                        listener.acceptDamage(e);
                    } catch (StorageException e) {
                        handleFailure(
                                StorageUris.joinUri(source.getValue(), source.getKey().object()),
                                e,
                                listener);
                    }
                });
        ParallelTransfers.requestAll(
                List.copyOf(groups),
                group -> {
                    for (Entry file : group.files) {
                        String uri = StorageUris.joinUri(destinationUri, file.object());
                        try {
                            if (!isSkipped.test(uri)) {
                                copyFile(file, group.sourceUri, uri)
                                        .ifPresent(listener::acceptVerifiedCopy);
                            }
                        } catch (ObjectNotFoundException | ObjectChangedException e) {
                            listener.acceptDamage(e);
                        } catch (StorageException e) {
                            handleFailure(
                                    StorageUris.joinUri(group.sourceUri, file.object()),
                                    e,
                                    listener);
                        }
                    }
                });
    }

    /** The failure of a copy does not tell whether its source or its destination is at fault. */
    private void handleFailure(String sourceUri, StorageException failure, Listener listener)
            throws IOException {
        if (isOutage(failure)) {
            throw failure;
        }
        try {
            ObjectInfo source = store.headObject(sourceUri);
            try (InputStream input = store.openRange(source, 0, Math.min(1, source.length()))) {
                var _ = input.read();
            }
        } catch (StorageException e) {
            if (isOutage(e)) {
                throw e;
            }
            listener.acceptRefusal(e);
            return;
        }
        throw failure;
    }

    private static boolean isOutage(StorageException failure) {
        return failure instanceof StoreUnavailableException e && !e.isInternalError();
    }

    /** Returns the new version, if it is verified. */
    private Optional<ObjectInfo> copyFile(Entry file, String baseUri, String uri)
            throws IOException {
        String sourceUri = StorageUris.joinUri(baseUri, file.object());
        byte[] content;
        if (FileLists.isFileList(file)) {
            content = lists.readContent(file, baseUri);
        } else if (file.length() > MAX_SMALL_FILE_BYTES) {
            return copyLargeObject(store.headObject(sourceUri), uri)
                    .findVerifiedVersion(file.getDigest());
        } else {
            content = store.readBytes(sourceUri, file.length());
            if (!ContentDigests.computeDigest(
                            new ByteArrayInputStream(content), file.getDigest(), (_, _) -> {})
                    .equals(file.getDigest())) {
                throw new ObjectChangedException(sourceUri, null);
            }
        }
        return Optional.ofNullable(store.createObject(uri, content).validatedCopy())
                .map(ValidatedUpload::version);
    }

    /**
     * Copies an object whose readers verify it, and whose name identifies its content. Its length
     * differs from {@code estimatedBytes} if it has been rebuilt with another codec.
     */
    public void copyObject(String sourceUri, String uri, long estimatedBytes) throws IOException {
        if (estimatedBytes <= MAX_SINGLE_COPY_BYTES && store.copiesOnServer(sourceUri, uri)) {
            if (!runWithPermits(estimatedBytes, () -> store.copyIfSourceExists(sourceUri, uri))) {
                throw new ObjectNotFoundException(sourceUri, null);
            }
            return;
        }
        ObjectInfo source = store.headObject(sourceUri);
        if (source.length() > MAX_SMALL_FILE_BYTES) {
            var _ = copyLargeObject(source, uri);
        } else {
            var _ = store.createObject(uri, store.readBytes(sourceUri, source.length()));
        }
    }

    private CopyResult copyLargeObject(ObjectInfo source, String uri) throws IOException {
        return runWithPermits(source.length(), () -> transfers.copyObject(source, uri));
    }

    private <T> T runWithPermits(long length, Copy<T> copy) throws IOException {
        int permitCount = (int) Math.min(length, MAX_PERMIT_BYTES_PER_FILE);
        try {
            bytePermits.acquire(permitCount);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before a copy of length=" + length);
        }
        try {
            return copy.runCopy();
        } finally {
            bytePermits.release(permitCount);
        }
    }
}
