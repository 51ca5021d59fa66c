package io.spotline.storage.object;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** File system operations with the durability and versioning of an object store. */
public final class LocalFiles {
    // Linux follows at most so many symbolic links in one path.
    private static final int MAX_LINK_COUNT = 40;

    public static final int MAX_DELETE_PASS_COUNT = 5;
    private static final Pattern ETAG =
            Pattern.compile("\"[0-9a-f]+\\.(?<size>[0-9a-f]+)\\.(?<time>[0-9a-f]{1,16})\"");

    private LocalFiles() {}

    /**
     * Returns the version of a regular file. Its ETag consists of the inode number, the size and
     * the modification time, so it is the same for every client of a shared file system.
     */
    public static Optional<ObjectInfo> findFile(Path file) throws IOException {
        return findFile(file, /* includesChangeTime= */ false);
    }

    /** With {@code includesChangeTime}, the ETag ends in {@code /LINK_COUNT/CHANGE_TIME}. */
    public static Optional<ObjectInfo> findFile(Path file, boolean includesChangeTime)
            throws IOException {
        Map<String, Object> attributes;
        try {
            attributes =
                    Files.readAttributes(
                            file, "unix:isRegularFile,ino,size,lastModifiedTime,nlink,ctime");
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (FileSystemException e) {
            // ENOTDIR has no exception class of its own here.
            Path parent = file.getParent();
            if (e instanceof AccessDeniedException || parent == null || !isBelowFile(parent)) {
                throw e;
            }
            return Optional.empty();
        }
        if (!Boolean.TRUE.equals(attributes.get("isRegularFile"))) {
            return Optional.empty();
        }
        long length = (Long) Objects.requireNonNull(attributes.get("size"));
        long inode = (Long) Objects.requireNonNull(attributes.get("ino"));
        var time = (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime"));
        String etag =
                '"'
                        + Long.toHexString(inode)
                        + "."
                        + Long.toHexString(length)
                        + "."
                        + Long.toHexString(time.to(TimeUnit.NANOSECONDS))
                        + '"';
        if (includesChangeTime) {
            var changeTime = (FileTime) Objects.requireNonNull(attributes.get("ctime"));
            etag +=
                    "/"
                            + attributes.get("nlink")
                            + "/"
                            + Long.toHexString(changeTime.to(TimeUnit.NANOSECONDS));
        }
        return Optional.of(new ObjectInfo(StorageUris.formatFileUri(file), length, etag));
    }

    /**
     * Returns whether two ETags of {@link #findFile(Path)} have the same size and modification
     * time. The copy's time may have been truncated to seconds, as by tar.
     */
    public static boolean isCopyOf(String copyEtag, String originalEtag) {
        Matcher copy = ETAG.matcher(copyEtag);
        Matcher original = ETAG.matcher(originalEtag);
        if (!copy.matches()
                || !original.matches()
                || !copy.group("size").equals(original.group("size"))) {
            return false;
        }
        long copyNanos = HexFormat.fromHexDigitsToLong(copy.group("time"));
        long originalNanos = HexFormat.fromHexDigitsToLong(original.group("time"));
        return copyNanos == originalNanos
                || copyNanos == originalNanos - originalNanos % TimeUnit.SECONDS.toNanos(1);
    }

    /**
     * Makes a newly written file durable. The kernel's timestamps advance only every few
     * milliseconds and inodes are reused, so a precise time is set to keep ETags unique.
     */
    public static void sealFile(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        syncPath(file);
    }

    /** Calls fsync on a file or directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /**
     * Durably replaces {@code file} by one with mode 600. A failure or a power loss leaves the old
     * or the new content.
     */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile =
                Files.createTempFile(
                        getParent(file.toAbsolutePath()), file.getFileName() + ".", null);
        try {
            publishPath(Files.write(temporaryFile, content), file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Durably renames a file, or a directory whose files are durable, to {@code target}. */
    public static void publishPath(Path source, Path target) throws IOException {
        syncPath(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(target.toAbsolutePath()));
    }

    /** Appends all of {@code source} to {@code target} inside the kernel. */
    public static void copyChannel(FileChannel source, FileChannel target) throws IOException {
        long length = source.size();
        for (long offset = 0; offset < length; ) {
            long byteCount = source.transferTo(offset, length - offset, target);
            if (byteCount == 0) {
                throw new IOException("the source file was truncated at offset=" + offset);
            }
            offset += byteCount;
        }
    }

    /** Durably creates {@code directory} and its missing ancestors. */
    public static void createDirectories(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        createDirectories(getParent(directory));
        try {
            Files.createDirectory(directory);
        } catch (FileAlreadyExistsException _) {
            // A directory that another thread deletes meanwhile is a NoSuchFileException.
            if (!Files.isDirectory(directory)
                    && !Files.readAttributes(
                                    directory, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                            .isDirectory()) {
                throw new NotDirectoryException(directory + " is not a directory");
            }
        }
        syncPath(getParent(directory));
    }

    /**
     * Deletes {@code path} recursively if it exists, including the user's read-only directories.
     * Symbolic links are not followed.
     */
    public static void deleteTree(Path path) throws IOException {
        for (int passCount = 1; ; passCount++) {
            if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                // Without effect on the directory of another user, or one that has vanished.
                File directory = path.toFile();
                directory.setReadable(true);
                directory.setWritable(true);
                directory.setExecutable(true);
                for (Path child : listChildren(path)) {
                    deleteTree(child);
                }
            }
            try {
                Files.deleteIfExists(path);
                return;
            } catch (DirectoryNotEmptyException e) {
                if (passCount == MAX_DELETE_PASS_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** Returns the entries of {@code directory} in no order; none if it is not a directory. */
    public static List<Path> listChildren(Path directory) throws IOException {
        if (isSpecialFile(directory)) {
            return List.of();
        }
        List<Path> children = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
            stream.forEach(children::add);
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return children;
    }

    /**
     * Returns whether opening {@code path} could block, as for a FIFO, or would fail with ELOOP.
     */
    private static boolean isSpecialFile(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isOther();
        } catch (FileSystemException e) {
            return !(e instanceof NoSuchFileException) && isLinkCycle(path);
        }
    }

    /** Like {@link #findFile(Path)}, but treats a link cycle as a dangling link. */
    public static Optional<ObjectInfo> findListedFile(Path file) throws IOException {
        try {
            return findFile(file);
        } catch (FileSystemException e) {
            if (!isLinkCycle(file)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static boolean isLinkCycle(Path path) throws IOException {
        Path target = path;
        for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return Files.isSymbolicLink(target);
    }

    /** Returns the parent of an absolute path; the root is its own parent. */
    public static Path getParent(Path path) {
        return Objects.requireNonNullElse(path.getParent(), path);
    }

    /** Returns whether {@code path} is anything other than absent or an empty directory. */
    public static boolean hasContent(Path path) throws IOException {
        return Files.isDirectory(path)
                ? !listChildren(path).isEmpty()
                : Files.exists(path, LinkOption.NOFOLLOW_LINKS);
    }

    /** Returns {@code path} or its nearest ancestor that exists. */
    public static Path findExistingAncestor(Path path) {
        return Files.exists(path) ? path : findExistingAncestor(getParent(path));
    }

    private static boolean isBelowFile(Path path) {
        return !Files.isDirectory(findExistingAncestor(path));
    }

    public static boolean isAbsentOrEmpty(Path directory) throws IOException {
        return !Files.exists(directory)
                || (Files.isDirectory(directory) && listChildren(directory).isEmpty());
    }

    public static void checkRegularFile(ObjectInfo object) throws StorageException {
        if (!object.isRegularFile()) {
            throw new StorageException(
                    object.uri(),
                    object.uri()
                            + " is a dangling link, has a name that is not UTF-8, or is not a regular file",
                    null);
        }
    }
}
