package io.spotline.scheduler;

/**
 * Measures upload throughput during the intervals in which checkpoints have the store to
 * themselves.
 */
final class StoreBandwidthEstimator {
    /**
     * The uploads of one measurement; enough to average out those that are in flight at its ends.
     */
    private static final int SAMPLE_UPLOAD_COUNT = 64;

    /** Without an estimate, a checkpoint that is too large for the store wastes all it uploads. */
    private static final int FIRST_SAMPLE_UPLOAD_COUNT = 16;

    private double bytesPerSecond;
    private boolean isMeasuring;
    private double sampleSeconds;
    private long sampleBytes;
    private int sampleUploadCount;

    /** Returns the estimate, or 0 before the first measurement. */
    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    void setBytesPerSecond(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Accounts for the interval that has ended, and describes the uploads of the next one. */
    void observeInterval(
            double elapsedSeconds,
            int uploadCount,
            boolean isUncontended,
            boolean hasLargeUploads) {
        sampleSeconds += isMeasuring ? elapsedSeconds : 0;
        isMeasuring = isUncontended && hasLargeUploads;
        if (sampleUploadCount
                        >= (bytesPerSecond == 0
                                ? Math.max(FIRST_SAMPLE_UPLOAD_COUNT, 2 * uploadCount)
                                : SAMPLE_UPLOAD_COUNT)
                && sampleSeconds > 0) {
            double sample = sampleBytes / sampleSeconds;
            bytesPerSecond = bytesPerSecond == 0 ? sample : 0.7 * bytesPerSecond + 0.3 * sample;
            sampleSeconds = 0;
            sampleBytes = 0;
            sampleUploadCount = 0;
        }
    }

    /** Call after each job: an estimate that is too low would stop the uploads that correct it. */
    void raiseEstimate() {
        bytesPerSecond *= 1.1;
    }

    void addUpload(long byteCount) {
        if (isMeasuring) {
            sampleBytes += byteCount;
            sampleUploadCount++;
        }
    }
}
