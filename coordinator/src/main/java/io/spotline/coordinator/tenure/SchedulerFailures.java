package io.spotline.coordinator.tenure;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Finds the job that makes successive schedulers throw. Each further scheduler starts without one
 * more job, until one keeps running. The job that was excluded last is then a suspect, and is the
 * cause if that repeats while the scheduler has another job. Thread-safe.
 */
public final class SchedulerFailures {
    private static final int MIN_FAILURE_COUNT = 3;

    private final SequencedSet<Long> excludedJobIds = new LinkedHashSet<>();
    private final Set<Long> suspectedJobIds = new HashSet<>();
    private int failureCount;
    private String lastFailure = "";

    /** {@code jobIds} are the jobs that need a scheduler, oldest first. */
    public synchronized void recordFailure(String failure, List<Long> jobIds) {
        lastFailure = failure;
        // The workers delete the files of an excluded job, and the youngest has the fewest.
        if (++failureCount >= MIN_FAILURE_COUNT && jobIds.size() > 1) {
            jobIds.reversed().stream()
                    .filter(jobId -> !excludedJobIds.contains(jobId))
                    .min(Comparator.comparing(jobId -> !suspectedJobIds.contains(jobId)))
                    .ifPresent(excludedJobIds::add);
        }
    }

    /** Ends all exclusions, and returns the job that has caused the failures, if it is known. */
    public synchronized OptionalLong recordStableRun(List<Long> jobIds) {
        boolean isConfirmed =
                !excludedJobIds.isEmpty()
                        && !suspectedJobIds.add(excludedJobIds.getLast())
                        && !excludedJobIds.containsAll(jobIds);
        OptionalLong jobId =
                isConfirmed ? OptionalLong.of(excludedJobIds.getLast()) : OptionalLong.empty();
        failureCount = 0;
        excludedJobIds.clear();
        suspectedJobIds.retainAll(jobIds);
        return jobId;
    }

    public synchronized Set<Long> getExcludedJobIds() {
        return Set.copyOf(excludedJobIds);
    }

    public synchronized String getLastFailure() {
        return lastFailure;
    }

    /** Returns the stall reason of a job that no scheduler has. */
    public synchronized String getStallReason() {
        return "the scheduler is restarting" + (failureCount > 0 ? " after " + lastFailure : "");
    }
}
