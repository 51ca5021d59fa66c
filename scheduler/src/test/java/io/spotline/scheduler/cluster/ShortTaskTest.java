package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.Test;

/** An attempt that has just started on an idle fleet reports that it needs two more seconds. */
class ShortTaskTest {
    private static final int LARGE_WORKER_COUNT = 400;
    private static final long WARM_UPTIME_MICROS = 60_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void reportProgress(Lease lease, long delayMicros) {
        cluster.advanceTime(delayMicros);
        cluster.reportProgress(
                lease,
                AttemptProgress.newBuilder().setRemainingMicros(2_000_000).setDivisibleCount(9999));
        cluster.advanceTime(50_000);
    }

    /** Starts the second task of a stage on a new JVM, after the first took {@code taskMicros}. */
    private Lease startTaskOnNewJvm(long taskMicros) {
        cluster.division = DivisionKind.DIVISION_KIND_BY_KEY;
        cluster.computeMicros = taskMicros;
        for (long workerId = 1; workerId <= LARGE_WORKER_COUNT; workerId++) {
            cluster.registerWorker(
                    cluster.createRegistration(workerId, 1)
                            .setUptimeMicros(workerId == 2 ? 0 : WARM_UPTIME_MICROS));
        }
        cluster.submitChain(3, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        Lease lease = cluster.leases.getLast();
        assertThat(lease.workerId()).isEqualTo(2);
        cluster.startTask(lease);
        cluster.finishTask(cluster.leases.getFirst(), 1);
        return lease;
    }

    @Test
    void ignoresTheFirstForecastOnALargeFleet() {
        Lease lease = cluster.startKeyedTask(LARGE_WORKER_COUNT, PolicyKind.LINEAGE);

        reportProgress(lease, 100_000);
        assertThat(cluster.splitRequests).isEmpty();

        reportProgress(lease, 300_000);
        assertThat(cluster.splitRequests).hasSize(1);
    }

    @Test
    void splitsAtOnceOnASmallFleet() {
        reportProgress(cluster.startKeyedTask(24, PolicyKind.LINEAGE), 100_000);

        assertThat(cluster.splitRequests).hasSize(1);
    }

    @Test
    void splitsAtOnceIfTheOtherTasksWereLong() {
        reportProgress(startTaskOnNewJvm(2_000_000), 100_000);

        assertThat(cluster.splitRequests).hasSize(1);
    }

    @Test
    void repeatsTheShortTaskOfANewJvmInsteadOfSplittingIt() {
        Lease lease = startTaskOnNewJvm(200_000);

        reportProgress(lease, 100_000);
        reportProgress(lease, 500_000);

        assertThat(cluster.splitRequests).isEmpty();
        assertThat(cluster.leases)
                .extracting(other -> other.task().getKey())
                .containsExactly(lease.task().getKey(), lease.task().getKey());
    }
}
