package io.spotline.scheduler.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PeerUnreachable;
import io.spotline.protocol.message.SlowFetch;
import io.spotline.protocol.message.StageBreakdown;
import io.spotline.protocol.message.TimeBreakdown;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerIncidentReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

/** What reports say about the causes of a stage's wall time. All times are the script's. */
class BreakdownTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final Offset<Double> TOLERANCE = within(0.02);

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitChain(int stageCount, int workerCount) {
        for (int workerId = 1; workerId <= workerCount; workerId++) {
            cluster.addWorker(workerId, 1);
        }
        cluster.submitChain(
                stageCount, workerCount, InputKind.INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private StageBreakdown getStage(int stageIndex) {
        return cluster.createReport().getBreakdown().getStagesList().stream()
                .filter(stage -> stage.getStageIndex() == stageIndex)
                .reduce((_, _) -> fail("stageIndex=" + stageIndex + " is listed twice"))
                .orElseThrow();
    }

    private static void assertCausesAddUp(TimeBreakdown times) {
        assertThat(
                        times.getComputingSeconds()
                                + times.getRebuildingSeconds()
                                + times.getOtherWorkSeconds()
                                + times.getFetchingSeconds()
                                + times.getOutputSeconds()
                                + times.getLostInputSeconds()
                                + times.getTailSeconds()
                                + times.getBarrierSeconds()
                                + times.getStalledSeconds()
                                + times.getAbsentSeconds()
                                + times.getLeaderChangeSeconds())
                .isCloseTo(times.getEndSeconds() - times.getStartSeconds(), within(1e-3));
    }

    @Test
    void dividesStageIntoFetchingComputingAndOutput() {
        submitChain(2, 2);
        List<Lease> leases = List.copyOf(cluster.leases);
        cluster.advanceTime(SECOND_MICROS);
        leases.forEach(cluster::startTask);
        cluster.advanceTime(2 * SECOND_MICROS);
        cluster.reportEvent(
                leases.getLast().workerId(),
                WorkerEvent.newBuilder()
                        .setPublishingAttemptId(leases.getLast().task().getAttemptId()));
        cluster.advanceTime(SECOND_MICROS);
        cluster.finishTask(leases.getFirst(), 1);
        cluster.finishTask(leases.getLast(), 1);

        TimeBreakdown times = getStage(0).getTimes();
        assertThat(times.getSlotCount()).isEqualTo(2);
        assertThat(times.getComputingSeconds()).isCloseTo(2.5, TOLERANCE);
        assertThat(times.getOutputSeconds()).isCloseTo(0.5, TOLERANCE);
        assertThat(times.getFetchingSeconds()).isCloseTo(1, TOLERANCE);
        assertThat(times.getTailSeconds()).isCloseTo(0.0, TOLERANCE);
        assertCausesAddUp(times);
        assertCausesAddUp(cluster.createReport().getBreakdown().getTimes());
    }

    @Test
    void namesTheLastAttemptAndTheHolderThatDelayedIt() {
        submitChain(2, 8);
        cluster.finishStagesBefore(1);
        List<Lease> leases = List.copyOf(cluster.leases);
        Lease lateLease = leases.getLast();
        long holderId = leases.getFirst().workerId();
        leases.subList(0, 7).forEach(lease -> cluster.finishTask(lease, 1));
        cluster.advanceTime(4 * SECOND_MICROS);
        assertThat(getStage(1).getLastAttempts(0).getOutcome()).isEqualTo("running");
        cluster.reportEvent(
                lateLease.workerId(),
                WorkerEvent.newBuilder()
                        .setPeerUnreachable(PeerUnreachable.newBuilder().setWorkerId(holderId)));
        cluster.reportEvent(
                lateLease.workerId(),
                WorkerEvent.newBuilder()
                        .setSlowFetch(
                                SlowFetch.newBuilder()
                                        .setAttemptId(lateLease.task().getAttemptId())
                                        .setHolderId(holderId)
                                        .setRequestMicros(3 * SECOND_MICROS)));
        cluster.startTask(lateLease);
        cluster.finishTask(lateLease, 1);

        assertThat(getStage(1).getTimes().getTailSeconds()).isCloseTo(3.5, TOLERANCE);
        assertThat(getStage(1).getTimes().getTailFetchingSeconds()).isCloseTo(3.5, TOLERANCE);
        AttemptReport lastAttempt =
                getStage(1).getLastAttemptsList().stream()
                        .filter(attempt -> attempt.getOutcome().equals("succeeded"))
                        .findFirst()
                        .orElseThrow();
        assertThat(lastAttempt.getWorkerId()).isEqualTo(Identifiers.formatId(lateLease.workerId()));
        assertThat(lastAttempt.getDelayCause()).isEqualTo("fetching");
        assertThat(lastAttempt.getDelaySeconds()).isCloseTo(3.5, TOLERANCE);
        assertThat(lastAttempt.getSlowHolderId()).isEqualTo(Identifiers.formatId(holderId));
        assertThat(cluster.createReport().getBreakdown().getWorkersList())
                .extracting(
                        WorkerIncidentReport::getWorkerId,
                        worker -> Math.round(worker.getStageDelaySeconds()),
                        WorkerIncidentReport::getUnreachableReportCount,
                        WorkerIncidentReport::getSlowRequestSeconds)
                .containsExactly(
                        tuple(lastAttempt.getWorkerId(), 4L, 0, 0.0),
                        tuple(lastAttempt.getSlowHolderId(), 0L, 1, 3.0));
    }

    @Test
    void countsDiscardedWorkRebuildsLostInputAndAbsentWorkers() {
        submitChain(2, 4);
        cluster.finishStagesBefore(1);
        Lease lostLease = cluster.leases.getFirst();
        cluster.startTask(lostLease);
        cluster.advanceTime(SECOND_MICROS);
        cluster.removeWorker(lostLease.workerId());
        Lease rebuild =
                cluster.leases.stream()
                        .filter(lease -> lease.getStageIndex() == 0)
                        .findFirst()
                        .orElseThrow();
        cluster.startTask(rebuild);
        cluster.advanceTime(2 * SECOND_MICROS);
        cluster.finishStagesBefore(2);

        TimeBreakdown times = getStage(1).getTimes();
        assertThat(times.getSlotCount()).isEqualTo(4);
        assertThat(times.getDiscardedSeconds()).isCloseTo(0.25, TOLERANCE);
        assertThat(times.getRebuildingSeconds()).isCloseTo(0.5, TOLERANCE);
        assertThat(times.getLostInputSeconds()).isCloseTo(1, TOLERANCE);
        assertThat(times.getAbsentSeconds()).isCloseTo(0.5, TOLERANCE);
        assertCausesAddUp(times);
        cluster.advanceTime(1);
        assertThat(cluster.listAttempts(0).getAttemptsList())
                .extracting(AttemptReport::getKind, AttemptReport::getOutcome)
                .contains(
                        tuple("first", "lost"),
                        tuple("rebuild", "succeeded"),
                        tuple("retry", "succeeded"));
    }

    @Test
    void newLeaderContinuesCompletedAndRunningStages() {
        submitChain(3, 2);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        cluster.advanceTime(2 * SECOND_MICROS);
        cluster.finishStagesBefore(1);
        StageBreakdown completedStage = getStage(0);
        List.copyOf(cluster.leases).forEach(cluster::startTask);
        cluster.advanceTime(3 * SECOND_MICROS);

        cluster.replaceLeader();
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);
        cluster.advanceTime(SECOND_MICROS);

        assertThat(getStage(0)).isEqualTo(completedStage);
        TimeBreakdown times = getStage(1).getTimes();
        assertThat(times.getComputingSeconds()).isCloseTo(3, TOLERANCE);
        assertThat(times.getLeaderChangeSeconds()).isCloseTo(2, TOLERANCE);
        assertThat(times.getAbsentSeconds()).isCloseTo(1, TOLERANCE);
        assertCausesAddUp(times);
        assertThat(cluster.createReport().getBreakdown().getTimes().getComputingSeconds())
                .isCloseTo(5, TOLERANCE);
        assertThat(cluster.listAttempts(0).getCompleteSinceEpochSeconds()).isPositive();
    }

    @Test
    void pagesListEveryAttemptOnceAndRecordsStaySmall() {
        submitChain(1500, 4);
        cluster.finishStagesBefore(1500);
        cluster.advanceTime(SECOND_MICROS);

        AttemptPage firstPage = cluster.listAttempts(0);
        AttemptPage secondPage =
                cluster.listAttempts(Math.round(firstPage.getNextEpochSeconds() * 1e6));
        assertThat(firstPage.getHasMore()).isTrue();
        assertThat(secondPage.getHasMore()).isFalse();
        assertThat(firstPage.toBuilder().mergeFrom(secondPage).getAttemptsList())
                .extracting(AttemptReport::getAttemptId)
                .doesNotHaveDuplicates()
                .hasSize(6000);
        assertThat(cluster.createReport().getBreakdown().getStagesCount()).isBetween(100, 300);
        assertThat(cluster.records)
                .filteredOn(MetadataRecord::hasAccounting)
                .isNotEmpty()
                .allMatch(record -> record.getSerializedSize() < 2000);
    }

    @Test
    void attributesAWaitForWorkersToTheStall() {
        cluster.minWorkerCount = 100;
        submitChain(2, 2);
        cluster.advanceTime(20_000_000);

        TimeBreakdown times = cluster.createReport().getBreakdown().getTimes();
        assertThat(times.getStalledSeconds()).isCloseTo(20, within(0.1));
        assertThat(times.getBarrierSeconds()).isLessThan(0.1);
    }
}
