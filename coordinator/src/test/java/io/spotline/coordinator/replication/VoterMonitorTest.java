package io.spotline.coordinator.replication;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.TestGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterMonitorTest {
    private static final RaftPeerId LEADER_ID = RaftPeerId.valueOf("c4");

    private final RaftGroupId groupId = RaftGroupId.randomId();
    private final List<RaftPeer> peers = new ArrayList<>();
    private final List<AutoCloseable> resources = new ArrayList<>();
    @TempDir Path directory;

    @BeforeEach
    void createPeers() throws IOException {
        for (int index = 0; index < 5; index++) {
            peers.add(GroupRegistry.createPeer("c" + index, TestGroup.findFreeAddress()));
        }
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void countsTheLeaderAndTheVotersThatReply() throws Exception {
        RaftServer.Division division = startServer(0);
        VoterMonitor monitor = new VoterMonitor(division);
        division.getRaftServer()
                .appendEntries(
                        AppendEntriesRequestProto.newBuilder()
                                .setServerRequest(monitor.createHeader(LEADER_ID, division.getId()))
                                .setLeaderTerm(1)
                                .build());

        monitor.checkVoters();
        assertThat(monitor.isInMinority()).isTrue();

        startServer(1);
        waitUntil(
                "three of five voters are reachable",
                () -> {
                    monitor.checkVoters();
                    return !monitor.isInMinority();
                });
    }

    @Test
    void endsAForcedElectionInAMinority() throws Exception {
        // These voters never reply. A refused connection would end the election by itself.
        for (int index = 1; index < peers.size(); index++) {
            resources.add(new ServerSocket(getPort(index), 50, InetAddress.getLoopbackAddress()));
        }
        RaftServer.Division division = startServer(0);
        setElectionTimeout(division.getRaftServer().getProperties(), TimeDuration.ONE_SECOND);
        VoterMonitor monitor = new VoterMonitor(division);
        StartLeaderElectionRequestProto request =
                StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(monitor.createHeader(LEADER_ID, division.getId()))
                        .setLeaderLastEntry(TermIndex.valueOf(0, 0).toProto())
                        .build();
        assertThat(
                        division.getRaftServer()
                                .startLeaderElection(request)
                                .getServerReply()
                                .getSuccess())
                .isTrue();

        long electionStartNanos = System.nanoTime();
        // A follower becomes a candidate again after its timeout, so polling can miss that role.
        waitUntil(
                "the candidate has changed its role",
                () -> {
                    monitor.checkVoters();
                    long electionMillis = (System.nanoTime() - electionStartNanos) / 1_000_000;
                    return division.getInfo().getRoleInfoProto().getRoleElapsedTimeMs()
                            < electionMillis;
                });

        assertThat(division.getInfo().isLeader()).isFalse();
        assertThat(monitor.isInMinority()).isTrue();
    }

    private int getPort(int index) {
        return NetUtils.createSocketAddr(peers.get(index).getAddress()).getPort();
    }

    private static void setElectionTimeout(RaftProperties properties, TimeDuration timeout) {
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, timeout);
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, timeout.multiply(2));
    }

    private RaftServer.Division startServer(int index) throws IOException {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(directory.resolve("c" + index).toFile()));
        setElectionTimeout(properties, TimeDuration.ONE_DAY);
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        GrpcConfigKeys.Server.setPort(properties, getPort(index));
        RaftServer server =
                RaftServer.newBuilder()
                        .setServerId(peers.get(index).getId())
                        .setGroup(RaftGroup.valueOf(groupId, peers))
                        .setStateMachine(new BaseStateMachine())
                        .setProperties(properties)
                        .build();
        resources.add(server);
        server.start();
        return server.getDivision(groupId);
    }
}
