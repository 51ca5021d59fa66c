package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.SplitRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One attempt of a stage with extracts reports its remaining time, beside 399 idle workers. */
class PartSizeTest {
    @ParameterizedTest(name = "remainingMicros={0}, cpuWaitFraction={1}")
    @CsvSource({"2000000, 0, 10", "8000000, 0, 20", "30000000, 0, 39", "8000000, 0.75, 10"})
    void releasesNearlyTheWholeRangeInOneSplit(
            long remainingMicros, double cpuWaitFraction, int maxPartCount) {
        ScriptedCluster cluster = new ScriptedCluster();
        cluster.division = DivisionKind.DIVISION_KIND_BY_KEY;
        LongStream.rangeClosed(1, 400).forEach(workerId -> cluster.addWorker(workerId, 1));
        cluster.advanceTime(30_000_000);
        cluster.submitChain(3, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.finishStagesBefore(1);
        Lease lease = cluster.leases.getLast();
        cluster.startTask(lease);
        cluster.advanceTime(300_000);

        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setProgress(
                                AttemptProgress.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setRemainingMicros(remainingMicros)
                                        .setCpuWaitFraction(cpuWaitFraction)
                                        .setDivisibleCount(9999)));
        cluster.advanceTime(50_000);

        SplitRequest request = cluster.splitRequests.getLast();
        assertThat(request.getPartCount()).isBetween(maxPartCount / 2, maxPartCount);
        assertThat(request.getKeptFraction()).isLessThan(0.2);
    }
}
