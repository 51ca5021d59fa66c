package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
            group.stopMember(0);
            if (isRecovered) {
                group.wipeMember(0);
                Coordinator.recoverGroup(group.getStoreUri());
            }
            group.clockOffsetsByIndex.put(0, Duration.ofHours(-1));
            group.startAllMembers();

            assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);
            assertThat(group.waitForJobEnd(jobId).getWallSeconds()).isPositive();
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
