package io.spotline.scheduler.model;

/** When a job last made progress under this leader, and what has failed since. */
public final class ProgressClock {
    private long progressMicros = Long.MAX_VALUE;
    private int failureCount;
    private boolean hasStoreFailure;
    private String lastFailure = "";
    private String failureStallReason = "";

    public void recordProgress(long nowMicros) {
        progressMicros = nowMicros;
        failureCount = 0;
    }

    /** Records a finished transfer or a lasting attempt. Unlike a start, those end a stall. */
    public void recordConfirmedProgress(long nowMicros) {
        recordProgress(nowMicros);
        failureStallReason = "";
    }

    public void recordFailureStall(String reason) {
        failureStallReason = reason;
    }

    /** Returns why failures have stalled the job since its last confirmed progress, or "". */
    public String getFailureStallReason() {
        return failureStallReason;
    }

    public void recordResult(long nowMicros) {
        recordConfirmedProgress(nowMicros);
        hasStoreFailure = false;
    }

    public void recordStoreFailure() {
        hasStoreFailure = true;
    }

    /** Returns whether the store has failed an attempt since the job's last result. */
    public boolean hasStoreFailure() {
        return hasStoreFailure;
    }

    public void recordFailure(String message) {
        failureCount++;
        lastFailure = message;
    }

    /** Returns the time since the last progress, or since the first call. */
    public long measureIdleMicros(long nowMicros) {
        progressMicros = Math.min(progressMicros, nowMicros);
        return nowMicros - progressMicros;
    }

    public int getFailureCount() {
        return failureCount;
    }

    public String getLastFailure() {
        return lastFailure;
    }
}
