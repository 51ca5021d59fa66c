package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForwardingTest {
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
