package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.WorkerIncidentReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.testbed.trace.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chain of shuffles on one-core workers whose speeds differ by a factor of 2. */
class WorkerFaultsTest {
    private static final int STAGE_COUNT = 10;

    private static JobReport runChain(int workerCount, PolicyKind policy, WorkerFaults faults) {
        List<StageProfile> stages =
                ShuffleChains.createStages(STAGE_COUNT, 256, 1e9, 1e9, 5.0 * workerCount, 0);
        NetworkProfile network = new NetworkProfile(1.25e9, 0.5e9, 2.5e-9, 2.5e-9, 50e-6, 2e-3, 2);
        Scenario scenario =
                Scenario.createBaseline(
                                new JobProfile("chain", stages),
                                new FleetProfile(workerCount, 1, 100e9, network, 0, 0),
                                StoreProfile.SPLIT,
                                ControlProfile.FULL_SIZE,
                                3600)
                        .withTrial(
                                policy, Trace.EMPTY, RevocationStatistics.getDefaultInstance(), 1)
                        .withWorkerFaults(faults);
        SimulationResult result = new Simulation(scenario).runJob();
        assertThat(result.isCompleted()).isTrue();
        return result.report();
    }

    private static List<String> listVerdicts(JobReport report) {
        return report.getBreakdown().getWorkersList().stream()
                .filter(worker -> worker.getVerdictCount() > 0)
                .map(WorkerFaultsTest::formatVerdict)
                .toList();
    }

    private static String formatVerdict(WorkerIncidentReport worker) {
        return worker.getAddress() + " " + worker.getVerdict();
    }

    @Test
    void slowWorkerCostsNoMoreThanItsAbsence() {
        JobReport healthy = runChain(8, PolicyKind.ADAPTIVE, WorkerFaults.NONE);
        JobReport report = runChain(8, PolicyKind.ADAPTIVE, new WorkerFaults(0, 1, 0));

        assertThat(listVerdicts(healthy)).isEmpty();
        assertThat(listVerdicts(report))
                .singleElement()
                .asString()
                .startsWith("slot-0:1 it is slow");
        assertThat(report.getWallSeconds()).isLessThan(1.1 * 8 / 7 * healthy.getWallSeconds());
    }

    @Test
    void drainsOnlyTheWorkerWithBrokenLinks() {
        JobReport report = runChain(200, PolicyKind.ADAPTIVE, new WorkerFaults(1, 0, 0));

        assertThat(listVerdicts(report))
                .singleElement()
                .asString()
                .startsWith("slot-0:1 its links");
        assertThat(report.getRebuiltPartitionCount()).isZero();
    }

    @Test
    void checkpointsEveryStageBesideAWorkerWithoutTheStore() {
        JobReport healthy = runChain(8, PolicyKind.CHECKPOINT_ALL, WorkerFaults.NONE);
        JobReport report = runChain(8, PolicyKind.CHECKPOINT_ALL, new WorkerFaults(0, 0, 1));

        assertThat(listVerdicts(report))
                .singleElement()
                .asString()
                .startsWith("slot-0:1 it cannot reach the object store");
        assertThat(report.getSavedCheckpointCount()).isEqualTo(STAGE_COUNT - 1);
        assertThat(report.getWallSeconds()).isLessThan(1.15 * healthy.getWallSeconds());
    }

    @Test
    void rejectsAFleetWithoutAHealthyWorker() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> runChain(3, PolicyKind.LINEAGE, new WorkerFaults(1, 1, 1)))
                .withMessageContaining("workerCount=3");
    }
}
