package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSkewTest extends SingleMemberFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsWallTimeWhenNextLeadersClockIsBehind(boolean isRecovered) throws Exception {
        String jobId = group.submitJob("output");
        group.stopMember(0);
        if (isRecovered) {
            group.wipeMember(0);
            Coordinator.recoverGroup(group.getStoreUri());
        }

        group.clockOffset = Duration.ofHours(-1);
        group.startAllMembers();
        assertThat(group.cancelJob(jobId).statusCode()).isEqualTo(200);

        assertThat(group.waitForJobEnd(jobId).getWallSeconds()).isPositive();
    }
}
