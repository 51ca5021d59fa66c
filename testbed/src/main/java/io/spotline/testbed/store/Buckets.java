package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the object {@code bucket/key} as the file {@code <directory>/bucket/key}.
 *
 * <p>A key's lock is held from the test of a condition until the write is durable, and readers take
 * it too, so no GET or HEAD reveals a write that a power loss could undo.
 */
final class Buckets implements AutoCloseable {
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{0,62}");
    private static final int MAX_KEY_BYTES = 1_024;
    private static final int MAX_FILE_NAME_BYTES = 255;

    /** Holds the object {@code a/}. The name sorts before its siblings, as that key does. */
    private static final String MARKER_FILE_NAME = " directory-marker";

    private static final int LOCK_COUNT = 1_024;
    private static final int MAX_RENAME_ATTEMPT_COUNT = 100;

    /** The If-Match and If-None-Match headers of a write. */
    record Condition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
        static Condition readHeaders(S3Request request) {
            return new Condition(request.getHeader("If-Match"), request.getHeader("If-None-Match"));
        }

        void checkObject(String key, Optional<ObjectInfo> object) throws S3Error {
            if (ifMatch != null && object.isEmpty()) {
                throw S3Error.createNoSuchKey(key);
            }
            if (object.isPresent()
                    && ((ifMatch != null && !matchesEtag(ifMatch, object.get()))
                            || (ifNoneMatch != null && matchesEtag(ifNoneMatch, object.get())))) {
                throw S3Error.createPreconditionFailed(key);
            }
        }

