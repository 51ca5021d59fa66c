package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RevocationStatistics;
import io.spotline.protocol.message.WorkerIncidentReport;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ClusterScheduler;
import io.spotline.testbed.trace.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chain of shuffles on one-core workers whose speeds differ by a factor of 2. */
class WorkerFaultsTest {
    private static final int STAGE_COUNT = 10;

    private static Scenario createScenario(
            int workerCount, PolicyKind policy, WorkerFaults faults) {
        List<StageProfile> stages =
                ShuffleChains.createStages(STAGE_COUNT, 256, 1e9, 1e9, 5.0 * workerCount, 0);
        NetworkProfile network = new NetworkProfile(1.25e9, 0.5e9, 2.5e-9, 2.5e-9, 50e-6, 2e-3, 2);
        return Scenario.createBaseline(
                        new JobProfile("chain", stages),
                        new FleetProfile(workerCount, 1, 100e9, network, 0, 0),
                        StoreProfile.SPLIT,
                        ControlProfile.FULL_SIZE,
                        3600)
                .withTrial(policy, Trace.EMPTY, RevocationStatistics.getDefaultInstance(), 1)
                .withWorkerFaults(faults);
    }

    private static JobReport runChain(int workerCount, PolicyKind policy, WorkerFaults faults) {
        SimulationResult result =
                new Simulation(createScenario(workerCount, policy, faults)).runJob();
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

    /** Returns the wall time if half of 16 workers are cut off from the others, or are lost. */
    private static double runWithHalfOfTheFleet(boolean isSplit) {
        Scenario scenario = createScenario(16, PolicyKind.ADAPTIVE, WorkerFaults.NONE);
        SimulatedCluster cluster = new SimulatedCluster(scenario, true, ClusterScheduler::new);
        SimulatedJob job = cluster.submitJob(0, scenario.job(), scenario.policy(), 0);
        cluster.runJobs(7);
        cluster.checker.hasWorkerFault = true;
        for (int slotIndex = 8; slotIndex < 16; slotIndex++) {
            SimulatedWorker worker = cluster.getWorkerInSlot(slotIndex);
            for (int peerIndex = 0; isSplit && peerIndex < 8; peerIndex++) {
                worker.blockPeer(cluster.getWorkerInSlot(peerIndex), scenario.timeLimitSeconds());
                cluster.getWorkerInSlot(peerIndex).blockPeer(worker, scenario.timeLimitSeconds());
            }
            if (!isSplit) {
                worker.stopProcess(0);
            }
        }
        cluster.runJobs(scenario.timeLimitSeconds());
        assertThat(job.finalReport.getState()).isEqualTo("completed");
        return job.finalReport.getWallSeconds();
    }

    @Test
    void splitCostsLittleMoreThanTheLossOfOneSide() {
        assertThat(runWithHalfOfTheFleet(true)).isLessThan(runWithHalfOfTheFleet(false) + 15);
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
