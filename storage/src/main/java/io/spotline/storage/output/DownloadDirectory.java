package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the staging directory of one download, and a lock file. It is deleted by {@link #close}, at
 * the JVM's shutdown, or after SIGKILL by the next download into the same parent directory.
 */
final class DownloadDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DownloadDirectory.class);
    private static final String NAME_PREFIX = ".spotline-download-";

    /** Closing a second channel of a file would release this process's lock on it. */
    private static final String PROCESS_PREFIX = NAME_PREFIX + UUID.randomUUID() + "-";

    private static final String LOCK_NAME = "lock";
    private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(DownloadDirectory::deleteOpenDirectories));
    }

    private final Path path;
    private final FileChannel lockFile;

    private DownloadDirectory(Path path, FileChannel lockFile) {
        this.path = path;
        this.lockFile = lockFile;
    }

    static DownloadDirectory createDirectory(Path parentDirectory) throws IOException {
        LocalFiles.createDirectories(parentDirectory);
        LocalFiles.listChildren(parentDirectory).forEach(DownloadDirectory::deleteIfAbandoned);
        while (true) {
            Path path = parentDirectory.resolve(PROCESS_PREFIX + UUID.randomUUID());
            Optional<DownloadDirectory> directory = tryCreateDirectory(path);
            if (directory.isPresent()) {
                return directory.get();
            }
        }
    }

    /** Fails once the shutdown hook has deleted this directory. */
    StagingDirectory createStagingDirectory(OutputManifest manifest, Path target)
            throws IOException {
        synchronized (DownloadDirectory.class) {
            return new StagingDirectory(path.toRealPath(), manifest, target);
        }
    }

    /** Returns empty if another process has taken {@code path} for abandoned before its lock. */
    private static synchronized Optional<DownloadDirectory> tryCreateDirectory(Path path)
            throws IOException {
        Path lockPath = Files.createDirectory(path).resolve(LOCK_NAME);
        FileChannel channel;
        try {
            channel =
                    FileChannel.open(
                            lockPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (NoSuchFileException | FileAlreadyExistsException _) {
            return Optional.empty();
        }
        try {
            channel.lock();
        } catch (IOException e) {
            // On a file system without locks, no process deletes another's directory.
            LOGGER.debug("Cannot lock directory={}: {}", path, e.toString());
        }
        if (Files.notExists(lockPath)) {
            channel.close();
            return Optional.empty();
        }
        OPEN_PATHS.add(path);
        return Optional.of(new DownloadDirectory(path, channel));
    }

    private static synchronized void deleteIfAbandoned(Path directory) {
        String name = String.valueOf(directory.getFileName());
        if (!name.startsWith(NAME_PREFIX)
                || name.startsWith(PROCESS_PREFIX)
                || !Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            return;
        }
        try {
            try (FileChannel channel =
                    FileChannel.open(
                            directory.resolve(LOCK_NAME),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.WRITE,
                            LinkOption.NOFOLLOW_LINKS)) {
                if (channel.tryLock() == null) {
                    return;
                }
                deleteContent(directory);
            }
            Files.deleteIfExists(directory);
        } catch (IOException e) {
            // It belongs to another user, or another download has deleted it.
            LOGGER.debug("Cannot delete directory={}: {}", directory, e.toString());
        }
    }

    private static void deleteContent(Path directory) throws IOException {
        for (Path child : LocalFiles.listChildren(directory)) {
            StagingDirectory.renameAndDelete(child);
        }
    }

    private static synchronized void deleteOpenDirectories() {
        for (Path path : OPEN_PATHS) {
            try {
                deleteContent(path);
                LocalFiles.deleteTree(path);
            } catch (IOException e) {
                LOGGER.warn("Cannot delete directory={}: {}", path, e.toString());
            }
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
        LocalFiles.deleteTree(path);
        OPEN_PATHS.remove(path);
    }
}
