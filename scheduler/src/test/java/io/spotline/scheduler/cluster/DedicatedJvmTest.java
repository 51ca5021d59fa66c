package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JvmRequest;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.ProcessCrash;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker's id is its machine's number, plus {@link #ID_STEP} for each restart. */
class DedicatedJvmTest {
    private static final long OLD_JOB_ID = 7;
    private static final long NEW_JOB_ID = 8;
    private static final long ID_STEP = 1000;
    private static final long LARGE_MACHINE = 99;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Map<Long, Long> ownerIdsByWorkerId = new LinkedHashMap<>();
    private int restartCount;

    private void startJobs(int workerCount, int oldTaskCount, int newTaskCount) {
        for (long workerId = 1; workerId <= workerCount; workerId++) {
            registerWorker(workerId, 0, ProcessCrash.newBuilder());
        }
        cluster.submitChain(OLD_JOB_ID, 2, oldTaskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        if (newTaskCount > 0) {

            cluster.submitChain(
                    NEW_JOB_ID, 2, newTaskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        }
    }

    private void registerWorker(long workerId, long ownerId, ProcessCrash.Builder crash) {
        ownerIdsByWorkerId.put(workerId, ownerId);
        Registration.Builder registration =
                cluster.createRegistration(workerId, workerId % ID_STEP >= LARGE_MACHINE ? 4 : 1)
                        .setMachineId("machine-" + workerId % ID_STEP)
                        .setJvmOwnerJobId(ownerId);
        if (workerId > ID_STEP) {
            registration.setCrash(crash.setPreviousWorkerId(workerId - ID_STEP));
        }
        cluster.registerWorker(registration);
    }

    private void restartWorker(long workerId, long ownerId, ProcessCrash.Builder crash) {
        restartCount++;
        ownerIdsByWorkerId.remove(workerId);
        cluster.removeWorker(workerId);
        cluster.advanceTime(1_000_000);
        registerWorker(workerId + ID_STEP, ownerId, crash);
    }

    /** Advances the time, and restarts the workers that the leader has told to. */
    private void applyAssignments() {
        for (int step = 0; step < 20; step++) {
            cluster.advanceTime(300_000);
            for (long workerId : List.copyOf(ownerIdsByWorkerId.keySet())) {
                cluster.messagesByWorkerId.get(workerId).stream()
                        .filter(LeaderMessage::hasNextJvmOwnerJobId)
                        .findFirst()
                        .map(LeaderMessage::getNextJvmOwnerJobId)
                        .ifPresent(id -> restartWorker(workerId, id, ProcessCrash.newBuilder()));
            }
        }
    }

    private void requestJvm(long jobId) {
        cluster.reportEvent(
                1, WorkerEvent.newBuilder().setJvmRequest(JvmRequest.newBuilder().setJobId(jobId)));
        applyAssignments();
    }

    private void endJob(long jobId) {
        cluster.leases.removeIf(lease -> lease.task().getKey().getJobId() == jobId);
        cluster.commitRecord(
                MetadataRecord.newBuilder().setJobId(jobId).setJobEnded(JobReport.newBuilder()));
        applyAssignments();
    }

    private int countWorkers(long ownerId) {
        return Collections.frequency(ownerIdsByWorkerId.values(), ownerId);
    }

    private List<Lease> listLeases(long jobId) {
        return cluster.leases.stream()
                .filter(lease -> lease.task().getKey().getJobId() == jobId)
                .toList();
    }

    @Test
    void dividesTheFleetEquallyAndReturnsItAfterTheJob() {
        startJobs(10, 100, 100);

        requestJvm(NEW_JOB_ID);

        assertThat(countWorkers(NEW_JOB_ID)).isEqualTo(5);
        assertThat(restartCount).isEqualTo(5);
        assertThat(cluster.leases)
                .allMatch(
                        lease ->
                                (lease.task().getKey().getJobId() == NEW_JOB_ID)
                                        == (ownerIdsByWorkerId.get(lease.workerId()) != 0));
        assertThat(listLeases(NEW_JOB_ID)).isNotEmpty();
        endJob(NEW_JOB_ID);
        assertThat(countWorkers(0)).isEqualTo(10);
        assertThat(restartCount).isEqualTo(10);
    }

    private void submitJob(long jobId, int priority, int taskCount) {
        cluster.priority = priority;
        cluster.submitChain(jobId, 2, taskCount, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    @Test
    void takesOnlyWorkersThatAHigherPriorityHasNotNeededForAWhile() {
        for (long workerId = 1; workerId <= 8; workerId++) {
            registerWorker(workerId, 0, ProcessCrash.newBuilder());
        }
        cluster.submitChain(OLD_JOB_ID, 1, 100, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        submitJob(NEW_JOB_ID, -10, 100);

        requestJvm(NEW_JOB_ID);
        assertThat(restartCount).isZero();

        for (int count = 0; count < 99; count++) {
            cluster.finishTask(1);
        }
        List<Lease> lastLeases = listLeases(OLD_JOB_ID);
        for (int count = 0; count < 20; count++) {
            applyAssignments();
        }
        assertThat(countWorkers(NEW_JOB_ID)).isGreaterThanOrEqualTo(4);
        assertThat(listLeases(OLD_JOB_ID)).containsAll(lastLeases);
    }

    @Test
    void movesAWorkerToAHigherPriorityAfterItsAttempts() {
        startJobs(1, 100, 0);
        submitJob(NEW_JOB_ID, 10, 100);

        requestJvm(NEW_JOB_ID);
        assertThat(restartCount).isZero();

        listLeases(OLD_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));
        applyAssignments();
        assertThat(countWorkers(NEW_JOB_ID)).isEqualTo(1);
    }

    @Test
    void givesALargeCommandTheOnlyLargeWorker() {
        registerWorker(LARGE_MACHINE, 0, ProcessCrash.newBuilder());
        startJobs(3, 100, 0);
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        submitJob(NEW_JOB_ID, 0, 1);

        requestJvm(NEW_JOB_ID);

        assertThat(listLeases(NEW_JOB_ID))
                .singleElement()
                .matches(lease -> lease.workerId() % ID_STEP == LARGE_MACHINE);
    }

    @Test
    void countsAWorkerWithoutTheStoreTowardsTheMinimum() {
        startJobs(4, 100, 0);
        cluster.reportEvent(4, WorkerEvent.newBuilder().setStoreReachable(false));
        applyAssignments();
        cluster.minWorkerCount = 4;
        submitJob(NEW_JOB_ID, 0, 1);

        requestJvm(NEW_JOB_ID);

        assertThat(listLeases(NEW_JOB_ID)).isNotEmpty();
    }

    @Test
    void takesFewWorkersForASmallJob() {
        startJobs(40, 400, 1);

        requestJvm(NEW_JOB_ID);

        assertThat(countWorkers(NEW_JOB_ID)).isBetween(1, 2);
    }

    @Test
    void runsJobsInTheirOrderOnASingleWorker() {
        startJobs(1, 4, 4);

        requestJvm(NEW_JOB_ID);

        assertThat(restartCount).isZero();
        assertThat(listLeases(NEW_JOB_ID)).isEmpty();
        endJob(OLD_JOB_ID);
        assertThat(listLeases(NEW_JOB_ID)).isNotEmpty();
    }

    @Test
    void separatesTheSuspectsOfTwoCrashesAndLeavesTheOldestItsJvms() {
        startJobs(4, 100, 100);

        ProcessCrash.Builder crash =
                ProcessCrash.newBuilder().addSuspectJobIds(NEW_JOB_ID).addSuspectJobIds(OLD_JOB_ID);

        restartWorker(1, 0, crash);
        applyAssignments();
        assertThat(countWorkers(0)).isEqualTo(4);
        restartWorker(2, 0, crash);
        applyAssignments();

        assertThat(ownerIdsByWorkerId.values())
                .containsExactlyInAnyOrder(0L, 0L, NEW_JOB_ID, NEW_JOB_ID);
    }

    @Test
    void movesAJobWhoseOnlyWorkerIsBroken() {
        startJobs(2, 100, 1);
        requestJvm(NEW_JOB_ID);
        Lease lease = listLeases(NEW_JOB_ID).getFirst();

        cluster.failTask(lease, FAILURE_KIND_TASK, "bwa: not found");
        applyAssignments();

        assertThat(listLeases(NEW_JOB_ID))
                .singleElement()
                .matches(retry -> retry.workerId() % ID_STEP != lease.workerId() % ID_STEP);
    }

    @Test
    void ignoresTheWorkerFaultsOfOneMachineThatRestarts() {
        startJobs(2, 1, 0);
        // The healthy worker preempts its attempts, which never counts.
        long workerId = cluster.leases.getFirst().workerId();

        for (int index = 0; index < 12; index++) {
            while (cluster.leases.isEmpty() || cluster.leases.getFirst().workerId() != workerId) {
                List.copyOf(cluster.leases)
                        .forEach(
                                lease ->
                                        cluster.failTask(
                                                lease, FailureKind.FAILURE_KIND_PREEMPTED, "disk"));
                cluster.advanceTime(1_000_000);
            }
            cluster.failTask(
                    cluster.leases.getFirst(), FailureKind.FAILURE_KIND_WORKER, "access denied");
            assertThat(cluster.findFailure()).isEmpty();
            restartWorker(workerId, 0, ProcessCrash.newBuilder());
            workerId += ID_STEP;
        }
    }

    @Test
    void countsAMachineOnceWhateverItsWorkerIdsAndPorts() {
        startJobs(2, 1, 0);
        // The replacement of the healthy worker is yet to come.
        cluster.removeWorker(2);

        for (int index = 0; index < 4; index++) {
            long workerId = 1 + index * ID_STEP;
            cluster.failTask(cluster.leases.getFirst(), FAILURE_KIND_TASK, "bwa: not found");
            restartWorker(workerId, 0, ProcessCrash.newBuilder());
        }

        assertThat(cluster.findFailure()).isEmpty();
    }

    @ParameterizedTest(name = "taskCount={0}")
    @ValueSource(ints = {1, 100})
    void ranksEachSharedJobAtItsOwnPriority(int taskCount) {
        cluster.priority = 10;
        startJobs(4, 1, 0);
        submitJob(9, -5, 1000);
        submitJob(NEW_JOB_ID, 5, taskCount);

        requestJvm(NEW_JOB_ID);
        endAttempts(NEW_JOB_ID);
        endAttempts(9);
        applyAssignments();

        assertThat(countWorkers(NEW_JOB_ID)).isGreaterThanOrEqualTo(Math.min(2, taskCount));
        assertThat(listLeases(OLD_JOB_ID)).map(Lease::workerId).containsExactly(1L);
    }

    @ParameterizedTest(name = "hasLargeWorker={0}")
    @ValueSource(booleans = {false, true})
    void dedicatesOnlyTheWorkersThatCanRunACommand(boolean hasLargeWorker) {
        registerWorker(LARGE_MACHINE, 0, ProcessCrash.newBuilder());
        cluster.priority = 1;
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(2).build());
        startJobs(4, 100, 0);
        cluster.resourcesByStageIndex.clear();
        requestJvm(OLD_JOB_ID);
        endAttempts(OLD_JOB_ID);
        applyAssignments();
        if (!hasLargeWorker) {
            ownerIdsByWorkerId.remove(LARGE_MACHINE + ID_STEP);
            cluster.removeWorker(LARGE_MACHINE + ID_STEP);
        }

        submitJob(NEW_JOB_ID, 0, 100);
        for (int round = 0; round < 4; round++) {
            applyAssignments();
        }

        assertThat(countWorkers(0)).isEqualTo(4);
        assertThat(listLeases(OLD_JOB_ID).isEmpty()).isNotEqualTo(hasLargeWorker);
    }

    /** Both jobs run commands that fit on two of the four workers. The new one is dedicated. */
    private void startCompetingCommands(int newPriority, int newTaskCount) {
        for (long workerId : List.of(1L, 2L, LARGE_MACHINE, LARGE_MACHINE + 1)) {
            registerWorker(workerId, 0, ProcessCrash.newBuilder());
        }
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        submitJob(OLD_JOB_ID, 0, 100);
        submitJob(NEW_JOB_ID, newPriority, newTaskCount);
        requestJvm(NEW_JOB_ID);
        finishCommandsOfOldJob();
    }

    private void finishCommandsOfOldJob() {
        for (int round = 0; round < 4; round++) {
            listLeases(OLD_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));
            applyAssignments();
        }
    }

    private long countBusyWorkers(long jobId) {
        return listLeases(jobId).stream().map(Lease::workerId).distinct().count();
    }

    @ParameterizedTest(name = "priority={0}, taskCount={1}")
    @CsvSource({"10, 100, 2", "10, 1, 1", "0, 100, 1", "-10, 100, 0"})
    void dividesLargeWorkersByPriority(int priority, int taskCount, int expectedWorkerCount) {
        startCompetingCommands(priority, taskCount);
        int previousRestartCount = restartCount;

        finishCommandsOfOldJob();

        assertThat(countBusyWorkers(NEW_JOB_ID)).isEqualTo(expectedWorkerCount);
        assertThat(countBusyWorkers(OLD_JOB_ID)).isEqualTo(2 - expectedWorkerCount);
        assertThat(restartCount).isEqualTo(previousRestartCount);
    }

    @Test
    void exchangesEachSmallWorkerForALargeOneOfALowerPriority() {
        registerWorker(LARGE_MACHINE, 0, ProcessCrash.newBuilder());
        registerWorker(LARGE_MACHINE + 1, 0, ProcessCrash.newBuilder());
        cluster.resourcesByStageIndex.put(0, CommandResources.newBuilder().setCoreCount(4).build());
        submitJob(OLD_JOB_ID, 0, 100);
        submitJob(NEW_JOB_ID, 10, 100);
        registerWorker(1, NEW_JOB_ID, ProcessCrash.newBuilder());
        registerWorker(2, NEW_JOB_ID, ProcessCrash.newBuilder());
        applyAssignments();

        finishCommandsOfOldJob();
        listLeases(NEW_JOB_ID).forEach(lease -> cluster.finishTask(lease, 1));
        applyAssignments();

        assertThat(countBusyWorkers(NEW_JOB_ID)).isEqualTo(2);
        assertThat(listLeases(OLD_JOB_ID)).isEmpty();
        assertThat(restartCount).isEqualTo(4);
    }

    private void endAttempts(long jobId) {
        listLeases(jobId)
                .forEach(
                        lease ->
                                cluster.failTask(
                                        lease, FailureKind.FAILURE_KIND_CANCELLED, "cancelled"));
    }
}
