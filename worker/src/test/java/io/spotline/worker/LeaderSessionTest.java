package io.spotline.worker;

import static io.spotline.protocol.message.TransferKind.TRANSFER_KIND_UPLOAD;
import static io.spotline.protocol.message.WorkerEvent.EventCase.NOTICE;
import static io.spotline.protocol.message.WorkerEvent.EventCase.TASK_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.NotLeader;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.StageInventory;
import io.spotline.protocol.message.StatePosition;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.worker.FakeLeader.Session;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LeaderSessionTest extends TestCluster {
    private static final List<String> LINES = generateLines(1, 100);

    @Test
    void skipsPausedCoordinatorAndFollowsHint() throws Exception {
        try (ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                FakeLeader follower = new FakeLeader(transport)) {
            NotLeader.Builder hint = NotLeader.newBuilder().setLeaderAddress(leader.getAddress());
            follower.setStandbyReply(LeaderMessage.newBuilder().setNotLeader(hint));
            Worker worker =
                    startWorker(
                            configureWorker(
                                            "127.0.0.1:" + paused.getLocalPort(),
                                            follower.getAddress())
                                    .setLeaderTimeout(Duration.ofHours(1))
                                    .buildConfig());
            assertThat(leader.awaitRegistration().registration().getPeer().getWorkerId())
                    .isEqualTo(worker.getWorkerId());
        }
    }

    @Test
    void leavesConnectedLeaderForInvitationWithLaterEpoch() throws Exception {
        try (FakeLeader follower = new FakeLeader(transport)) {
            follower.setStandbyReply(
                    LeaderMessage.newBuilder().setNotLeader(NotLeader.getDefaultInstance()));
            leader.setStandbyReply(LeaderMessage.newBuilder().setInvitationEpoch(5));
            startWorker(
                    configureWorker(leader.getAddress(), follower.getAddress())
                            .setLeaderTimeout(Duration.ofHours(1))
                            .buildConfig());
            Session former = leader.acceptRegistration(5);

            follower.awaitStandby()
                    .sendMessage(
                            LeaderMessage.newBuilder()
                                    .setInvitationEpoch(6)
                                    .setRelease(Releases.CURRENT)
                                    .build());

            follower.acceptRegistration(6);
            assertThat(former.isClosed().get()).isTrue();
        }
    }

    @Test
    void declinesInvitationsWithAnotherProtocolVersion() throws Exception {
        leader.setStandbyReply(
                LeaderMessage.newBuilder().setNotLeader(NotLeader.getDefaultInstance()));
        startWorker(configureWorker(leader.getAddress()).buildConfig());
        var connection = leader.awaitStandby();
        LeaderMessage.Builder invitation = LeaderMessage.newBuilder().setInvitationEpoch(1);
        LeaderMessage commands = LeaderMessage.newBuilder().setLeaderEpoch(9).build();
        Release laterRelease =
                Release.newBuilder().setProtocolVersion(Releases.PROTOCOL_VERSION + 1).build();

        connection.sendMessage(invitation.build());
        connection.sendMessage(commands);
        connection.sendMessage(invitation.setRelease(laterRelease).build());
        connection.sendMessage(commands);
        connection.sendMessage(invitation.setRelease(Releases.CURRENT).build());
        Session first = leader.acceptRegistration(1);
        first.connection().close();
        leader.setStandbyReply(LeaderMessage.newBuilder().setInvitationEpoch(10));

        // A worker that had accepted the commands would report their epoch.
        assertThat(leader.awaitRegistration().registration().getLeaderEpoch()).isLessThan(9);
        assertThat(first.registration().getRelease()).isEqualTo(Releases.CURRENT);
    }

    @Test
    void exitsWithFailureIfOnlyEarlierEpochsInviteIt() throws Exception {
        Worker worker =
                startWorker(
                        configureWorker(leader.getAddress())
                                .setLeaderTimeout(Duration.ofMillis(300))
                                .buildConfig());
        Session session = leader.acceptRegistration(9);
        leader.setStandbyReply(LeaderMessage.newBuilder().setInvitationEpoch(1));
        session.connection().close();

        assertThat(assertTimeoutPreemptively(Duration.ofSeconds(60), worker::awaitTermination))
                .isFalse();
    }

    @Test
    void leavesSilentLeader() throws Exception {
        ControlTimeouts timeouts = new ControlTimeouts(Duration.ofHours(1), Duration.ofHours(2));
        try (FakeLeader silent = new FakeLeader(transport, timeouts)) {
            startWorker(
                    configureWorker(silent.getAddress())
                            .setHeartbeatInterval(Duration.ofMillis(10))
                            .setLeaderTimeout(Duration.ofMillis(300))
                            .buildConfig());
            Session unanswered = silent.awaitRegistration();
            assertThat(silent.awaitRegistration().registration().getPeer())
                    .isEqualTo(unanswered.registration().getPeer());
        }
    }

    @Test
    void registersOnlyIndexesAndDigestsOfCompletedStages() throws Exception {
        Node node = startNode();
        PartitionInfo partition = runSourceTask(node, 1, LINES);
        int stageIndex = partition.getKey().getStageIndex();
        leader.setStandbyReply(
                LeaderMessage.newBuilder()
                        .setInvitationEpoch(101)
                        .addCompletedStages(
                                CompletedStages.newBuilder()
                                        .setJobId(JOB_ID)
                                        .addStageIndexes(stageIndex)));
        node.session().connection().close();

        Registration registration = leader.acceptRegistration(2).registration();

        assertThat(registration.getPartitionsList()).isEmpty();
        assertThat(registration.getStageInventoriesList())
                .containsExactly(
                        StageInventory.newBuilder()
                                .setJobId(JOB_ID)
                                .setStageIndex(stageIndex)
                                .addPartitionIndexes(1)
                                .addDigests(partition.getDigest())
                                .build());
    }

    @Test
    void registersTheSlotPeriodsOfADeletedJob() throws Exception {
        Node node = startNode();
        runSourceTask(node, 0, LINES);
        node.session().sendMessage(LeaderMessage.newBuilder().addEndedJobIds(JOB_ID));
        node.session().connection().close();

        Registration registration = leader.acceptRegistration(2).registration();

        assertThat(registration.getJobIdsList()).isEmpty();
        assertThat(registration.getSlotPeriodsList()).isEmpty();
        assertThat(registration.getDeletedJobSlotPeriodsList())
                .singleElement()
                .matches(periods -> periods.getJobId() == JOB_ID && periods.getSlotMicros(0) > 0);
    }

    @Test
    void registersAgainWithExactStateAndKeepsTasks() throws Exception {
        Node node = startNode();
        PartitionInfo partition = runSourceTask(node, 0, LINES);
        PartitionInfo uploaded =
                runTransfer(node, createTransfer(TRANSFER_KIND_UPLOAD, partition)).getPartition();
        sendTable(node, List.of(partition), node.getPeer());
        leaseTask(node, createSinkTask(1, 0, 1));
        PartitionInfo sinkPart = awaitSuccess(node.session());
        TaskSpec waiting = leaseTask(node, createSinkTask(2, 0, 1));
        StatePosition position = StatePosition.newBuilder().setTenureId(3).setSequence(9).build();
        node.session().sendMessage(LeaderMessage.newBuilder().setResolvedPosition(position));
        PartitionInfo later = runSourceTask(node, 1, List.of("later"));
        node.session().connection().close();

        Session session = leader.acceptRegistration(2);
        Registration registration = session.registration();
        assertThat(registration.getPeer()).isEqualTo(node.getPeer());
        assertThat(registration.getLeaderEpoch()).isEqualTo(1);
        assertThat(registration.getResolvedPosition()).isEqualTo(position);
        assertThat(registration.getJobIdsList()).containsExactly(JOB_ID);
        assertThat(registration.getPartitionsList())
                .containsExactlyInAnyOrder(uploaded, sinkPart, later);
        assertThat(registration.getTasksList())
                .containsExactly(
                        RunningTask.newBuilder()
                                .setAttemptId(waiting.getAttemptId())
                                .setKey(waiting.getKey())
                                .build());

        session.sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart));
        Node reconnected = new Node(node.worker(), session, node.dataDirectory());
        sendTable(reconnected, List.of(partition, later), node.getPeer());
        assertThat(awaitSinkLines(reconnected)).hasSize(LINES.size() + 1);
    }

    @Test
    void repeatsAnOutOfMemoryFailureAfterTheNextRegistration() throws Exception {
        Node node = startNode();
        TaskSpec task = leaseTask(node, createSourceTask(0, List.of("exhaust-heap")));
        TaskFailed failure = node.session().awaitEvent(TASK_FAILED).getTaskFailed();
        node.session().connection().close();

        Session session = leader.acceptRegistration(1);

        assertThat(session.registration().getTasksList())
                .extracting(RunningTask::getAttemptId)
                .containsExactly(task.getAttemptId());
        assertThat(session.awaitEvent(TASK_FAILED).getTaskFailed()).isEqualTo(failure);
        session.connection().close();
        assertThat(leader.acceptRegistration(1).registration().getTasksList()).isEmpty();
    }

    @Test
    void ignoresLeaderWithLowerEpoch() throws Exception {
        startWorker(configureWorker(leader.getAddress()).buildConfig());
        Session current = leader.acceptRegistration(5);
        current.sendMessage(LeaderMessage.newBuilder().addStartedJobs(jobStart));
        current.connection().close();

        Session stale = leader.awaitRegistration();
        stale.sendMessage(LeaderMessage.newBuilder().setLeaderEpoch(4).addEndedJobIds(JOB_ID));
        stale.sendMessage(LeaderMessage.newBuilder().addEndedJobIds(JOB_ID));
        assertThat(stale.isClosed().get()).isTrue();

        Registration registration = leader.awaitRegistration().registration();
        assertThat(registration.getLeaderEpoch()).isEqualTo(5);
        assertThat(registration.getJobIdsList()).containsExactly(JOB_ID);
    }

    @Test
    void keepsWorkingDuringDrainUntilReleased() throws Exception {
        Node node = startNode(config -> config.setNoticeDuration(Duration.ofHours(1)));
        PartitionInfo partition = runSourceTask(node, 0, LINES);
        node.worker().beginDrain();
        assertThat(node.session().awaitEvent(NOTICE).getNotice().getRemainingMicros())
                .isBetween(3_500_000_000L, 3_600_000_000L);
        assertThat(runSourceTask(node, 1, LINES).getRecordCount()).isEqualTo(LINES.size());
        assertThat(copyPartition(partition, node, startNode()).getPartition().getDigest())
                .isEqualTo(partition.getDigest());

        node.session().connection().close();
        Session session = leader.acceptRegistration(2);
        assertThat(session.registration().hasNotice()).isTrue();
        session.sendMessage(LeaderMessage.newBuilder().setReleased(true));
        assertThat(node.worker().awaitTermination()).isTrue();
        assertThat(node.dataDirectory()).isEmptyDirectory();
    }

    @Test
    void stopsWhenItsLoopIsBlocked() throws Exception {
        Worker worker =
                startWorker(
                        configureWorker(leader.getAddress()).buildConfig(), Duration.ofSeconds(5));
        Session session = leader.acceptRegistration(1);
        Semaphore unblockSignal = new Semaphore(0);

        worker.getLoop().postAction(unblockSignal::acquireUninterruptibly);

        assertThat(session.isClosed().get()).isTrue();
        unblockSignal.release();
        assertThat(worker.awaitTermination()).isFalse();
    }

    @Test
    void stopsWhenNoticeExpires() throws Exception {
        Node node = startNode(config -> config.setNoticeDuration(Duration.ofMillis(50)));
        runSourceTask(node, 0, LINES);
        node.worker().beginDrain();
        assertThat(node.worker().awaitTermination()).isTrue();
    }

    @Test
    void stopsAtOnceWithoutJobsAndLeader() throws Exception {
        Worker worker =
                startWorker(
                        configureWorker(leader.getAddress())
                                .setNoticeDuration(Duration.ofHours(1))
                                .buildConfig());
        worker.beginDrain();
        assertThat(worker.awaitTermination()).isTrue();
    }
}
