package io.spotline.worker.task;

import io.spotline.protocol.Positions;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.disk.PartitionStore;
import java.io.IOException;
import java.nio.file.Path;

/** Stores the files of one attempt. Confined to the worker loop. */
final class AttemptOutputs {
    private final PartitionStore partitions;
    private final TaskSpec spec;

    AttemptOutputs(TaskServices services, TaskSpec spec) {
        this.spec = spec;
        partitions = services.fetchContext().partitions();
    }

    /** Adds {@code file} as a run, a piece or the partition, and returns its description. */
    PartitionInfo storeFile(PartitionInfo info, Path file) throws IOException {
        if (spec.getPublishesRuns() && info.hasPieceRange()) {
            return partitions.addRun(spec.getKey(), info, file);
        }
        if (!spec.getPublishesRuns() && !Positions.isHead(spec)) {
            return partitions.addPiece(spec.getKey(), info, file);
        }
        PartitionInfo.Builder partition = info.toBuilder().setKey(spec.getKey());
        if (spec.hasRunRange()) {
            partition.setPieceRange(spec.getRunRange());
        }
        partitions.addPartition(partition.build(), spec.getAttemptId(), file);
        return partition.build();
    }
}
