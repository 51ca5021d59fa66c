package io.spotline.scheduler;

import io.spotline.protocol.message.PartitionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task of a stage, and what is known about its output. */
final class Partition {
    final StageRun stage;
    final int index;

    /** The position in the order in which the stage's tasks are leased. */
    int rank;

    /** Whether an attempt has succeeded, which fixes the digest and the sizes. */
    boolean hasResult;

    long digest;
    long recordCount;
    long rawBytes;
    long storedBytes;
    long computeMicros;

    /** The sink's part file or the checkpoint object; 0 if there is none or it is corrupt. */
    long objectId;

    boolean isUploading;
    boolean isRestoring;

    // Immutable lists that are replaced on change: most are empty or short, and there are millions.
    List<WorkerState> holders = List.of();
    List<WorkerState> plannedHolders = List.of();
    List<Attempt> attempts = List.of();

    /** The holders that readers have been told about. */
    @Nullable WorkerState primaryHolder;

    @Nullable WorkerState alternateHolder;

    /** The number of tasks and uploads that wait for this partition in particular. */
    int demandCount;

    /** Whether this task counts as a demand on the partitions that it reads. */
    boolean demandsInputs;

    @Nullable TaskFailures failures;

    Partition(StageRun stage, int index) {
        this.stage = stage;
        this.index = index;
        this.rank = index;
    }

    PartitionKey createKey() {
        return PartitionKey.newBuilder()
                .setJobId(stage.job.id)
                .setStageIndex(stage.index)
                .setPartitionIndex(index)
                .build();
    }

    boolean isAvailable() {
        return stage.isSink() ? objectId != 0 : !holders.isEmpty();
    }

    boolean isRequired() {
        return !hasResult || demandCount > 0 || stage.wideDemandCount > 0;
    }

    boolean isRestorable() {
        return stage.checkpointState == CheckpointState.SAVED && objectId != 0;
    }

    /** Returns the number of holders that have no revocation notice. */
    int countSafeHolders() {
        int safeCount = 0;
        for (int holderIndex = 0; holderIndex < holders.size(); holderIndex++) {
            safeCount += holders.get(holderIndex).isDraining ? 0 : 1;
        }
        return safeCount;
    }
}
