package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlClient;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Transport;
import io.spotline.storage.object.StorageUris;
import io.spotline.testsupport.Conditions;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes with another protocol version, or with none, never work on a job. */
class ProtocolVersionTest {
    private static final Release LATER_RELEASE =
            Release.newBuilder()
                    .setName("9.0.0")
                    .setProtocolVersion(Releases.PROTOCOL_VERSION + 1)
                    .build();
    private static final String OWN_RELEASE = "release " + Releases.CURRENT.getName();

    private TestGroup group;

    @BeforeEach
    void startGroup(@TempDir Path directory) throws Exception {
        group = new TestGroup(directory, 1);
        group.startAllMembers();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void registersOnlyWorkersWithItsProtocolVersion() throws Exception {
        String jobId = group.submitJob("output");
        Release patchRelease = Releases.CURRENT.toBuilder().setName("patch").build();
        try (ScriptedWorker earlier = connectToLeader(group, createRegistration(1).clearRelease());
                ScriptedWorker later =
                        connectToLeader(group, createRegistration(2).setRelease(LATER_RELEASE));
                ScriptedWorker compatible =
                        connectToLeader(group, createRegistration(3).setRelease(patchRelease))) {
            compatible.completeTasks(2);
            group.waitForJobEnd(jobId);

            assertThat(group.getClusterStatus().getWorkersList())
                    .extracting(WorkerStatus::getRelease)
                    .containsExactly(patchRelease);
            assertThat(group.getClusterStatus().getRefusedProcessesList())
                    .extracting(process -> process.getRole() + " " + process.getRelease().getName())
                    .containsExactlyInAnyOrder("worker 0.1.0", "worker 9.0.0");
            for (ScriptedWorker refused : List.of(earlier, later)) {
                assertThat(refused.tasks).isEmpty();
                assertThat(refused.messages.getFirst().getRelease()).isEqualTo(Releases.CURRENT);
            }
        }
        waitUntil(
                "the disconnected workers are not listed",
                () -> group.getClusterStatus().getRefusedProcessesCount() == 0);
    }

    @Test
    void sendsItsReleaseInsteadOfInvitationToWorkerWithoutVersion() throws Exception {
        group.listJobIds();
        CompletableFuture<LeaderMessage> reply = new CompletableFuture<>();
        try (Transport transport = new Transport(group.credentials, "standby", 1)) {
            ControlClient.connect(
                    transport,
                    Addresses.parseAddress(group.addresses.getFirst().getWorkerEndpoint()),
                    new ControlTimeouts(Duration.ofMillis(200), Conditions.TIMEOUT),
                    new ControlListener<>() {
                        @Override
                        public void onConnected(ControlConnection<WorkerMessage> connection) {
                            connection.sendMessage(
                                    WorkerMessage.newBuilder()
                                            .setStandby(Standby.newBuilder().setWorkerId(1))
                                            .build());
                        }

                        @Override
                        public void onMessage(
                                ControlConnection<WorkerMessage> connection,
                                LeaderMessage message) {
                            reply.complete(message);
                        }

                        @Override
                        public void onClosed(
                                ControlConnection<WorkerMessage> connection, Throwable cause) {}
                    });
            waitUntil("the leader replies", reply::isDone);
        }

        assertThat(reply.get().getInvitationEpoch()).isZero();
        assertThat(reply.get().hasNotLeader()).isTrue();
        assertThat(reply.get().getRelease()).isEqualTo(Releases.CURRENT);
    }

    @Test
    void refusesSubmissionsOfOtherProtocolVersions() throws Exception {
        HttpResponse<String> earlier = group.postJob(group.createRequest("a").clearRelease());
        HttpResponse<String> later =
                group.postJob(group.createRequest("b").setRelease(LATER_RELEASE));

        assertThat(earlier.body()).contains("incompatible_release", "release 0.1.0", OWN_RELEASE);
        assertThat(later.body()).contains("incompatible_release", "release 9.0.0", OWN_RELEASE);
        assertThat(group.listJobIds()).isEmpty();
    }

    @Test
    void startsTenureWithDecisionThatEarlierCoordinatorsRefuse() throws Exception {
        group.listJobIds();
        Path decision = StorageUris.getPath(group.getStoreUri()).resolve("decisions/000000000001");

        // Release 0.1.0 reads only format version 1.
        assertThat(StoredEnvelope.parseFrom(Files.readAllBytes(decision)).getFormatVersion())
                .isEqualTo(Releases.PROTOCOL_VERSION)
                .isGreaterThan(1);
    }
}
