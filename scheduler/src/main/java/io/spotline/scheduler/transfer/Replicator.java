package io.spotline.scheduler.transfer;

import io.spotline.protocol.message.TransferKind;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.model.CopyEndpoint;
import io.spotline.scheduler.model.CopyEndpoint.ActiveCopy;
import io.spotline.scheduler.model.CopyEndpoint.PlannedCopy;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.ImmutableLists;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.Piece;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings each partition up to its stage's copy count. First copies, repair and drain are the same
 * step, because a holder with a notice does not count. Each worker sends and receives a few copies
 * at a time, those at greatest risk first. A copy whose holders are all busy waits for one of them,
 * while its destination continues with other copies.
 */
public final class Replicator implements JobListener {
    private static final int MAX_RETRY_COUNT = 2000;
    private static final int MAX_UPLOAD_HOLDER_COUNT = 4;
    private static final int MIN_ACTIVE_COPIES = 2;
    private static final int MAX_ACTIVE_COPIES = 16;
    private static final long MAX_ACTIVE_BYTES = 64L << 20;

    /** A copy of data that only a rebuild would read ranks like a frontier copy this much later. */
    private static final int BACKING_RANK_OFFSET = 3;

    private final Deque<Partition> changedPartitions = new ArrayDeque<>();

    /** Partitions for which no destination was found or a copy failed, until the next retry. */
    private final Set<Partition> deferredPartitions = new LinkedHashSet<>();

    private final Set<WorkerState> freedSources = new LinkedHashSet<>();

    private final Fleet fleet;
    private final CopyPlacement placement;
    private final CopyBatcher batcher;
    private final CopyCostEstimator copyCosts;
    private final Outbox outbox;
    private long sequenceNumber;
    private long backlogBytes;

    public Replicator(
            Fleet fleet,
            CopyPlacement placement,
            CopyBatcher batcher,
            CopyCostEstimator copyCosts,
            Outbox outbox) {
        this.fleet = fleet;
        this.copyCosts = copyCosts;
        this.placement = placement;
        this.batcher = batcher;
        this.outbox = outbox;
    }

    public void markChanged(Partition partition) {
        // Even in a stage without copies, readers should not depend on a quarantined or retiring
        // worker.
        if (partition.holders.size() == 1
                && (!partition.holders.getFirst().isHealthy()
                        || partition.holders.getFirst().isRetiring)
                && (partition.stage.isFrontier()
                        || (partition.holders.getFirst().isRetiring && partition.isRequired()))
                && partition.stage.job.policy.makesCopies()) {
            partition.minCopyCount = (byte) Math.max(1, partition.minCopyCount);
        }
        if (partition.holders.size() < partition.getTargetCopyCount()
                || partition.countSafeHolders() < partition.getTargetCopyCount()) {
            changedPartitions.add(partition);
        }
    }

    public void setCopyCount(StageRun stage, int copyCount) {
        if (stage.copies.changeTarget(copyCount)) {
            stage.streamFiles().filter(Partition::isAvailable).forEach(this::markChanged);
        }
    }

    /** Copies {@code partition} to one more worker. Returns false if it has too many holders. */
    boolean addHolder(Partition partition) {
        int copyCount = Math.min(MAX_UPLOAD_HOLDER_COUNT, partition.countSafeHolders() + 1);
        if (copyCount > partition.minCopyCount) {
            partition.minCopyCount = (byte) copyCount;
            markChanged(partition);
        }
        return partition.countSafeHolders() < copyCount;
    }

    public void retryDeferredCopies() {
        Iterator<Partition> partitions = deferredPartitions.iterator();
        for (int count = 0; count < MAX_RETRY_COUNT && partitions.hasNext(); count++) {
            changedPartitions.add(partitions.next());
            partitions.remove();
        }
    }

