package io.spotline.testbed.simulation;

/**
 * A link or CPU with one FIFO queue for fetches and one for copies. While both queues have work,
 * each gets half of the capacity. The resource schedules no events: it returns the completion delay
 * of work at admission. Work is measured in seconds of the whole capacity.
 */
final class SharedResource {
    private double fetchBacklogSeconds;
    private double copyBacklogSeconds;
    private double busySeconds;
    private double updateSeconds;

    /** Returns the seconds until the added work is complete. */
    double addFetchWork(double nowSeconds, double workSeconds) {
        drainQueues(nowSeconds);
        fetchBacklogSeconds += workSeconds;
        return fetchBacklogSeconds + Math.min(fetchBacklogSeconds, copyBacklogSeconds);
    }

    /** Returns the seconds until the added work is complete. */
    double addCopyWork(double nowSeconds, double workSeconds) {
        drainQueues(nowSeconds);
        copyBacklogSeconds += workSeconds;
        return copyBacklogSeconds + Math.min(fetchBacklogSeconds, copyBacklogSeconds);
    }

    /**
     * Returns the part of the time from 0 to {@code nowSeconds} in which both queues were empty.
     */
    double getIdleSeconds(double nowSeconds) {
        drainQueues(nowSeconds);
        return nowSeconds - busySeconds;
    }

    double getBacklogSeconds(double nowSeconds) {
        drainQueues(nowSeconds);
        return fetchBacklogSeconds + copyBacklogSeconds;
    }

    private void drainQueues(double nowSeconds) {
        double servedSeconds =
                Math.min(nowSeconds - updateSeconds, fetchBacklogSeconds + copyBacklogSeconds);
        double fetchSeconds =
                Math.min(
                        fetchBacklogSeconds,
                        Math.max(servedSeconds / 2, servedSeconds - copyBacklogSeconds));
        fetchBacklogSeconds -= fetchSeconds;
        copyBacklogSeconds = Math.max(0, copyBacklogSeconds - (servedSeconds - fetchSeconds));
        busySeconds += servedSeconds;
        updateSeconds = nowSeconds;
    }
}
