package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each task takes 10 s, and each worker has one slot and the price 1. */
class BillRatioFormulaTest {
    private static final long TASK_MICROS = 10_000_000;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private long outputRecordCount = 1000;
    private final PartitionInfo.Builder outputSizes = PartitionInfo.newBuilder();

    @Test
    void includesAWaitForWorkers() {
        cluster.minWorkerCount = 2;
        cluster.addWorker(1, 1);
        submitChain(2);
        advanceTime(4 * TASK_MICROS);
        cluster.addWorker(2, 1);

        assertFinalRatio(2);
    }

    @Test
    void includesTimeWithoutALeader() {
        cluster.addWorker(1, 1);
        submitChain(1);
        cluster.commitsRecords = false;
        advanceTime(2 * TASK_MICROS);
        cluster.commitsRecords = true;
        cluster.replaceLeader();
        cluster.addWorker(1, 1, 2 * TASK_MICROS);

        assertFinalRatio(2);
    }

    @Test
    void addsNoTailForDivisibleTasksThatRanWholeOnAShrunkenFleet() {
        submitDivisibleChainAndShrinkFleet(DivisionKind.DIVISION_KIND_BY_ORDINAL);

        assertFinalRatio(1);
    }

    @Test
    void addsTheTailOfADivisibleStageWithFewerRecordsThanSlots() {
        outputRecordCount = 2;
        submitDivisibleChainAndShrinkFleet(DivisionKind.DIVISION_KIND_BY_ORDINAL);

        // Without failures, the stages take 2.5 s and 5 s on 4 workers.
        assertFinalRatio(20.0 / 30);
    }

    @Test
    void addsTheTailOfAStageWithAFrequentKey() {
        outputSizes.setRawBytes(1000).setLargestBucket(HeavyBucket.newBuilder().setRawBytes(500));
        submitDivisibleChainAndShrinkFleet(DivisionKind.DIVISION_KIND_BY_KEY);

        // Without failures, the stages take 2.5 s and 5 s on 4 workers.
        assertFinalRatio(20.0 / 30);
    }

    @Test
    void includesAPauseOfTheWorker() {
        cluster.addWorker(1, 1);
        submitChain(1);
        ScriptedCluster.Lease lease = cluster.leases.getFirst();
        TaskSpec task = lease.task();
        cluster.startTask(lease);
        advanceTime(TASK_MICROS);
        cluster.removeWorker(1);
        advanceTime(2 * TASK_MICROS);

        cluster.registerWorker(
                cluster.createRegistration(1, 1)
                        .setPausedMicros(2 * TASK_MICROS)
                        .addPartitions(
                                PartitionInfo.newBuilder()
                                        .setKey(task.getKey())
                                        .setComputeMicros(3 * TASK_MICROS)));

        assertFinalRatio(2);
    }

    @Test
    void includesTheLostAttemptsOfAnotherJob() {
        cluster.addWorker(1, 1);
        cluster.priority = 1;
        cluster.submitChain(8, 1, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.priority = 0;
        submitChain(1);
        cluster.startTask(cluster.leases.getFirst());
        advanceTime(3 * TASK_MICROS);

        replaceWorker();

        assertFinalRatio(2);
    }

    @Test
    void continuesAnAccountingOfConcurrentJobsWithoutTheFleetTime() {
        cluster.addWorker(1, 1);
        submitChain(1);
        cluster.submitChain(8, 2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        runLease();
        runLease();
        cluster.records.replaceAll(
                record ->
                        record.hasAccounting()
                                ? record.toBuilder()
                                        .setAccounting(
                                                record.getAccounting().toBuilder()
                                                        .clearFleetSlotSeconds())
                                        .build()
                                : record);
        Registration.Builder registration = cluster.createRegistration(1, 1);
        for (long jobId : new long[] {ScriptedCluster.JOB_ID, 8}) {
            registration.addPartitionsBuilder().getKeyBuilder().setJobId(jobId);
        }

        cluster.replaceLeader();
        cluster.registerWorker(registration);

        assertFinalRatio(1);
    }

    private void submitDivisibleChainAndShrinkFleet(DivisionKind division) {
        cluster.division = division;
        for (int workerId = 1; workerId <= 4; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        submitChain(1);
        advanceTime(100_000);
        long busyWorkerId = cluster.leases.getFirst().workerId();
        for (int workerId = 1; workerId <= 4; workerId++) {
            if (workerId != busyWorkerId) {
                cluster.removeWorker(workerId);
            }
        }
    }

    @Test
    void countsVerificationAsPartOfTheFailureFreeRun() {
        cluster.verifiesDeterminism = true;
        cluster.addWorker(1, 1);
        submitChain(1);
        replaceWorker();

        assertFinalRatio(1);
    }

    @Test
    void countsAWaitBehindAnotherJobAsPartOfTheFailureFreeRun() {
        cluster.addWorker(1, 1);
        cluster.priority = 1;
        cluster.submitChain(8, 1, 20, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.priority = 0;
        submitChain(1);
        replaceWorker();

        assertFinalRatio(1);
    }

    @Test
    void ignoresAReplacementThatRunsBesideTheRevokedWorker() {
        cluster.addWorker(1, 1);
        submitChain(1);
        cluster.submitChain(8, 9, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        advanceTime(100_000);
        cluster.addWorker(2, 1);
        advanceTime(100_000);
        cluster.removeWorker(1);

        assertFinalRatio(1);
    }

    @Test
    void keepsThePriceOfTheRemainingWorkWithoutWorkers() {
        cluster.addWorker(1, 1);
        submitChain(1);
        runLease();

        cluster.removeWorker(1);
        advanceTime(TASK_MICROS);

        assertThat(cluster.createReport().getForecast().getBillRatio()).isGreaterThan(0.97);
    }

    private void submitChain(int taskCount) {
        cluster.submitChain(2, taskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private void replaceWorker() {
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
    }

    private void advanceTime(long micros) {
        for (int step = 0; step < 10; step++) {
            cluster.advanceTime(micros / 10);
        }
    }

    /** Runs the oldest lease of each worker. */
    private void runLease() {
        List<ScriptedCluster.Lease> leases =
                cluster.leases.stream()
                        .map(ScriptedCluster.Lease::workerId)
                        .distinct()
                        .flatMap(
                                id ->
                                        cluster.leases.stream()
                                                .filter(lease -> lease.workerId() == id)
                                                .limit(1))
                        .toList();
        assertThat(leases).isNotEmpty();
        leases.forEach(cluster::startTask);
        advanceTime(TASK_MICROS);
        for (ScriptedCluster.Lease lease : leases) {
            cluster.leases.remove(lease);
            WorkerEvent.Builder event = WorkerEvent.newBuilder();
            event.getTaskSucceededBuilder()
                    .setAttemptId(lease.task().getAttemptId())
                    .getPartitionBuilder()
                    .mergeFrom(outputSizes.build())
                    .setKey(lease.task().getKey())
                    .setRecordCount(outputRecordCount)
                    .setComputeMicros(TASK_MICROS)
                    .setObjectId(lease.task().getAttemptId());
            cluster.reportEvent(lease.workerId(), event);
        }
    }

    private void assertFinalRatio(double expectedRatio) {
        while (cluster.records.stream()
                .noneMatch(
                        record ->
                                record.hasCommitDecided()
                                        && record.getJobId() == ScriptedCluster.JOB_ID)) {
            runLease();
        }
        assertThat(cluster.createReport().getForecast().getBillRatio())
                .isCloseTo(expectedRatio, withinPercentage(3));
    }
}
