package io.spotline.scheduler.cluster;

import static io.spotline.plan.Positions.END;
import static io.spotline.plan.Positions.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PieceStored;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.RevocationNotice;
import io.spotline.protocol.message.RunBoundaries;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SideOutputSchedulingTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void addWorkers() {
        cluster.graphOptions =
                StageGraph.newBuilder()
                        .addCounterNames("rows")
                        .setRejectsOutput(
                                RejectsOutput.newBuilder()
                                        .setOutputName("rejects")
                                        .setMaxRecordCount(2))
                        .build();
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
    }

    private static PartitionInfo.Builder createResult(
            Lease lease, long rowCount, String... badRecords) {
        PartitionInfo.Builder result =
                PartitionInfo.newBuilder()
                        .setKey(lease.task().getKey())
                        .setDigest(1)
                        .setStoredBytes(1000)
                        .setComputeMicros(1000);
        result.getSideOutputBuilder().putCounters("rows", rowCount);
        for (String record : badRecords) {
            result.getSideOutputBuilder().addRejectedRecordsBuilder().setRecord(record);
        }
        return result;
    }

    private static PartitionInfo.Builder createRun(
            Lease lease, long first, long end, long rowCount) {
        return createResult(lease, rowCount)
                .setPieceRange(createRange(first, end))
                .setDigest(rowCount)
                .setKey(lease.task().getKey().toBuilder().setRunId(rowCount));
    }

    private void finishTask(Lease lease, PartitionInfo.Builder result) {
        cluster.leases.remove(lease);
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setPartition(result)));
    }

    private void storeRun(Lease lease, PartitionInfo.Builder run) {
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setPieceStored(
                                PieceStored.newBuilder()
                                        .setAttemptId(lease.task().getAttemptId())
                                        .setPiece(run)));
    }

    private Lease findLease(int stageIndex, int taskIndex) {
        return cluster.leases.stream()
                .filter(
                        lease ->
                                lease.getStageIndex() == stageIndex
                                        && lease.task().getKey().getPartitionIndex() == taskIndex)
                .findFirst()
                .orElseThrow();
    }

    private long getRowCount() {
        return cluster.createReport().getCountersOrThrow("rows");
    }

    @Test
    void countsOnlyTheFirstResultOfATaskUnderAnyLeader() {
        cluster.verifiesDeterminism = true;
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        finishTask(findLease(0, 0), createResult(findLease(0, 0), 5, "a"));
        assertThat(getRowCount()).isZero();
        finishTask(findLease(0, 0), createResult(findLease(0, 0), 5, "a"));
        assertThat(getRowCount()).isEqualTo(5);

        cluster.replaceLeader();
        cluster.addWorker(3, 1);
        cluster.advanceTime(100 * ScriptedCluster.GRACE_MICROS);
        finishTask(findLease(0, 0), createResult(findLease(0, 0), 5, "a"));
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            finishTask(findLease(1, 0), createResult(findLease(1, 0), 2, "b").setObjectId(1));
        }

        assertThat(cluster.createReport().getRebuiltPartitionCount()).isEqualTo(1);
        assertThat(getRowCount()).isEqualTo(7);
        assertThat(
                        cluster.records
                                .getLast()
                                .getCommitDecided()
                                .getOutputs(1)
                                .getContent()
                                .toStringUtf8())
                .isEqualTo("\t\t\ta\n\t\t\tb\n");
    }

    @Test
    void countsOnlyTheRunsOfTheRecordedTiling() {
        cluster.division = DivisionKind.DIVISION_KIND_BY_ORDINAL;
        cluster.runBoundaries = RunBoundaries.RUN_BOUNDARIES_ANY;
        cluster.submitChain(2, 1, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        Lease original = findLease(0, 0);
        cluster.startTask(original);
        cluster.advanceTime(200_000_000);
        Lease duplicate = cluster.leases.getLast();

        storeRun(original, createRun(original, 0, 50, 50));
        storeRun(duplicate, createRun(duplicate, 0, 30, 30));
        finishTask(original, createRun(original, 50, END, 7));

        assertThat(getRowCount()).isEqualTo(57);
    }

    @Test
    void copyCarriesTheCountsOfAnIncompleteStageToTheNextLeader() {
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE);
        Lease lease = findLease(0, 0);
        PartitionInfo.Builder result = createResult(lease, 5);
        finishTask(lease, result);
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder()
                        .setNotice(RevocationNotice.newBuilder().setRemainingMicros(30_000_000)));
        cluster.advanceTime(1_000_000);

        assertThat(cluster.transfersByWorkerId.get(3 - lease.workerId()))
                .map(Transfer::getSideOutput)
                .contains(result.getSideOutput());
    }

    @Test
    void newLeaderRecomputesAFileWithoutCounts() {
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        PartitionInfo counted = createResult(findLease(0, 0), 5).build();
        PartitionInfo uncounted = createResult(findLease(0, 1), 6).clearSideOutput().build();

        cluster.replaceLeader();
        cluster.registerWorker(
                cluster.createRegistration(1, 1).addPartitions(counted).addPartitions(uncounted));
        cluster.advanceTime(100 * ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.deletedKeys).containsExactly(uncounted.getKey());
        finishTask(findLease(0, 1), createResult(findLease(0, 1), 6));
        assertThat(getRowCount()).isEqualTo(11);
    }

    @Test
    void failsASourceWhoseTasksReportConflictingHeaders() {
        cluster.graphOptions = StageGraph.newBuilder().setHasHeaderDefinitions(true).build();
        cluster.submitChain(2, 2, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        for (int taskIndex = 0; taskIndex < 2; taskIndex++) {
            PartitionInfo.Builder result = createResult(findLease(0, taskIndex), 1);
            result.getSideOutputBuilder()
                    .addHeaderDefinitionsBuilder()
                    .setName("contig c")
                    .setValue("length " + taskIndex)
                    .setFileUri("file" + taskIndex)
                    .setIsInLaterHeader(taskIndex == 1);
            finishTask(findLease(0, taskIndex), result);
        }

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .startsWith(
                        "file1: contig c has length 1 in a later header, but length 0 in file0");
        assertThat(cluster.leases).isEmpty();
    }

    @Test
    void failsAsSoonAsTheTasksTogetherExceedTheLimit() {
        cluster.submitChain(2, 10, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        finishTask(findLease(0, 1), createResult(findLease(0, 1), 1, "b", "c"));
        assertThat(cluster.findFailure()).isEmpty();

        finishTask(findLease(0, 0), createResult(findLease(0, 0), 1, "a"));

        assertThat(cluster.findFailure().orElseThrow().getMessage())
                .startsWith("bad record 3 exceeds maxCount=2");
        assertThat(cluster.findFailure().orElseThrow().getInput()).endsWith("record c");
    }
}