    /** Moves the copies that were planned for {@code worker} to other destinations. */
    public void withdrawDestination(WorkerState worker) {
        worker.copies.queue.forEach(copy -> dropPlan(copy.partition(), worker));
        worker.copies.queue.clear();
        worker.copies.waitingCopies.forEach(copy -> dropPlan(copy.partition(), worker));
        worker.copies.waitingCopies.clear();
        abandonCopies(worker, _ -> true);
    }

    /** Replans the copies that are being read from a worker that is gone, without their timeout. */
    public void withdrawSource(WorkerState worker) {
        for (PlannedCopy copy; (copy = takeWaitingCopy(worker)) != null; ) {
            enqueueCopy(copy);
        }
        for (Partition partition : worker.partitions) {
            for (WorkerState destination : partition.plannedHolders) {
                abandonCopies(destination, copy -> copy.source() == worker);
            }
        }
    }

    public void finishCopy(WorkerState destination, long transferId, boolean isSuccess) {
        CopyEndpoint endpoint = destination.copies;
        ActiveCopy copy = endpoint.incomingById.get(transferId);
        // Without a backlog, the time shows the latency of a copy and not the capacity for them.
        if (copy != null && isSuccess && !endpoint.queue.isEmpty()) {
            copyCosts.addCopy(
                    copy.partition().storedBytes, outbox.getNowMicros() - endpoint.busySinceMicros);
        }
        endpoint.busySinceMicros = outbox.getNowMicros();
        endCopy(destination, transferId, isSuccess);
    }

    /** Unless {@code replansAtOnce}, the copy's partition waits for the next retry. */
    private void endCopy(WorkerState destination, long transferId, boolean replansAtOnce) {
        CopyEndpoint endpoint = destination.copies;
        ActiveCopy copy = endpoint.incomingById.remove(transferId);
        if (copy != null) {
            Partition partition = copy.partition();
            endpoint.incomingBytes -= partition.storedBytes;
            batcher.addDestination(destination);
            copy.source().copies.outgoingCount--;
            copy.source().copies.outgoingBytes -= partition.storedBytes;
            freedSources.add(copy.source());
            removePlan(partition, destination);
            (replansAtOnce ? changedPartitions : deferredPartitions).add(partition);
        }
    }

    public void startCopies() {
        for (Partition partition; (partition = changedPartitions.poll()) != null; ) {
            planCopies(partition);
        }
        freedSources.forEach(this::resumeCopies);
        freedSources.clear();
        for (WorkerState destination : batcher.takeDueDestinations()) {
            CopyEndpoint endpoint = destination.copies;
            while (!endpoint.queue.isEmpty() && canReceive(destination)) {
                startCopy(endpoint.queue.remove());
            }
        }
    }

    private void resumeCopies(WorkerState source) {
        for (PlannedCopy copy; canSend(source) && (copy = takeWaitingCopy(source)) != null; ) {
            if (canReceive(copy.destination())) {
                startCopy(copy);
            } else {
                enqueueCopy(copy);
            }
        }
    }

    private static @Nullable PlannedCopy takeWaitingCopy(WorkerState source) {
        PlannedCopy copy;
        do {
            copy = source.copies.outgoingQueue.poll();
        } while (copy != null && !copy.destination().copies.waitingCopies.remove(copy));
        return copy;
    }

    private void enqueueCopy(PlannedCopy copy) {
        copy.destination().copies.queue.add(copy);
        batcher.addDestination(copy.destination());
    }

    private void planCopies(Partition partition) {
        StageRun stage = partition.stage;
        if (stage.job.isEnding || partition.holders.isEmpty()) {
            return;
        }
        int safeCount = partition.countSafeHolders();
        int rank =
                safeCount
                        + (stage.isFrontier()
                                        || partition instanceof Piece
                                        || stage.hasActiveReader()
                                ? 0
                                : BACKING_RANK_OFFSET);
        while (safeCount + partition.plannedHolders.size() < partition.getTargetCopyCount()) {
            WorkerState destination = placement.chooseDestination(partition);
            if (destination == null) {
                deferredPartitions.add(partition);
                return;
            }
            partition.plannedHolders =
                    ImmutableLists.addElement(partition.plannedHolders, destination);
            backlogBytes += partition.storedBytes;
            destination.copies.plannedBytes += partition.storedBytes;
            enqueueCopy(new PlannedCopy(partition, destination, rank++, sequenceNumber++));
        }
    }

