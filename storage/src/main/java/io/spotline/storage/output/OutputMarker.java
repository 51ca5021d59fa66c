package io.spotline.storage.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * An empty file among the attempts of a directory output, which identifies the output's volume from
 * the job's submission until its cleanup. A bare mount point accepts writes, but lacks this file.
 */
public final class OutputMarker {
    private static final String NAME = ".marker";
    private static final int STICKY_BIT = 01000;
    private static final int SHARED_WRITE_BITS = 0022;
    private static final int OTHER_WRITE_BIT = 0002;
    private static final int OTHER_BITS = 0007;

    private final String outputUri;
    private final Path attemptsDirectory;

    public OutputMarker(String outputUri, long jobId) {
        this.outputUri = outputUri;
        attemptsDirectory = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, jobId));
    }

    /** The attempts directory gets the permissions of the output directory, if that exists. */
    public void createMarker() throws IOException {
        DirectoryObjectStore.runOperation(
                outputUri,
                outputDirectory -> {
                    createDirectory(attemptsDirectory, outputDirectory);
                    LocalFiles.syncPath(Files.write(attemptsDirectory.resolve(NAME), new byte[0]));
                    LocalFiles.syncPath(attemptsDirectory);
                    return outputDirectory;
                });
    }

    /**
     * Creates the absent attempts directory of a published output with that output's permissions. A
     * restored job writes parts after the cleanup of its earlier execution.
     */
    public void recreateAttemptsDirectory() throws IOException {
        DirectoryObjectStore.runOperation(
                outputUri,
                outputDirectory -> {
                    if (Files.isDirectory(outputDirectory)) {
                        createDirectory(attemptsDirectory, outputDirectory);
                    }
                    return outputDirectory;
                });
    }

    /**
     * Creates the directory of {@code outputName} among the attempts, with their permissions. The
     * leader copies files there, and workers of another user can write theirs afterwards.
     */
    static void createOutputDirectory(String attemptsUri, String outputName) throws IOException {
        DirectoryObjectStore.runOperation(
                attemptsUri,
                directory -> {
                    createDirectory(directory.resolve(outputName), directory);
                    return directory;
                });
    }

    /** Creates {@code directory} and its parents; like {@code template}, if that exists. */
    private static void createDirectory(Path directory, @Nullable Path template)
            throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        Path parent = LocalFiles.getParent(directory);
        createDirectory(parent, null);
        try {
            if (template != null && Files.isDirectory(template)) {
                createAttemptsDirectory(directory, template);
            } else if (mustInheritWriters(parent)) {
                StagingDirectory.createDirectoryLike(parent, directory);
            } else {
                Files.createDirectory(directory);
            }
        } catch (FileAlreadyExistsException e) {
            if (!Files.isDirectory(directory)) {
                throw e;
            }
        }
        LocalFiles.syncPath(parent);
    }

    /**
     * Adds the writers of the parent to the permissions of {@code outputDirectory}. They could
     * replace {@code directory} anyway.
     */
    private static void createAttemptsDirectory(Path directory, Path outputDirectory)
            throws IOException {
        Path parent = LocalFiles.getParent(directory);
        StagingDirectory.createDirectoryLike(outputDirectory, directory);
        if (!mustInheritWriters(parent)) {
            return;
        }
        if ((readMode(parent) & SHARED_WRITE_BITS) != 0
                && !PosixAcls.addWriters(parent, directory)) {
            addWritersWithoutAcl(parent, directory);
        }
        int parentUserId = readUserId(parent);
        int userId = parentUserId == 0 ? readUserId(outputDirectory) : parentUserId;
        if (userId != readUserId(directory)) {
            try {
                Files.setAttribute(directory, "unix:uid", userId, NOFOLLOW_LINKS);
            } catch (FileSystemException _) {
                // An NFS server can map root to a user who may not change owners.
            }
        }
    }

    /** Takes the group and mode of {@code parent}, if its writers need them. */
    static void addWritersWithoutAcl(Path parent, Path directory) throws IOException {
        int parentMode = readMode(parent);
        int mode = readMode(directory);
        Object groupId = Files.getAttribute(parent, "unix:gid");
        // The write bit of another group admits none of the parent's group.
        int sharedMode =
                groupId.equals(Files.getAttribute(directory, "unix:gid"))
                        ? mode
                        : mode & OTHER_BITS;
        if ((parentMode & ~sharedMode & SHARED_WRITE_BITS) == 0) {
            return;
        }
        try {
            Files.setAttribute(directory, "unix:gid", groupId, NOFOLLOW_LINKS);
        } catch (FileSystemException _) {
            // An NFS server can map root to a user who may not assign that group.
            if ((parentMode & OTHER_WRITE_BIT) == 0) {
                return;
            }
        }
        Files.setAttribute(
                directory,
                "unix:mode",
                (parentMode & OTHER_WRITE_BIT) == 0
                        ? parentMode & (mode | ~OTHER_BITS)
                        : parentMode,
                NOFOLLOW_LINKS);
    }

    private static int readMode(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:mode");
    }

    private static int readUserId(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:uid");
    }

    /**
     * Returns whether this process is root, and workers of another user may write to {@code
     * parent}. The writers of a sticky directory, such as /tmp, do not trust each other.
     */
    private static boolean mustInheritWriters(Path parent) throws IOException {
        int mode = readMode(parent);
        return "root".equals(System.getProperty("user.name"))
                && (mode & STICKY_BIT) == 0
                && ((mode & SHARED_WRITE_BITS) != 0 || readUserId(parent) != 0);
    }

    /**
     * Returns the file system type, inode number and creation time of the directory that contains
     * the attempts. Unlike a device number, they are the same on every client of a volume. A later
     * result for the same directory starts with this one.
     *
     * @return "" for an absent directory or a mount point, whose inode number is that of every
     *     volume
     */
    public String readParentIdentity() throws IOException {
        Path parent = LocalFiles.getParent(attemptsDirectory);
        return DirectoryObjectStore.runOperation(
                outputUri, _ -> Files.isDirectory(parent) ? readIdentity(parent.toRealPath()) : "");
    }

    /** With {@code expectedIdentity=""}, returns whether the parent is a mount point. */
    public boolean hasParentIdentity(String expectedIdentity) throws IOException {
        String identity = readParentIdentity();
        return expectedIdentity.isEmpty()
                ? identity.isEmpty() && Files.isDirectory(LocalFiles.getParent(attemptsDirectory))
                : identity.startsWith(expectedIdentity);
    }

    private static String readIdentity(Path directory) throws IOException {
        if (!Files.getAttribute(directory, "unix:dev")
                .equals(Files.getAttribute(LocalFiles.getParent(directory), "unix:dev"))) {
            return "";
        }
        // Where the creation time is unknown, the JDK returns the modification time.
        BasicFileAttributes times = Files.readAttributes(directory, BasicFileAttributes.class);
        return "%s:%s:%s"
                .formatted(
                        Files.getFileStore(directory).type(),
                        Files.getAttribute(directory, "unix:ino"),
                        times.creationTime().equals(times.lastModifiedTime())
                                ? ""
                                : times.creationTime());
    }

    public boolean hasAttemptsDirectory() throws IOException {
        return DirectoryObjectStore.runOperation(
                outputUri, _ -> Files.isDirectory(attemptsDirectory));
    }

    /**
     * Returns whether the marker exists. The output's manifest also identifies the volume, for a
     * job that runs again after the restore of a backup.
     */
    public boolean isVolumeMarked() throws IOException {
        return hasMarker() || hasManifest();
    }

    /** Returns whether the deletion of the output would leave the volume unmarked. */
    public boolean isMarkedOnlyByManifest() throws IOException {
        return !hasMarker() && hasManifest();
    }

    private boolean hasMarker() throws IOException {
        return hasFile(attemptsDirectory.resolve(NAME));
    }

    private boolean hasManifest() throws IOException {
        return hasFile(StorageUris.getPath(OutputLayout.getManifestUri(outputUri)));
    }

    private boolean hasFile(Path file) throws IOException {
        return DirectoryObjectStore.runOperation(
                outputUri, _ -> LocalFiles.findFile(file).isPresent());
    }

    /** Throws {@link StoreUnavailableException} unless {@link #isVolumeMarked}. */
    public void verifyMarker() throws IOException {
        if (!isVolumeMarked()) {
            throw new StoreUnavailableException(
                    outputUri,
                    new IOException(
                            attemptsDirectory.resolve(NAME)
                                    + " is absent; mount the output's volume, or create that file again if it was deleted"));
        }
    }
}
