package io.spotline.scheduler.model;

import java.util.HashSet;
import java.util.Set;

/** The failures of one job's tasks on one worker. They have no effect on other jobs. */
public final class WorkerFailures {
    private static final int PERSISTENT_FAILURE_COUNT = 5;

    /** The stages in which the worker's latest attempt failed. */
    public final Set<StageRun> failedStages = new HashSet<>();

    /** Failures since the last success. */
    public int failureCount;

    /** Tasks of {@link #failedStages} that failed here and then succeeded on another worker. */
    public int attributedFailureCount;

    public int quarantineCount;

    /** The worker gets no task of the job before this time. */
    public long backoffEndMicros;

    /** Whether the last failure was on a full disk budget, which is no defect of the worker. */
    public boolean hasFullDisk;

    public String lastMessage = "";
    public String quarantineReason = "";

    public WorkerFailures() {}

    private WorkerFailures(WorkerFailures original) {
        attributedFailureCount = original.attributedFailureCount;
        quarantineCount = original.quarantineCount;
        backoffEndMicros = original.backoffEndMicros;
        lastMessage = original.lastMessage;
        quarantineReason = original.quarantineReason;
    }

    /** Returns whether so many attempts in a row have failed that the job cannot use the worker. */
    public boolean isPersistent() {
        return failureCount >= PERSISTENT_FAILURE_COUNT;
    }

    public boolean isQuarantined(long nowMicros) {
        return quarantineCount > 0 && backoffEndMicros > nowMicros;
    }

    /** Returns the state of the quarantine, without references to the job. */
    public WorkerFailures copyQuarantine() {
        return new WorkerFailures(this);
    }

    public void extendBackoff(long endMicros) {
        backoffEndMicros = Math.max(backoffEndMicros, endMicros);
    }
}
