package io.spotline.testbed.simulation;

import io.spotline.execution.division.AttemptDivider;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.AttemptPieces;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.TaskSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one attempt on a worker. */
final class TaskAttempt {
    enum Phase {
        FETCHING,
        /** The bytes have had time to arrive, but some partition is unavailable. */
        BLOCKED,
        WAITING_FOR_SLOT,
        COMPUTING,
        /** A head has finished its own range and left its slot. */
        AWAITING_PIECES,
        READING_PIECES,
        UPLOADING,
        ENDED
    }

    /** Replaced only to add the relays that arrive after the lease. */
    TaskSpec spec;

    final SimulatedPartition partition;
    final long sequenceNumber;

    Phase phase = Phase.FETCHING;

    /** Inputs before this index are complete. */
    int inputIndex;

    /** The inputs whose fetch waits for lost files by itself. */
    final BitSet stripedInputs = new BitSet();

    int pendingFetchCount;
    long fetchEndMicros;
    long slotStartMicros;
    double slotStartClockSeconds;

    /** The slot time of the stored pieces. */
    long storedPieceMicros;

    /** The slot time that no stored piece accounts for; set when the attempt leaves its slot. */
    long computeMicros;

    long storeWaitMicros;
    long cpuMicros;
    long reportedSourceBytes;

    /** Of the computation and the read of the source, the number that have not finished. */
    int pendingStepCount;

    /** Null until the attempt gets a slot. */
    @Nullable Computation computation;

    /** The fraction of the task's work after which the computation ends. */
    double endProgress = 1;

    /** Identifies the latest timer for the computation's end; earlier ones are obsolete. */
    int timerNumber;

    SimulatedStore.@Nullable Request storeRequest;

    /** Whether the current item never ends. */
    boolean isHanging;

    /** Null in a stage whose tasks are not divided. */
    @Nullable SimulatedGate gate;

    @Nullable AttemptDivider divider;

    /** The fetches of extracts, and of a head's pieces. */
    final List<PieceFetch> pieceFetches = new ArrayList<>();

    /** The message that the last of {@link #pieceFetches} follows, if any. */
    @Nullable AttemptPieces pieces;

    /** Results that wait for their shards, or for an earlier result, before they are reported. */
    final Deque<ShardSender.Report> pendingReports = new ArrayDeque<>();

    TaskAttempt(TaskSpec spec, SimulatedPartition partition, long sequenceNumber) {
        this.spec = Positions.restrictInputs(spec, partition.stage.plan);
        this.partition = partition;
        this.sequenceNumber = sequenceNumber;
    }

    boolean isHead() {
        return Positions.isHead(spec);
    }

    PositionRange getOpenRange() {
        return gate == null ? Positions.getLeasedRange(spec) : gate.getOpenRange();
    }

    RunningTask describeTask(long nowMicros) {
        RunningTask.Builder task =
                RunningTask.newBuilder()
                        .setAttemptId(spec.getAttemptId())
                        .setKey(spec.getKey())
                        .setInputsFetched(!needsInputs())
                        .setPublishesRuns(spec.getPublishesRuns())
                        .setSlotMicros(
                                phase == Phase.COMPUTING
                                        ? nowMicros - slotStartMicros
                                        : computeMicros);
        if (phase == Phase.UPLOADING) {
            task.setUploadBytes(partition.storedBytes);
        }
        PositionRange range = getOpenRange();
        if (!range.equals(Positions.WHOLE_TASK)) {
            task.setRange(range).setAwaitsPieces(phase.compareTo(Phase.COMPUTING) > 0);
        }
        return task.build();
    }

    boolean needsInputs() {
        return phase == Phase.FETCHING || phase == Phase.BLOCKED;
    }
}
