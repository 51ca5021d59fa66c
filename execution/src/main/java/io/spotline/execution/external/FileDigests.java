package io.spotline.execution.external;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Digests local files and directories, and reads each version of them once. */
final class FileDigests {
    /** A task can read a small part of a large file, which then counts by its inode and times. */
    private static final long MAX_SHARED_FILE_BYTES = 64L << 20;

    private static final long MAX_LOCAL_FILE_BYTES = 16L << 30;
    private static final Pattern SHARED_FILE_SYSTEM =
            Pattern.compile("nfs4?|cifs|smb3|lustre|gpfs|ceph|beegfs|wekafs|9p|virtiofs|fuse.*");
    private static final long UNREADABLE_DIGEST = 1;

    private static final class CacheEntry {
        @Nullable FileStatus status;
        long digest;
    }

    private final Map<Path, CacheEntry> entriesByPath = new ConcurrentHashMap<>();

    /** Returns whether {@code path} shows a device, or the state of a process or of the kernel. */
    static boolean isVirtual(Path path) {
        return Stream.of("/dev", "/proc", "/sys").anyMatch(path::startsWith)
                && !path.startsWith("/dev/shm");
    }

    static long digestEntry(Path path) throws IOException {
        FileStatus status = FileStatus.readStatus(path, NOFOLLOW_LINKS);
        return createHash()
                .putInt(status.mode())
                .putInt(status.userId())
                .putInt(status.groupId())
                .putString(status.isSymbolicLink() ? Files.readSymbolicLink(path).toString() : "")
                .getAsLong();
    }

    /** Returns 0 if overwriting {@code path} succeeds, and gives what a new file would be. */
    static long digestWriteTarget(Path path) throws IOException {
        FileStatus status = FileStatus.readStatus(path, NOFOLLOW_LINKS);
        if (!status.exists()) {
            return Files.isWritable(path.resolveSibling(".")) ? 0 : 1;
        }
        long linkCount = countLinks(path);
        return linkCount == 1
                        && Files.isWritable(path)
                        && InheritedEnvironment.isLikeNewFile(status)
                ? 0
                : createHash()
                        .putLong(digestEntry(path))
                        .putLong(digestPermissions(path))
                        .putLong(linkCount)
                        .getAsLong();
    }

    static long countLinks(Path path) throws IOException {
        return FileStatus.readStatus(path, NOFOLLOW_LINKS).exists()
                ? (int) Files.getAttribute(path, "unix:nlink", NOFOLLOW_LINKS)
                : 0;
    }

    static long digestPermissions(Path path) {
        return (Files.isReadable(path) ? 4 : 0)
                | (Files.isWritable(path) ? 2 : 0)
                | (Files.isExecutable(path) ? 1 : 0);
    }

    static long digestModificationTime(FileStatus status) {
        return createHash().putString(status.modificationTime().toString()).getAsLong();
    }

    static long digestInode(FileStatus status) {
        return createHash()
                .putLong(status.inode())
                .putLong(status.size())
                .putString(status.modificationTime() + " " + status.changeTime())
                .getAsLong();
    }

    /** Covers the namespace {@code user}. */
    static long digestExtendedAttributes(Path path) throws IOException {
        UserDefinedFileAttributeView view =
                Files.getFileAttributeView(path, UserDefinedFileAttributeView.class);
        HashStream64 hash = createHash();
        // Opening a FIFO would block.
        if (Files.isRegularFile(path) || Files.isDirectory(path)) {
            try {
                for (String name : view.list().stream().sorted().toList()) {
                    ByteBuffer value = ByteBuffer.allocate(view.size(name));
                    view.read(name, value);
                    hash.putString(name).putByteArray(value.array());
                }
            } catch (FileSystemException _) {
                return UNREADABLE_DIGEST;
            }
        }
        return hash.getAsLong();
    }

    /** Returns 0 for an absent file, and throws for one that is not a regular file. */
    long digestContent(Path path) throws IOException {
        FileStatus status = FileStatus.readSettledStatus(path);
        if (!status.exists()) {
            return 0;
        }
        if (!status.isRegularFile() || isVirtual(path)) {
            throw new IOException(path + " is not a regular file");
        }
        return digestVersion(path, status);
    }

    /** Returns 0 unless {@code path} is a directory. */
    long digestListing(Path path) throws IOException {
        FileStatus status = FileStatus.readStatus(path);
        if (!status.isDirectory()) {
            return 0;
        }
        return status.isSettled() ? digestVersion(path, status) : hashListing(path);
    }

    /** Concurrent callers share one read. */
    private long digestVersion(Path path, FileStatus status) throws IOException {
        CacheEntry entry = entriesByPath.computeIfAbsent(path, _ -> new CacheEntry());
        synchronized (entry) {
            if (!status.equals(entry.status)) {
                entry.digest = status.isDirectory() ? hashListing(path) : hashContent(path, status);
                entry.status = status;
            }
            return entry.digest;
        }
    }

    /** Returns the sorted entries; none if {@code directory} is absent or a file. */
    static List<String> listNames(Path directory) throws IOException {
        String[] names = directory.toFile().list();
        if (names == null && Files.isDirectory(directory)) {
            throw new IOException(directory + " cannot be listed");
        }
        return Stream.ofNullable(names).flatMap(Arrays::stream).sorted().toList();
    }

    private static long hashListing(Path directory) throws IOException {
        HashStream64 hash = createHash();
        for (String name : listNames(directory)) {
            if (name.contains("\uFFFD")) {
                throw new IOException(directory + " has an entry whose name is not UTF-8");
            }
            if (!name.equals(PythonBytecode.DIRECTORY_NAME)) {
                hash.putString(name)
                        .putInt(
                                FileStatus.readStatus(directory.resolve(name), NOFOLLOW_LINKS)
                                        .getType());
            }
        }
        return hash.getAsLong();
    }

    private static long hashContent(Path file, FileStatus status) throws IOException {
        if (!Files.isReadable(file)) {
            return UNREADABLE_DIGEST;
        }
        // An interrupt would close a channel.
        try (FileInputStream input = new FileInputStream(file.toFile())) {
            if (status.size() <= MAX_SHARED_FILE_BYTES
                    || (status.size() <= MAX_LOCAL_FILE_BYTES
                            && !SHARED_FILE_SYSTEM
                                    .matcher(Files.getFileStore(file).type())
                                    .matches())) {
                return hashStream(input);
            }
            // A write through a shared mapping sets the change time only if the page was clean.
            input.getFD().sync();
            return digestInode(status);
        }
    }

    private static long hashStream(InputStream input) throws IOException {
        HashStream64 hash = createHash();
        byte[] buffer = new byte[1 << 16];
        for (int length; (length = input.read(buffer)) >= 0; ) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("interrupted while hashing a dependency");
            }
            hash.putBytes(buffer, 0, length);
        }
        return hash.getAsLong();
    }

    private static HashStream64 createHash() {
        return Hashing.xxh3_64().hashStream();
    }
}
