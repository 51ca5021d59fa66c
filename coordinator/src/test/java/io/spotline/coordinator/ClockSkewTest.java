package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall times across leaders whose system clocks differ. */
class ClockSkewTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsWallTimeWhenNextLeadersClockIsBehind(boolean isRecovered) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            restartOnSteppedClock(group, isRecovered, Duration.ofHours(-1));

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
            assertThat(group.waitForJobEnd(jobId).getWallSeconds()).isPositive();
        }
    }

    @Test
    void keepsWallTimeOfAStoreOutageAfterRecoveryOnAClockThatIsBehind() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            assertRecoveryKeepsWallTime(group);
        }
    }

    @Test
    void keepsWallTimeOfAStoreOutageWhileARecoveredLeaderAwaitsAWorker() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            try (ScriptedWorker _ =
                    ScriptedWorker.connectToLeader(group, ScriptedWorker.createRegistration(1))) {
                assertRecoveryKeepsWallTime(group);
            }
        }
    }

    private static void assertRecoveryKeepsWallTime(TestGroup group) throws Exception {
        long startNanos = System.nanoTime();
        String jobId = group.submitJob("output");
        group.store.isDown = true;
        waitUntil("the job has waited for 5 s", () -> group.getJob(jobId).getWallSeconds() > 5);
        double wallSeconds = group.getJob(jobId).getWallSeconds();
        group.stopMember(0);
        group.wipeMember(0);
        group.store.isDown = false;

        Coordinator.recoverGroup(group.getStoreUri());
        group.clockOffsetsByIndex.put(0, Duration.ofMinutes(-10));
        group.startAllMembers();

        assertThat(group.getJob(jobId).getWallSeconds())
                .isBetween(wallSeconds, (System.nanoTime() - startNanos) / 1e9 + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAForwardClockStepDuringARestart(boolean isRecovered) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            long startNanos = System.nanoTime();
            group.startAllMembers();
            String jobId = group.submitJob("output");
            restartOnSteppedClock(group, isRecovered, Duration.ofHours(1));

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
            // The error is at most the duration of two log writes.
            assertThat(group.waitForJobEnd(jobId).getWallSeconds())
                    .isPositive()
                    .isLessThan(2 * (System.nanoTime() - startNanos) / 1e9);
        }
    }

    private static void restartOnSteppedClock(TestGroup group, boolean isRecovered, Duration step)
            throws Exception {
        group.stopMember(0);
        if (isRecovered) {
            group.wipeMember(0);
            Coordinator.recoverGroup(group.getStoreUri());
        }
        group.clockOffsetsByIndex.put(0, step);
        group.startAllMembers();
    }

    static String endRetainingJob(TestGroup group, String outputPath) throws Exception {
        SubmitRequest.Builder request = group.createRequest(outputPath);
        request.getOptionsBuilder().setRetentionSeconds(3600);
        StageGraph.Builder graph = request.getGraphBuilder();
        graph.getStagesBuilder(0).getSourceBuilder().setRangeCount(1);
        graph.addStages(graph.getStages(0).toBuilder().setOutputName("other"));
        graph.addStageIdentitiesBuilder();
        graph.addStageIdentitiesBuilder();
        String jobId = group.submitJob(request);
        try (ScriptedWorker worker =
                ScriptedWorker.connectToLeader(group, ScriptedWorker.createRegistration(1))) {
            worker.completeTasks(1);
            waitUntil(
                    "a stage has completed",
                    () ->
                            group.callLeader("GET", "/v1/jobs/" + jobId + "/logs")
                                    .body()
                                    .contains("completed stage"));
            group.cancelJob(jobId);
            assertThat(group.waitForJobEnd(jobId).getRetainedUntilEpochSeconds()).isPositive();
        }
        return jobId;
    }

    @Test
    void keepsRetainedDataAfterRecoveryWithAStoreClockThatIsAhead() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            double expirySeconds =
                    group.getJob(endRetainingJob(group, "output")).getRetainedUntilEpochSeconds();
            group.store.clockOffset = Duration.ofHours(2);

            restartOnSteppedClock(group, /* isRecovered= */ true, Duration.ZERO);

            assertThat(group.getJob(group.submitJob("later")).getSubmittedEpochSeconds())
                    .isLessThan(expirySeconds);
        }
    }

    @Test
    void countsDowntimeAfterABackwardStepOfTheStoreClock() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            long startNanos = System.nanoTime();
            group.stopMember(0);
            group.store.clockOffset = Duration.ofHours(-1);
            waitUntil("the downtime is 8 s", () -> System.nanoTime() - startNanos > 8e9);
            group.startAllMembers();

            group.cancelJob(jobId);

            assertThat(group.waitForJobEnd(jobId).getWallSeconds())
                    .isGreaterThan((System.nanoTime() - startNanos) / 1e9 - 3);
        }
    }

    @Test
    void keepsRetainedDataAfterTheStoreClockStepsBackAndReturns() throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String expiredJobId = endRetainingJob(group, "earlier");
            // The downtime of a reboot, during which the store's clock steps back by as much.
            Duration downtime = Duration.ofHours(2);
            restartOnSteppedClock(group, /* isRecovered= */ false, downtime);
            String jobId = endRetainingJob(group, "output");

            group.store.clockOffset = downtime;
            restartOnSteppedClock(group, /* isRecovered= */ true, downtime);

            // The leader examines the later job first.
            waitUntil(
                    "the data of the first job expires",
                    () -> !group.callLeader("GET", "/v1/retained").body().contains(expiredJobId));
            assertThat(group.callLeader("GET", "/v1/retained").body()).contains(jobId);
        }
    }

    @Test
    void keepsRetainedDataUnderLeaderWhoseClockIsAhead() throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            int leader = group.findLeaderIndex();
            String jobId = endRetainingJob(group, "output");
            group.clockOffsetsByIndex.put((leader + 1) % 3, Duration.ofHours(2));
            group.clockOffsetsByIndex.put((leader + 2) % 3, Duration.ofHours(2));

            group.stopMember(leader);

            // The expiry compares with the clock that also gives a submission its time.
            assertThat(group.getJob(group.submitJob("later")).getSubmittedEpochSeconds())
                    .isLessThan(group.getJob(jobId).getRetainedUntilEpochSeconds());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void continuesWallTimeAfterFailoverAndRestart(int skewMinutes) throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            int leader = group.findLeaderIndex();
            List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
            followers.forEach(
                    index -> group.clockOffsetsByIndex.put(index, Duration.ofMinutes(skewMinutes)));
            long startNanos = System.nanoTime();
            String jobId = group.submitJob("output");
            waitUntil("the job has waited for 2 s", () -> group.getJob(jobId).getWallSeconds() > 2);
            double firstSeconds = group.getJob(jobId).getWallSeconds();

            group.stopMember(leader);
            double secondSeconds = group.getJob(jobId).getWallSeconds();
            assertThat(secondSeconds)
                    .isBetween(firstSeconds, (System.nanoTime() - startNanos) / 1e9);

            for (int index : followers) {
                waitUntil(
                        "member " + index + " has stored its clock's offset",
                        () -> Files.exists(group.getDataDirectory(index).resolve("clock-offset")));
            }
            followers.forEach(group::stopMember);
            for (int index : followers) {
                group.startMember(index);
            }
            // The stored clock offset has a tolerance of 1 s.
            assertThat(group.getJob(jobId).getWallSeconds())
                    .isBetween(secondSeconds, (System.nanoTime() - startNanos) / 1e9 + 1);
        }
    }
}