        static boolean matchesEtag(String header, ObjectInfo object) {
            return header.equals("*") || object.etag().equals('"' + header.replace("\"", "") + '"');
        }
    }

    /** An open object. Only in a mounted directory can its content change while it is open. */
    record OpenObject(ObjectInfo version, Path file, FileChannel channel, boolean isMounted) {
        boolean isModified() throws IOException {
            return isMounted && !LocalFiles.findFile(file).equals(Optional.of(version));
        }

        /**
         * Returns this object under the ETag {@code ifMatch} if it is a restored copy of that
         * version. Every upload sets a precise modification time, which a mounted file can lack.
         */
        OpenObject resolveVersion(@Nullable String ifMatch) {
            return isMounted || ifMatch == null || !LocalFiles.isCopyOf(version.etag(), ifMatch)
                    ? this
                    : new OpenObject(
                            new ObjectInfo(version.uri(), version.length(), ifMatch),
                            file,
                            channel,
                            false);
        }
    }

    private final Path rootDirectory;
    private final Path temporaryDirectory;
    private final Map<String, Path> mountedDirectories;
    private final FileChannel lockFile;
    private final Object[] keyLocks = new Object[LOCK_COUNT];

    Buckets(StoreConfig config) throws IOException {
        rootDirectory = config.directory().toAbsolutePath().normalize();
        temporaryDirectory = rootDirectory.resolve(".temporary");
        mountedDirectories = config.mountedDirectories();
        Arrays.setAll(keyLocks, _ -> new Object());
        for (Map.Entry<String, Path> mount : mountedDirectories.entrySet()) {
            checkBucketName(mount.getKey());
            if (!Files.isDirectory(mount.getValue())) {
                throw new IOException(
                        "cannot serve bucket="
                                + mount.getKey()
                                + ": "
                                + mount.getValue()
                                + " is not a directory");
            }
        }
        LocalFiles.createDirectories(rootDirectory);
        for (String bucket : config.buckets()) {
            createBucket(bucket);
        }
        lockFile = lockDirectory(rootDirectory);
        LocalFiles.deleteTree(temporaryDirectory);
        LocalFiles.createDirectories(temporaryDirectory);
    }

    void createBucket(String bucket) throws IOException {
        checkBucketName(bucket);
        if (!mountedDirectories.containsKey(bucket)) {
            LocalFiles.createDirectories(rootDirectory.resolve(bucket));
        }
    }

    SortedSet<String> listBuckets() throws IOException {
        SortedSet<String> names = new TreeSet<>(mountedDirectories.keySet());
        for (Path child : LocalFiles.listChildren(rootDirectory)) {
            String name = rootDirectory.relativize(child).toString();
            if (BUCKET_NAME.matcher(name).matches() && Files.isDirectory(child)) {
                names.add(name);
            }
        }
        return names;
    }

    Path getBucketDirectory(String bucket) throws S3Error {
        checkBucketName(bucket);
        Path directory = mountedDirectories.getOrDefault(bucket, rootDirectory.resolve(bucket));
        if (!Files.isDirectory(directory)) {
            throw new S3Error(404, "NoSuchBucket", "bucket=" + bucket + " does not exist");
        }
        return directory.toAbsolutePath().normalize();
    }

    /** Returns whether {@code key} maps to a file inside its bucket's directory. */
    static boolean isValidKey(String key) {
        return StorageUris.isContainedPath(getRelativePath(key))
                && getKey(key).equals(key)
                && key.getBytes(UTF_8).length <= MAX_KEY_BYTES
                && Arrays.stream(key.split("/"))
                        .allMatch(name -> name.getBytes(UTF_8).length <= MAX_FILE_NAME_BYTES);
    }

    private static String getRelativePath(String key) {
        return key.endsWith("/") ? key + MARKER_FILE_NAME : key;
    }

    /** Returns the key of the file at {@code relativePath} in a bucket's directory. */
    static String getKey(String relativePath) {
        return relativePath.endsWith("/" + MARKER_FILE_NAME)
                ? relativePath.substring(0, relativePath.length() - MARKER_FILE_NAME.length())
                : relativePath;
    }

    /** Returns the file of a key that may be written, or throws. */
    Path getWritableFile(String bucket, String key) throws S3Error {
        Path directory = getBucketDirectory(bucket);
        if (mountedDirectories.containsKey(bucket)) {
            throw new S3Error(403, "AccessDenied", "bucket=" + bucket + " is read-only");
        }
        if (!isValidKey(key)) {
            throw S3Error.createInvalidArgument(
                    "key="
                            + key
                            + " is too long, or has an empty, \".\" or \"..\" segment, or a reserved name");
        }
        return directory.resolve(getRelativePath(key));
    }

    /** Returns an unused path on the buckets' file system. Leftovers are deleted at the start. */
    Path createTemporaryPath() {
        return temporaryDirectory.resolve(UUID.randomUUID().toString());
    }

    OpenObject openObject(String bucket, String key) throws IOException {
        Path directory = getBucketDirectory(bucket);
        if (!isValidKey(key)) {
            throw S3Error.createNoSuchKey(key);
        }
        Path file = directory.resolve(getRelativePath(key));
        synchronized (getKeyLock(file)) {
            ObjectInfo version =
                    LocalFiles.findFile(file).orElseThrow(() -> S3Error.createNoSuchKey(key));
            return new OpenObject(
                    version, file, FileChannel.open(file), mountedDirectories.containsKey(bucket));
        }
    }

    /** Renames the sealed {@code temporaryFile} to the key's file, and returns the new ETag. */
    String commitObject(String bucket, String key, Path temporaryFile, Condition condition)
            throws IOException {
        Path file = getWritableFile(bucket, key);
        String etag = LocalFiles.findFile(temporaryFile).orElseThrow().etag();
        synchronized (getKeyLock(file)) {
            condition.checkObject(key, LocalFiles.findFile(file));
            for (int attemptCount = 1; ; attemptCount++) {
                try {
                    if (Files.isDirectory(file)) {
                        throw new NotDirectoryException(file.toString());
                    }
                    LocalFiles.createDirectories(LocalFiles.getParent(file));
                    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                    break;
                } catch (NotDirectoryException _) {
                    throw S3Error.createInvalidArgument(
                            "key=" + key + " would make one name both an object and a directory");
                } catch (NoSuchFileException e) {
                    // The deletion of another key has removed the empty directory.
                    if (attemptCount == MAX_RENAME_ATTEMPT_COUNT) {
                        throw e;
                    }
                }
            }
            LocalFiles.syncPath(LocalFiles.getParent(file));
        }
        return etag;
    }

    /** Deletes an object if it exists, and returns its directory for {@link #finishDeletions}. */
    Path unlinkObject(String bucket, String key, Condition condition) throws IOException {
        Path file = getWritableFile(bucket, key);
        synchronized (getKeyLock(file)) {
            Optional<ObjectInfo> object = LocalFiles.findFile(file);
            condition.checkObject(key, object);
            if (object.isPresent()) {
                Files.delete(file);
            }
        }
        return LocalFiles.getParent(file);
    }

    /** Removes those of {@code directories} that are empty, and makes the deletions durable. */
    void finishDeletions(String bucket, Set<Path> directories) throws IOException {
        Path bucketDirectory = getBucketDirectory(bucket);
        for (Path directory : directories) {
            deleteEmptyDirectories(directory, bucketDirectory);
        }
        Set<Path> remainingDirectories =
                directories.stream()
                        .map(LocalFiles::findExistingAncestor)
                        .collect(Collectors.toSet());
        for (Path directory : remainingDirectories) {
            syncNearestAncestor(directory);
        }
    }

    private static void syncNearestAncestor(Path directory) throws IOException {
        try {
            LocalFiles.syncPath(directory);
        } catch (NoSuchFileException _) {
            syncNearestAncestor(LocalFiles.getParent(directory));
        }
    }

    /** Releases the directory for another server. */
    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    /** Synchronized so that no directory is replaced by an object between the test and the call. */
    private synchronized void deleteEmptyDirectories(Path directory, Path bucketDirectory)
            throws IOException {
        try {
            for (Path path = directory;
                    !path.equals(bucketDirectory)
                            && Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS);
                    path = LocalFiles.getParent(path)) {
                Files.delete(path);
            }
        } catch (DirectoryNotEmptyException _) {
            // The remaining ancestors hold other objects.
        }
    }

    private Object getKeyLock(Path file) {
        return keyLocks[Math.floorMod(file.hashCode(), LOCK_COUNT)];
    }

    private static void checkBucketName(String bucket) throws S3Error {
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw new S3Error(
                    400, "InvalidBucketName", "bucket=" + bucket + " must match " + BUCKET_NAME);
        }
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        FileChannel channel =
                FileChannel.open(
                        directory.resolve(".lock"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException _) {
            // The other server runs in this process.
        }
        channel.close();
        throw new IOException("directory=" + directory + " is in use by another store");
    }
}
