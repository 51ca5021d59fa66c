package io.spotline.storage.output;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.WriteGuard;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A private directory that is filled and then renamed to an output directory.
 *
 * <p>No directory is created after the constructor. If another process moves this one away, every
 * later step fails, and an incomplete directory cannot be published.
 */
final class StagingDirectory implements AutoCloseable {
    private static final String NAME_PREFIX = ".staging-";
    private static final int MODE_BITS = 07777;
    private static final int OWNER_BITS = 0700;
    private static final int GROUP_BITS = 02070;
    private static final int OTHER_BITS = 0007;

    private final Path root;
    private final OutputManifest manifest;
    private final Set<Path> directories = new LinkedHashSet<>();
    // The output's group, if the directory in which the files were written has another.
    private final @Nullable Object replacementGroupId;
    private boolean isKept;

    /** Takes the permissions of {@code outputDirectory}, if that exists. */
    StagingDirectory(Path parentDirectory, OutputManifest manifest, Path outputDirectory)
            throws IOException {
        this.manifest = manifest;
        root = parentDirectory.resolve(NAME_PREFIX + UUID.randomUUID());
        createDirectoryLike(outputDirectory, root);
        Object groupId = Files.getAttribute(root, "unix:gid");
        replacementGroupId =
                Files.isDirectory(outputDirectory)
                                && !groupId.equals(Files.getAttribute(parentDirectory, "unix:gid"))
                        ? groupId
                        : null;
        directories.add(root);
        Set<String> relativePaths = new LinkedHashSet<>(manifest.outputs());
        manifest.files().forEach(file -> relativePaths.add(FileLists.getDirectory(file.path())));
        for (String relativePath : relativePaths) {
            Path directory = root;
            for (Path segment : Path.of(relativePath)) {
                directory = directory.resolve(segment);
                if (directories.add(directory)) {
                    Files.createDirectory(directory);
                }
            }
        }
    }

    /**
     * Creates {@code target} with the permissions of the directory {@code source}, if that exists,
     * and full access for its owner. If this user cannot assign that group, its own group gets no
     * more access than all users have.
     */
    static void createDirectoryLike(Path source, Path target) throws IOException {
        LocalFiles.createDirectories(LocalFiles.getParent(target));
        if (!Files.isDirectory(source)) {
            Files.createDirectory(target);
            return;
        }
        // This copies the ACLs. Without them, the mode would grant the ACL mask to the group.
        Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
        PosixAcls.removeAclsAbsentFrom(source, target);
        int mode = ((int) Files.getAttribute(source, "unix:mode") & MODE_BITS) | OWNER_BITS;
        Object groupId = Files.getAttribute(source, "unix:gid");
        try {
            if (!groupId.equals(Files.getAttribute(target, "unix:gid"))) {
                Files.setAttribute(target, "unix:gid", groupId);
            }
        } catch (FileSystemException _) {
            mode &= ~GROUP_BITS | ((mode & OTHER_BITS) << 3);
            PosixAcls.limitDefaultGroup(target);
        }
        if (((int) Files.getAttribute(target, "unix:mode") & MODE_BITS) != mode) {
            Files.setAttribute(target, "unix:mode", mode);
        }
    }

    Path resolveFile(OutputManifest.Entry file) {
        return root.resolve(file.path());
    }

    /** Adds {@code file} as a hard link to {@code source}. */
    void linkFile(OutputManifest.Entry file, Path source) throws IOException {
        Path link = Files.createLink(resolveFile(file), source);
        if (replacementGroupId != null) {
            try {
                Files.setAttribute(link, "unix:gid", replacementGroupId, LinkOption.NOFOLLOW_LINKS);
            } catch (FileSystemException _) {
                // Only a leader that may assign groups gives the attempts directory another one.
            }
        }
    }

    /** Follows symbolic links as far as {@code directory} exists. */
    static Path resolveTarget(Path directory) throws IOException {
        Path ancestor = LocalFiles.findExistingAncestor(directory);
        return ancestor.toRealPath().resolve(ancestor.relativize(directory));
    }

    /** Adds the manifest and renames. Fails unless {@code directory} is absent or empty. */
    void publishTo(Path directory) throws IOException {
        sealDirectory();
        renameDirectory(root, directory, new WriteGuard() {});
    }

