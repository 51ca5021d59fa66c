package io.spotline.coordinator.replication;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoredFormat;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SnapshotInstallationTest {
    private final RaftGroupId groupId = RaftGroupId.randomId();
    @TempDir Path directory;

    @Test
    void loadsASnapshotThatArrivesWhileThePreviousOneLoads() throws Exception {
        try (DataDirectory dataDirectory = new DataDirectory(directory)) {
            MetadataStateMachine stateMachine =
                    new MetadataStateMachine(
                            new ConfigurationCopy(directory),
                            new ClusterClock(InstantSource.system(), dataDirectory),
                            () -> {});
            RaftServer server = startServer(stateMachine, dataDirectory.getRaftDirectory());
            RaftServer.Division division = server.getDivision(groupId);
            try (AutoCloseable _ = () -> RaftShutdown.closeServer(division)) {
                FutureTask<InstallSnapshotResult> secondInstallation =
                        new FutureTask<>(() -> installSnapshot(server, 200));
                // The state's monitor blocks the load of the first snapshot.
                synchronized (stateMachine.getState()) {
                    assertThat(installSnapshot(server, 100))
                            .isEqualTo(InstallSnapshotResult.SUCCESS);
                    waitUntil(
                            "the first snapshot is loading",
                            () -> isMethodRunning(MetadataState.class, "applyImage"));
                    Thread.ofPlatform().daemon().start(secondInstallation);
                    waitUntil(
                            "the second installation has ended or is waiting",
                            () ->
                                    secondInstallation.isDone()
                                            || isMethodRunning(
                                                    MetadataStateMachine.class, "pause"));
                }

                assertThat(secondInstallation.get()).isEqualTo(InstallSnapshotResult.SUCCESS);
                waitUntil(
                        "the second snapshot is loaded",
                        () -> division.getInfo().getLastAppliedIndex() == 200);
            }
        }
    }

    private InstallSnapshotResult installSnapshot(RaftServer server, long index) throws Exception {
        byte[] content = StoredFormat.encodeMessage(new MetadataState().createImage(0));
        InstallSnapshotRequestProto.Builder request =
                InstallSnapshotRequestProto.newBuilder().setLeaderTerm(1);
        request.getServerRequestBuilder()
                .setRequestorId(RaftPeerId.valueOf("leader").toByteString())
                .setReplyId(server.getId().toByteString())
                .setCallId(index)
                .getRaftGroupIdBuilder()
                .setId(groupId.toByteString());
        request.getSnapshotChunkBuilder()
                .setRequestId("request-" + index)
                .setTermIndex(TermIndex.valueOf(1, index).toProto())
                .setDone(true)
                .addFileChunksBuilder()
                .setFilename("sm/snapshot.1_" + index)
                .setData(ByteString.copyFrom(content))
                .setFileDigest(
                        ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(content)))
                .setDone(true);
        return server.installSnapshot(request.build()).getResult();
    }

    private RaftServer startServer(MetadataStateMachine stateMachine, Path storageDirectory)
            throws Exception {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        RaftServer server =
                RaftServer.newBuilder()
                        .setServerId(RaftPeerId.valueOf("follower"))
                        .setGroup(RaftGroup.valueOf(groupId))
                        .setStateMachine(stateMachine)
                        .setProperties(properties)
                        .build();
        server.start();
        return server;
    }

    private static boolean isMethodRunning(Class<?> type, String methodName) {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(
                        frame ->
                                frame.getClassName().equals(type.getName())
                                        && frame.getMethodName().equals(methodName));
    }
}
