package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's locked directory: its identity and its Raft storage. */
public final class DataDirectory implements AutoCloseable {
    /** Two preallocated log segments. */
    static final long MIN_FREE_BYTES = 2 * RaftSettings.SEGMENT_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String RAFT_NAME = "raft-storage";
    private static final String TEMPORARY_NAME = "temporary-jars";

    private final Path directory;
    private final Path identityFile;
    private final Path formerIdentityFile;
    private final FileChannel lockChannel;

    public DataDirectory(Path directory) throws IOException {
        // An existing directory can belong to another user, as the root of a volume does.
        if (!Files.isDirectory(directory)) {
            createPrivateDirectory(directory);
        }
        this.directory = directory.toAbsolutePath();
        identityFile = this.directory.resolve("identity");
        formerIdentityFile = this.directory.resolve("former-identity");
        if (Stream.of("identity", "lock").map(directory::resolve).noneMatch(Files::exists)
                && Stream.of(RAFT_NAME, TEMPORARY_NAME)
                        .map(directory::resolve)
                        .anyMatch(Files::exists)) {
            throw new IOException(
                    "dataDirectory=%s holds a %s or %s that no coordinator created; use an empty directory"
                            .formatted(directory, RAFT_NAME, TEMPORARY_NAME));
        }
        lockChannel =
                FileChannel.open(
                        directory.resolve("lock"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
        if (!tryLock()) {
            lockChannel.close();
            throw new IOException("dataDirectory=" + directory + " is used by another coordinator");
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lockChannel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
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
        Files.createDirectories(path);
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
        return getRaftDirectory().resolve(identity.getGroup().getGroupId()).resolve("current");
    }

    boolean isFull() throws IOException {
        return Files.getFileStore(directory).getUsableSpace() < MIN_FREE_BYTES;
    }

    /** Returns empty if the Raft storage is missing, because Ratis would silently format it. */
    Optional<MemberIdentity> readIdentity() throws IOException {
        if (!Files.exists(identityFile)) {
            return Optional.empty();
        }
        MemberIdentity identity = readIdentityFile(identityFile);
        return Files.exists(getLogDirectory(identity).resolve("raft-meta"))
                ? Optional.of(identity)
                : Optional.empty();
    }

    private static MemberIdentity readIdentityFile(Path file) throws IOException {
        return StoredFormat.decodeMessage(Files.readAllBytes(file), MemberIdentity.parser(), file);
    }

    public Optional<GroupDescriptor> findGroup() throws IOException {
        return readIdentity().map(MemberIdentity::getGroup);
    }

    void writeIdentity(MemberIdentity identity) throws IOException {
        DurableFiles.writeMessage(identityFile, identity);
        Files.deleteIfExists(formerIdentityFile);
    }

    /**
     * Returns the group epoch of this disk's last member. A disk that never had one keeps the epoch
     * of the first {@code currentGroup} that it is asked with.
     */
    int readFormerGroupEpoch(GroupDescriptor currentGroup) throws IOException {
        if (!Files.exists(formerIdentityFile)) {
            DurableFiles.writeMessage(
                    formerIdentityFile, MemberIdentity.newBuilder().setGroup(currentGroup).build());
        }
        return readIdentityFile(formerIdentityFile).getGroup().getGroupEpoch();
    }

    /** Returns a random id, which lasts as long as this directory. */
    String readDiskId() throws IOException {
        Path file = directory.resolve("disk-id");
        if (!Files.exists(file) || Files.size(file) == 0) {
            Files.writeString(file, UUID.randomUUID().toString());
        }
        return HexFormat.of().formatHex(Files.readAllBytes(file));
    }

    /** Renames the identity first, so that a crash never leaves it with partial storage. */
    void deleteMember() throws IOException {
        if (Files.exists(identityFile)) {
            Files.move(identityFile, formerIdentityFile, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncDirectory(directory);
        FileUtils.deleteFully(getRaftDirectory());
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
