package io.spotline.scheduler.model;

import io.spotline.protocol.message.PositionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The failed attempts of one task since its last success. */
public final class TaskFailures {
    public final Map<WorkerState, Integer> countsByWorker = new HashMap<>();

    /** A restarted worker reports a crash to every leader that it registers with. */
    public final Set<Long> crashedAttemptIds = new HashSet<>();

    private final List<TaskFault> faults = new ArrayList<>();
    public int workerFaultCount;

    /**
     * Attempts that ended with their worker soon after their start: by a revocation, or by a crash.
     */
    public final FailedRanges earlyLosses = new FailedRanges();

    /** Whether the task was one of several suspects of a crash. */
    public boolean needsIsolation;

    /** The number of errors for which the worker has seen no other cause than the task. */
    public int defectCount;

    public long firstDefectMicros = Long.MAX_VALUE;

    /** Whether a retry must run where its stage has succeeded in another branch. */
    public boolean needsControlWorker;

    /** A retry waits while this task of another branch {@link Task#isControl}. */
    public @Nullable Task control;

    /** The task is not leased before this time. */
    public long retryMicros;

    /**
     * Adds {@code fault} of {@code job}, and returns those that can have the same cause, oldest
     * first.
     */
    public List<TaskFault> addFault(TaskFault fault, JobRun job) {
        faults.removeIf(other -> other.isRetracted(job));
        faults.add(fault);
        return faults.stream()
                .filter(
                        other ->
                                other.kind() == fault.kind()
                                        && hasOverlap(other.range(), fault.range()))
                .toList();
    }

    private static boolean hasOverlap(PositionRange left, PositionRange right) {
        return left.getFirst() < right.getEnd() && right.getFirst() < left.getEnd();
    }

    /** The ranges of failed attempts. All those that one bad record has failed overlap. */
    public static final class FailedRanges {
        private final List<PositionRange> ranges = new ArrayList<>();

        /**
         * Adds {@code range}, and returns the number of ranges that overlap it, itself included.
         */
        public int addRange(PositionRange range) {
            ranges.add(range);
            return (int) ranges.stream().filter(other -> hasOverlap(other, range)).count();
        }
    }
}
