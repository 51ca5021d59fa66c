package io.spotline.testbed.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partition files of one worker. A trial has millions, so both indexes are intrusive. */
final class WorkerDisk {
    /** One file. For a sink, the worker's record of a part that it has uploaded. */
    static final class Replica {
        final PartitionContent content;
        long objectId;
        boolean isCorrupt;
        private final WorkerDisk disk;
        private int listIndex;
        private @Nullable Replica nextOfPartition;

        private Replica(WorkerDisk disk, PartitionContent content) {
            this.disk = disk;
            this.content = content;
        }
    }

    private static final double MAX_SHARD_FRACTION = 0.8;

    private final SimulatedWorker worker;
    private final double budgetBytes;
    private final Meter meter;
    private final List<Replica> replicas = new ArrayList<>();
    private long usedBytes;

    WorkerDisk(SimulatedWorker worker, double budgetBytes, Meter meter) {
        this.worker = worker;
        this.budgetBytes = budgetBytes;
        this.meter = meter;
    }

    List<Replica> getReplicas() {
        return Collections.unmodifiableList(replicas);
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns false if shards would leave too little of the budget for files. */
    boolean reserveShardBytes(long byteCount) {
        if (usedBytes + byteCount > MAX_SHARD_FRACTION * budgetBytes) {
            return false;
        }
        usedBytes += byteCount;
        meter.peakDiskBytes = Math.max(meter.peakDiskBytes, usedBytes);
        return true;
    }

    void releaseShardBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    @Nullable Replica findReplica(SimulatedPartition partition) {
        Replica replica = partition.firstReplica;
        while (replica != null && replica.disk != this) {
            replica = replica.nextOfPartition;
        }
        return replica;
    }

    /** Replaces any file of the same partition. Returns false if the budget does not allow it. */
    boolean addReplica(PartitionContent content, long objectId) {
        SimulatedPartition partition = content.partition();
        if (findReplica(partition) == null && usedBytes + getFileBytes(partition) > budgetBytes) {
            meter.diskFullCount++;
            return false;
        }
        removeReplica(partition);
        Replica replica = new Replica(this, content);
        replica.objectId = objectId;
        replica.listIndex = replicas.size();
        replica.nextOfPartition = partition.firstReplica;
        partition.firstReplica = replica;
        replicas.add(replica);
        usedBytes += getFileBytes(partition);
        meter.peakDiskBytes = Math.max(meter.peakDiskBytes, usedBytes);
        partition.refreshAvailability(worker);
        return true;
    }

    void removeReplica(SimulatedPartition partition) {
        Replica previous = null;
        Replica replica = partition.firstReplica;
        while (replica != null && replica.disk != this) {
            previous = replica;
            replica = replica.nextOfPartition;
        }
        if (replica == null) {
            return;
        }
        if (previous == null) {
            partition.firstReplica = replica.nextOfPartition;
        } else {
            previous.nextOfPartition = replica.nextOfPartition;
        }
        Replica lastReplica = replicas.getLast();
        lastReplica.listIndex = replica.listIndex;
        replicas.set(replica.listIndex, lastReplica);
        replicas.removeLast();
        usedBytes -= getFileBytes(partition);
        partition.refreshAvailability(worker);
    }

    void removeReplicas(Predicate<SimulatedJob> jobFilter) {
        for (int index = replicas.size() - 1; index >= 0; index--) {
            SimulatedPartition partition = replicas.get(index).content.partition();
            if (jobFilter.test(partition.stage.job)) {
                removeReplica(partition);
            }
        }
    }

    /** Call when the worker stops or resumes serving its files. */
    void refreshAvailability() {
        replicas.forEach(replica -> replica.content.partition().refreshAvailability(worker));
    }

    private static long getFileBytes(SimulatedPartition partition) {
        return partition.isSinkPart() ? 0 : partition.storedBytes;
    }
}
