package io.spotline.scheduler;

import java.util.HashSet;
import java.util.Set;

/** The failures of one job's tasks on one worker. They have no effect on other jobs. */
final class WorkerStanding {
    /** The stages in which the worker's latest attempt failed. */
    final Set<StageRun> failedStages = new HashSet<>();

    /** Failures since the last success. */
    int failureCount;

    /** Tasks of {@link #failedStages} that failed here and then succeeded on another worker. */
    int refutedCount;

    int quarantineCount;

    /** The worker gets no task of the job before this time. */
    long backoffEndMicros;

    String lastMessage = "";
    String quarantineReason = "";
}
