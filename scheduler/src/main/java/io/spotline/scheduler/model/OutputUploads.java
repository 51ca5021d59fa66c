package io.spotline.scheduler.model;

/** The uploads of sink parts in the whole cluster, which share the store's bandwidth. */
public final class OutputUploads {
    /** Assumed until an upload of the job has been faster. */
    static final double MIN_BYTES_PER_SECOND = 100_000;

    /** Is added to each measured time, because reports arrive in batches. */
    private static final long REPORT_DELAY_MICROS = 500_000;

    private static final long MIN_TIMEOUT_MICROS = 10_000_000;
    private static final double TIMEOUT_FACTOR = 4;

    private int uploadCount;
    private long pendingBytes;
    private long lastEndMicros;

    public int getUploadCount() {
        return uploadCount;
    }

    public void addUpload(Attempt attempt, long byteCount) {
        attempt.uploadBytes = byteCount;
        attempt.worker.uploadCount++;
        uploadCount++;
        pendingBytes += byteCount;
    }

    public void removeUpload(Attempt attempt, long nowMicros) {
        attempt.worker.uploadCount--;
        uploadCount--;
        pendingBytes -= attempt.uploadBytes;
        lastEndMicros = nowMicros;
    }

    /** Call when the upload of {@code attempt} has succeeded. */
    public void recordSuccess(Attempt attempt, long nowMicros) {
        if (attempt.isAdopted) {
            // The start of its upload is unknown.
            return;
        }
        JobRun job = attempt.task.stage.job;
        double seconds = (nowMicros - attempt.progressMicros + REPORT_DELAY_MICROS) / 1e6;
        job.maxUploadBytesPerSecond =
                Math.max(job.maxUploadBytesPerSecond, attempt.uploadBytes / seconds);
    }

    /**
     * Returns whether the store's cap cannot explain the duration of the upload of {@code attempt}:
     * no upload has ended for much longer than one connection would need for all pending bytes.
     */
    public boolean isOverdue(Attempt attempt, long nowMicros) {
        return nowMicros - Math.max(attempt.progressMicros, lastEndMicros)
                > MIN_TIMEOUT_MICROS
                        + TIMEOUT_FACTOR
                                * 1e6
                                * pendingBytes
                                / attempt.task.stage.job.maxUploadBytesPerSecond;
    }
}
