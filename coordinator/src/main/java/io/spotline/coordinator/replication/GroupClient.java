package io.spotline.coordinator.replication;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.GroupDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.GroupInfoReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and changes the configuration of a group through its leader at another address. */
final class GroupClient {
    private static final Logger LOG = LoggerFactory.getLogger(GroupClient.class);
    private static final Duration INFO_TIMEOUT = Duration.ofSeconds(2);
    // Adding a member includes its catch-up. After a timeout the leader continues by itself.
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(10);

    /** What a leader knows. {@code commitInfos} has the commit index that each member reported. */
    record LeaderView(RaftPeer leader, List<RaftPeer> members, List<CommitInfoProto> commitInfos) {}

    private final RaftSettings settings;
    private final GroupDescriptor group;

    GroupClient(RaftSettings settings, GroupDescriptor group) {
        this.settings = settings;
        this.group = group;
    }

    /** Returns -1 if {@code memberId} has reported no commit. */
    static long getCommitIndex(Collection<CommitInfoProto> commitInfos, String memberId) {
        return commitInfos.stream()
                .filter(info -> info.getServer().getId().toStringUtf8().equals(memberId))
                .mapToLong(CommitInfoProto::getCommitIndex)
                .max()
                .orElse(-1);
    }

    Optional<LeaderView> findLeader() {
        for (CoordinatorAddress address : GroupRegistry.parseAddresses(group)) {
            if (address.equals(settings.address())) {
                continue;
            }
            // The member id at the address is unknown, and Ratis does not check it.
            RaftPeer peer = GroupRegistry.createPeer("unknown", address);
            try (RaftClient client = createClient(peer, INFO_TIMEOUT)) {
                GroupInfoReply info =
                        client.getGroupManagementApi(peer.getId())
                                .info(GroupRegistry.getRaftGroupId(group));
                if (info.getRoleInfoProto().getRole() == RaftPeerRole.LEADER) {
                    return Optional.of(
                            new LeaderView(
                                    peer,
                                    List.copyOf(info.getGroup().getPeers()),
                                    List.copyOf(info.getCommitInfos())));
                }
            } catch (IOException | StatusRuntimeException e) {
                LOG.debug("coordinator {} did not report its role", address, e);
            }
        }
        return Optional.empty();
    }

    /** Returns once {@code members} is committed. Fails if the members of {@code view} changed. */
    void setMembers(LeaderView view, List<RaftPeer> members) throws IOException {
        try (RaftClient client = createClient(view.leader(), CHANGE_TIMEOUT)) {
            var reply =
                    client.admin()
                            .setConfiguration(
                                    SetConfigurationRequest.Arguments.newBuilder()
                                            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                                            .setServersInCurrentConf(view.members())
                                            .setServersInNewConf(members)
                                            .build());
            if (!reply.isSuccess()) {
                throw new IOException("cannot change the members: " + reply.getException());
            }
        } catch (StatusRuntimeException e) {
            throw new IOException("cannot change the members: " + e.getMessage(), e);
        }
    }

    private RaftClient createClient(RaftPeer peer, Duration timeout) {
        return createClient(settings, GroupRegistry.getRaftGroupId(group), peer, timeout);
    }

    /** Returns a client that sends each request once, to {@code peer}. */
    static RaftClient createClient(
            RaftSettings settings, RaftGroupId groupId, RaftPeer peer, Duration timeout) {
        return RaftClient.newBuilder()
                .setRaftGroup(RaftGroup.valueOf(groupId, peer))
                .setLeaderId(peer.getId())
                .setProperties(settings.createClientProperties(timeout))
                .setParameters(settings.createTlsParameters())
                .setRetryPolicy(RetryPolicies.noRetry())
                .build();
    }
}
