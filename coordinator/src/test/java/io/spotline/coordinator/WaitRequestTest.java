package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitRequestTest {
    @Test
    void waitsForAJobThatOnlyTheDecisionLogHas(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            String path = "/v1/jobs/" + group.submitJob("output");
            group.stopMember(0);
            group.wipeMember(0);
            Coordinator.recoverGroup(group.getStoreUri());
            // Delays the replay of the log until the request has arrived.
            group.store.lookupListener = _ -> Thread.sleep(100);
            group.startAllMembers();
            long startNanos;
            int statusCode;
            do {
                startNanos = System.nanoTime();
                statusCode = group.sendForwardedRequest(0, path + "?wait_seconds=5").statusCode();
            } while (statusCode == 503);

            assertThat(statusCode).isEqualTo(200);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
        }
    }

    @Test
    void forwardsAWaitThatExceedsTheForwardingTimeout(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            String path = "/v1/jobs/" + group.submitJob("output");
            int follower = (group.findLeaderIndex() + 1) % 3;
            waitUntil(
                    "the follower forwards",
                    () -> group.sendForwardedRequest(follower, path).statusCode() == 200);

            assertThat(group.sendForwardedRequest(follower, path + "?wait_seconds=6").statusCode())
                    .isEqualTo(200);
        }
    }
}
