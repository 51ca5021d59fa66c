package io.spotline.scheduler.health;

import io.spotline.scheduler.model.WorkerHealth;

/**
 * One quarantine. It ends at the first probe after {@code minEndMicros} that the worker passes.
 *
 * @param isSeparated whether the worker is on the other side of a split
 * @param referenceSpeed for a slow worker, the CPU speed with which it was compared
 * @param drainEndMicros from this time on, the worker's data counts as lost
 */
record Verdict(
        WorkerHealth health,
        String reason,
        long minEndMicros,
        boolean isSeparated,
        double referenceSpeed,
        long drainEndMicros) {
    private static final String SPLIT_REASON =
            "the fleet has split, and it does not reach the side that continues";

    static Verdict createForLinks(WorkerHealth health, String reason, long minEndMicros) {
        return new Verdict(health, reason, minEndMicros, false, 0, Long.MAX_VALUE);
    }

    static Verdict createForSplit(long minEndMicros) {
        return new Verdict(
                WorkerHealth.UNREACHABLE, SPLIT_REASON, minEndMicros, true, 0, Long.MAX_VALUE);
    }

    static Verdict createForSpeed(String reason, long minEndMicros, double referenceSpeed) {
        return new Verdict(
                WorkerHealth.SLOW, reason, minEndMicros, false, referenceSpeed, Long.MAX_VALUE);
    }

    static Verdict createForProbes(String reason, long minEndMicros, long drainEndMicros) {
        return new Verdict(WorkerHealth.DEGRADED, reason, minEndMicros, false, 0, drainEndMicros);
    }

    WorkerHealth getHealth(long nowMicros) {
        return nowMicros >= drainEndMicros ? WorkerHealth.UNREACHABLE : health;
    }

    Verdict withMinEnd(long micros) {
        return new Verdict(health, reason, micros, isSeparated, referenceSpeed, drainEndMicros);
    }
}
