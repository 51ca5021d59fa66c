package io.spotline.testbed.simulation;

import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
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

    boolean hasSucceeded() {
        return firstSuccessMicros != Long.MAX_VALUE;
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
        for (int index = 0; index < stage.tables.size(); index++) {
            stage.tables.get(index).refreshHolder(partitionIndex, holder);
        }
    }

    @Override
    public String toString() {
        return stage + " partition " + partitionIndex;
    }
}
