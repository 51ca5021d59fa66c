package io.spotline.scheduler.state;

import io.spotline.protocol.message.PositionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The failed attempts of one task since its last success. */
public final class TaskFailures {
    public final Map<WorkerState, Integer> countsByWorker = new HashMap<>();

    /** A restarted worker reports a crash to every leader that it registers with. */
    public final Set<Long> crashedAttemptIds = new HashSet<>();

    public final FailedRanges taskFaults = new FailedRanges();

    /** A broken worker that restarts gets a new worker id, and by default a new port. */
    public final Set<String> taskFaultMachineIds = new HashSet<>();

    public long firstTaskFaultMicros;
    public int workerFaultCount;
    public final Map<String, Integer> workerFaultCountsByMachineId = new HashMap<>();
    public long firstWorkerFaultMicros;

    /**
     * Attempts that ended with their worker soon after their start: by a revocation, or by a crash.
     */
    public final FailedRanges earlyLosses = new FailedRanges();

    /** Whether the task was one of several suspects of a crash. */
    public boolean needsIsolation;

    /** The task is not leased before this time. */
    public long retryMicros;

    /** The ranges of failed attempts. All those that one bad record has failed overlap. */
    public static final class FailedRanges {
        private final List<PositionRange> ranges = new ArrayList<>();

        /**
         * Adds {@code range}, and returns the number of ranges that overlap it, itself included.
         */
        public int addRange(PositionRange range) {
            ranges.add(range);
            return (int)
                    ranges.stream()
                            .filter(
                                    other ->
                                            other.getFirst() < range.getEnd()
                                                    && range.getFirst() < other.getEnd())
                            .count();
        }
    }
}
