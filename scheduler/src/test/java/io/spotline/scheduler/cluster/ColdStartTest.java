package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.Test;

/** Worker 2 has one of the two last tasks of a stage, and worker 1 has just finished the other. */
class ColdStartTest {
    private static final long WARM_UPTIME_MICROS = 60_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private Lease leaveTaskUnstarted(long firstUptimeMicros, long secondUptimeMicros) {
        cluster.computeMicros = 5_000_000;
        cluster.registerWorker(cluster.createRegistration(1, 1).setUptimeMicros(firstUptimeMicros));
        cluster.registerWorker(
                cluster.createRegistration(2, 1).setUptimeMicros(secondUptimeMicros));
        cluster.submitChain(3, 2, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        cluster.finishTask(
                cluster.leases.stream()
                        .filter(lease -> lease.workerId() == 1)
                        .findAny()
                        .orElseThrow(),
                1);
        Lease unstarted = cluster.leases.getFirst();
        cluster.advanceTime(600_000);
        return unstarted;
    }

    @Test
    void racesANewJvmOnAnIdleOlderWorker() {
        Lease unstarted = leaveTaskUnstarted(WARM_UPTIME_MICROS, 0);

        assertThat(cluster.leases).extracting(Lease::workerId).containsExactly(2L, 1L);
        assertThat(cluster.leases.getLast().task().getKey()).isEqualTo(unstarted.task().getKey());
    }

    @Test
    void leavesAnOlderWorkerAlone() {
        Lease unstarted = leaveTaskUnstarted(WARM_UPTIME_MICROS, WARM_UPTIME_MICROS);

        assertThat(cluster.leases).containsExactly(unstarted);
    }

    @Test
    void startsNoSecondAttemptOnAnotherNewJvm() {
        Lease unstarted = leaveTaskUnstarted(0, 0);

        assertThat(cluster.leases).containsExactly(unstarted);
    }
}
