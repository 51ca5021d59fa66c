package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SlotPeriods;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.SchedulerEvent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only task of a job's first stage has run for 20 s on worker 1. */
class ComputeAccountingTest {
    private static final long SECOND_MICROS = 1_000_000;

    private ScriptedCluster cluster = new ScriptedCluster();
    private TaskSpec task = TaskSpec.getDefaultInstance();

    @BeforeEach
    void startTask() {
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 1, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        task = cluster.leases.getFirst().task();
        cluster.startTask(cluster.leases.getFirst());
        cluster.advanceTime(20 * SECOND_MICROS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAnAttemptOnceIfItsSilentWorkerReturns(boolean replacesLeader) {
        cluster.removeWorker(1);
        cluster.advanceTime(5 * SECOND_MICROS);
        if (replacesLeader) {
            cluster.replaceLeader();
        }

        cluster.registerWorker(describeRunningTask(25));

        assertTimes(25, 0);
        assertThat(cluster.createReport().getBreakdown().getTimes().getDiscardedSeconds())
                .isLessThan(0.1);
    }

    @Test
    void countsAResultOnceIfItsSilentWorkerReturns() {
        cluster.removeWorker(1);
        cluster.advanceTime(5 * SECOND_MICROS);

        cluster.registerWorker(cluster.createRegistration(1, 1).addPartitions(createResult(22)));

        assertTimes(22, 0);
    }

    @Test
    void countsNoIdleTimeBeforeTheLossOfASilentWorker() {
        cluster.removeWorker(1);

        cluster.registerWorker(cluster.createRegistration(1, 1).addPartitions(createResult(17)));

        assertThat(cluster.createReport().getRecomputedSeconds()).isLessThan(0.1);
    }

    /** Worker 1 responds for the last time, and times out 3 s later. */
    private void loseSilentWorker() {
        cluster.sendHeartbeat(1);
        cluster.advanceTime(3 * SECOND_MICROS);
        cluster.createReport();
        cluster.removeWorker(1);
        cluster.advanceTime(3 * SECOND_MICROS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesTheIdleTimeOfASilentWorkerFromTheComputeTime(boolean replacesLeader) {
        loseSilentWorker();
        if (replacesLeader) {
            cluster.replaceLeader();
            cluster.advanceTime(3 * SECOND_MICROS);
        }

        cluster.registerWorker(cluster.createRegistration(1, 1).addPartitions(createResult(20)));

        assertThat(cluster.createReport().getComputeSeconds()).isCloseTo(20, within(0.1));
        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasAccounting)
                .map(record -> record.getAccounting().getComputeSeconds())
                .isSorted()
                .allMatch(seconds -> seconds < 20.1);
    }

    @Test
    void countsTheSilenceOfAWorkerThatDoesNotReturnInTheFinalReport() {
        loseSilentWorker();

        assertTimes(23, 23);
    }

    @Test
    void keepsTheTimeOfASilentWorkersResultThatAnotherHasReplaced() {
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        cluster.advanceTime(5 * SECOND_MICROS);
        cluster.finishTask(1);

        cluster.registerWorker(describeEndedTask(17));

        assertThat(cluster.createReport().getRecomputedSeconds()).isCloseTo(17, within(0.1));
    }

    @Test
    void countsAnAttemptOnceIfItsWorkerMissesTheGracePeriod() {
        cluster.replaceLeader();
        cluster.advanceTime(5 * SECOND_MICROS);

        cluster.registerWorker(describeRunningTask(25));

        assertTimes(25, 0);
    }

    @Test
    void keepsTheTimeOfAnAttemptThatAnotherHasReplaced() {
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        cluster.advanceTime(5 * SECOND_MICROS);
        cluster.finishTask(1);

        cluster.registerWorker(describeRunningTask(25));

        assertTimes(25, 25);
    }

    @Test
    void countsAResultThatCrossesItsCancellationOnce() {
        WorkerEvent.Builder lostResult = WorkerEvent.newBuilder();
        lostResult
                .getTaskSucceededBuilder()
                .setAttemptId(task.getAttemptId())
                .setPartition(createResult(20));
        // The leader cancels an attempt of another kind than its task's.
        Registration.Builder registration = describeRunningTask(20);
        registration.getTasksBuilder(0).setPublishesRuns(true);
        cluster.registerWorker(registration);

        cluster.reportEvent(1, lostResult);

        assertTimes(20, 0);
    }

    @Test
    void countsNoWaitForAnUpload() {
        cluster.reportEvent(
                1, WorkerEvent.newBuilder().setPublishingAttemptId(task.getAttemptId()));
        cluster.advanceTime(30 * SECOND_MICROS);

        assertTimes(20, 0);
    }

    @Test
    void countsNoWaitOfAnAdoptedAttemptWithoutASlot() {
        Registration.Builder registration = describeRunningTask(20);
        registration.getTasksBuilder(0).setUploadBytes(1000);
        cluster.replaceLeader();
        cluster.registerWorker(registration);
        cluster.advanceTime(30 * SECOND_MICROS);

        assertTimes(20, 0);
    }

    @Test
    void countsARebuildThatEndsWithoutALeaderOnce() {
        WorkerEvent.Builder result = WorkerEvent.newBuilder();
        result.getTaskSucceededBuilder()
                .setAttemptId(task.getAttemptId())
                .setPartition(createResult(20));
        cluster.reportEvent(1, result);
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        TaskSpec rebuild = cluster.leases.getFirst().task();
        assertThat(rebuild.getIsRebuild()).isTrue();
        EndedAttempt.Builder ended =
                EndedAttempt.newBuilder()
                        .setAttemptId(rebuild.getAttemptId())
                        .setKey(rebuild.getKey())
                        .setComputeMicros(10 * SECOND_MICROS)
                        .setHasSucceeded(true);

        for (long ageSeconds : new long[] {0, 2}) {
            cluster.replaceLeader();
            cluster.registerWorker(
                    cluster.createRegistration(2, 1)
                            .addPartitions(createResult(10))
                            .addEndedAttempts(ended.setAgeMicros(ageSeconds * SECOND_MICROS)));
            cluster.advanceTime(2 * SECOND_MICROS);

            assertTimes(30, 10);
            assertThat(cluster.createReport().getRebuiltPartitionCount()).isOne();
        }
    }

    @Test
    void countsAResultThatOnlyAShortLivedLeaderHasSeen() {
        cluster.addWorker(2, 1);
        cluster.commitsRecords = false;
        cluster.advanceTime(10 * SECOND_MICROS);
        cluster.commitsRecords = true;
        cluster.replaceLeader();
        cluster.registerWorker(cluster.createRegistration(1, 1).addPartitions(createResult(30)));

        cluster.replaceLeader();
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);

        assertTimes(30, 30);
    }

    /** Both workers have 20 s in the last accounting. Worker 2 dies, and worker 1 adds 10 s. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void keepsTheTimeOfAWorkerThatDiesWithTheLeader(boolean hasTaskEnded, int leaderCount) {
        startTwoTasksAndLoseLeader();
        Registration.Builder registration =
                hasTaskEnded ? describeEndedTask(30) : describeRunningTask(30);

        for (int index = 0; index < leaderCount; index++) {
            cluster.replaceLeader();
            cluster.registerWorker(registration);
        }
        cluster.removeWorker(2);

        assertTimes(50, 20);
    }

    /** The first leader loses worker 1 with a result of 20 s and an attempt of 5 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsResultsOnceIfTheNextLeaderAdoptsALostWorker(boolean awaitsOtherWorker) {
        cluster = new ScriptedCluster();
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        ScriptedCluster.Lease firstLease = cluster.leases.removeFirst();
        task = firstLease.task();
        cluster.startTask(firstLease);
        cluster.advanceTime(20 * SECOND_MICROS);
        PartitionInfo.Builder partition = createResult(20);
        WorkerEvent.Builder result = WorkerEvent.newBuilder();
        result.getTaskSucceededBuilder().setAttemptId(task.getAttemptId()).setPartition(partition);
        cluster.reportEvent(1, result);
        task = findTask(1);
        cluster.startTask(cluster.leases.getFirst());
        cluster.advanceTime(5 * SECOND_MICROS);
        cluster.removeWorker(1);
        if (awaitsOtherWorker) {
            cluster.addWorker(2, 1);
        }

        cluster.replaceLeader();
        cluster.registerWorker(describeRunningTask(5).addPartitions(partition));
        cluster.removeWorker(2);

        assertTimes(25, 0);
    }

    @Test
    void countsNoRecomputedTimeIfAllWorkersReturn() {
        startTwoTasksAndLoseLeader();
        TaskSpec otherTask = findTask(2);

        cluster.replaceLeader();
        cluster.registerWorker(describeEndedTask(30));
        task = otherTask;
        cluster.registerWorker(describeRunningTask(29));

        assertTimes(59, 0);
    }

    /** A recovery has lost 10 s of records, in which the leader has deleted worker 1's result. */
    @ParameterizedTest
    @ValueSource(strings = {"deleted", "stored", "running"})
    void countsTheAttemptsWhoseRecordsARecoveryHasLost(String otherTaskState) {
        startTwoTasksAndLoseLeader();
        cluster.replaceLeader();

        discardResults(describeEndedTask(30).clearPartitions());
        task = task.toBuilder().setKey(task.getKey().toBuilder().setPartitionIndex(1)).build();
        Registration.Builder other =
                switch (otherTaskState) {
                    case "deleted" -> describeEndedTask(30).clearPartitions();
                    case "stored" -> describeEndedTask(30);
                    default -> describeRunningTask(30);
                };
        discardResults(other.setPeer(cluster.createRegistration(2, 1).getPeer()));
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);

        assertTimes(60, 60);
    }

    @Test
    void countsDiscardedAttemptsOnceIfTheirWorkerRepeatsItsRegistration() {
        loseRecordsAndReplaceLeader();

        discardResults(describeRunningTask(30));
        discardResults(describeRunningTask(30));
        cluster.addWorker(1, 1);

        assertTimes(30, 30);
    }

    @Test
    void keepsDiscardedAttemptsThatOnlyAShortLivedLeaderHasSeen() {
        loseRecordsAndReplaceLeader();
        discardResults(describeRunningTask(30));

        cluster.replaceLeader();
        cluster.addWorker(1, 1);

        assertTimes(30, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsDiscardedAttemptsOnceAfterTheGracePeriod(boolean hasTaskEnded) {
        loseRecordsAndReplaceLeader();
        cluster.advanceTime(5 * SECOND_MICROS);

        discardResults(hasTaskEnded ? describeEndedTask(35) : describeRunningTask(35));

        assertTimes(35, 35);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void countsTheAttemptsOfAJobWhoseEndARecoveryHasLost(int delaySeconds) {
        loseRecordsAndReplaceLeader();
        cluster.advanceTime(delaySeconds * SECOND_MICROS);

        cluster.registerWorker(describeDeletedJob(30 + delaySeconds));
        cluster.registerWorker(describeDeletedJob(30 + delaySeconds));

        assertTimes(30 + delaySeconds, 30 + delaySeconds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsADeletedJobOnceAfterItsDiscard(boolean replacesLeader) {
        loseRecordsAndReplaceLeader();
        cluster.commitsRecords = !replacesLeader;
        discardResults(describeRunningTask(30));
        cluster.commitsRecords = true;
        if (replacesLeader) {
            cluster.replaceLeader();
        }

        cluster.registerWorker(describeDeletedJob(30));

        assertTimes(30, 30);
    }

    private Registration.Builder describeDeletedJob(long slotSeconds) {
        return cluster.createRegistration(1, 1)
                .addDeletedJobSlotPeriods(describeEndedTask(slotSeconds).getSlotPeriods(0));
    }

    private void loseRecordsAndReplaceLeader() {
        cluster.commitsRecords = false;
        cluster.advanceTime(10 * SECOND_MICROS);
        cluster.commitsRecords = true;
        cluster.replaceLeader();
    }

    private void discardResults(Registration.Builder registration) {
        cluster.deliverEvent(new SchedulerEvent.ResultsDiscarded(registration.build()));
    }

    @Test
    @ExpectedToFail("A final report does not wait for a silent worker.")
    void countsATaskWhoseWorkerIsSilentWhenTheJobFails() {
        cluster = new ScriptedCluster();
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        ScriptedCluster.Lease silentLease = cluster.leases.getFirst();
        task = silentLease.task();
        cluster.advanceTime(2 * SECOND_MICROS);

        cluster.failTask(
                cluster.leases.getLast(), FailureKind.FAILURE_KIND_FATAL, "the input has changed");
        WorkerEvent.Builder result = WorkerEvent.newBuilder();
        result.getTaskSucceededBuilder()
                .setAttemptId(task.getAttemptId())
                .setPartition(createResult(1));
        cluster.reportEvent(silentLease.workerId(), result);

        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasJobEnded)
                .map(record -> record.getJobEnded().getComputeSeconds())
                .containsExactly(1.0);
    }

    private void startTwoTasksAndLoseLeader() {
        cluster = new ScriptedCluster();
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        task = findTask(1);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        cluster.advanceTime(20 * SECOND_MICROS);
        cluster.commitsRecords = false;
        cluster.advanceTime(10 * SECOND_MICROS);
        cluster.commitsRecords = true;
    }

    private TaskSpec findTask(long workerId) {
        return cluster.leases.stream()
                .filter(lease -> lease.workerId() == workerId)
                .findFirst()
                .orElseThrow()
                .task();
    }

    private Registration.Builder describeEndedTask(long slotSeconds) {
        return cluster.createRegistration(1, 1)
                .addPartitions(createResult(slotSeconds))
                .addSlotPeriods(
                        SlotPeriods.newBuilder()
                                .setJobId(task.getKey().getJobId())
                                .addStageIndexes(0)
                                .addSlotMicros(slotSeconds * SECOND_MICROS)
                                .addAgeMicros(0));
    }

    @Test
    void replicatesTimesWhileTheOutputIsPublished() {
        cluster.finishStagesBefore(2);
        assertThat(cluster.isCommitDecided()).isTrue();

        cluster.advanceTime(10 * SECOND_MICROS);

        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasAccounting)
                .last()
                .matches(record -> record.getAccounting().getWallSeconds() > 30);
    }

    private Registration.Builder describeRunningTask(long slotSeconds) {
        return cluster.createRegistration(1, 1)
                .addTasks(
                        RunningTask.newBuilder()
                                .setAttemptId(task.getAttemptId())
                                .setKey(task.getKey())
                                .setInputsFetched(true)
                                .setSlotMicros(slotSeconds * SECOND_MICROS));
    }

    private PartitionInfo.Builder createResult(long computeSeconds) {
        return PartitionInfo.newBuilder()
                .setKey(task.getKey())
                .setDigest(1)
                .setComputeMicros(computeSeconds * SECOND_MICROS);
    }

    private void assertTimes(double computeSeconds, double recomputedSeconds) {
        JobReport report = cluster.createReport();
        assertThat(report.getComputeSeconds()).isCloseTo(computeSeconds, within(0.1));
        assertThat(report.getRecomputedSeconds()).isCloseTo(recomputedSeconds, within(0.1));
    }

    @Test
    void continuesAccountingWhileACancellationIsPending() {
        cluster = new ScriptedCluster();
        cluster.addWorker(1, 1);
        cluster.submitChain(2, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        cluster.deliverEvent(new SchedulerEvent.CancellationPending(ScriptedCluster.JOB_ID));

        for (int second = 0; second < 20; second++) {
            cluster.advanceTime(SECOND_MICROS);
        }

        assertThat(cluster.records)
                .map(record -> record.getAccounting().getWallSeconds())
                .anyMatch(seconds -> seconds >= 10);
    }

    @Test
    void continuesAccountingWhileAFailureIsBrieflyDelayed() {
        // The leader withholds the job_ended record while it cannot read the output.
        cluster.commitsRecords = false;
        cluster.failTask(
                cluster.leases.getFirst(), FailureKind.FAILURE_KIND_FATAL, "the input has changed");
        cluster.commitsRecords = true;

        for (int second = 0; second < 50; second++) {
            cluster.advanceTime(SECOND_MICROS);
        }

        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasAccounting)
                .map(record -> record.getAccounting().getBilledWorkerSeconds())
                .anyMatch(seconds -> seconds >= 60);
    }
}
