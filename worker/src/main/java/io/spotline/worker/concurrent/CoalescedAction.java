package io.spotline.worker.concurrent;

import java.time.Duration;

/**
 * Runs an action once for all requests that precede it, so that frequent requests for an expensive
 * action cannot build up a backlog on the loop. Confined to the worker loop.
 */
public final class CoalescedAction {
    /** The delay as a multiple of the last run's time, which leaves 3/4 of the loop to others. */
    private static final int DELAY_FACTOR = 3;

    /** A run that includes a pause of the process must not delay the next one for seconds. */
    private static final Duration MAX_DELAY = Duration.ofMillis(200);

    private final WorkerLoop loop;
    private final Runnable action;
    private long delayNanos;
    private boolean isScheduled;

    public CoalescedAction(WorkerLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    /** Ensures that the action starts after this call. */
    public void requestRun() {
        if (!isScheduled) {
            isScheduled = true;
            loop.scheduleAction(Duration.ofNanos(delayNanos), this::runAction);
        }
    }

    private void runAction() {
        isScheduled = false;
        long startNanos = System.nanoTime();
        action.run();
        delayNanos = Math.min(DELAY_FACTOR * (System.nanoTime() - startNanos), MAX_DELAY.toNanos());
    }
}
