package io.spotline.coordinator.replication;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RaftShutdownTest {
    @TempDir Path directory;

    @Test
    void closesServerWhileAnAppendTriggersCacheEviction() throws Exception {
        RaftServer.Division division = startServer();
        SegmentedRaftLog log = (SegmentedRaftLog) division.getRaftLog();
        Thread evictionThread =
                Thread.getAllStackTraces().keySet().stream()
                        .filter(
                                thread ->
                                        thread.getName()
                                                .startsWith(
                                                        division.getMemberId() + "-cacheEviction"))
                        .findFirst()
                        .orElseThrow();
        FutureTask<LifeCycle.State> closing =
                new FutureTask<>(
                        () -> {
                            RaftShutdown.closeServer(division);
                            return division.getInfo().getLifeCycleState();
                        });

        // The lock is fair, so the closing thread gets it before the eviction thread.
        try (var _ = log.writeLock()) {
            Thread.ofPlatform().daemon().start(closing);
            waitUntil("the log is closing", () -> isLogMethodRunning("close"));
            // Each new term closes a segment.
            for (int index = 0;
                    evictionThread.isAlive() && !isLogMethodRunning("checkAndEvictCache");
                    index++) {
                var _ =
                        log.appendEntry(
                                LogEntryProto.newBuilder()
                                        .setTerm(index + 1)
                                        .setIndex(index)
                                        .setMetadataEntry(MetadataProto.getDefaultInstance())
                                        .build());
                Thread.sleep(10);
            }
        }

        assertThat(closing.get()).isEqualTo(LifeCycle.State.CLOSED);
    }

    @Test
    void continuesWaitingAfterAPauseOfTheProcess() {
        // A pause expires the current wait, and the closing thread continues afterwards.
        CompletableFuture<Boolean> closing =
                new CompletableFuture<>() {
                    @Override
                    public Boolean get(long timeout, TimeUnit unit) throws TimeoutException {
                        if (complete(true)) {
                            throw new TimeoutException();
                        }
                        return join();
                    }
                };

        assertThatNoException()
                .isThrownBy(() -> RaftShutdown.awaitClosing(closing, Duration.ofSeconds(30)));
    }

    @Test
    void timesOutIfTheServerNeverStops() {
        assertThatThrownBy(
                        () ->
                                RaftShutdown.awaitClosing(
                                        new CompletableFuture<>(), Duration.ofMillis(30)))
                .isInstanceOf(TimeoutException.class);
    }

    private RaftServer.Division startServer() throws Exception {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 0);
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId());
        RaftServer server =
                RaftServer.newBuilder()
                        .setServerId(RaftPeerId.valueOf("c0"))
                        .setGroup(group)
                        .setStateMachine(new BaseStateMachine())
                        .setProperties(properties)
                        .build();
        server.start();
        return server.getDivision(group.getGroupId());
    }

    private static boolean isLogMethodRunning(String methodName) {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(
                        frame ->
                                frame.getClassName().equals(SegmentedRaftLog.class.getName())
                                        && frame.getMethodName().equals(methodName));
    }
}
