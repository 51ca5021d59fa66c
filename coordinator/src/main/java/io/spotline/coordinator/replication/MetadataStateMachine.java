package io.spotline.coordinator.replication;

import com.google.protobuf.ByteString;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.message.CommandFragment;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateImage;
import io.spotline.storage.object.LocalFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Applies Raft entries to a {@link MetadataState}, and writes and loads its snapshots. */
final class MetadataStateMachine extends BaseStateMachine {
    private final MetadataState state = new MetadataState();
    private final SnapshotSchedule snapshots = new SnapshotSchedule();
    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final ConfigurationCopy configurationCopy;
    private final ClusterClock clock;
    private final Runnable roleListener;
    private volatile long lastReplayedIndex = Long.MAX_VALUE;
    private ByteString partialCommand = ByteString.EMPTY;
    private volatile @Nullable IOException failure;
    private volatile boolean hasLogFailed;
    private volatile @Nullable DurableRaftStorage durableStorage;

    /** {@code roleListener} runs when this member may have gained or lost leadership. */
    MetadataStateMachine(
            ConfigurationCopy configurationCopy, ClusterClock clock, Runnable roleListener) {
        this.clock = clock;
        this.configurationCopy = configurationCopy;
        this.roleListener = roleListener;
    }

    /** Entries up to {@code index} were on the disk when this server started. */
    void setLastReplayedIndex(long index) {
        lastReplayedIndex = index;
    }

    MetadataState getState() {
        return state;
    }

    /** Returns the reason why this replica has stopped applying entries, or null. */
    @Nullable IOException getFailure() {
        return failure;
    }

    /** After one failed write, Ratis fails all later ones, but its server keeps voting. */
    boolean hasLogFailed() {
        return hasLogFailed;
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        hasLogFailed = true;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
            throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        durableStorage = new DurableRaftStorage(raftStorage);
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
        // This opens the log, which needs the snapshot's index.
        getDurableStorage().interceptVotes(server.getDivision(groupId));
    }

    private DurableRaftStorage getDurableStorage() {
        return Objects.requireNonNull(durableStorage);
    }

    /** Ratis calls this before it syncs and acknowledges new entries. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            getDurableStorage().syncSegmentNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Ratis calls this before it replaces the snapshot directory with a received one. */
    @Override
    public void pause() {
        try {
            SnapshotReloads.awaitPendingReload(getServer().join().getDivision(getGroupId()));
            getDurableStorage().syncReceivedSnapshots();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getDurableStorage().syncRootDirectory();
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            state.applyImage(
                    StoredFormat.readMessage(snapshot.getFile().getPath(), StateImage.parser()));
            partialCommand = ByteString.EMPTY;
            snapshots.recordSnapshot(Files.size(snapshot.getFile().getPath()));
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    @Override
    public long takeSnapshot() throws IOException {
        if (!partialCommand.isEmpty() || failure != null || !snapshots.isSnapshotDue()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        configurationCopy.writePendingEntry();
        TermIndex applied = getLastAppliedTermIndex();
        File file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
        StoredFormat.writeMessage(file.toPath(), state.createImage(0));
        snapshots.recordSnapshot(Files.size(file.toPath()));
        FileInfo info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        LocalFiles.syncPath(LocalFiles.getParent(file.toPath()));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, applied));
        return applied.getIndex();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        snapshots.recordEntry(entry.getStateMachineLogEntry().getLogData().size());
        try {
            return failure == null ? applyEntry(entry) : CompletableFuture.failedFuture(failure);
        } catch (IOException e) {
            failure = e;
            return CompletableFuture.failedFuture(e);
        } finally {
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        }
    }

    private CompletableFuture<Message> applyEntry(LogEntryProto entry) throws IOException {
        CommandFragment fragment =
                StoredFormat.decodeMessage(
                        entry.getStateMachineLogEntry().getLogData().toByteArray(),
                        CommandFragment.parser(),
                        "Raft entry " + entry.getIndex());
        if (fragment.getTerm() != entry.getTerm()) {
            return CompletableFuture.failedFuture(
                    new NotLeaderException(
                            "a proposal of term %d was appended in term %d"
                                    .formatted(fragment.getTerm(), entry.getTerm())));
        }
        if (fragment.getTimeMicros() != 0 && entry.getIndex() > lastReplayedIndex) {
            clock.recordNewEntry(fragment.getTimeMicros());
        } else if (fragment.getTimeMicros() != 0) {
            clock.recordReplayedEntry(fragment.getTimeMicros());
        }
        ByteString prefix = fragment.getFirst() ? ByteString.EMPTY : partialCommand;
        partialCommand = prefix.concat(fragment.getContent());
        if (!fragment.getLast()) {
            return CompletableFuture.completedFuture(Message.EMPTY);
        }
        StateCommand command = StateCommand.parseFrom(partialCommand);
        partialCommand = ByteString.EMPTY;
        if (!command.getExpectedPosition().equals(state.getPosition())) {
            throw new IOException(
                    "the state differs from the leader's at Raft entry " + entry.getIndex());
        }
        byte[] result = state.applyCommand(command).toByteArray();
        return CompletableFuture.completedFuture(
                Message.valueOf(UnsafeByteOperations.unsafeWrap(result)));
    }

    /** Called for the first entry of each term, among others. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        boolean isNewTerm = term != getLastAppliedTermIndex().getTerm();
        super.notifyTermIndexUpdated(term, index);
        if (isNewTerm) {
            roleListener.run();
        }
    }

    @Override
    public void notifyConfigurationChanged(
            long term, long index, RaftConfigurationProto configuration) {
        configurationCopy.saveEntry(
                LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setConfigurationEntry(configuration)
                        .build());
    }

    @Override
    public void notifyLeaderReady() {
        roleListener.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        roleListener.run();
    }
}
