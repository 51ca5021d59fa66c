package io.spotline.scheduler.estimate;

/**
 * Measures upload throughput during the intervals in which checkpoints have the store to
 * themselves.
 */
public final class StoreBandwidthEstimator {
    /**
     * The uploads of one measurement; enough to average out those that are in flight at its ends.
     */
    private static final int SAMPLE_UPLOAD_COUNT = 64;

    /** Without an estimate, a checkpoint that is too large for the store wastes all it uploads. */
    private static final int FIRST_SAMPLE_UPLOAD_COUNT = 16;

    /** Version 0.1.0 could store any multiple of the true bandwidth. */
    private static final double MAX_IMPORTED_BYTES_PER_SECOND = 25e9;

    private static final double MAX_PROBE_FACTOR = 2;

    /**
     * A sample has this fraction of the largest stage's bytes, up to {@link
     * #SUFFICIENT_SAMPLE_BYTES}. A smaller one can show only the latency of new connections, and
     * its low estimate would stop the uploads that correct it.
     */
    private static final double MIN_SAMPLE_FRACTION = 0.02;

    private static final double SUFFICIENT_SAMPLE_BYTES = 128 << 20;

    private double minSampleBytes;
    private double bytesPerSecond;
    private double probeFactor = 1;

    /** Whether this leader has measured the estimate. Its first sample replaces an imported one. */
    private boolean isMeasured;

    private boolean isMeasuring;
    private double sampleSeconds;
    private long sampleBytes;
    private int sampleUploadCount;

    /** Returns the estimate, or 0 before the first measurement. */
    public double getBytesPerSecond() {
        return probeFactor * bytesPerSecond;
    }

    public double getMeasuredBytesPerSecond() {
        return bytesPerSecond;
    }

    public void importEstimate(double bytesPerSecond) {
        this.bytesPerSecond = Math.min(bytesPerSecond, MAX_IMPORTED_BYTES_PER_SECOND);
        isMeasured = false;
    }

    /** {@code byteCount} is the size of the largest stage for which the estimate is needed. */
    public void setLargestStageBytes(double byteCount) {
        minSampleBytes = Math.min(SUFFICIENT_SAMPLE_BYTES, MIN_SAMPLE_FRACTION * byteCount);
    }

    /** Accounts for the interval that has ended, and describes the uploads of the next one. */
    public void observeInterval(
            double elapsedSeconds,
            int uploadCount,
            boolean isUncontended,
            boolean hasLargeUploads) {
        sampleSeconds += isMeasuring ? elapsedSeconds : 0;
        isMeasuring = isUncontended && hasLargeUploads;
        if (sampleBytes < minSampleBytes) {
            if (uploadCount == 0) {
                clearSample();
            }
        } else if (sampleUploadCount
                        >= (!isMeasured
                                ? Math.max(FIRST_SAMPLE_UPLOAD_COUNT, 2 * uploadCount)
                                : SAMPLE_UPLOAD_COUNT)
                && sampleSeconds > 0) {
            double sample = sampleBytes / sampleSeconds;
            bytesPerSecond = isMeasured ? 0.7 * bytesPerSecond + 0.3 * sample : sample;
            isMeasured = true;
            probeFactor = 1;
            clearSample();
        }
    }

    private void clearSample() {
        sampleSeconds = 0;
        sampleBytes = 0;
        sampleUploadCount = 0;
    }

    /** Call after each job: an estimate that is too low would stop the uploads that correct it. */
    public void raiseEstimate() {
        probeFactor = Math.min(MAX_PROBE_FACTOR, 1.1 * probeFactor);
    }

    public void addUpload(long byteCount) {
        if (isMeasuring) {
            sampleBytes += byteCount;
            sampleUploadCount++;
        }
    }
}
