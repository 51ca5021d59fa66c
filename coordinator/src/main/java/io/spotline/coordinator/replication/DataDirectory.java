package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.NewerFormatException;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.metadata.UnusableStateException;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's locked directory: its identity and its Raft storage. */
public final class DataDirectory implements AutoCloseable {
    /** Two preallocated log segments. */
    static final long MIN_FREE_BYTES = 2 * RaftSettings.SEGMENT_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String LOCK_NAME = "lock";
    private static final String RAFT_NAME = "raft-storage";
    private static final String TEMPORARY_NAME = "temporary-jars";
    private static final String LOG_NAME = "current";
    private static final Pattern GROUP_ID =
            Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}");
    private static final Pattern TEMPORARY_JAR_NAME = Pattern.compile("\\d{10,}\\.jar");

    private final Path directory;
    private final Path identityFile;
    private volatile FileChannel lockChannel;

    public DataDirectory(Path directory) throws IOException {
        this.directory = directory.toAbsolutePath();
        identityFile = this.directory.resolve("identity");
        if (Stream.of("identity", LOCK_NAME).map(directory::resolve).noneMatch(Files::exists)
                && hasForeignFiles(directory)) {
            throw new IOException(
                    "dataDirectory=%s holds a %s or %s that no coordinator created; use an empty directory"
                            .formatted(directory, RAFT_NAME, TEMPORARY_NAME));
        }
        lockChannel = lockDirectory(this.directory);
    }

    /** Returns whether a directory that a coordinator empties has files of another origin. */
    private static boolean hasForeignFiles(Path directory) throws IOException {
        Path raftDirectory = directory.resolve(RAFT_NAME);
        Path temporaryDirectory = directory.resolve(TEMPORARY_NAME);
        if (!hasOnlyChildrenNamed(raftDirectory, GROUP_ID)
                || !hasOnlyChildrenNamed(temporaryDirectory, TEMPORARY_JAR_NAME)) {
            return true;
        }
        // Another program that uses Ratis also names its directories by their group ids.
        return Files.notExists(temporaryDirectory)
                && LocalFiles.listChildren(raftDirectory).stream()
                        .map(group -> group.resolve(LOG_NAME).resolve(ConfigurationCopy.FILE_NAME))
                        .anyMatch(Files::notExists);
    }

    private static boolean hasOnlyChildrenNamed(Path directory, Pattern name) throws IOException {
        return !Files.isRegularFile(directory)
                && LocalFiles.listChildren(directory).stream()
                        .map(child -> child.toFile().getName())
                        .allMatch(name.asMatchPredicate());
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        // An existing directory can belong to another user, as the root of a volume does.
        if (!Files.isDirectory(directory)) {
            createPrivateDirectory(directory);
        }
        FileChannel channel =
                FileChannel.open(
                        directory.resolve(LOCK_NAME),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
        if (!tryLock(channel)) {
            channel.close();
            throw new UnusableStateException(
                    "dataDirectory=" + directory + " is used by another coordinator");
        }
        return channel;
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    /** Returns whether the directory has been deleted, emptied or detached since it was locked. */
    boolean hasVanished() {
        return Files.notExists(directory.resolve(LOCK_NAME));
    }

    /** Call while no Raft server uses the directory. */
    void recreateDirectory() throws IOException {
        LOG.warn("dataDirectory={} has lost its files; creating it again", directory);
        lockChannel.close();
        lockChannel = lockDirectory(directory);
        createPrivateDirectory(directory.resolve(TEMPORARY_NAME));
    }

    /** Returns an empty directory for files that need not survive a restart. */
    public Path createTemporaryDirectory() throws IOException {
        Path temporaryDirectory = directory.resolve(TEMPORARY_NAME);
        FileUtils.deleteFully(temporaryDirectory);
        return createPrivateDirectory(temporaryDirectory);
    }

    Path getClockOffsetFile() {
        return directory.resolve("clock-offset");
    }

    Path getClockOriginFile() {
        return directory.resolve("clock-origin");
    }

    /** Also restricts the existing directory of an earlier release. */
    Path createRaftDirectory() throws IOException {
        return createPrivateDirectory(getRaftDirectory());
    }

    private static Path createPrivateDirectory(Path path) throws IOException {
        LocalFiles.createDirectories(path);
        try {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            // A directory of another user can be writable through its group.
            LOG.warn("cannot set mode=700 on directory={}: {}", path, e.getReason());
        }
        return path;
    }

    Path getRaftDirectory() {
        return directory.resolve(RAFT_NAME);
    }

    /** Returns the directory in which Ratis keeps the log, the vote and the configuration. */
    Path getLogDirectory(MemberIdentity identity) {
        return getRaftDirectory().resolve(identity.getGroup().getGroupId()).resolve(LOG_NAME);
    }

    boolean isFull() throws IOException {
        return Files.getFileStore(directory).getUsableSpace() < MIN_FREE_BYTES;
    }

    /** Returns empty if the identity is corrupt, or if Ratis would silently format the storage. */
    Optional<MemberIdentity> readIdentity() throws IOException {
        if (!Files.exists(identityFile)) {
            return Optional.empty();
        }
        MemberIdentity identity;
        try {
            identity = StoredFormat.readMessage(identityFile, MemberIdentity.parser());
        } catch (NewerFormatException e) {
            throw e;
        } catch (UnusableStateException e) {
            LOG.warn("the disk counts as empty: {}", e.getMessage());
            return Optional.empty();
        }
        return Files.exists(getLogDirectory(identity).resolve("raft-meta"))
                ? Optional.of(identity)
                : Optional.empty();
    }

    public Optional<GroupDescriptor> findGroup() throws IOException {
        return readIdentity().map(MemberIdentity::getGroup);
    }

    void writeIdentity(MemberIdentity identity) throws IOException {
        StoredFormat.writeMessage(identityFile, identity);
    }

    /** Deletes the identity first, so that a crash never leaves it with partial storage. */
    void deleteMember() throws IOException {
        Files.deleteIfExists(identityFile);
        LocalFiles.syncPath(directory);
        FileUtils.deleteFully(getRaftDirectory());
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
