package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.replication.RepairPolicy.Repair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One member of a group of three, on a simulated clock with one check per second. */
class RepairPolicyTest {
    private long nowSeconds;
    private int groupEpoch;
    private final RepairPolicy policy =
            new RepairPolicy(Duration.ofMillis(500), 3, () -> TimeUnit.SECONDS.toNanos(nowSeconds));

    @Test
    void restartsAndThenReplacesMemberOfWorkingGroup() {
        assertThat(runChecks(45, "leader", "follower"))
                .containsExactly("10 RESTART_SERVER", "21 REPLACE_MEMBER", "42 REPLACE_MEMBER");
    }

    @Test
    void recoversUnhealthyQuorumWithDoublingTimeout() {
        assertThat(runChecks(150, "unhealthy"))
                .startsWith("10 RESTART_SERVER")
                .noneMatch(repair -> repair.endsWith("REPLACE_MEMBER"))
                .filteredOn(repair -> repair.endsWith("RECOVER_GROUP"))
                .containsExactly("25 RECOVER_GROUP", "67 RECOVER_GROUP", "149 RECOVER_GROUP");
    }

    @Test
    void onlyRestartsWhileReachableFollowerIsHealthy() {
        assertThat(runChecks(600, "follower"))
                .isNotEmpty()
                .allMatch(repair -> repair.endsWith("RESTART_SERVER"));
    }

    @Test
    void startsTimersOnlyOnceQuorumIsReachable() {
        assertThat(runChecks(600)).isEmpty();
        assertThat(runChecks(10, "joining")).containsExactly("607 RESTART_SERVER");
    }

    @Test
    void restartsTimersAfterProgress() {
        runChecks(24, "unhealthy");
        policy.recordProgress();

        assertThat(policy.isHealthy()).isTrue();
        assertThat(runChecks(10, "unhealthy")).containsExactly("34 RESTART_SERVER");
    }

    @Test
    void restartsTimersInNewGroupEpoch() {
        runChecks(24, "unhealthy");
        groupEpoch++;

        assertThat(runChecks(10, "joining")).containsExactly("31 RESTART_SERVER");
    }

    /** Returns the time in seconds and the name of each repair. */
    private List<String> runChecks(int checkCount, String... peerRoles) {
        List<String> repairs = new ArrayList<>();
        for (int index = 0; index < checkCount; index++) {
            nowSeconds++;
            Repair repair =
                    policy.selectRepair(groupEpoch, List.of(peerRoles), /* mayFenceGroup= */ true);
            if (repair != Repair.NONE) {
                repairs.add(nowSeconds + " " + repair);
            }
        }
        return repairs;
    }
}
