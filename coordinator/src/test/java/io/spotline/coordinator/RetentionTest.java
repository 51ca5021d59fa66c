package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
    @Test
    void keepsTheOldestDataWhileManyLaterJobsRetainTheirs(@TempDir Path directory)
            throws Exception {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.startAllMembers();
            List<String> jobIds = new ArrayList<>();
            for (int index = 0; index < 104; index++) {
                jobIds.add(ClockSkewTest.endRetainingJob(group, "output" + index));
            }
            // Two passes of the expiry.
            Thread.sleep(Duration.ofSeconds(1));

            assertThat(group.callLeader("GET", "/v1/retained").body()).contains(jobIds);
        }
    }
}
