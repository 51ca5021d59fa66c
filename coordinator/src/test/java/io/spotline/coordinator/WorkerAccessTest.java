package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerAccessTest {
    @Test
    void transfersLeadershipToTheOnlyMemberThatReachesTheWorker(@TempDir Path directory)
            throws Exception {
        try (TestGroup group = new TestGroup(directory, 3)) {
            group.startAllMembers();
            group.submitJob("output");
            int followerIndex = (group.findLeaderIndex() + 1) % 3;

            try (StandbyWorker worker =
                    new StandbyWorker(group, 1, List.of(group.addresses.get(followerIndex)))) {
                waitUntil(
                        "a leader invites the worker",
                        () -> worker.invitationEpochs.stream().anyMatch(epoch -> epoch > 0));
            }
        }
    }
}
