package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.Test;

/** One attempt has 4 s left, beside 40 idle workers. */
class CpuWaitTest {
    private static ScriptedCluster reportProgress(double cpuWaitFraction, long ageMicros) {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        for (long workerId = 1; workerId <= 41; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        Lease lease = cluster.leases.getLast();
        cluster.startTask(lease);
        cluster.reportProgress(
                lease,
                AttemptProgress.newBuilder()
                        .setRemainingMicros(4_000_000)
                        .setCpuWaitFraction(cpuWaitFraction)
                        .setDivisibleCount(999)
                        .setPositionCount(1000));
        cluster.advanceTime(ageMicros);
        return cluster;
    }

    private static int countRequestedParts(double cpuWaitFraction) {
        return reportProgress(cpuWaitFraction, 300_000).splitRequests.stream()
                .mapToInt(SplitRequest::getPartCount)
                .sum();
    }

    @Test
    void duplicatesAnAttemptThatHasMostlyWaitedForACpu() {
        assertThat(reportProgress(0.97, 1_000_000).leases).hasSize(2);
        assertThat(reportProgress(0.4, 1_000_000).leases).hasSize(1);
    }

    @Test
    void sizesPartsByTheirWorkRatherThanByTheWaitsForACpu() {
        assertThat(countRequestedParts(0)).isGreaterThan(20);
        assertThat(countRequestedParts(0.8)).isBetween(1, 10);
        assertThat(countRequestedParts(0.99)).isZero();
    }
}
