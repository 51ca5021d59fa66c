package io.spotline.testbed.trace;

import java.util.Locale;

/**
 * One row of a trace.
 *
 * @param timeSeconds model seconds since the job's submission
 * @param target a worker slot or a pool; 0 if {@code kind} has no target
 * @param value seconds or a price; 0 if {@code kind} has no value
 */
public record TraceEvent(double timeSeconds, Kind kind, int target, double value) {
    /** The {@code event} column. */
    public enum Kind {
        /** Kills the worker in slot {@code target}, after a notice of {@code value} seconds. */
        REVOKE,
        /** Starts a worker with an empty disk in slot {@code target}. */
        RESTORE,
        /** Sets the price of pool {@code target} to {@code value} times the on-demand price. */
        PRICE,
        /** Suspends the worker in slot {@code target} for {@code value} seconds. */
        PAUSE,
        /** Kills the leading coordinator, whose replacement starts after {@code value} seconds. */
        KILL_LEADER;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }

        public boolean targetsSlot() {
            return this == REVOKE || this == RESTORE || this == PAUSE;
        }

        boolean hasTarget() {
            return this != KILL_LEADER;
        }

        boolean hasValue() {
            return this != RESTORE;
        }
    }
}
