package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SubmitRequest;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failover in which the followers' timeouts are too long to play any part. */
class StandbyTest {
    private static final Duration UNREACHED_TIMEOUT = Duration.ofHours(1);

    @TempDir Path directory;
    private TestGroup group;
    private int leaderIndex;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 3);
        group.startAllMembers();
        leaderIndex = group.findLeaderIndex();
        for (int offset = 1; offset < 3; offset++) {
            restartWithLongTimeouts((leaderIndex + offset) % 3);
        }
    }

    private void restartWithLongTimeouts(int index) throws Exception {
        group.stopMember(index);
        group.startMember(index, UNREACHED_TIMEOUT, UNREACHED_TIMEOUT);
        waitUntil("the member follows", () -> group.knowsLeader(index, leaderIndex));
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void electsLeaderThatInvitesOneWorkerAndSkipsAnExitedOne() throws Exception {
        try (StandbyWorker survivor = new StandbyWorker(group, 1, group.addresses);
                ScriptedWorker first = connectToLeader(group, createRegistration(1));
                ScriptedWorker _ = connectToLeader(group, createRegistration(2))) {
            // The submission is committed after the record of the fleet.
            assertThat(group.getClusterStatus().getWorkersCount()).isEqualTo(2);
            String jobId = group.submitJob("output");
            new StandbyWorker(group, 2, group.addresses).close();

            group.stopMember(leaderIndex);

            waitUntil(
                    "the next leader invites the worker",
                    () -> survivor.invitationEpochs.contains(first.getLeaderEpoch() + 1));
            try (ScriptedWorker returned = connectToLeader(group, createRegistration(1))) {
                returned.completeTasks(2);
                assertThat(group.waitForJobEnd(jobId).getRevocationCount()).isEqualTo(1);
            }
        }
    }

    @Test
    void invitesWithTheStagesThatHaveCompletedUnderTheSameLeader() throws Exception {
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            SubmitRequest.Builder request = group.createRequest("output");
            request.getGraphBuilder()
                    .addStages(request.getGraph().getStages(0).toBuilder().setOutputName("other"));
            group.submitJob(request);
            worker.completeTasks(3);

            waitUntil(
                    "an invitation lists one of the two stages",
                    () -> {
                        try (StandbyWorker other = new StandbyWorker(group, 2, group.addresses)) {
                            return !other.completedStageIndexes.isEmpty();
                        }
                    });
        }
    }
}
