package io.spotline.testbed.simulation;

/**
 * An attempt's use of its slot. Progress is linear in {@link WorkerMachine#getTaskClockSeconds}.
 *
 * @param startClockSeconds the task clock when the attempt got its slot
 * @param durationSeconds the task clock time that all of the attempt's work takes
 */
record Computation(double startClockSeconds, double durationSeconds) {
    /** Returns the fraction of the work that is done at {@code clockSeconds}, from 0 to 1. */
    double computeProgress(double clockSeconds) {
        return durationSeconds > 0
                ? Math.clamp((clockSeconds - startClockSeconds) / durationSeconds, 0, 1)
                : 1;
    }

    /** The inverse of {@link #computeProgress}. */
    double computeClockSeconds(double progress) {
        return startClockSeconds + progress * durationSeconds;
    }
}
