package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two files have three sequential splits each: the tasks 0 to 2, and 3 to 5. */
class SequentialSplitsTest {
    private static final int SPLITS_PER_FILE = 3;
    private static final int SLOT_COUNT = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();

    @BeforeEach
    void submitJob() {
        cluster.graphEditor = graph -> addSplits(graph.getStagesBuilder(0).getSourceBuilder());
        cluster.addWorker(1, SLOT_COUNT);
        cluster.submitChain(2, 2 * SPLITS_PER_FILE, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private static void addSplits(Source.Builder source) {
        for (int index = 0; index < source.getTasksCount(); index++) {
            source.getTasksBuilder(index)
                    .addSplitsBuilder()
                    .setUri("s3://bucket/" + index / SPLITS_PER_FILE)
                    .setRangeBytes(1)
                    .setStartOffset(index % SPLITS_PER_FILE)
                    .setEndOffset(index % SPLITS_PER_FILE + 1);
        }
    }

    private List<Integer> listLeasedIndexes() {
        return cluster.leases.stream()
                .map(lease -> lease.task().getKey().getPartitionIndex())
                .toList();
    }

    private void reportScan(Lease lease) {
        cluster.reportEvent(
                lease.workerId(),
                WorkerEvent.newBuilder().setScannedAttemptId(lease.task().getAttemptId()));
    }

    @Test
    void leasesASplitOnceTheOneBeforeItIsScanned() {
        assertThat(listLeasedIndexes()).containsExactly(0, 3);

        reportScan(cluster.leases.getFirst());
        assertThat(listLeasedIndexes()).containsExactly(0, 3, 1);

        reportScan(cluster.leases.getLast());
        assertThat(listLeasedIndexes()).containsExactly(0, 3, 1, 2);
    }

    @Test
    void repeatsTheScannedSplitsOfALostWorkerTogether() {
        reportScan(cluster.leases.getFirst());

        cluster.removeWorker(1);
        cluster.addWorker(2, SLOT_COUNT);

        assertThat(listLeasedIndexes()).containsExactlyInAnyOrder(0, 1, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderContinuesAfterAReportedScan(boolean isScanned) {
        Lease first = cluster.leases.getFirst();

        cluster.replaceLeader();
        Registration.Builder registration = cluster.createRegistration(1, SLOT_COUNT);
        registration
                .addTasksBuilder()
                .setAttemptId(first.task().getAttemptId())
                .setKey(first.task().getKey())
                .setIsScanned(isScanned);
        cluster.registerWorker(registration);
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);

        assertThat(listLeasedIndexes()).isEqualTo(isScanned ? List.of(1, 3) : List.of(3));
    }

    @Test
    void completesWithoutAnyReportOfAScan() {
        cluster.finishStagesBefore(2);

        assertThat(cluster.isCommitDecided()).isTrue();
    }
}
