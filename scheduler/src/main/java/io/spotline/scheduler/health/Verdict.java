package io.spotline.scheduler.health;

import io.spotline.scheduler.model.WorkerHealth;

/**
 * One quarantine. It ends at the first probe after {@code minEndMicros} that the worker passes.
 *
 * @param isSeparated whether the worker is on the other side of a split
 * @param referenceSpeed for a slow worker, the CPU speed with which it was compared
 */
record Verdict(
        WorkerHealth health,
        String reason,
        long minEndMicros,
        boolean isSeparated,
        double referenceSpeed) {
    Verdict withMinEnd(long micros) {
        return new Verdict(health, reason, micros, isSeparated, referenceSpeed);
    }
}
