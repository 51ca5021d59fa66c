package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CoordinatorStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiveMemberGroupTest {
    @Test
    void replacesTwoWipedMembersAtOnce(@TempDir Path directory) throws Exception {
        try (TestGroup group = new TestGroup(directory, 5)) {
            group.startAllMembers();
            String jobId = group.submitJob("output");
            int leader = group.findLeaderIndex();
            int follower = (leader + 1) % 5;

            group.wipeMember(leader);
            group.wipeMember(follower);
            group.startAllMembers();
            waitUntil(
                    "both replacements vote",
                    () ->
                            isVotingReplacement(group.getHealth(leader))
                                    && isVotingReplacement(group.getHealth(follower)));

            // A quorum now needs both replacements.
            group.listJobIds();
            group.stopMember((leader + 2) % 5);
            group.stopMember((leader + 3) % 5);
            assertThat(group.listJobIds()).containsExactly(jobId);
        }
    }

    private static boolean isVotingReplacement(CoordinatorStatus status) {
        return status.getCoordinatorId().contains("-") && !status.getRole().equals("joining");
    }
}
