package io.spotline.scheduler.cluster;

import static io.spotline.plan.Positions.END;
import static io.spotline.plan.Positions.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.plan.Positions;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.HeavyBucket;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with one running attempt of a stage's only task, which publishes runs. */
class RunSchedulingTest {
    private static final PositionRange FIRST_RANGE = createRange(0, 50);
    private static final PositionRange LAST_RANGE = createRange(50, END);
    private static final long FIRST_DIGEST = 11;
    private static final long LAST_DIGEST = 12;

    private ScriptedCluster cluster;
    private Lease producer;
    private long otherWorkerId;
    private boolean hasUnverifiedOperator;

    @BeforeEach
    void startTask() {
        startTask(PolicyKind.LINEAGE);
    }

    private void startTask(PolicyKind policy) {
        cluster = new ScriptedCluster();
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.runBoundaries = RunBoundaries.RUN_BOUNDARIES_ANY;
        cluster.feedsJoin = true;
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, policy);
        producer = cluster.leases.getFirst();
        otherWorkerId = 3 - producer.workerId();
        cluster.startTask(producer);
    }

    private PartitionInfo createRun(PositionRange range, long digest) {
        PartitionInfo.Builder run =
                PartitionInfo.newBuilder()
                        .setKey(producer.task().getKey().toBuilder().setRunId(digest))
                        .setPieceRange(range)
                        .setDigest(digest)
                        .setRecordCount(1);
        // Only the last file of an attempt has the index.
        if (hasUnverifiedOperator && range.getEnd() == END) {
            run.setUnverifiedOperatorIndex(0);
        }
        return run.build();
    }

    private void storeRun(Lease lease, PartitionInfo run) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getPieceStoredBuilder().setAttemptId(lease.task().getAttemptId()).setPiece(run);
        cluster.reportEvent(lease.workerId(), event);
    }

    private WorkerEvent.Builder createSuccess(Lease lease, PartitionInfo result) {
        cluster.leases.remove(lease);
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTaskSucceededBuilder()
                .setAttemptId(lease.task().getAttemptId())
                .setPartition(result);
        return event;
    }

    private void finishWithTwoRuns(Lease lease) {
        storeRun(lease, createRun(FIRST_RANGE, FIRST_DIGEST));
        cluster.reportEvent(
                lease.workerId(), createSuccess(lease, createRun(LAST_RANGE, LAST_DIGEST)));
    }

    private void copyRun(PartitionInfo run, long workerId) {
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTransferFinishedBuilder().setPartition(run);
        cluster.reportEvent(workerId, event);
    }

    private List<Lease> listProducerLeases() {
        return cluster.leases.stream().filter(lease -> lease.getStageIndex() == 0).toList();
    }

    /** Finishes each rebuild with its run's digest plus {@code digestChange}. */
    private void finishRebuilds(long digestChange) {
        while (!listProducerLeases().isEmpty() && cluster.findFailure().isEmpty()) {
            Lease rebuild = listProducerLeases().getFirst();
            cluster.finishTask(rebuild, rebuild.task().getKey().getRunId() + digestChange);
        }
    }

    private StageCompleted getCompletion() {
        return cluster.records.stream()
                .filter(MetadataRecord::hasStageCompleted)
                .findFirst()
                .orElseThrow()
                .getStageCompleted();
    }

    @Test
    void recordsOneTilingAndPublishesItsRunsInOrder() {
        finishWithTwoRuns(producer);

        assertThat(getCompletion().getTaskIndexesList()).containsExactly(0, 0);
        assertThat(getCompletion().getFirstPositionsList()).containsExactly(0L, 50L);
        assertThat(cluster.locationUpdates.getFirst().getDigestsList())
                .containsExactly(FIRST_DIGEST, LAST_DIGEST);
        assertThat(cluster.leases).map(Lease::getStageIndex).containsExactly(1);
        assertThat(cluster.deletedKeys).isEmpty();
    }

    /** Returns a run with {@code byteCount} bytes in bucket 1, and none in the others. */
    private PartitionInfo createSampledRun(PositionRange range, long digest, long byteCount) {
        return createRun(range, digest).toBuilder()
                .setRawBytes(byteCount)
                .addAllSampledBucketBytes(List.of(0L, byteCount))
                .build();
    }

    @Test
    void recordsTheHeavyBucketsOfTheAcceptedRunsOnly() {
        storeRun(producer, createSampledRun(FIRST_RANGE, FIRST_DIGEST, 300));
        // The tiling does not include this run.
        storeRun(producer, createSampledRun(createRange(20, 70), 13, 7000));
        cluster.reportEvent(
                producer.workerId(),
                createSuccess(producer, createSampledRun(LAST_RANGE, LAST_DIGEST, 50)));

        assertThat(getCompletion().getHeavyBucketsList())
                .containsExactly(
                        HeavyBucket.newBuilder().setBucketIndex(1).setRawBytes(350).build());
    }

    @Test
    void countsNoStoredBytesAfterAJobWithRunsHasFailed() {
        PartitionInfo run =
                createRun(FIRST_RANGE, FIRST_DIGEST).toBuilder().setStoredBytes(1000).build();
        storeRun(producer, run);
        copyRun(run, otherWorkerId);
        assertThat(cluster.createWorkerStatuses())
                .map(WorkerStatus::getStoredBytes)
                .containsOnly(1000.0);

        // The job ends while its divided task has an attempt, whose removal queues an update.
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setJobId(ScriptedCluster.JOB_ID)
                        .setJobEnded(
                                cluster.createReport().toBuilder().setState(JobStates.FAILED)));

        assertThat(cluster.createWorkerStatuses())
                .map(WorkerStatus::getStoredBytes)
                .containsOnly(0.0);
    }

    @Test
    void repeatsOnlyThePositionsAfterASurvivingRun() {
        storeRun(producer, createRun(FIRST_RANGE, FIRST_DIGEST));
        copyRun(createRun(FIRST_RANGE, FIRST_DIGEST), otherWorkerId);

        cluster.removeWorker(producer.workerId());

        assertThat(cluster.leases)
                .map(lease -> lease.task().getRange())
                .containsExactly(LAST_RANGE);
    }

    @Test
    void usesNoOverlappingRunsOfTwoAttempts() {
        cluster.advanceTime(200_000_000);
        Lease duplicate = cluster.leases.getLast();
        PartitionInfo overlappingRun = createRun(createRange(0, 30), 21);
        PartitionInfo unusedRun = createRun(createRange(30, 70), 22);
        storeRun(producer, createRun(FIRST_RANGE, FIRST_DIGEST));
        storeRun(duplicate, overlappingRun);
        storeRun(duplicate, unusedRun);

        cluster.reportEvent(
                producer.workerId(), createSuccess(producer, createRun(LAST_RANGE, LAST_DIGEST)));

        assertThat(getCompletion().getDigestsList()).containsExactly(FIRST_DIGEST, LAST_DIGEST);
        assertThat(cluster.deletedKeys)
                .containsExactly(overlappingRun.getKey(), unusedRun.getKey());
    }

    @Test
    void rebuildsATaskWhoseWholeResultIsLostBeforeItsRunsAreDiscarded() {
        cluster.advanceTime(200_000_000);
        Lease duplicate = cluster.leases.getLast();
        storeRun(producer, createRun(FIRST_RANGE, FIRST_DIGEST));
        PartitionInfo whole =
                PartitionInfo.newBuilder().setKey(producer.task().getKey()).setDigest(1).build();

        cluster.reportEvent(
                duplicate.workerId(),
                createSuccess(duplicate, whole),
                WorkerEvent.newBuilder().setCorruptPartition(whole.getKey()));

        assertThat(listProducerLeases())
                .map(lease -> Positions.getLeasedRange(lease.task()))
                .containsExactly(Positions.WHOLE_TASK);
    }

    @Test
    void newLeaderRebuildsOnlyTheLostRunAndChecksItsDigest() {
        finishWithTwoRuns(producer);
        PartitionInfo foreignRun = createRun(createRange(0, 30), 21);
        cluster.replaceLeader();

        cluster.registerWorker(
                cluster.createRegistration(otherWorkerId, 1)
                        .addPartitions(createRun(FIRST_RANGE, FIRST_DIGEST))
                        .addPartitions(foreignRun));
        cluster.advanceTime(100 * ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.deletedKeys).containsExactly(foreignRun.getKey());
        assertThat(listProducerLeases())
                .map(lease -> lease.task().getRunRange())
                .containsExactly(LAST_RANGE);
        finishRebuilds(1);
        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("nondeterministic");
    }

    @Test
    void rebuildsRunsOfAnUnverifiedOperatorOnAnotherWorkerBeforeTheyAreRead() {
        hasUnverifiedOperator = true;
        finishWithTwoRuns(producer);

        assertThat(cluster.leases)
                .isNotEmpty()
                .allMatch(lease -> lease.getStageIndex() == 0 && lease.workerId() == otherWorkerId);
        finishRebuilds(0);
        assertThat(cluster.createReport().getRebuiltPartitionCount()).isEqualTo(2);
        cluster.finishTask(1);
        assertThat(cluster.isCommitDecided()).isTrue();
    }

    @Test
    void failsJobIfARunOfAnUnverifiedOperatorDiffersBetweenWorkers() {
        hasUnverifiedOperator = true;
        finishWithTwoRuns(producer);
        // Copies that were in flight must not replace the rebuilds.
        copyRun(createRun(FIRST_RANGE, FIRST_DIGEST), otherWorkerId);
        copyRun(createRun(LAST_RANGE, LAST_DIGEST), otherWorkerId);

        finishRebuilds(1);

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .contains("operator0", "random seed");
    }

    @Test
    void verifiesARunThatHasAStoreCopy() {
        startTask(PolicyKind.ADAPTIVE);
        hasUnverifiedOperator = true;
        PartitionInfo run =
                createRun(FIRST_RANGE, FIRST_DIGEST).toBuilder()
                        .setComputeMicros(1_000_000_000)
                        .build();
        cluster.advanceTime(100_000);
        storeRun(producer, run);
        cluster.advanceTime(100_000);
        Transfer upload =
                cluster.transfersByWorkerId.getOrDefault(producer.workerId(), List.of()).stream()
                        .filter(Transfer::getStoreCopy)
                        .findFirst()
                        .orElseThrow();
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        event.getTransferFinishedBuilder()
                .setTransferId(upload.getTransferId())
                .setKind(upload.getKind())
                .setStoreCopy(true)
                .setPartition(run);
        cluster.reportEvent(producer.workerId(), event);

        cluster.reportEvent(
                producer.workerId(), createSuccess(producer, createRun(LAST_RANGE, LAST_DIGEST)));
        cluster.advanceTime(100_000);

        assertThat(listProducerLeases())
                .map(lease -> lease.task().getKey().getRunId())
                .contains(FIRST_DIGEST);
        assertThat(cluster.transfersByWorkerId.values().stream().flatMap(List::stream))
                .noneMatch(transfer -> transfer.getKind() == TransferKind.TRANSFER_KIND_RESTORE);
    }

    @Test
    void verifiesASampledTaskWhoseSecondExecutionEndsInRuns() {
        hasUnverifiedOperator = true;
        cluster.hasUnverifiedOperator = true;
        cluster.finishTask(producer, 1);
        finishWithTwoRuns(cluster.leases.getFirst());

        finishRebuilds(1);

        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("random seed");
    }

    @Test
    void newLeaderVerifiesAdoptedRuns() {
        hasUnverifiedOperator = true;
        cluster.replaceLeader();
        cluster.registerWorker(
                cluster.createRegistration(producer.workerId(), 1)
                        .addPartitions(createRun(FIRST_RANGE, FIRST_DIGEST))
                        .addPartitions(createRun(LAST_RANGE, LAST_DIGEST)));
        cluster.addWorker(otherWorkerId, 1);
        cluster.advanceTime(ScriptedCluster.GRACE_MICROS);

        finishRebuilds(1);

        assertThat(cluster.findFailure().orElseThrow().getMessage()).contains("random seed");
    }
}
