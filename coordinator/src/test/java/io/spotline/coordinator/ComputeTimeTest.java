package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StatePosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compute time of a job that is cancelled before its worker reaches a new leader. */
class ComputeTimeTest {
    private static final int TASK_SECONDS = 1000;

    @TempDir Path directory;

    /** After a recovery, the last accounting can be older than a wall time that was reported. */
    @Test
    void advancesWallTimeWhileANewLeaderAwaitsWorkers() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
                worker.tasks.take();
                group.stopMember(0);
            }
            group.startMember(0, Duration.ofHours(1), CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT);
            double wallSeconds = group.getJob(jobId).getWallSeconds();

            waitUntil(
                    "the wall time advances",
                    () -> group.getJob(jobId).getWallSeconds() > wallSeconds);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void includesTaskThatFinishedWithoutLeader(boolean isMetadataLost) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            Registration.Builder registration;
            try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
                registration = worker.awaitNextRegistration();
                registration.addPartitions(
                        PartitionInfo.newBuilder()
                                .setKey(worker.tasks.take().getKey())
                                .setObjectId(1)
                                .setComputeMicros(TASK_SECONDS * 1_000_000L));
                group.stopMember(0);
            }
            group.startMember(0, Duration.ofHours(1), CoordinatorConfig.DEFAULT_ELECTION_TIMEOUT);
            FutureTask<Integer> cancellation =
                    new FutureTask<>(() -> group.cancelJob(jobId).statusCode());
            Thread.startVirtualThread(cancellation);
            // These requests give a cancellation that does not wait the time to end the job.
            for (int index = 0; index < 20; index++) {
                group.getJob(jobId);
            }

            if (isMetadataLost) {
                registration.setResolvedPosition(
                        StatePosition.newBuilder().setTenureId(1).setSequence(1));
                try (ScriptedWorker refused = connectToLeader(group, registration)) {
                    waitUntil("the leader refuses the results", () -> refused.isClosed);
                }
                registration = createRegistration(1);
            }
            try (ScriptedWorker _ = connectToLeader(group, registration)) {
                assertThat(cancellation.get()).isEqualTo(200);
            }

            assertThat(group.getJob(jobId).getComputeSeconds())
                    .isGreaterThanOrEqualTo(TASK_SECONDS);
        }
    }
}
