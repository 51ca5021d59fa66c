package io.spotline.scheduler.model;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.Release;
import io.spotline.protocol.message.ShardUsage;
import io.spotline.protocol.message.StageKey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One registration of a worker. A worker that registers again gets a new instance. */
public final class WorkerState {
    private static final long WARM_UP_MICROS = 20_000_000;

    /** Repeated failures can mean that one large output does not fit on the disk. */
    private static final int FAILING_THRESHOLD = 2;

    /** With one, the cap would be unused whenever a worker's uploads end beside a long task. */
    private static final int UPLOADS_PER_SLOT = 2;

    public final long id;
    public final Peer peer;

    /** Unlike {@link #id}, the same after a restart. */
    public final String machineId;

    public final String pool;
    public final Release release;
    public final int slotCount;
    public final long diskBudgetBytes;

    /** The slots and the command memory. */
    public final Resources capacity;

    /** Why the worker cannot run an environment; empty if it can, or has not checked. */
    public String environmentFault = "";

    public final HeavyLoad heavyLoad;
    public final long startMicros;

    /** Increases with each registration; breaks ties deterministically. */
    public final int sequenceNumber;

    public final Map<Long, Attempt> attemptsById = new LinkedHashMap<>();
    public final HeldPartitions partitions = new HeldPartitions(this);

    public boolean isRegistered = true;

    /** Whether a committed record lists the worker, so that the next leader would wait for it. */
    public boolean isRecorded;

    public boolean isDraining;

    /** Whether the worker drains because the jobs cannot use it, rather than after a notice. */
    public boolean isRetiring;

    /** See {@code Registration.jvm_owner_job_id}. */
    public long jvmOwnerJobId;

    /** Whether the worker gets no new attempts, because its JVM restarts after the current ones. */
    public boolean isChangingJvm;

    public boolean isReleased;

    /** Changed by {@link Fleet#setHealth}. */
    public WorkerHealth health = WorkerHealth.HEALTHY;

    /** The worker's latest report. Changed by {@link Fleet#setReachesStore}. */
    public boolean reachesStore = true;

    /** Whether the worker has failed to reach the store for a while, although others reach it. */
    public boolean hasStoreQuarantine;

    /**
     * Whether the worker has failed to reach the store for a while, although the leader reaches it,
     * or has a lasting quarantine. Autoscaling does not count it.
     */
    public boolean needsReplacement;

    public long lastReportMicros;

    /**
     * When the worker last responded; the maximum before its first response. Its attempts may have
     * ended since.
     */
    public long confirmedUntilMicros = Long.MAX_VALUE;

    public long revocationMicros;

    /** When the leader received the worker's revocation notice. */
    public long noticeMicros = Long.MAX_VALUE;

    /** The slots of the attempts that are not blocked; see {@link HeavyLoad#addAttempts}. */
    public int load;

    /** The attempts that upload a sink part. They are no load. */
    int uploadCount;

    /** The incomplete sinks of which this worker has written a part, and some completed ones. */
    private final Set<StageRun> writtenSinks = new HashSet<>();

    public long storedBytes;

    /** The part of {@link #storedBytes} in pieces that a head reads. */
    public long outputPieceBytes;

    /** The space that copies and shards must leave to tasks, beyond the usual margin. */
    public long reservedBytes;

    /** The fraction of the disk that was in use after the last search for partitions to evict. */
    public double scannedDiskFraction;

    public final CopyEndpoint copies = new CopyEndpoint();
    public GridPosition gridPosition = GridPosition.NONE;

    /** The cells whose relay this worker is, oldest first. */
    public final Set<GridRow.Cell> cells = new LinkedHashSet<>();

    private long shardBytes;

    /** The worker's own count, which is late but includes the shards of no codeword. */
    private final Map<StageKey, Long> reportedShardBytesByStage = new LinkedHashMap<>();

    private long reportedShardBytes;

    /**
     * Preemptions and failed restores since the last success, and the time until which no work is
     * assigned.
     */
    public int failureCount;

    public long backoffEndMicros;

    /** What the worker held when it became unreachable. */
    public final Set<Partition> unreachablePartitions = new LinkedHashSet<>();

