package io.spotline.scheduler;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Release;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** One registration of a worker. A worker that registers again gets a new instance. */
final class WorkerState {
    final long id;
    final Peer peer;
    final String pool;
    final Release release;
    final int slotCount;
    final long diskBudgetBytes;
    final long startMicros;

    /** CPU time of both ends together, or 0. */
    final double declaredCopyCpuSecondsPerByte;

    /** Increases with each registration; breaks ties deterministically. */
    final int sequenceNumber;

    final Map<Long, Attempt> attemptsById = new LinkedHashMap<>();
    final HeldPartitions partitions = new HeldPartitions(this);

    boolean isRegistered = true;

    /** Whether a committed record lists the worker, so that the next leader would wait for it. */
    boolean isRecorded;

    boolean isDraining;

    /** Whether the worker drains because the jobs cannot use it, rather than after a notice. */
    boolean isRetiring;

    boolean hasFinishedTask;
    boolean isReleased;
    boolean isQuarantined;
    boolean reachesStore = true;
    long revocationMicros;

    /** The number of attempts that are not blocked. */
    int load;

    long storedBytes;

    /** The share of the disk that was in use after the last search for partitions to evict. */
    double scannedDiskShare;

    final Replicator.Endpoint copies = new Replicator.Endpoint();

    /**
     * Preemptions and failed restores since the last success, and the time until which no work is
     * assigned.
     */
    int failureCount;

    long backoffEndMicros;

    /** What the worker held when its quarantine began. */
    final Set<Partition> quarantinedPartitions = new LinkedHashSet<>();

    int quarantineCount;

    WorkerState(Registration registration, int sequenceNumber, long nowMicros) {
        this.id = registration.getPeer().getWorkerId();
        this.peer = registration.getPeer();
        this.pool = registration.getPool();
        this.release = registration.getRelease();
        this.slotCount = Math.max(1, registration.getSlotCount());
        this.diskBudgetBytes =
                registration.getDiskBudgetBytes() > 0
                        ? registration.getDiskBudgetBytes()
                        : Long.MAX_VALUE;
        this.declaredCopyCpuSecondsPerByte = registration.getCopyCpuSecondsPerByte();
        this.startMicros = nowMicros - registration.getUptimeMicros();
        this.sequenceNumber = sequenceNumber;
    }

    /** Returns whether the worker is a sensible destination for data. */
    boolean acceptsData() {
        return isRegistered && isRecorded && !isDraining && !isQuarantined && backoffEndMicros == 0;
    }

    void removeJob(JobRun job) {
        partitions.removeJob(job);
        quarantinedPartitions.removeIf(partition -> partition.stage.job == job);
        storedBytes = partitions.stream().mapToLong(partition -> partition.storedBytes).sum();
    }

    double getDiskShare() {
        return (double) storedBytes / diskBudgetBytes;
    }

    @Override
    public String toString() {
        return "worker " + Identifiers.formatId(id) + " in pool " + pool;
    }
}
