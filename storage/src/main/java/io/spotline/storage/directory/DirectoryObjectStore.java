package io.spotline.storage.directory;

import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.RangeInputStream;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves file URIs. An object is written to a temporary file, synced, and renamed or linked. */
public final class DirectoryObjectStore implements ObjectStore {
    private static final int PAGE_ENTRY_COUNT = 10_000;

    public interface FileOperation<T> {
        T apply(Path path) throws IOException;
    }

    @Override
    public Instant readModificationTime(String uri) throws IOException {
        return runOperation(uri, file -> Files.getLastModifiedTime(file).toInstant());
    }

    @Override
    public Optional<ObjectInfo> findObject(String uri) throws IOException {
        return runOperation(uri, LocalFiles::findFile);
    }

    @Override
    public ListPage listPage(String prefix, boolean recursive, @Nullable String token)
            throws IOException {
        String startAfter = Objects.requireNonNullElse(token, "");
        return runOperation(
                prefix,
                _ -> DirectoryListing.listPage(prefix, recursive, startAfter, PAGE_ENTRY_COUNT));
    }

    @Override
    public InputStream openRange(ObjectInfo object, long startOffset, long endOffset)
            throws IOException {
        Objects.checkFromToIndex(startOffset, endOffset, object.length());
        return runOperation(
                object.uri(), path -> new PinnedFileStream(object, path, startOffset, endOffset));
    }

    @Override
    public void putBytes(String uri, byte[] content) throws IOException {
        writeObject(uri, true, temporaryFile -> Files.write(temporaryFile, content));
    }

    @Override
    public Optional<ValidatedUpload> putFile(String uri, Path file) throws IOException {
        try (FileChannel source = FileChannel.open(file)) {
            writeObject(uri, true, temporaryFile -> copyToFile(source, temporaryFile));
        }
        return Optional.empty();
    }

    /** A file system has no conditional rename, so the comparison is a separate step. */
    @Override
    public boolean putFileIfMatch(ObjectInfo object, Path file) throws IOException {
        try (FileChannel source = FileChannel.open(file)) {
            return writeObject(
                    object.uri(),
                    true,
                    temporaryFile -> {
                        copyToFile(source, temporaryFile);
                        checkVersion(object);
                        return temporaryFile;
                    });
        } catch (ObjectChangedException | ObjectNotFoundException _) {
            return false;
        }
    }

    @Override
    public CopyResult putFileIfAbsent(String uri, Path file) throws IOException {
        try (FileChannel source = FileChannel.open(file)) {
            return new CopyResult(
                    writeObject(uri, false, temporaryFile -> copyToFile(source, temporaryFile)));
        }
    }

    @Override
    public ObjectWriter openWriter(String uri, long length) throws IOException {
        return runOperation(uri, file -> new DirectoryObjectWriter(uri, file));
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content) throws IOException {
        return writeObject(uri, false, temporaryFile -> Files.write(temporaryFile, content));
    }

    @Override
    public void deleteObjects(Collection<String> uris) throws IOException {
        Set<Path> changedDirectories = new HashSet<>();
        for (String uri : uris) {
            runOperation(
                    uri, path -> !Files.isDirectory(path) && unlinkPath(path, changedDirectories));
        }
        syncDirectories(changedDirectories);
    }

    /** Returns whether {@code path} existed, and then replaces it by its parent in the set. */
    private static boolean unlinkPath(Path path, Set<Path> changedDirectories) throws IOException {
        boolean isDeleted = Files.deleteIfExists(path);
        if (isDeleted) {
            changedDirectories.remove(path);
            changedDirectories.add(LocalFiles.getParent(path));
        }
        return isDeleted;
    }

    private static void syncDirectories(Set<Path> directories) throws IOException {
        for (Path directory : directories) {
            runOperation(
                    StorageUris.formatFileUri(directory),
                    _ -> {
                        try {
                            LocalFiles.syncPath(directory);
                            return true;
                        } catch (NoSuchFileException _) {
                            // Another client has deleted the directory, and syncs its parent.
                            return false;
                        }
                    });
        }
    }

    /** A file system has no conditional unlink, so the comparison is a separate step. */
    @Override
    public void deleteVersion(ObjectInfo object) throws IOException {
        if (LocalInputs.findEquivalentEtag(object).isPresent()) {
            deleteObject(object.uri());
        }
    }

    @Override
    public void deletePrefix(String directoryUri, Predicate<String> uriFilter) throws IOException {
        Set<Path> changedDirectories = new HashSet<>();
        runOperation(
                directoryUri,
                directory -> {
                    if (Files.isDirectory(directory)) {
                        deletePath(
                                directory,
                                directoryUri.replaceFirst("/+$", ""),
                                uriFilter,
                                changedDirectories);
                    }
                    return directory;
                });
        syncDirectories(changedDirectories);
    }