    public int quarantineCount;
    public long quarantineEndMicros;

    /** Whether the last probe of the worker's links and disk has failed, and a second is due. */
    public boolean hasFailedProbe;

    /** Until this time, after a straggling attempt or a quarantine, other workers are preferred. */
    public long suspicionEndMicros;

    /** Checkpoint uploads that have failed since the last one that did not. */
    public int failedUploadCount;

    WorkerState(Registration registration, int sequenceNumber, long nowMicros) {
        this.id = registration.getPeer().getWorkerId();
        this.peer = registration.getPeer();
        this.machineId =
                registration.getMachineId().isEmpty()
                        ? peer.getHost() + ":" + peer.getPort()
                        : registration.getMachineId();
        this.pool = registration.getPool();
        this.release = registration.getRelease();
        this.slotCount = Math.max(1, registration.getSlotCount());
        capacity = new Resources(slotCount, registration.getCommandMemoryBytes());
        heavyLoad = new HeavyLoad(capacity);
        this.diskBudgetBytes =
                registration.getDiskBudgetBytes() > 0
                        ? registration.getDiskBudgetBytes()
                        : Long.MAX_VALUE;

        this.startMicros = nowMicros - registration.getUptimeMicros();
        this.sequenceNumber = sequenceNumber;
    }

    /** Returns whether the worker may get tasks; during a drain, only those that end in time. */
    public boolean acceptsTasks() {
        return isRegistered && isRecorded && isHealthy() && backoffEndMicros == 0;
    }

    /** Returns whether the worker may be chosen to hold data or to be a relay. Constant time. */
    public boolean acceptsData() {
        return acceptsTasks() && !isDraining;
    }

    /** Returns whether this worker's JVM may run the code of {@code job}. */
    public boolean canLoadJob(JobRun job) {
        return jvmOwnerJobId == job.getJvmOwnerId() && !isChangingJvm;
    }

    public void setEnvironmentFault(String fault) {
        environmentFault = fault;
    }

    /**
     * Returns whether the worker has the cores, the memory and the tools for one task of {@code
     * stage}.
     */
    public boolean canHoldTask(StageRun stage) {
        return (!stage.demand.isHeavy() || stage.demand.countAttempts(capacity) > 0)
                && (environmentFault.isEmpty() || !stage.plan.getUsesEnvironment());
    }

    /** Returns whether the worker has an attempt that waits for no other. */
    public boolean isBusy() {
        return load > 0 || isUploading();
    }

    public void recordSinkPart(StageRun sink) {
        writtenSinks.removeIf(StageRun::isCompleted);
        writtenSinks.add(sink);
    }

    /** Until a sink has completed, a new leader learns of its parts only from their writers. */
    public boolean hasUnrecordedPart() {
        return writtenSinks.stream()
                .anyMatch(sink -> !sink.isCompleted() && !sink.job.isEndDelayed);
    }

    public boolean isUploading() {
        return uploadCount > 0;
    }

    /**
     * Returns whether a task of {@code stage} suits the worker's output tasks. That bounds the
     * parts that wait on its disk, and keeps a deferred task from taking the slot of one that is
     * fetching.
     */
    public boolean hasRoomForOutput(StageRun stage) {
        return stage.isSink()
                ? uploadCount < UPLOADS_PER_SLOT * slotCount
                : !stage.job.deferral.wouldDelayWriter(stage, this);
    }

    /** Returns whether the worker is probably still compiling its data path. */
    public boolean isCold(long nowMicros) {
        return nowMicros - startMicros < WARM_UP_MICROS;
    }

    /** Returns whether the worker is a poor choice for work that is already late. */
    public boolean isSuspect(long nowMicros) {
        return hasFailedProbe || nowMicros < suspicionEndMicros;
    }

    public void setHasFailedProbe(boolean hasFailedProbe) {
        this.hasFailedProbe = hasFailedProbe;
    }

    public int getAndIncrementQuarantineCount() {
        return quarantineCount++;
    }

    public void resetQuarantineCount() {
        quarantineCount = 0;
    }

    public void recordQuarantineEnd(long nowMicros) {
        quarantineEndMicros = nowMicros;
    }