    private static boolean canReceive(WorkerState worker) {
        return hasCapacity(worker.copies.incomingById.size(), worker.copies.incomingBytes);
    }

    private static boolean canSend(WorkerState worker) {
        return hasCapacity(worker.copies.outgoingCount, worker.copies.outgoingBytes);
    }

    private static boolean hasCapacity(int activeCount, long activeBytes) {
        return activeCount < MIN_ACTIVE_COPIES
                || (activeCount < MAX_ACTIVE_COPIES && activeBytes < MAX_ACTIVE_BYTES);
    }

    private void startCopy(PlannedCopy copy) {
        Partition partition = copy.partition();
        WorkerState destination = copy.destination();
        CopyEndpoint endpoint = destination.copies;
        if (partition.stage.job.isEnding
                || partition.holders.isEmpty()
                || partition.holders.contains(destination)
                || partition.countSafeHolders() >= partition.getTargetCopyCount()
                || !CopyPlacement.hasRoom(destination, partition)) {
            dropPlan(partition, destination);
            return;
        }
        WorkerState source = partition.holders.getFirst();
        for (WorkerState holder : partition.holders) {
            if (holder.isHealthy() == source.isHealthy()
                    ? holder.copies.outgoingCount < source.copies.outgoingCount
                    : holder.isHealthy()) {
                source = holder;
            }
        }
        if (!canSend(source)) {
            endpoint.waitingCopies.add(copy);
            source.copies.outgoingQueue.add(copy);
            return;
        }
        long transferId = outbox.createId();
        source.copies.outgoingCount++;
        source.copies.outgoingBytes += partition.storedBytes;
        if (endpoint.incomingById.isEmpty()) {
            endpoint.busySinceMicros = outbox.getNowMicros();
        }
        endpoint.incomingById.put(transferId, new ActiveCopy(partition, source));
        endpoint.incomingBytes += partition.storedBytes;
        outbox.getMessage(destination)
                .addTransfers(
                        partition
                                .createTransfer(transferId, TransferKind.TRANSFER_KIND_COPY)
                                .setSource(source.peer));
    }

    private void dropPlan(Partition partition, WorkerState destination) {
        removePlan(partition, destination);
        markChanged(partition);
    }

    private void abandonCopies(WorkerState destination, Predicate<ActiveCopy> predicate) {
        destination.copies.incomingById.entrySet().stream()
                .filter(entry -> predicate.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(transferId -> endCopy(destination, transferId, true));
    }

    /** Workers end the transfers of an ended job without reporting them. */
    @Override
    public void removeJob(JobRun job) {
        job.stages.forEach(placement::removeStage);
        deferredPartitions.removeIf(partition -> partition.stage.job == job);
        for (WorkerState worker : fleet.getWorkers()) {
            Predicate<PlannedCopy> isOfJob = copy -> copy.partition().stage.job == job;
            for (var copies : List.of(worker.copies.queue, worker.copies.waitingCopies)) {
                copies.stream()
                        .filter(isOfJob)
                        .forEach(copy -> removePlan(copy.partition(), worker));
                copies.removeIf(isOfJob);
            }
            worker.copies.outgoingQueue.removeIf(isOfJob);
            abandonCopies(worker, copy -> copy.partition().stage.job == job);
        }
    }

    private void removePlan(Partition partition, WorkerState destination) {
        partition.plannedHolders =
                ImmutableLists.removeElement(partition.plannedHolders, destination);
        backlogBytes -= partition.storedBytes;
        destination.copies.plannedBytes -= partition.storedBytes;
    }

    /** Returns the size of the copies that are planned and have not arrived. */
    public long getBacklogBytes() {
        return backlogBytes;
    }
}
