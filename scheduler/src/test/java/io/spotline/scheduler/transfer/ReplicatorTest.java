package io.spotline.scheduler.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageLayout;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.ImmutableLists;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of 20 workers in two pools holds all 30 partitions of a stage, of 100 MB each. */
class ReplicatorTest {
    private final Fleet fleet = new Fleet();
    private final Outbox outbox = new Outbox(1);
    private final Replicator replicator =
            new Replicator(
                    fleet,
                    new CopyPlacement(
                            fleet,
                            new RevocationEstimator(fleet),
                            new Accountant(List.of(), fleet, outbox)),
                    new CopyBatcher(fleet, outbox),
                    new CopyCostEstimator(fleet),
                    outbox);
    private final List<WorkerState> workers =
            LongStream.rangeClosed(1, 20).mapToObj(this::addWorker).toList();
    private final WorkerState source = workers.getFirst();
    private final StageRun stage = createStage();

    @BeforeEach
    void storePartitions() {
        for (Partition partition : stage.partitions) {
            partition.storedBytes = 100_000_000;
            addHolder(partition, source);
        }
    }

    @Test
    void keepsCopiesInOneGroupByDefault() {
        startCopies(2, false);
        finishCopies();

        assertThat(listDestinations()).hasSize(1);
    }

    @Test
    void scattersCopiesOverOtherPoolsForParallelRepair() {
        startCopies(2, true);
        finishCopies();

        assertThat(listDestinations())
                .hasSizeGreaterThanOrEqualTo(8)
                .noneMatch(worker -> worker.pool.equals(source.pool));
    }

    @Test
    void keepsManyCopiesInOneGroupForBursts() {
        startCopies(5, true);
        finishCopies();

        assertThat(listDestinations()).hasSize(4);
    }

    @Test
    void limitsActiveCopiesOfOneSource() {
        startCopies(2, true);
        assertThat(source.copies.outgoingCount).isEqualTo(2);

        finishCopies();
        assertThat(stage.partitions).allMatch(partition -> partition.holders.size() == 2);
        assertThat(replicator.getBacklogBytes()).isZero();
    }

    @Test
    void replansWaitingCopiesOfADrainingDestination() {
        startCopies(2, true);
        WorkerState destination = stage.partitions.getLast().plannedHolders.getFirst();
        fleet.markDraining(destination, 0);
        replicator.withdrawDestination(destination);
        replicator.startCopies();
        finishCopies();

        assertThat(stage.partitions).allMatch(partition -> partition.countSafeHolders() == 2);
        assertThat(destination.storedBytes).isZero();
        assertThat(replicator.getBacklogBytes()).isZero();
    }

    @Test
    void dropsWaitingCopiesOfALostSource() {
        startCopies(2, true);
        fleet.removeWorker(source);
        replicator.withdrawSource(source);
        stage.partitions.forEach(partition -> partition.holders = List.of());
        replicator.startCopies();

        assertThat(replicator.getBacklogBytes()).isZero();
    }

    @Test
    void dropsWaitingCopiesOfAnEndedJob() {
        startCopies(2, true);
        replicator.removeJob(stage.job);

        assertThat(replicator.getBacklogBytes()).isZero();
        assertThat(source.copies.outgoingQueue).isEmpty();
    }

    private void startCopies(int copyCount, boolean needsParallelRepair) {
        stage.copies.needsParallelRepair = needsParallelRepair;
        replicator.setCopyCount(stage, copyCount);
        replicator.startCopies();
    }

    private void finishCopies() {
        while (workers.stream().anyMatch(worker -> !worker.copies.incomingById.isEmpty())) {
            for (WorkerState worker : workers) {
                for (long transferId : List.copyOf(worker.copies.incomingById.keySet())) {
                    addHolder(worker.copies.incomingById.get(transferId).partition(), worker);
                    replicator.finishCopy(worker, transferId, true);
                }
            }
            replicator.startCopies();
        }
    }

    private List<WorkerState> listDestinations() {
        return workers.stream()
                .filter(worker -> worker != source && worker.storedBytes > 0)
                .toList();
    }

    private static void addHolder(Partition partition, WorkerState worker) {
        partition.holders = ImmutableLists.addElement(partition.holders, worker);
        worker.addPartition(partition);
    }

    private WorkerState addWorker(long workerId) {
        WorkerState worker =
                fleet.addWorker(
                        Registration.newBuilder()
                                .setPeer(Peer.newBuilder().setWorkerId(workerId))
                                .setPool("pool-" + workerId % 2)
                                .build(),
                        0);
        fleet.markRecorded(worker);
        return worker;
    }

    private static StageRun createStage() {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().addStagesBuilder();
        StageRun stage = new JobRun(1, submission.build(), 0).stages.getPlanStages().getFirst();
        stage.resolveLayout(StageLayout.newBuilder().setTaskCount(30).build());
        return stage;
    }
}