    /** Takes over the state from before the worker's reconnection. */
    public void restoreHealthHistory(
            int quarantineCount, long quarantineEndMicros, boolean hasFailedProbe) {
        this.quarantineCount = quarantineCount;
        this.quarantineEndMicros = quarantineEndMicros;
        this.hasFailedProbe = hasFailedProbe;
    }

    public boolean isHealthy() {
        return health == WorkerHealth.HEALTHY;
    }

    /** Returns whether the worker's data and results count as lost. */
    public boolean isUnreachable() {
        return health == WorkerHealth.UNREACHABLE;
    }

    public String formatAddress() {
        return peer.getHost() + ":" + peer.getPort();
    }

    public boolean isFailing() {
        return failureCount >= FAILING_THRESHOLD;
    }

    /** Call after the worker has become a holder of {@code partition}. */
    public void addPartition(Partition partition) {
        countBytes(partition, 1);
        partitions.addPartition(partition);
    }

    private void countBytes(Partition file, int sign) {
        storedBytes += sign * file.storedBytes;
        outputPieceBytes +=
                file instanceof Piece piece && piece.isOutputForHead()
                        ? sign * file.storedBytes
                        : 0;
    }

    /** Call after the worker has ceased to hold {@code partition}. */
    public void removePartition(Partition partition) {
        countBytes(partition, -1);
        partitions.recordRemoval();
    }

    public void removeJob(JobRun job) {
        partitions.removeJob(job);
        writtenSinks.removeIf(sink -> sink.job == job);
        unreachablePartitions.removeIf(partition -> partition.stage.job == job);
        storedBytes = 0;
        outputPieceBytes = 0;
        partitions.forEach(partition -> countBytes(partition, 1));
    }

    /** Returns whether no file, shard or attempt of another job than {@code job} uses the disk. */
    public boolean holdsOnlyDataOf(JobRun job) {
        return attemptsById.values().stream().allMatch(attempt -> attempt.task.stage.job == job)
                && cells.stream().allMatch(cell -> cell.row().grid.stage.job == job)
                && partitions.stream().allMatch(partition -> partition.stage.job == job);
    }

    void addShardBytes(long byteCount) {
        shardBytes += byteCount;
    }

    public void setShardUsage(ShardUsage usage) {
        reportedShardBytesByStage.clear();
        reportedShardBytes = 0;
        for (int index = 0; index < usage.getStagesCount(); index++) {
            reportedShardBytesByStage.put(usage.getStages(index), usage.getByteCounts(index));
            reportedShardBytes += usage.getByteCounts(index);
        }
    }

    /** Call when the worker is told to delete the shards of {@code stage}. */
    public void removeShardUsage(StageKey stage) {
        reportedShardBytes -=
                Objects.requireNonNullElse(reportedShardBytesByStage.remove(stage), 0L);
    }

    public List<StageKey> listShardStages() {
        return List.copyOf(reportedShardBytesByStage.keySet());
    }

    /** Returns the size of the worker's files and shards. */
    public long getUsedBytes() {
        return storedBytes + Math.max(shardBytes, reportedShardBytes);
    }

    public double getDiskFraction() {
        return (double) getUsedBytes() / diskBudgetBytes;
    }

    /** Like {@link #getDiskFraction}, with {@link #reservedBytes}. */
    public double getClaimedFraction() {
        return (double) (getUsedBytes() + reservedBytes) / diskBudgetBytes;
    }

    /** Returns whether a new attempt of {@code task} would wait here for an overdue attempt. */
    public boolean isBlockedByOverdueAttempt(Task task) {
        boolean hasOverdueAttempt = false;
        boolean needsWait =
                load >= slotCount
                        || !heavyLoad.hasRoom(task.stage.demand, false)
                        || task.needsIsolation();
        for (Attempt attempt : attemptsById.values()) {
            hasOverdueAttempt |= attempt.isOverdue;
            needsWait |= attempt.isIsolated && !attempt.isBlocked;
        }
        return hasOverdueAttempt && needsWait;
    }

    @Override
    public String toString() {
        return "worker " + Identifiers.formatId(id) + " in pool " + pool;
    }
}
