package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** Causes faults in one running member, through the administration API of its Raft port. */
public final class RaftAdmin {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final RaftSettings settings;
    private final RaftPeer peer;

    public RaftAdmin(CoordinatorAddress address, String memberId, Credentials credentials) {
        settings = new RaftSettings(address, credentials, TIMEOUT, 1);
        peer = GroupRegistry.createPeer(memberId, address);
    }

    /** Stops the member's replica as a disk error does, and keeps its files. */
    public void stopReplica() throws IOException {
        try (RaftClient client = createClient(RaftGroupId.randomId())) {
            var groups = client.getGroupManagementApi(peer.getId());
            RaftGroupId groupId = findGroupId();
            try {
                assertThat(groups.remove(groupId, false, false).isSuccess()).isTrue();
            } catch (IOException e) {
                // The member can notice the stop and close its server before the reply is sent.
                assertThat(e).hasMessageContaining("CANCELLED");
            }
        }
    }

    /** Asks this member, which leads, to make {@code memberId} the leader. That may fail. */
    public void requestLeader(String memberId) throws IOException {
        try (RaftClient client = createClient(findGroupId())) {
            client.admin().transferLeadership(RaftPeerId.valueOf(memberId), TIMEOUT.toMillis());
        }
    }

    /** Has this member, which leads, remove {@code memberId} from the configuration. */
    public void removeMember(String memberId) throws IOException {
        RaftGroupId groupId = findGroupId();
        try (RaftClient client = createClient(groupId)) {
            var others =
                    client
                            .getGroupManagementApi(peer.getId())
                            .info(groupId)
                            .getGroup()
                            .getPeers()
                            .stream()
                            .filter(member -> !member.getId().toString().equals(memberId))
                            .toList();
            assertThat(client.admin().setConfiguration(others).isSuccess()).isTrue();
        }
    }

    private RaftGroupId findGroupId() throws IOException {
        try (RaftClient client = createClient(RaftGroupId.randomId())) {
            return client.getGroupManagementApi(peer.getId()).list().getGroupIds().getFirst();
        }
    }

    private RaftClient createClient(RaftGroupId groupId) {
        return GroupClient.createClient(settings, groupId, peer, TIMEOUT);
    }
}
