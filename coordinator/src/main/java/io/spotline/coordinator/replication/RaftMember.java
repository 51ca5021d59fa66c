package io.spotline.coordinator.replication;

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
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/** A running Ratis server with its replica of the metadata. Thread-safe. */
public final class RaftMember implements AutoCloseable {
    private final MemberIdentity identity;
    private final RaftSettings settings;
    private final MetadataStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong nextCallId = new AtomicLong();

    RaftMember(
            MemberIdentity identity,
            RaftSettings settings,
            Path storageDirectory,
            StartupOption startupOption,
            Runnable roleListener)
            throws IOException {
        // Ratis otherwise exits the JVM when its port is in use.
        ExitUtils.disableSystemExit();
        this.identity = identity;
        this.settings = settings;
        stateMachine = new MetadataStateMachine(roleListener);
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
        try {
            server.start();
            division = server.getDivision(group.getGroupId());
            verifyStoredMembers();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw new IOException(
                    "cannot start Raft on %s with directory %s: %s"
                            .formatted(settings.address().getRaftEndpoint(), storageDirectory, e),
                    e);
        }
    }

    /** Ratis stores its configuration without a checksum. */
    private void verifyStoredMembers() throws IOException {
        for (RaftPeer peer : division.getRaftConf().getAllPeers()) {
            if (findAddress(peer).isEmpty()) {
                throw new IOException("the stored configuration has the unknown member " + peer);
            }
        }
    }

    /** Compares ids and addresses; {@link RaftPeer#equals} ignores the latter. */
    boolean hasMembers(List<RaftPeer> members) {
        return describePeers(division.getRaftConf().getAllPeers()).equals(describePeers(members));
    }

    private static Set<String> describePeers(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> peer.getId() + "@" + peer.getAddress())
                .collect(Collectors.toSet());
    }

    long getTerm() {
        return division.getInfo().getCurrentTerm();
    }

    /** Returns the term of the last applied entry. */
    long getAppliedTerm() {
        return stateMachine.getLastAppliedTermIndex().getTerm();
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

    public boolean isVoter() {
        return division.getRaftConf().getPeer(division.getId()) != null;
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
        byte[] entry = StoredFormat.encodeMessage(fragment);
        RaftClientRequest request =
                RaftClientRequest.newBuilder()
                        .setClientId(clientId)
                        .setCallId(nextCallId.incrementAndGet())
                        .setServerId(division.getId())
                        .setGroupId(division.getMemberId().getGroupId())
                        .setType(RaftClientRequest.writeRequestType())
                        .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                        .build();
        try {
            RaftClientReply reply = server.submitClientRequestAsync(request).join();
            if (!reply.isSuccess()) {
                throw new NotLeaderException("Raft refused the entry: " + reply.getException());
            }
            return reply.getMessage();
        } catch (CompletionException e) {
            throw new NotLeaderException("Raft failed the entry: " + e.getCause());
        }
    }

    /** Returns the leader's view of each address of the group. */
    public List<CoordinatorStatus> createMemberStatuses() {
        List<ServerRpcProto> followers =
                division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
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
                RaftPeer voter = division.getRaftConf().getPeer(followerId);
                status.setCoordinatorId(followerId.toString());
                if (follower.getLastRpcElapsedTimeMs()
                        < 2 * settings.electionTimeout().toMillis()) {
                    status.setRole(voter == null ? "joining" : "follower");
                }
            }
        }
        return status.build();
    }

    /** Returns the index of the last entry that this member has, in its log or in a snapshot. */
    long getLastIndex() {
        return division.getRaftLog().getNextIndex() - 1;
    }

    boolean isRunning() {
        return !division.getInfo().getLifeCycleState().isClosingOrClosed();
    }

    @Nullable IOException getFailure() {
        return stateMachine.getFailure();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
