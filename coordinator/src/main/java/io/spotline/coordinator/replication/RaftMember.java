package io.spotline.coordinator.replication;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.CommandFragment;
import io.spotline.protocol.message.CoordinatorStatus;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.MemberIdentity;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateCommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running Ratis server with its replica of the metadata. Thread-safe. */
public final class RaftMember implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

    private final MemberIdentity identity;
    private final RaftSettings settings;
    private final MetadataStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final VoterMonitor voterMonitor;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();
    private final Lock commitLock = new ReentrantLock(true);
    private volatile boolean hasProgressed;
    private volatile LongSupplier leaderClock = () -> 0;

    /** {@code progressListener} runs when this member has applied a new entry as a voter. */
    RaftMember(
            MemberIdentity identity,
            RaftSettings settings,
            DataDirectory dataDirectory,
            StartupOption startupOption,
            ClusterClock clock,
            Runnable roleListener,
            Runnable progressListener)
            throws IOException {
        // Ratis otherwise exits the JVM when its port is in use.
        ExitUtils.disableSystemExit();
        this.identity = identity;
        this.settings = settings;
        Path logDirectory = dataDirectory.getLogDirectory(identity);
        RaftStorageValidator.validateStorage(logDirectory);
        ConfigurationCopy configurationCopy = new ConfigurationCopy(logDirectory);
        configurationCopy.restoreRatisFile();
        stateMachine = new MetadataStateMachine(configurationCopy, clock, roleListener);
        Path storageDirectory = dataDirectory.createRaftDirectory();
        RaftGroup group = GroupRegistry.createRaftGroup(identity);
        server =
                RaftServer.newBuilder()
                        .setServerId(RaftPeerId.valueOf(identity.getMemberId()))
                        .setGroup(group)
                        .setOption(startupOption)
                        .setStateMachine(stateMachine)
                        .setProperties(settings.createServerProperties(storageDirectory))
                        .setParameters(settings.createTlsParameters())
                        .build();
        TermIndex lastEntry;
        try {
            server.start();
            division = server.getDivision(group.getGroupId());
            // Entries that are replayed from the disk are not progress, nor is its snapshot.
            TermIndex applied = stateMachine.getLastAppliedTermIndex();
            lastEntry =
                    Comparators.max(
                            applied,
                            Objects.requireNonNullElse(
                                    division.getRaftLog().getLastEntryTermIndex(), applied));
            stateMachine.setLastReplayedIndex(lastEntry.getIndex());
        } catch (IOException | RuntimeException e) {
            server.close();
            throw new IOException(
                    "cannot start Raft on %s with directory %s: %s"
                            .formatted(settings.address().getRaftEndpoint(), storageDirectory, e),
                    e);
        }
        voterMonitor = new VoterMonitor(division);
        Thread.ofPlatform()
                .daemon()
                .name("raft-progress")
                .start(
                        () -> {
                            try {
                                monitorProgress(lastEntry, progressListener);
                            } catch (InterruptedException e) {
                                LOG.warn("the progress monitor was interrupted", e);
                            }
                        });
    }

    /** Reports progress, and commits an empty entry if this member leads an idle group. */
    private void monitorProgress(TermIndex initialEntry, Runnable progressListener)
            throws InterruptedException {
        TermIndex previousEntry = initialEntry;
        long nextPauseNanos = System.nanoTime();
        while (isRunning() && getFailure() == null) {
            TermIndex appliedEntry = stateMachine.getLastAppliedTermIndex();
            if (appliedEntry.compareTo(previousEntry) > 0 && isVoter()) {
                previousEntry = appliedEntry;
                hasProgressed = true;
                progressListener.run();
            } else {
                findLeaderTerm().ifPresent(this::commitEmptyFragment);
            }
            if (System.nanoTime() - nextPauseNanos > 0 && hasSilentJoiningFollower()) {
                pauseCommits();
                nextPauseNanos = System.nanoTime() + settings.getStagingTimeout().toNanos();
            } else {
                Thread.sleep(settings.electionTimeout());
            }
        }
    }

    private boolean hasSilentJoiningFollower() {
        return getFollowerInfos().stream()
                .filter(info -> !isVoter(RaftPeerId.valueOf(info.getId().getId())))
                .anyMatch(
                        info ->
                                info.getLastRpcElapsedTimeMs()
                                        > settings.getStagingTimeout().toMillis());
    }

    /**
     * Ratis checks its staging timeout only after two election timeouts without a commit. Until
     * then, a member that died while joining blocks every other change of the configuration.
     */
    private void pauseCommits() throws InterruptedException {
        LOG.warn("a joining member is silent; pausing commits so that Raft abandons it");
        commitLock.lock();
        try {
            Thread.sleep(settings.electionTimeout().multipliedBy(3));
        } finally {
            commitLock.unlock();
        }
    }

    /** An empty fragment changes nothing, even between the fragments of a command. */
    private void commitEmptyFragment(long term) {
        try {
            commitFragment(CommandFragment.newBuilder().setTerm(term).build());
        } catch (IOException e) {
            LOG.debug("cannot commit an empty entry in term={}", term, e);
        }
    }

    /** Returns whether this server has applied a new entry as a voter since it started. */
    public boolean hasProgressed() {
        return hasProgressed;
    }

    /** Sets the source of the time in new entries, in microseconds. 0 stands for no time. */
    public void setLeaderClock(LongSupplier newLeaderClock) {
        leaderClock = newLeaderClock;
    }

    public MetadataState getState() {
        return stateMachine.getState();
    }

    public GroupDescriptor getGroup() {
        return identity.getGroup();
    }

    public String getMemberId() {
        return identity.getMemberId();
    }

    /** Returns the term in which this member leads, once it has applied all earlier terms. */
    public OptionalLong findLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = stateMachine.getLastAppliedTermIndex().getTerm();
        boolean isLeading =
                info.isLeaderReady()
                        && info.getCurrentTerm() == term
                        && isRunning()
                        && getFailure() == null;
        return isLeading ? OptionalLong.of(term) : OptionalLong.empty();
    }

    /** Returns the address of the last known leader, which may have failed since. */
    public Optional<CoordinatorAddress> findLeaderAddress() {
        return Optional.ofNullable(division.getInfo().getLeaderId())
                .map(leaderId -> division.getRaftConf().getPeer(leaderId))
                .flatMap(this::findAddress);
    }

    private Optional<CoordinatorAddress> findAddress(RaftPeer peer) {
        return GroupRegistry.parseAddresses(getGroup()).stream()
                .filter(address -> address.getRaftEndpoint().equals(peer.getAddress()))
                .findFirst();
    }

    EarlyElection createEarlyElection() {
        return new EarlyElection(division, voterMonitor);
    }

    void checkVoters() {
        try {
            voterMonitor.checkVoters();
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot check the connections to the voters: {}", e.toString());
        }
    }

    /** Returns whether this member reached too few voters for an election at its last probe. */
    public boolean isInMinority() {
        return voterMonitor.isInMinority();
    }

    boolean isVoter() {
        return isVoter(division.getId());
    }

    private boolean isVoter(RaftPeerId memberId) {
        return division.getRaftConf().getPeer(memberId) != null;
    }

    /** Ratis ignores the vote of a member with an empty log, even if that is a voter. */
    public boolean hasJoined() {
        return isVoter() && stateMachine.getLastAppliedTermIndex().getIndex() >= 0;
    }

    /**
     * Commits {@code command} in exactly {@code term} and returns once this replica has applied it.
     * Calls must not overlap. They are never forwarded to another leader or retried.
     */
    public StateCommandResult commitCommand(long term, StateCommand command) throws IOException {
        ByteString content = command.toByteString();
        for (int offset = 0; ; offset += RaftSettings.FRAGMENT_BYTES) {
            int endOffset = Math.min(content.size(), offset + RaftSettings.FRAGMENT_BYTES);
            CommandFragment fragment =
                    CommandFragment.newBuilder()
                            .setTerm(term)
                            .setFirst(offset == 0)
                            .setLast(endOffset == content.size())
                            .setContent(content.substring(offset, endOffset))
                            .build();
            Message result = commitFragment(fragment);
            if (fragment.getLast()) {
                return StateCommandResult.parseFrom(result.getContent().toByteArray());
            }
        }
    }

    private Message commitFragment(CommandFragment fragment) throws IOException {
        byte[] entry =
                StoredFormat.encodeMessage(
                        fragment.toBuilder().setTimeMicros(leaderClock.getAsLong()).build());
        RaftClientRequest request =
                RaftClientRequest.newBuilder()
                        .setClientId(clientId)
                        .setCallId(nextCallId.incrementAndGet())
                        .setServerId(division.getId())
                        .setGroupId(division.getMemberId().getGroupId())
                        .setType(RaftClientRequest.writeRequestType())
                        .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                        .build();
        commitLock.lock();
        try {
            return RaftReplies.awaitResult(
                    server.submitClientRequestAsync(request),
                    () -> findLeaderTerm().equals(OptionalLong.of(fragment.getTerm())));
        } finally {
            commitLock.unlock();
        }
    }

    /** Makes the member {@code memberId} the leader, or throws if it does not take over in time. */
    public void transferLeadership(String memberId) throws IOException {
        RaftClientReply reply =
                server.transferLeadership(
                        new TransferLeadershipRequest(
                                clientId,
                                division.getId(),
                                division.getMemberId().getGroupId(),
                                nextCallId.incrementAndGet(),
                                RaftPeerId.valueOf(memberId),
                                settings.electionTimeout().multipliedBy(4).toMillis()));
        if (!reply.isSuccess()) {
            throw new IOException(
                    "member " + memberId + " did not take over", reply.getException());
        }
    }

    /** Returns an empty list unless this member leads. */
    private List<ServerRpcProto> getFollowerInfos() {
        return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    }

    /** Returns the leader's view of each address of the group. */
    public List<CoordinatorStatus> createMemberStatuses() {
        List<ServerRpcProto> followers = getFollowerInfos();
        return GroupRegistry.parseAddresses(getGroup()).stream()
                .map(address -> createMemberStatus(address, followers))
                .toList();
    }

    private CoordinatorStatus createMemberStatus(
            CoordinatorAddress address, List<ServerRpcProto> followers) {
        CoordinatorStatus.Builder status =
                CoordinatorStatus.newBuilder()
                        .setApiAddress(address.toString())
                        .setRole("unreachable");
        if (address.equals(settings.address())) {
            return status.setCoordinatorId(getMemberId()).setRole("leader").build();
        }
        for (ServerRpcProto follower : followers) {
            if (follower.getId().getAddress().equals(address.getRaftEndpoint())) {
                RaftPeerId followerId = RaftPeerId.valueOf(follower.getId().getId());
                status.setCoordinatorId(followerId.toString());
                if (follower.getLastRpcElapsedTimeMs()
                        < 2 * settings.electionTimeout().toMillis()) {
                    status.setRole(hasFollowerJoined(followerId) ? "follower" : "joining");
                }
            }
        }
        return status.build();
    }

    /** The leader's view of {@link #hasJoined}. */
    private boolean hasFollowerJoined(RaftPeerId followerId) {
        return isVoter(followerId)
                && GroupClient.getCommitIndex(division.getCommitInfos(), followerId.toString())
                        >= 0;
    }

    /** Returns the index of the last entry that this member has, in its log or in a snapshot. */
    long getLastIndex() {
        return division.getRaftLog().getNextIndex() - 1;
    }

    /** Returns false if the server must be restarted. */
    boolean isRunning() {
        return !stateMachine.hasLogFailed()
                && !division.getInfo().getLifeCycleState().isClosingOrClosed();
    }

    @Nullable IOException getFailure() {
        return stateMachine.getFailure();
    }

    @Override
    public void close() throws IOException {
        RaftShutdown.closeServer(division);
    }
}
