package io.spotline.scheduler.model;

/** The records of one stage that have been proposed and committed. */
public final class StageProgress {
    public boolean isResolutionProposed;
    public boolean isCompletionProposed;
    public boolean isCompleted;

    // The times of the stage_resolved and stage_completed records.
    public long startMicros;

    /** When this leader last received the result of a whole task; 0 before that. */
    public long lastResultMicros;

    public long endMicros;

    /** The number of stages of the job that were completed before this one. */
    public int completionIndex;

    /** The number of input edges whose producer has {@link #isCompletionProposed}. */
    public int completedInputCount;

    /** The number of output edges whose consumer is complete. */
    public int completedConsumerCount;

    /** The largest complete fleet whose disks the stage has exceeded; 0 while it may fit. */
    public int exceededWorkerCount;

    /** When {@link #exceededWorkerCount} last increased. */
    public long exceededSinceMicros;

    public void countCompletedInput() {
        completedInputCount++;
    }
}
