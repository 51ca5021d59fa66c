package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PoolStatistics;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.scheduler.PolicyKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bill and the revocation rate of a job that has run for 10 s on workers 1 and 2. */
class AbsentWorkerTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void startJob() {
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);
        cluster.submitChain(3, 2, INPUT_KIND_SHUFFLE, PolicyKind.ADAPTIVE);
        advanceSeconds(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void billsAnAbsenceAtThePricesOfItsTime(boolean replacesLeader) {
        cluster.removeWorker(1);
        advanceSeconds(30);
        setPrice(0.5);
        advanceSeconds(10);
        setPrice(0.1);
        advanceSeconds(10);
        if (replacesLeader) {
            cluster.replaceLeader();
            cluster.addWorker(2, 1);
        }

        cluster.addWorker(1, 1);

        JobReport report = cluster.createReport();
        assertThat(report.getBilledWorkerSeconds()).isCloseTo(120, within(0.2));
        assertThat(report.getPriceWeightedWorkerSeconds()).isCloseTo(60 + 40 + 5 + 1, within(0.2));
        assertThat(report.getRevocationCount()).isZero();
    }

    @Test
    void sharesAnAbsenceAmongTheJobsOfItsTime() {
        cluster.removeWorker(1);
        advanceSeconds(30);
        cluster.submitChain(8, 3, 2, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
        advanceSeconds(10);

        cluster.addWorker(1, 1);

        assertThat(cluster.createReport().getBilledWorkerSeconds()).isCloseTo(2 * 45, within(0.2));
    }

    @Test
    void billsAnAbsenceOnceIfTheLeaderChangesAfterTheReturn() {
        cluster.removeWorker(1);
        advanceSeconds(30);
        cluster.addWorker(1, 1);

        cluster.replaceLeader();
        cluster.addWorker(1, 1);
        cluster.addWorker(2, 1);

        assertThat(cluster.createReport().getBilledWorkerSeconds()).isCloseTo(80, within(0.2));
    }

    @Test
    void retractsTheRevocationOfAWorkerThatMissesTheGracePeriod() {
        cluster.replaceLeader();
        cluster.addWorker(2, 1);
        advanceSeconds(30);

        cluster.addWorker(1, 1);

        assertThat(cluster.createReport().getRevocationCount()).isZero();
        assertThat(cluster.createReport().getBilledWorkerSeconds()).isCloseTo(80, within(0.2));
    }

    @Test
    void dividesLossesDuringAFailoverByTheWorkerTimeBeforeIt() {
        cluster.replaceLeader();
        cluster.removeWorker(1);
        cluster.addWorker(2, 1);
        cluster.finishStagesBefore(2);
        advanceSeconds(5);

        // One loss in 20 worker-seconds is 180 per worker-hour.
        assertThat(cluster.createReport().getDecisionsList())
                .filteredOn(
                        decision ->
                                decision.containsInputs("unannounced_revocations_per_worker_hour"))
                .map(
                        decision ->
                                decision.getInputsOrThrow(
                                        "unannounced_revocations_per_worker_hour"))
                .isNotEmpty()
                .allMatch(rate -> rate < 10 * 180);
        assertThat(cluster.records.getLast().getStatistics().getPoolsList())
                .filteredOn(pool -> pool.getUnannouncedCount() > 0)
                .map(PoolStatistics::getPool)
                .containsExactly("pool-1");
    }

    private void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.advanceTime(1_000_000);
        }
    }

    private void setPrice(double price) {
        cluster.commitRecord(
                MetadataRecord.newBuilder()
                        .setPriceChanged(
                                PriceChanged.newBuilder().setPool("pool-1").setPrice(price)));
    }
}
