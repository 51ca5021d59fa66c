package io.spotline.worker.disk;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.PartitionKey;

/** A {@link PartitionKey} that is cheap to create and to hash. */
public record PartitionId(
        long jobId, int stageIndex, int partitionIndex, long runId, long pieceId) {
    public PartitionId(long jobId, int stageIndex, int partitionIndex) {
        this(jobId, stageIndex, partitionIndex, 0, 0);
    }

    public static PartitionId fromKey(PartitionKey key) {
        return new PartitionId(
                key.getJobId(),
                key.getStageIndex(),
                key.getPartitionIndex(),
                key.getRunId(),
                key.getPieceId());
    }

    public PartitionKey toKey() {
        return PartitionKey.newBuilder()
                .setJobId(jobId)
                .setStageIndex(stageIndex)
                .setPartitionIndex(partitionIndex)
                .setRunId(runId)
                .setPieceId(pieceId)
                .build();
    }

    @Override
    public String toString() {
        return Identifiers.formatId(jobId)
                + "-"
                + stageIndex
                + "-"
                + partitionIndex
                + (runId == 0 ? "" : "-run-" + Identifiers.formatId(runId))
                + (pieceId == 0 ? "" : "-" + Identifiers.formatId(pieceId));
    }
}
