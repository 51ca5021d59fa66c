package io.spotline.scheduler.model;

import io.spotline.plan.Positions;
import io.spotline.plan.SourceSplits;
import io.spotline.protocol.message.AttemptProgress;
import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.SourceTask;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The computation of one {@link Partition}: its attempts, their failures and their inputs. */
public final class Task {
    /** 5 MB/s. */
    private static final double MAX_VERIFICATION_MICROS_PER_BYTE = 0.2;

    public final StageRun stage;
    public final int index;
    public final Partition partition;

    /** The positions of the partition: all, unless it is a run. */
    public final PositionRange range;

    /** The position in the order in which the stage's tasks are leased. */
    public int rank;

    /** Immutable and replaced on change: most are empty, and there are millions. */
    public List<Attempt> attempts = List.of();

    /** Whether this task counts as a demand on the partitions that it reads. */
    boolean demandsInputs;

    /** Where {@link InputEdges#blocksTask} resumes, since a task can gather 100,000 partitions. */
    int blockingInputOffset;

    public @Nullable TaskFailures failures;

    /** Null unless attempts cover only parts of the task, or pieces of it exist. */
    public @Nullable Division division;

    /** Whether the task must run again, to show that its stage still succeeds. It has a result. */
    public boolean isControl;

    /** Whether an attempt has shown that the task must run undivided. */
    public boolean isIndivisible;

    /** How many attempts were cancelled because they seemed to hang. */
    public int hangCancellationCount;

    /** What attempts have reported about the whole task; null for most tasks. */
    private @Nullable Measurement measurement;

    private record Measurement(long totalMicros, long positionCount, long restartMicros) {}

    Task(Partition partition, PositionRange range) {
        this.range = range;
        this.partition = partition;
        stage = partition.stage;
        index = partition.index;
    }

    void setRank(int rank) {
        this.rank = rank;
    }

    /** Returns whether its attempts publish runs. A task that has a digest must repeat that. */
    public boolean publishesRuns() {
        return stage.layout.getRunStep() > 0 && !partition.hasResult;
    }

    /** Returns the positions of the keys that an attempt of {@code part} reads from a shuffle. */
    public PositionRange clipKeyRange(PositionRange part) {
        PositionRange keys = stage.inputEdges.computeKeyRange(this);
        if (stage.plan.getDivision() != DivisionKind.DIVISION_KIND_BY_KEY) {
            return keys;
        }
        long first = Math.clamp(part.getFirst(), keys.getFirst(), keys.getEnd());
        return Positions.createRange(first, Math.clamp(part.getEnd(), first, keys.getEnd()));
    }

    /** Returns the estimated part of the planned task that {@link #range} covers. */
    public double estimateRangeFraction() {
        return partition.runId == 0
                ? 1
                : Math.min(
                        1,
                        (double) partition.computeMicros
                                * stage.demand.coreCount()
                                * stage.layout.getTaskCount()
                                / Math.max(1, stage.results.computeMicros));
    }

    /**
     * Returns the time to allow for verifying a whole committed file in the task of its first
     * split, if the task's own splits may take {@code splitMicros}. That time can be mostly
     * computation.
     */
    public double estimateVerificationMicros(double splitMicros) {
        if (!stage.plan.hasSource()) {
            return 0;
        }
        SourceTask source = stage.plan.getSource().getTasks(index);
        double extraBytes = 0;
        for (InputSplit split : source.getSplitsList()) {
            if (split.getStartOffset() == 0 && !split.getDigest().isEmpty()) {
                extraBytes += (double) (split.getObjectLength() - split.getEndOffset());
            }
        }
        return extraBytes
                * Math.min(
                        splitMicros / Math.max(1, StageRun.sumSplitBytes(source)),
                        MAX_VERIFICATION_MICROS_PER_BYTE);
    }

    /** Returns whether one of the attempts has all of its inputs. */
    public boolean hasFetchedInputs() {
        for (Attempt attempt : attempts) {
            if (attempt.hasFetchedInputs && !attempt.isHanging) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the task reads a split that must be scanned, such as one of a gzip file. */
    public boolean isSequential() {
        return stage.plan.hasSource()
                && SourceSplits.isSequential(
                        stage.plan.getSource().getTasks(index).getSplitsList());
    }

    /** Returns whether the split before this task's sequential one has yet to be scanned. */
    public boolean awaitsScan() {
        return stage.lineage.scanWaitingIndexes.get(index);
    }

    /** Returns whether the task is one of several suspects of a crash. */
    public boolean needsIsolation() {
        return failures != null && failures.needsIsolation;
    }

    /** Returns whether an attempt that gets {@code extracts} reads partitions of earlier stages. */
    public boolean needsInputs(List<Piece> extracts) {
        return extracts.isEmpty() || !stage.readsOnlyExtracts();
    }

    public void recordMeasurement(Attempt attempt, AttemptProgress progress, long nowMicros) {
        long attemptMicros =
                (long)
                        ((1 - progress.getCpuWaitFraction())
                                * (double)
                                        (attempt.getSlotMicros(nowMicros)
                                                + progress.getRemainingMicros()));
        if (!attempt.isPartial()) {
            stage.results.recordForecast(attemptMicros);
        }
        measurement =
                new Measurement(
                        attempt.isPartial()
                                ? Math.max(estimateMicros(), attemptMicros)
                                : attemptMicros,
                        Math.max(getPositionCount(), progress.getPositionCount()),
                        Math.max(getRestartMicros(), progress.getRestartMicros()));
    }

    /** Call when the task has a result, which is a better estimate. */
    public void clearMeasurement() {
        measurement = null;
    }

    /**
     * Returns the slot time of the whole task, or 0 if nothing is known of it. Until the task has a
     * result, that excludes waits for a CPU, which another worker would not have.
     */
    public long estimateMicros() {
        return measurement == null || partition.computeMicros > 0
                ? partition.computeMicros
                : measurement.totalMicros;
    }

    /** Returns 0 until an attempt has counted the positions. */
    public long getPositionCount() {
        return measurement == null ? 0 : measurement.positionCount;
    }

    public long getRestartMicros() {
        return measurement == null ? 0 : measurement.restartMicros;
    }

    @Override
    public String toString() {
        return "partition " + index + " of " + stage;
    }
}
