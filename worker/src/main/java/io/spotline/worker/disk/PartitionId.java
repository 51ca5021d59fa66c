package io.spotline.worker.disk;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.PartitionKey;

/** A {@link PartitionKey} that is cheap to create and to hash. */
public record PartitionId(long jobId, int stageIndex, int partitionIndex) {
    public static PartitionId fromKey(PartitionKey key) {
        return new PartitionId(key.getJobId(), key.getStageIndex(), key.getPartitionIndex());
    }

    public PartitionKey toKey() {
        return PartitionKey.newBuilder()
                .setJobId(jobId)
                .setStageIndex(stageIndex)
                .setPartitionIndex(partitionIndex)
                .build();
    }

    @Override
    public String toString() {
        return Identifiers.formatId(jobId) + "-" + stageIndex + "-" + partitionIndex;
    }
}