    /**
     * Returns whether {@code path} is gone. A directory's temporary files are deleted with its
     * objects.
     */
    private static boolean deletePath(
            Path path, String uri, Predicate<String> uriFilter, Set<Path> changedDirectories)
            throws IOException {
        boolean isDirectory = Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS);
        if (!isDirectory
                && (uriFilter.test(uri)
                        || StorageUris.getFileName(uri)
                                .startsWith(DirectoryListing.TEMPORARY_PREFIX))) {
            unlinkPath(path, changedDirectories);
            return true;
        }
        if (!uriFilter.test(uri + "/")) {
            return false;
        }
        for (int passCount = 1; ; passCount++) {
            boolean isEmpty = true;
            for (Path child : LocalFiles.listChildren(path)) {
                isEmpty &=
                        deletePath(
                                child,
                                uri + "/" + child.getFileName(),
                                uriFilter,
                                changedDirectories);
            }
            if (!isEmpty || !isDirectory) {
                return false;
            }
            try {
                unlinkPath(path, changedDirectories);
                return true;
            } catch (DirectoryNotEmptyException e) {
                if (passCount == LocalFiles.MAX_DELETE_PASS_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** There are no multipart uploads; {@link #deletePrefix} removes temporary files. */
    @Override
    public void abortUploads(String directoryUri, Predicate<String> uriFilter) {}

    @Override
    public void close() {}

    /** Returns the file's current ETag, which can differ from that of {@code object}. */
    static String checkVersion(ObjectInfo object) throws IOException {
        Optional<String> etag = LocalInputs.findEquivalentEtag(object);
        if (etag.isEmpty()) {
            throw LocalInputs.describeChange(object);
        }
        return etag.get();
    }

    @Override
    public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
        return CrossStoreCopier.copyObject(this, source, uri);
    }

    /** Like {@link #putIfAbsent}, with the bytes of {@code input}. */
    static boolean createObject(String uri, InputStream input) throws IOException {
        return writeObject(
                uri,
                false,
                temporaryFile -> {
                    Files.copy(input, temporaryFile);
                    return temporaryFile;
                });
    }

    /** Returns whether the object holds the bytes that {@code writer} wrote. */
    private static boolean writeObject(String uri, boolean replace, FileOperation<Path> writer)
            throws IOException {
        return runOperation(
                uri,
                path -> {
                    Path directory = LocalFiles.getParent(path);
                    LocalFiles.createDirectories(directory);
                    Path temporaryFile =
                            directory.resolve(
                                    DirectoryListing.TEMPORARY_PREFIX + UUID.randomUUID());
                    boolean isStored = true;
                    try {
                        LocalFiles.sealFile(writer.apply(temporaryFile));
                        if (replace) {
                            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
                        } else {
                            Files.createLink(path, temporaryFile);
                        }
                    } catch (FileAlreadyExistsException _) {
                        isStored = Files.mismatch(path, temporaryFile) < 0;
                    } finally {
                        Files.deleteIfExists(temporaryFile);
                    }
                    // Also after a conflict: the winner may not have synced the directory yet.
                    LocalFiles.syncPath(directory);
                    return isStored;
                });
    }

    private static Path copyToFile(FileChannel source, Path file) throws IOException {
        try (FileChannel target =
                FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            LocalFiles.copyChannel(source, target);
        }
        return file;
    }

    /** Applies {@code operation} to the path of {@code uri}, and classifies its I/O errors. */
    public static <T> T runOperation(String uri, FileOperation<T> operation) throws IOException {
        try {
            return operation.apply(StorageUris.getPath(uri));
        } catch (StorageException e) {
            throw e;
        } catch (ClosedByInterruptException _) {
            throw new InterruptedIOException("interrupted while accessing " + uri);
        } catch (AccessDeniedException e) {
            throw new StoreAccessDeniedException(uri, e);
        } catch (IOException e) {
            // A full disk or a failing file server can recover.
            throw new StoreUnavailableException(uri, e);
        }
    }

    /** Compares the file's version after every read, because a file can be modified in place. */
    private static final class PinnedFileStream extends RangeInputStream {
        private final FileChannel channel;
        private String currentEtag;

        PinnedFileStream(ObjectInfo object, Path file, long startOffset, long endOffset)
                throws IOException {
            super(object, startOffset, endOffset);
            currentEtag = checkVersion(object);
            try {
                channel = FileChannel.open(file);
            } catch (NoSuchFileException e) {
                throw new ObjectChangedException(object.uri(), e);
            }
        }

        @Override
        protected int readAt(long objectOffset, byte[] buffer, int offset, int length)
                throws IOException {
            return runOperation(
                    object.uri(),
                    _ -> {
                        int byteCount;
                        String previousEtag;
                        // Bytes read between two ETags can be from an edit that was reverted.
                        do {
                            previousEtag = currentEtag;
                            byteCount =
                                    channel.read(
                                            ByteBuffer.wrap(buffer, offset, length), objectOffset);
                            currentEtag = checkVersion(object);
                        } while (!currentEtag.equals(previousEtag));
                        if (byteCount < 0) {
                            throw new ObjectChangedException(object.uri(), null);
                        }
                        return byteCount;
                    });
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
