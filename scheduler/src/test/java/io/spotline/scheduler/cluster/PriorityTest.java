package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.AttemptSplit;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PriorityTest {
    private static final long LOW_JOB_ID = 1;
    private static final long HIGH_JOB_ID = 2;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void fillTheFleet() {
        cluster.addWorker(1, 2);
        cluster.priority = Integer.MIN_VALUE;
        cluster.submitChain(LOW_JOB_ID, 1, 100, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.priority = 5;
    }

    private List<Lease> listLeases(long jobId) {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getKey().getJobId() == jobId)
                .toList();
    }

    private void reportLongDivisibleTask(Lease longTask) {
        cluster.startTask(longTask);

        cluster.reportEvent(
                longTask.workerId(),
                WorkerEvent.newBuilder()
                        .setProgress(
                                AttemptProgress.newBuilder()
                                        .setAttemptId(longTask.task().getAttemptId())
                                        .setRemainingMicros(60_000_000)
                                        .setPositionCount(1000)
                                        .setDivisibleCount(900)));
        cluster.advanceTime(300_000);
    }

    @Test
    void leasesAllTasksOfTheHigherPriorityFirst() {
        cluster.submitChain(HIGH_JOB_ID, 1, 10, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);

        List<Integer> priorities =
                Stream.generate(
                                () ->
                                        cluster.finishTask(cluster.leases.getFirst(), 1)
                                                .task()
                                                .getJobPriority())
                        .limit(14)
                        .toList();

        assertThat(priorities.subList(3, 13)).containsOnly(5);
        assertThat(priorities.getLast()).isEqualTo(Integer.MIN_VALUE);
    }

    @Test
    void leavesTheWorkersThatAreTooSmallForAWaitingCommandToTheLowerPriority() {
        cluster.addWorker(2, 4);
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        cluster.submitChain(HIGH_JOB_ID, 1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        listLeases(LOW_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));
        reportLongDivisibleTask(listLeases(HIGH_JOB_ID).getFirst());

        listLeases(LOW_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));

        assertThat(listLeases(LOW_JOB_ID)).map(Lease::workerId).containsOnly(1L);
    }

    @Test
    void dividesALongTaskOfTheHigherPriorityDespiteTheOtherJobsBacklog() {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.submitChain(HIGH_JOB_ID, 1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.finishTask(cluster.leases.getFirst(), 1);
        Lease longTask = listLeases(HIGH_JOB_ID).getFirst();
        reportLongDivisibleTask(longTask);

        listLeases(LOW_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));
        cluster.advanceTime(300_000);

        assertThat(listLeases(LOW_JOB_ID)).isEmpty();
        assertThat(cluster.splitRequests).anyMatch(request -> request.getPartCount() > 0);
        cluster.finishTask(longTask, 1);
        cluster.advanceTime(300_000);
        cluster.advanceTime(50_000);
        assertThat(listLeases(LOW_JOB_ID)).hasSize(3);
    }

    /** Submits a job whose only task releases ten ranges of {@code rangeMicros} each. */
    private static void submitDividedJob(ScriptedCluster cluster, long jobId, long rangeMicros) {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.submitChain(jobId, 1, 1, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        cluster.addWorker(jobId, 1);
        assertThat(cluster.leases).anyMatch(lease -> lease.task().getKey().getJobId() == jobId);
        Lease head =
                cluster.leases.stream()
                        .filter(lease -> lease.task().getKey().getJobId() == jobId)
                        .findFirst()
                        .orElseThrow();
        cluster.startTask(head);
        AttemptSplit.Builder split =
                AttemptSplit.newBuilder()
                        .setAttemptId(head.task().getAttemptId())
                        .setKey(head.task().getKey());
        for (long first = 10; first <= 100; first += 10) {
            split.addRangesBuilder()
                    .setRange(
                            Positions.createRange(first, first == 100 ? Positions.END : first + 10))
                    .setEstimatedMicros(rangeMicros);
        }
        cluster.reportEvent(head.workerId(), WorkerEvent.newBuilder().setSplit(split));
    }

    @ParameterizedTest(name = "isHighJobDivided={0}")
    @ValueSource(booleans = {false, true})
    void leasesNoRangeOfALowerPriorityWhileAHigherOneWaits(boolean isHighJobDivided) {
        ScriptedCluster dividedCluster = new ScriptedCluster();
        submitDividedJob(dividedCluster, LOW_JOB_ID, 60_000_000);
        dividedCluster.priority = 5;
        if (isHighJobDivided) {
            submitDividedJob(dividedCluster, HIGH_JOB_ID, 5_000_000);
        } else {
            dividedCluster.submitChain(
                    HIGH_JOB_ID, 1, 10, InputKind.INPUT_KIND_NARROW, PolicyKind.LINEAGE);
        }

        dividedCluster.addWorker(3, 2);

        assertThat(dividedCluster.leases)
                .filteredOn(lease -> lease.workerId() == 3)
                .map(lease -> lease.task().getKey().getJobId())
                .containsOnly(HIGH_JOB_ID);
        dividedCluster.addWorker(4, 16);
        assertThat(dividedCluster.leases)
                .filteredOn(lease -> lease.workerId() == 4)
                .map(lease -> lease.task().getKey().getJobId())
                .contains(LOW_JOB_ID);
    }
}