    /** Adds the manifest, and returns the name under which this directory outlives the object. */
    String keepDirectory() throws IOException {
        sealDirectory();
        LocalFiles.syncPath(LocalFiles.getParent(root));
        isKept = true;
        return String.valueOf(root.getFileName());
    }

    private void sealDirectory() throws IOException {
        Path manifestFile = root.resolve(OutputLayout.MANIFEST_NAME);
        LocalFiles.sealFile(
                Files.write(manifestFile, manifest.convertToPlainLayout().encodeJson()));
        for (Path stagedDirectory : directories) {
            LocalFiles.syncPath(stagedDirectory);
        }
    }

    /** Fails unless {@code directory} is absent or empty. */
    static void renameDirectory(Path stagedDirectory, Path directory, WriteGuard guard)
            throws IOException {
        Path target = resolveTarget(directory);
        if (guard.wasRefused()) {
            for (Path path :
                    List.of(
                            LocalFiles.getParent(target),
                            LocalFiles.getParent(stagedDirectory),
                            stagedDirectory)) {
                path.getFileSystem().provider().checkAccess(path, AccessMode.WRITE);
            }
        }
        guard.beginAttempt();
        boolean wasStaged = Files.exists(stagedDirectory);
        try {
            Files.move(stagedDirectory, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            // NFS reports an error for the retransmission of a rename that it has applied.
            if (!wasStaged || Files.exists(stagedDirectory)) {
                guard.recordRefusal();
            }
            throw e;
        }
        LocalFiles.syncPath(LocalFiles.getParent(target));
    }

    /**
     * Throws {@link ObjectNotFoundException} or {@link ObjectChangedException} unless the directory
     * {@code stagingName} holds {@code manifest} and its files. The caller has verified the
     * attempts, so a link to one is not read.
     */
    static void verifyDirectory(
            ObjectStore store, String attemptsUri, String stagingName, OutputManifest manifest)
            throws IOException {
        String stagingUri = StorageUris.joinUri(attemptsUri, stagingName);
        String manifestUri = OutputLayout.getManifestUri(stagingUri);
        if (!Arrays.equals(
                store.readBytes(manifestUri), manifest.convertToPlainLayout().encodeJson())) {
            throw new ObjectChangedException(manifestUri, null);
        }
        Path attemptsDirectory = StorageUris.getPath(attemptsUri);
        ParallelTransfers.transferAll(
                manifest.files(),
                file -> {
                    ObjectInfo object =
                            store.headObject(StorageUris.joinUri(stagingUri, file.path()));
                    boolean isLink =
                            DirectoryObjectStore.runOperation(
                                    object.uri(),
                                    path ->
                                            Files.isSameFile(
                                                    path,
                                                    attemptsDirectory.resolve(file.object())));
                    if (!isLink && !new OutputReader(store).hasContent(object, file)) {
                        throw new ObjectChangedException(object.uri(), null);
                    }
                });
    }

    /**
     * Deletes a job's attempts, and the staging directories among them, without creating anything
     * outside {@code attemptsDirectory}. The attempts go first, so that no staging directory can be
     * filled afterwards. A staging directory is renamed before its deletion, so that its owner
     * cannot publish it partly deleted.
     */
    static void deleteAttemptsDirectory(Path attemptsDirectory) throws IOException {
        for (Path child : LocalFiles.listChildren(attemptsDirectory)) {
            if (!isStagingDirectory(child)) {
                LocalFiles.deleteTree(child);
            }
        }
        for (Path child : LocalFiles.listChildren(attemptsDirectory)) {
            renameAndDelete(child);
        }
        try {
            Files.deleteIfExists(attemptsDirectory);
        } catch (DirectoryNotEmptyException _) {
            // A stale worker or leader has written to it since; the next cleanup pass removes that.
        }
    }

    static void renameAndDelete(Path directory) throws IOException {
        Path deleted = directory.resolveSibling(".deleted-" + UUID.randomUUID());
        try {
            LocalFiles.deleteTree(Files.move(directory, deleted, StandardCopyOption.ATOMIC_MOVE));
        } catch (NoSuchFileException _) {
            // Another process or thread has published or deleted it.
        }
    }

    private static boolean isStagingDirectory(Path path) {
        return String.valueOf(path.getFileName()).startsWith(NAME_PREFIX);
    }

    @Override
    public void close() throws IOException {
        if (!isKept) {
            LocalFiles.deleteTree(root);
        }
    }
}
