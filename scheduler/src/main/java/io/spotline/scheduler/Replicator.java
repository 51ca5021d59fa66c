package io.spotline.scheduler;

import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Brings each partition up to its stage's copy count. First copies, repair and drain are the same
 * step, because a holder with a notice does not count. Each destination pulls a few copies at a
 * time, those at greatest risk first.
 */
final class Replicator {
    private static final int MIN_ACTIVE_COPIES = 2;
    private static final int MAX_ACTIVE_COPIES = 16;
    private static final long MAX_ACTIVE_BYTES = 64L << 20;

    /** A copy of data that only a rebuild would read ranks like a frontier copy this much later. */
    private static final int BACKING_RANK_OFFSET = 3;

    private record PlannedCopy(Partition partition, int rank, long sequenceNumber)
            implements Comparable<PlannedCopy> {
        @Override
        public int compareTo(PlannedCopy other) {
            int order =
                    rank != other.rank
                            ? Integer.compare(rank, other.rank)
                            : Integer.compare(other.partition.stage.index, partition.stage.index);
            return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private record ActiveCopy(Partition partition, WorkerState source) {}

    private static final class Endpoint {
        final PriorityQueue<PlannedCopy> queue = new PriorityQueue<>();
        final Map<Long, ActiveCopy> incomingById = new LinkedHashMap<>();
        long incomingBytes;
        int outgoingCount;
    }

    private final Map<WorkerState, Endpoint> endpointsByWorker = new LinkedHashMap<>();
    private final Set<WorkerState> readyDestinations = new LinkedHashSet<>();
    private final Deque<Partition> changedPartitions = new ArrayDeque<>();

    /** Partitions for which no destination was found or a copy failed, until the next retry. */
    private final Set<Partition> deferredPartitions = new LinkedHashSet<>();

    private final CopyPlacement placement;
    private final Outbox outbox;
    private long sequenceNumber;

    Replicator(CopyPlacement placement, Outbox outbox) {
        this.placement = placement;
        this.outbox = outbox;
    }

    void markChanged(Partition partition) {
        if (partition.holders.size() < partition.stage.copyCount
                || partition.countSafeHolders() < partition.stage.copyCount) {
            changedPartitions.add(partition);
        }
    }

    void setCopyCount(StageRun stage, int copyCount) {
        boolean isIncrease = copyCount > stage.copyCount;
        stage.copyCount = copyCount;
        if (isIncrease) {
            stage.partitions.stream().filter(Partition::isAvailable).forEach(this::markChanged);
        }
    }

    void retryDeferredCopies() {
        changedPartitions.addAll(deferredPartitions);
        deferredPartitions.clear();
    }

    /** Moves the copies that were planned for {@code worker} to other destinations. */
    void withdrawDestination(WorkerState worker) {
        Endpoint endpoint = endpointsByWorker.remove(worker);
        readyDestinations.remove(worker);
        if (endpoint != null) {
            endpoint.queue.forEach(copy -> dropPlan(copy.partition(), worker));
            for (ActiveCopy copy : endpoint.incomingById.values()) {
                releaseSource(copy);
                dropPlan(copy.partition(), worker);
            }
        }
    }

    /** Replans the copies that are being read from a worker that is gone, without their timeout. */
    void withdrawSource(WorkerState worker) {
        for (Partition partition : worker.partitions) {
            for (WorkerState destination : partition.plannedHolders) {
                for (var entry : List.copyOf(getEndpoint(destination).incomingById.entrySet())) {
                    if (entry.getValue().source() == worker) {
                        finishCopy(destination, entry.getKey(), true);
                    }
                }
            }
        }
    }

    /** Ends a copy. Unless {@code replansAtOnce}, its partition waits for the next retry. */
    void finishCopy(WorkerState destination, long transferId, boolean replansAtOnce) {
        Endpoint endpoint = getEndpoint(destination);
        ActiveCopy copy = endpoint.incomingById.remove(transferId);
        if (copy != null) {
            Partition partition = copy.partition();
            endpoint.incomingBytes -= partition.storedBytes;
            readyDestinations.add(destination);
            releaseSource(copy);
            partition.plannedHolders =
                    ImmutableLists.removeElement(partition.plannedHolders, destination);
            (replansAtOnce ? changedPartitions : deferredPartitions).add(partition);
        }
    }

    void startCopies() {
        for (Partition partition; (partition = changedPartitions.poll()) != null; ) {
            planCopies(partition);
        }
        for (WorkerState destination : readyDestinations) {
            Endpoint endpoint = getEndpoint(destination);
            while (!endpoint.queue.isEmpty() && hasCapacity(endpoint)) {
                startCopy(endpoint.queue.remove().partition(), destination, endpoint);
            }
        }
        readyDestinations.clear();
    }

    private void planCopies(Partition partition) {
        StageRun stage = partition.stage;
        if (stage.job.isEnding || partition.holders.isEmpty()) {
            return;
        }
        int safeCount = partition.countSafeHolders();
        int rank = safeCount + (stage.isFrontier() ? 0 : BACKING_RANK_OFFSET);
        while (safeCount + partition.plannedHolders.size() < stage.copyCount) {
            WorkerState destination = placement.chooseDestination(partition);
            if (destination == null) {
                deferredPartitions.add(partition);
                return;
            }
            partition.plannedHolders =
                    ImmutableLists.addElement(partition.plannedHolders, destination);
            getEndpoint(destination)
                    .queue
                    .add(new PlannedCopy(partition, rank++, sequenceNumber++));
            readyDestinations.add(destination);
        }
    }

    private static boolean hasCapacity(Endpoint endpoint) {
        int activeCount = endpoint.incomingById.size();
        return activeCount < MIN_ACTIVE_COPIES
                || (activeCount < MAX_ACTIVE_COPIES && endpoint.incomingBytes < MAX_ACTIVE_BYTES);
    }

    private void startCopy(Partition partition, WorkerState destination, Endpoint endpoint) {
        if (partition.stage.job.isEnding
                || partition.holders.isEmpty()
                || partition.holders.contains(destination)
                || partition.countSafeHolders() >= partition.stage.copyCount
                || destination.getDiskShare() >= CopyPlacement.MAX_DISK_SHARE) {
            dropPlan(partition, destination);
            return;
        }
        WorkerState source = partition.holders.getFirst();
        for (WorkerState holder : partition.holders) {
            if (getEndpoint(holder).outgoingCount < getEndpoint(source).outgoingCount) {
                source = holder;
            }
        }
        long transferId = outbox.createId();
        getEndpoint(source).outgoingCount++;
        endpoint.incomingById.put(transferId, new ActiveCopy(partition, source));
        endpoint.incomingBytes += partition.storedBytes;
        outbox.getMessage(destination)
                .addTransfers(
                        Transfer.newBuilder()
                                .setTransferId(transferId)
                                .setKind(TransferKind.TRANSFER_KIND_COPY)
                                .setKey(partition.createKey())
                                .setDigest(partition.digest)
                                .setSource(source.peer));
    }

    private void dropPlan(Partition partition, WorkerState destination) {
        partition.plannedHolders =
                ImmutableLists.removeElement(partition.plannedHolders, destination);
        markChanged(partition);
    }

    private void releaseSource(ActiveCopy copy) {
        Endpoint source = endpointsByWorker.get(copy.source());
        if (source != null && source.outgoingCount > 0) {
            source.outgoingCount--;
        }
    }

    /** Workers end the transfers of an ended job without reporting them. */
    void removeJob(JobRun job) {
        job.stages.forEach(placement::removeStage);
        endpointsByWorker.forEach(
                (worker, endpoint) -> {
                    endpoint.queue.removeIf(copy -> copy.partition().stage.job == job);
                    for (var entry : List.copyOf(endpoint.incomingById.entrySet())) {
                        if (entry.getValue().partition().stage.job == job) {
                            finishCopy(worker, entry.getKey(), true);
                        }
                    }
                });
    }

    private Endpoint getEndpoint(WorkerState worker) {
        return endpointsByWorker.computeIfAbsent(worker, _ -> new Endpoint());
    }
}
