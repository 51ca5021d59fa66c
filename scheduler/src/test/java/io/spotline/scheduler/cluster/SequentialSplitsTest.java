package io.spotline.scheduler.cluster;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.protocol.message.SequentialCodec;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.scheduler.PolicyKind;
import io.spotline.scheduler.cluster.ScriptedCluster.Lease;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two files have three sequential splits each: the tasks 0 to 2, and 3 to 5. */
class SequentialSplitsTest {
    private static final int SPLITS_PER_FILE = 3;
    private static final int SLOT_COUNT = 8;

    private final ScriptedCluster cluster = new ScriptedCluster();

    private void submitJob() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_ZSTD, SLOT_COUNT);
    }

    private void submitJob(SequentialCodec codec, int slotCount) {
        cluster.graphEditor =
                graph -> addSplits(graph.getStagesBuilder(0).getSourceBuilder(), codec);
        cluster.addWorker(1, slotCount);
        cluster.submitChain(2, 2 * SPLITS_PER_FILE, INPUT_KIND_SHUFFLE, PolicyKind.LINEAGE);
    }

    private static void addSplits(Source.Builder source, SequentialCodec codec) {
        for (int index = 0; index < source.getTasksCount(); index++) {
            source.getTasksBuilder(index)
                    .addSplitsBuilder()
                    .setUri("s3://bucket/" + index / SPLITS_PER_FILE)
                    .setRangeBytes(1)
                    .setSequentialCodec(codec)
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
        submitJob();
        assertThat(listLeasedIndexes()).containsExactly(0, 3);

        reportScan(cluster.leases.getFirst());
        assertThat(listLeasedIndexes()).containsExactly(0, 3, 1);

        reportScan(cluster.leases.getLast());
        assertThat(listLeasedIndexes()).containsExactly(0, 3, 1, 2);
    }

    @Test
    void repeatsTheScannedSplitsOfALostWorkerTogether() {
        submitJob();
        reportScan(cluster.leases.getFirst());

        cluster.removeWorker(1);
        cluster.addWorker(2, SLOT_COUNT);

        assertThat(listLeasedIndexes()).containsExactlyInAnyOrder(0, 1, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderContinuesAfterAReportedScan(boolean isScanned) {
        submitJob();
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
        submitJob();
        cluster.finishStagesBefore(2);

        assertThat(cluster.isCommitDecided()).isTrue();
    }

    private Lease findLease(int taskIndex) {
        return List.copyOf(cluster.leases).get(listLeasedIndexes().indexOf(taskIndex));
    }

    private List<ScanProgress> listProgress() {
        return cluster.messagesByWorkerId.get(1L).stream()
                .flatMap(message -> message.getScanProgressList().stream())
                .toList();
    }

    private static ScanProgress.Builder createProgress(Lease lease) {
        return ScanProgress.newBuilder().setAttemptId(lease.task().getAttemptId());
    }

    @Test
    void scansGzipAheadOnlyOnIdleSlots() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_GZIP, 5);

        assertThat(listLeasedIndexes()).containsExactly(0, 3, 1, 4, 2);
        assertThat(cluster.leases)
                .map(lease -> lease.task().getScansAhead())
                .containsExactly(false, false, true, true, true);
    }

    @Test
    void passesProgressAndTheEndOfAScanToTheNextTask() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_GZIP, SLOT_COUNT);
        DecoderState state = DecoderState.newBuilder().setBitOffset(8).build();

        cluster.reportEvent(
                1,
                WorkerEvent.newBuilder()
                        .setScanProgress(createProgress(findLease(1)).setDecoderState(state)));
        reportScan(findLease(0));

        assertThat(listProgress())
                .containsExactly(
                        createProgress(findLease(2)).setDecoderState(state).build(),
                        createProgress(findLease(1)).build());
    }

    @Test
    void freesTheSlotsThatWaitForAFailedTask() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_GZIP, SLOT_COUNT);

        cluster.failTask(findLease(0), FailureKind.FAILURE_KIND_WORKER, "the disk has failed");
        assertThat(listLeasedIndexes()).containsExactly(3, 4, 5);

        cluster.advanceTime(1_000_000);
        assertThat(listLeasedIndexes()).containsExactly(3, 4, 5, 0, 1, 2);
    }

    @Test
    void newLeaderFreesTheSlotsThatWaitForALostScan() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_GZIP, SLOT_COUNT);
        Lease waiting = findLease(2);

        cluster.replaceLeader();
        Registration.Builder registration = cluster.createRegistration(1, 1);
        registration
                .addTasksBuilder()
                .setAttemptId(waiting.task().getAttemptId())
                .setKey(waiting.task().getKey())
                .setInputsFetched(true);
        cluster.registerWorker(registration);
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);

        assertThat(cluster.messagesByWorkerId.get(1L))
                .flatMap(message -> message.getCancelledAttemptIdsList())
                .contains(waiting.task().getAttemptId());
    }

    @Test
    void newLeaderEndsTheWaitOfAnAdoptedAttempt() {
        submitJob(SequentialCodec.SEQUENTIAL_CODEC_GZIP, SLOT_COUNT);
        List<Lease> adopted = List.of(findLease(1), findLease(0));

        cluster.replaceLeader();
        Registration.Builder registration = cluster.createRegistration(1, SLOT_COUNT);
        for (Lease lease : adopted) {
            registration
                    .addTasksBuilder()
                    .setAttemptId(lease.task().getAttemptId())
                    .setKey(lease.task().getKey())
                    .setIsScanned(!lease.task().getScansAhead());
        }
        cluster.registerWorker(registration);
        cluster.advanceTime(2 * ScriptedCluster.GRACE_MICROS);

        assertThat(listProgress()).containsExactly(createProgress(adopted.getFirst()).build());
    }
}
