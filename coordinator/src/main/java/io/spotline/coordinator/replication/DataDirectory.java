package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.message.MemberIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.apache.ratis.util.FileUtils;

/** A coordinator's locked directory: its identity and its Raft storage. */
public final class DataDirectory implements AutoCloseable {
    /** Two preallocated log segments. */
    static final long MIN_FREE_BYTES = 2 * RaftSettings.SEGMENT_BYTES;

    private final Path directory;
    private final Path identityFile;
    private final FileChannel lockChannel;

    public DataDirectory(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        identityFile = this.directory.resolve("identity");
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
        Path temporaryDirectory = directory.resolve("temporary-jars");
        FileUtils.deleteFully(temporaryDirectory);
        return Files.createDirectory(temporaryDirectory);
    }

    Path getRaftDirectory() {
        return directory.resolve("raft-storage");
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
        MemberIdentity identity =
                StoredFormat.decodeMessage(
                        Files.readAllBytes(identityFile), MemberIdentity.parser(), identityFile);
        return Files.exists(getLogDirectory(identity).resolve("raft-meta"))
                ? Optional.of(identity)
                : Optional.empty();
    }

    void writeIdentity(MemberIdentity identity) throws IOException {
        DurableFiles.writeMessage(identityFile, identity);
    }

    /** Deletes the identity first, so that a crash never leaves it with partial storage. */
    void deleteMember() throws IOException {
        Files.deleteIfExists(identityFile);
        DurableFiles.syncDirectory(directory);
        FileUtils.deleteFully(getRaftDirectory());
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
