package io.spotline.worker.shuffle;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the holders of one fetch whose pending request takes much longer than those to the other
 * holders. If all requests are slow, the reader is the bottleneck and no holder is reported. Time
 * is counted in the caller's ticks, so a pause of the reader does not count.
 */
final class SlowHolderDetector {
    private static final int TICKS_PER_TIMEOUT = 4;
    private static final int SLOWDOWN_FACTOR = 4;

    private static final class RequestTimes {
        int requestCount;
        long tickCount;
        int pendingTickCount;
    }

    private final RequestTimes total = new RequestTimes();
    private final Map<Long, RequestTimes> timesByWorkerId = new LinkedHashMap<>();
    private final Map<Long, RequestTimes> pendingTimesByWorkerId = new LinkedHashMap<>();

    /**
     * Returns the interval of {@link #countTick} at which no holder is slow before {@code timeout}.
     */
    static Duration getTickInterval(Duration timeout) {
        return timeout.dividedBy(TICKS_PER_TIMEOUT);
    }

    void startRequest(long workerId) {
        RequestTimes times = timesByWorkerId.computeIfAbsent(workerId, _ -> new RequestTimes());
        times.pendingTickCount = 0;
        times.requestCount++;
        total.requestCount++;
        pendingTimesByWorkerId.put(workerId, times);
    }

    void finishRequest(long workerId) {
        pendingTimesByWorkerId.remove(workerId);
    }

    boolean hasPendingRequests() {
        return !pendingTimesByWorkerId.isEmpty();
    }

    void countTick() {
        for (RequestTimes times : pendingTimesByWorkerId.values()) {
            times.pendingTickCount++;
            times.tickCount++;
            total.tickCount++;
        }
    }

    List<Long> findSlowWorkerIds() {
        return pendingTimesByWorkerId.entrySet().stream()
                .filter(entry -> isSlow(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isSlow(RequestTimes times) {
        double meanTickCountOfOthers =
                (double) (total.tickCount - times.tickCount)
                        / Math.max(1, total.requestCount - times.requestCount);
        return times.pendingTickCount > TICKS_PER_TIMEOUT + SLOWDOWN_FACTOR * meanTickCountOfOthers;
    }
}
