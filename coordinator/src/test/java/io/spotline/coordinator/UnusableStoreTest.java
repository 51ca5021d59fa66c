package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.coordinator.SingleMemberFixture.assertError;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.message.SubmitRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores that reply but cannot be relied on, and stores that only some coordinators reach. */
@Timeout(180)
class UnusableStoreTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesStoreThatIgnoresConditionalWrites(boolean isRestart) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            if (isRestart) {
                group.startAllMembers();
                group.stopMember(0);
            }
            group.store.ignoresConditions = true;
            group.startMember(0);

            assertThatThrownBy(group.getMember(0)::awaitTermination)
                    .hasMessageContaining("If-None-Match")
                    .hasMessageContaining(group.getStoreUri());
        }
    }

    @Test
    void recoversEveryAcknowledgedJobAfterStoreWasUnmounted() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String firstJobId = group.submitJob("first");
            SubmitRequest.Builder request = group.createRequest("second");

            unmountStore();
            // The mount point may hold the jar from an earlier outage.
            Path jar = Path.of("jars/0/" + request.getJarSha256() + ".jar");
            Files.createDirectories(directory.resolve("store").resolve(jar).getParent());
            Files.copy(
                    directory.resolve("volume").resolve(jar),
                    directory.resolve("store").resolve(jar));
            assertError(group.postJob(request), "store_unreachable", "mounted");
            assertError(group.cancelJob(firstJobId), "store_unreachable", "decision log");
            assertThat(group.getClusterStatus().getStoreReachable()).isFalse();
            assertThat(directory.resolve("store/decisions")).doesNotExist();
            mountStore();

            waitUntil("the store is reachable", () -> group.getClusterStatus().getStoreReachable());
            String secondJobId = group.submitJob(request);
            group.wipeMember(0);
            Coordinator.recoverGroup(group.getStoreUri());
            group.startAllMembers();
            assertThat(group.listJobIds()).containsExactly(firstJobId, secondJobId);
        }
    }

    @Test
    void survivesFailoverAndEmptyDiskWhileStoreIsUnmounted() throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            int leader = group.findLeaderIndex();

            unmountStore();
            group.wipeMember(leader);
            group.startMember(leader);
            assertError(group.callLeader("GET", "/v1/jobs"), "store_unreachable", "stalled");
            assertThat(directory.resolve("store")).isEmptyDirectory();
            mountStore();

            group.waitUntilAllMembersVote();
            waitUntil(
                    "the leader has read the log",
                    () -> group.callLeader("GET", "/v1/jobs").statusCode() == 200);
            assertThat(group.listJobIds()).containsExactly(jobId);
        }
    }

    @Test
    void transfersLeadershipOnlyIfFollowerReachesStore() throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            int leader = group.findLeaderIndex();
            group.store.isDown = true;
            assertError(
                    group.sendRequest(
                            (leader + 1) % 3,
                            "POST",
                            "/v1/store-probe",
                            new byte[0],
                            group.credentials.getApiToken()),
                    "store_unreachable",
                    "unavailable");

            group.store.cutOffMemberIndex = leader;
            group.store.isDown = false;
            waitUntil("another coordinator leads", () -> group.findLeaderIndex() != leader);

            try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
                worker.completeTasks(2);
                assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
            }
        }
    }

    @Test
    void repeatsTransferWhenLeaderWithoutStoreIsElectedAgain() throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            int leader = group.findLeaderIndex();
            String leaderId = group.getHealth(leader).getCoordinatorId();
            group.store.cutOffMemberIndex = leader;
            waitUntil("another coordinator leads", () -> group.findLeaderIndex() != leader);

            waitUntil(
                    "the first coordinator leads again",
                    () -> {
                        group.createRaftAdmin(group.findLeaderIndex()).requestLeader(leaderId);
                        return group.findLeaderIndex() == leader;
                    });

            waitUntil("the transfer is repeated", () -> group.findLeaderIndex() != leader);
        }
    }

    private void unmountStore() throws Exception {
        Files.move(directory.resolve("store"), directory.resolve("volume"));
        Files.createDirectory(directory.resolve("store"));
    }

    private void mountStore() throws Exception {
        FileUtils.deleteFully(directory.resolve("store"));
        Files.move(directory.resolve("volume"), directory.resolve("store"));
    }
}
