package io.spotline.coordinator.replication;

import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Set;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.jspecify.annotations.Nullable;

/** Adds the syncs that Ratis 3.3.1 omits: of all directories, and of a received snapshot. */
final class DurableRaftStorage implements RaftStorage, RaftStorageMetadataFile {
    private final RaftStorage storage;
    private final Path logDirectory;
    private @Nullable RaftStorageMetadata syncedMetadata;

    /** Only the thread that writes the log uses this. */
    private Set<Path> syncedLogFiles = Set.of();

    /** Call before the server uses {@code storage}. */
    DurableRaftStorage(RaftStorage storage) throws IOException {
        this.storage = storage;
        logDirectory = getStorageDir().getCurrentDir().toPath();
        LocalFiles.syncPath(logDirectory);
        syncRootDirectory();
        LocalFiles.syncPath(LocalFiles.getParent(getStorageDir().getRoot().toPath()));
    }

    /** No callback runs between the write of a vote and its reply, so this uses reflection. */
    void interceptVotes(RaftServer.Division division) throws IOException {
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("storage");
            field.setAccessible(true);
            field.set(SnapshotReloads.getStateComponent(division, "log"), this);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot replace the storage of Ratis's SegmentedRaftLog", e);
        }
    }

    /** Syncs the log's directory if a segment has been created, renamed or deleted. */
    void syncSegmentNames() throws IOException {
        Set<Path> files = Set.copyOf(LocalFiles.listChildren(logDirectory));
        if (!files.equals(syncedLogFiles)) {
            LocalFiles.syncPath(logDirectory);
            syncedLogFiles = files;
        }
    }

    /** Call before Ratis renames a received snapshot's directory and purges the log. */
    void syncReceivedSnapshots() throws IOException {
        for (Path directory : LocalFiles.listChildren(getStorageDir().getTmpDir().toPath())) {
            for (Path file : LocalFiles.listChildren(directory)) {
                LocalFiles.syncPath(file);
            }
            LocalFiles.syncPath(directory);
        }
    }

    void syncRootDirectory() throws IOException {
        LocalFiles.syncPath(getStorageDir().getRoot().toPath());
    }

    @Override
    public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
        storage.getMetadataFile().persist(metadata);
        if (!metadata.equals(syncedMetadata)) {
            LocalFiles.syncPath(logDirectory);
            syncedMetadata = metadata;
        }
    }

    @Override
    public RaftStorageMetadata getMetadata() throws IOException {
        return storage.getMetadataFile().getMetadata();
    }

    @Override
    public RaftStorageMetadataFile getMetadataFile() {
        return this;
    }

    @Override
    public void initialize() throws IOException {
        storage.initialize();
    }

    @Override
    public RaftStorageDirectory getStorageDir() {
        return storage.getStorageDir();
    }

    @Override
    public CorruptionPolicy getLogCorruptionPolicy() {
        return storage.getLogCorruptionPolicy();
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
