package io.spotline.testbed.simulation;

import io.spotline.protocol.message.TaskSpec;
import org.jspecify.annotations.Nullable;

/** The state of one attempt on a worker. */
final class TaskAttempt {
    enum Phase {
        FETCHING,
        /** The bytes have had time to arrive, but some partition is unavailable. */
        BLOCKED,
        WAITING_FOR_SLOT,
        COMPUTING,
        UPLOADING,
        ENDED
    }

    final TaskSpec spec;
    final SimulatedPartition partition;
    final long sequenceNumber;

    /** The CPU time of the attempt on a worker with speed 1. */
    final double workSeconds;

    Phase phase = Phase.FETCHING;

    /** Inputs before this index are complete. */
    int inputIndex;

    int pendingFetchCount;
    long fetchEndMicros;
    long slotStartMicros;
    long computeMicros;
    long cpuMicros;
    long reportedSourceBytes;

    /** Of the computation and the read of the source, the number that have not finished. */
    int pendingStepCount;

    /** Null until the attempt gets a slot. */
    @Nullable Computation computation;

    /** The fraction of {@code workSeconds} after which the computation ends. */
    double endProgress = 1;

    /** Identifies the latest timer for the computation's end; earlier ones are obsolete. */
    int timerNumber;

    SimulatedStore.@Nullable Request storeRequest;

    TaskAttempt(TaskSpec spec, SimulatedPartition partition, long sequenceNumber) {
        this.spec = spec;
        this.partition = partition;
        this.sequenceNumber = sequenceNumber;
        workSeconds = partition.taskSeconds;
    }

    boolean needsInputs() {
        return phase == Phase.FETCHING || phase == Phase.BLOCKED;
    }
}
