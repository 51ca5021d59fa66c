package io.spotline.worker.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spotline.protocol.Identifiers;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code spotline-worker-<id>}, which one worker creates in the configured data
 * directory and locks for its lifetime. Several workers can share a data directory. Thread-safe.
 */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final double DEFAULT_BUDGET_SHARE = 0.8;
    private static final double MAX_BUDGET_SHARE = 0.95;
    private static final String NAME_PREFIX = "spotline-worker-";
    private static final String LOCK_FILE = "worker.lock";

    // Closing any descriptor of a file drops the process's lock on it, so this JVM must not probe
    // a lock that it holds.
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path parent;
    private final Path root;
    private final FileChannel lockChannel;
    private final AtomicLong fileCount = new AtomicLong();

    public DataDirectory(Path dataDirectory, long workerId) throws IOException {
        parent = Files.createDirectories(dataDirectory).toRealPath();
        root = getWorkerRoot(workerId);
        LOCKED_DIRECTORIES.add(root);
        Files.createDirectory(
                root,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        // The lock file gets its name only once it is locked, so it is never seen as abandoned.
        Path newLockFile = root.resolve(LOCK_FILE + ".new");
        lockChannel = FileChannel.open(newLockFile, CREATE_NEW, WRITE);
        lockChannel.lock();
        Files.move(newLockFile, root.resolve(LOCK_FILE));
    }

    Path getRoot() {
        return root;
    }

    Path getWorkerRoot(long workerId) {
        return parent.resolve(NAME_PREFIX + Identifiers.formatId(workerId));
    }

    /** Returns an unused path {@code <prefix>-<number><suffix>}, without creating a file. */
    public Path allocatePath(String prefix, String suffix) {
        return root.resolve(prefix + "-" + fileCount.incrementAndGet() + suffix);
    }

    /**
     * Deletes dead workers' files, and returns the disk budget for {@code configuredBytes}, where 0
     * selects the default. With a budget above the free space, nothing would be evicted before the
     * file system is full.
     */
    public long computeBudgetBytes(long configuredBytes) throws IOException {
        deleteAbandonedDirectories();
        long usableBytes = Files.getFileStore(root).getUsableSpace();
        if (configuredBytes == 0) {
            return (long) (DEFAULT_BUDGET_SHARE * usableBytes);
        }
        long budgetBytes = Math.min(configuredBytes, (long) (MAX_BUDGET_SHARE * usableBytes));
        if (budgetBytes < configuredBytes) {
            LOG.warn(
                    "Lowering --disk-budget={} to {} bytes, because {} has usableBytes={}",
                    configuredBytes,
                    budgetBytes,
                    root,
                    usableBytes);
        }
        return budgetBytes;
    }

    /** Deletes the directories of dead workers: those with this name pattern and a free lock. */
    public void deleteAbandonedDirectories() {
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(parent, NAME_PREFIX + "[0-9a-f]".repeat(16))) {
            for (Path directory : directories) {
                if (Files.isDirectory(directory, NOFOLLOW_LINKS)
                        && LOCKED_DIRECTORIES.add(directory)) {
                    deleteIfUnlocked(directory);
                    LOCKED_DIRECTORIES.remove(directory);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot list {}: {}", parent, e.toString());
        }
    }

    private static void deleteIfUnlocked(Path directory) {
        try (FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_FILE), WRITE, NOFOLLOW_LINKS)) {
            if (channel.tryLock() != null) {
                deleteWorkerDirectory(directory);
            }
        } catch (IOException e) {
            LOG.debug("Keeping {}, whose lock cannot be taken", directory, e);
        }
    }

    // The lock file goes last, so that a later worker finishes an interrupted deletion.
    private static void deleteWorkerDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            entries.filter(entry -> !entry.endsWith(LOCK_FILE)).forEach(DataDirectory::deleteTree);
        }
        deleteTree(directory);
    }

    /**
     * Returns the size of a file or a directory tree, without what is absent or being deleted. A
     * file with hard links counts once, and only if all of them are in the tree.
     */
    public static long measureTree(Path path) {
        return measureTree(path, new HashMap<>());
    }

    private static long measureTree(Path path, Map<Object, Integer> linkCountsByFile) {
        Map<String, Object> attributes;
        try {
            attributes =
                    Files.readAttributes(
                            path,
                            "unix:isDirectory,isRegularFile,size,nlink,fileKey",
                            NOFOLLOW_LINKS);
        } catch (IOException _) {
            return 0;
        }
        if (Boolean.TRUE.equals(attributes.get("isDirectory"))) {
            return Stream.ofNullable(path.toFile().listFiles())
                    .flatMap(Stream::of)
                    .mapToLong(child -> measureTree(child.toPath(), linkCountsByFile))
                    .sum();
        }
        return Boolean.TRUE.equals(attributes.get("isRegularFile"))
                        && linkCountsByFile
                                .merge(attributes.get("fileKey"), 1, Integer::sum)
                                .equals(attributes.get("nlink"))
                        && attributes.get("size") instanceof Long size
                ? size
                : 0;
    }

    /** Deletes a file or a directory tree, if it exists, without following links. Logs failures. */
    public static void deleteTree(Path path) {
        try {
            LocalFiles.deleteTree(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", path, e.toString());
        }
    }

    @Override
    public void close() {
        try (lockChannel) {
            deleteWorkerDirectory(root);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", root, e.toString());
        }
        LOCKED_DIRECTORIES.remove(root);
    }
}
