package io.spotline.testbed.simulation;

import io.spotline.protocol.message.PartitionInfo;

/** The output of one attempt, shared by all its copies. */
record PartitionContent(SimulatedPartition partition, long digest, long computeMicros) {
    PartitionInfo createInfo(long objectId) {
        return partition
                .createInfo()
                .setDigest(digest)
                .setComputeMicros(computeMicros)
                .setObjectId(objectId)
                .build();
    }
}
