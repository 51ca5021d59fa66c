package io.spotline.testbed.simulation;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.PositionRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The true state of one partition and of the task that produces it. */
sealed class SimulatedPartition permits SimulatedPiece {
    private static final long RECORD_BYTES = 100;

    final SimulatedStage stage;
    final int partitionIndex;
    final double taskSeconds;

    /** What the task reads from its source and its narrow and shuffle inputs. */
    final double inputBytes;

    final long storedBytes;
    final long rawBytes;

    /** The head of the list of this partition's files on live workers. */
    WorkerDisk.@Nullable Replica firstReplica;

    /**
     * The index of this file in {@link SimulatedStage#files}, or -1, and that of its task's first.
     */
    int rowIndex = -1;

    int firstRowIndex;

    /** The first of this file's {@link SimulatedStage#getFileId}s, or -1, and its digest. */
    int firstFileId = -1;

    long firstDigest;
    private Map<Long, SimulatedPiece> runsById = Map.of();
    long firstSuccessMicros = Long.MAX_VALUE;
    boolean wasDeletedByLeader;

    /** The next {@code remainingFailureCount} attempts fail with {@code failureKind}. */
    int remainingFailureCount;

    FailureKind failureKind = FailureKind.FAILURE_KIND_WORKER;

    SimulatedPartition(
            SimulatedStage stage,
            int partitionIndex,
            double taskSeconds,
            double inputBytes,
            long storedBytes,
            long rawBytes) {
        this.stage = stage;
        this.partitionIndex = partitionIndex;
        this.taskSeconds = taskSeconds;
        this.inputBytes = inputBytes;
        this.storedBytes = storedBytes;
        this.rawBytes = rawBytes;
    }

    /** Returns whether the file is in the store, so that a worker keeps only a record of it. */
    boolean isSinkPart() {
        return stage.profile.isSink();
    }

    /** Returns the part of {@code taskSeconds} that reads the input. */
    double computeScanSeconds() {
        return Math.min(taskSeconds, inputBytes * DivisionProfile.SCAN_CPU_SECONDS_PER_BYTE);
    }

    /** Returns the run with {@code runId}, which an attempt must have written. */
    SimulatedPiece getRun(long runId) {
        SimulatedPiece run = runsById.get(runId);
        InvariantChecker.require(run != null, "no attempt of %s has written the named run", this);
        return Objects.requireNonNull(run);
    }

    /** Returns the run of {@code range} as attempt {@code attemptId} writes it. */
    SimulatedPiece createRun(
            PositionRange range, double sizeFraction, long attemptId, long computeMicros) {
        runsById = runsById.isEmpty() ? new HashMap<>() : runsById;
        return runsById.computeIfAbsent(
                computeRunDigest(range, attemptId),
                runId ->
                        new SimulatedPiece(
                                this, runId, 0, range, false, sizeFraction, computeMicros));
    }

    long computeRunDigest(PositionRange range, long attemptId) {
        long digest = new SplittableRandom(computeDigest(attemptId) ^ range.getFirst()).nextLong();
        return new SplittableRandom(digest ^ range.getEnd()).nextLong();
    }

    boolean hasSucceeded() {
        return firstSuccessMicros != Long.MAX_VALUE;
    }

    /** Returns whether the task has a result, or runs that cover all its positions. */
    boolean hasReachedEnd() {
        long coveredEnd = 0;
        for (PositionRange range :
                runsById.values().stream()
                        .filter(SimulatedPartition::hasSucceeded)
                        .map(run -> run.range)
                        .sorted(Comparator.comparingLong(PositionRange::getFirst))
                        .toList()) {
            if (range.getFirst() <= coveredEnd) {
                coveredEnd = Math.max(coveredEnd, range.getEnd());
            }
        }
        return hasSucceeded() || coveredEnd == Positions.END;
    }

    /** Returns the digest that attempt {@code attemptId} produces. */
    long computeDigest(long attemptId) {
        long identity = stage.job.jobId << 48 ^ (long) stage.stageIndex << 32 ^ partitionIndex;
        return new SplittableRandom(identity).nextLong()
                ^ (stage.isNondeterministic ? attemptId : 0);
    }

    PartitionKey createKey() {
        return PartitionKey.newBuilder()
                .setJobId(stage.job.jobId)
                .setStageIndex(stage.stageIndex)
                .setPartitionIndex(partitionIndex)
                .build();
    }

    PartitionInfo.Builder createInfo() {
        return PartitionInfo.newBuilder()
                .setKey(createKey())
                .setRecordCount(rawBytes / RECORD_BYTES)
                .setRawBytes(rawBytes)
                .setStoredBytes(storedBytes);
    }

    /** Call after a change to whether {@code holder} can serve this partition. */
    void refreshAvailability(SimulatedWorker holder) {
        for (int index = 0; rowIndex >= 0 && index < stage.tables.size(); index++) {
            stage.tables.get(index).refreshHolder(rowIndex, holder);
        }
    }

    @Override
    public String toString() {
        return stage + " partition " + partitionIndex;
    }
}
